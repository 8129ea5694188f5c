package economy

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// reference is the serial specification of the economy: one command at a time, on plain maps.
type reference struct {
	accounts map[uint64]*referenceAccount
	// isRevoked reports whether the shard of an account has revoked a session.
	isRevoked func(account uint64, session command.Session) bool

	// The state of the command in progress. named holds copies of its accounts.
	command    *command.Command
	named      map[uint64]*referenceAccount
	createdIDs []uint64
	mintedIDs  map[uint32]uint64
	isChanged  map[uint64]bool
	isUnnamed  map[uint64]bool
	netChanges map[[2]uint64]*big.Int
	effects    []*meridianv1.Effect
	// isShipped marks the items that have changed accounts, and changedContainers has the key (account, container).
	isShipped         map[uint64]bool
	changedContainers map[[2]uint64]bool
	burnedAmounts     []int64
}

type referenceItem struct {
	Item
	// epoch is that of the lease that covers the item, or 0.
	epoch uint64
	// contentsChangeCount is the item's contents version minus 1.
	contentsChangeCount uint64
}

type referenceAccount struct {
	id, epoch, version uint64
	session            command.Session
	isFrozen           bool
	wallets            map[uint32]int64
	items              map[uint64]referenceItem
	claims             map[uint64]uint64
	orders             map[[2]uint64]int64
	drawLocations      []*meridianv1.LocationRange
}

// rejection is the panic with which the reference abandons a command.
type rejection meridianv1.Code

func require(condition bool, code meridianv1.Code) {
	if !condition {
		panic(rejection(code))
	}
}

func (r *reference) copyAccount(id uint64) *referenceAccount {
	copied := referenceAccount{
		id: id, wallets: map[uint32]int64{}, items: map[uint64]referenceItem{}, claims: map[uint64]uint64{}, orders: map[[2]uint64]int64{},
	}
	if stored := r.accounts[id]; stored != nil {
		copied = *stored
		copied.wallets, copied.items = maps.Clone(stored.wallets), maps.Clone(stored.items)
		copied.claims, copied.orders = maps.Clone(stored.claims), maps.Clone(stored.orders)
	}
	return &copied
}

// execute runs c, which takes the IDs of its new items from createdIDs, and returns its effects or code.
func (r *reference) execute(c *command.Command, createdIDs []uint64, outcome *command.BookOutcome) (effects []*meridianv1.Effect, code meridianv1.Code) {
	*r = reference{
		accounts: r.accounts, isRevoked: r.isRevoked, command: c, createdIDs: createdIDs, named: map[uint64]*referenceAccount{},
		mintedIDs: map[uint32]uint64{}, isChanged: map[uint64]bool{}, isUnnamed: map[uint64]bool{}, netChanges: map[[2]uint64]*big.Int{},
		isShipped: map[uint64]bool{}, changedContainers: map[[2]uint64]bool{},
	}
	defer func() {
		if recovered := recover(); recovered != nil {
			code = meridianv1.Code(recovered.(rejection))
		}
	}()
	r.checkLegs()
	r.executeBody(r.named[c.Actor], outcome)
	for _, key := range slices.SortedFunc(maps.Keys(r.netChanges), func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) }) {
		wallets := r.named[key[0]].wallets
		balance := new(big.Int).Add(r.netChanges[key], big.NewInt(wallets[uint32(key[1])]))
		require(balance.Sign() >= 0, meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
		require(balance.IsInt64(), meridianv1.Code_CODE_OVERFLOW)
		wallets[uint32(key[1])] = balance.Int64()
	}
	for id, changed := range r.named {
		if slices.ContainsFunc(r.effects, func(added *meridianv1.Effect) bool { return added.Account == id && added.ItemId != 0 }) {
			changed.version++
			r.countContentsChanges(r.copyAccount(id), changed)
		}
		r.accounts[id] = changed
	}
	return r.effects, meridianv1.Code_CODE_OK
}

func (r *reference) isLive(a *referenceAccount) bool {
	return a.session.Location != 0 && !r.isRevoked(a.id, a.session)
}

func (r *reference) isCheckedOut(a *referenceAccount, item referenceItem) bool {
	return r.isLive(a) && (item.epoch == a.epoch || item.Container != 0 && r.isCheckedOut(a, a.items[item.Container]))
}

func (r *reference) checkLegs() {
	c := r.command
	require(c.Type != command.TypeCheckout || !r.isRevoked(c.Actor, c.Session), meridianv1.Code_CODE_SESSION_REVOKED)
	for _, named := range c.Legs {
		a := r.copyAccount(named.Account)
		r.named[a.id] = a
		require(named.Epoch == 0 || named.Epoch == a.epoch && a.session == c.Session && r.isLive(a), meridianv1.Code_CODE_STALE_LEASE)
	}
	for _, named := range c.Legs {
		require(!r.named[named.Account].isFrozen || named.Deposit || c.Type == command.TypeReturn || len(c.Operator) > 0, meridianv1.Code_CODE_ACCOUNT_FROZEN)
		isDraw := c.Type == command.TypeTransaction && c.Session.Location != 0 && named.Epoch == 0 && !named.Deposit
		require(!isDraw || slices.ContainsFunc(r.named[named.Account].drawLocations, func(locations *meridianv1.LocationRange) bool {
			return locations.First <= c.Session.Location && c.Session.Location <= locations.Last
		}), meridianv1.Code_CODE_DRAW_NOT_ALLOWED)
	}
}

func (r *reference) getNamedEpoch(a *referenceAccount) uint64 {
	return r.command.Legs[slices.IndexFunc(r.command.Legs, func(named command.Leg) bool { return named.Account == a.id })].Epoch
}

func (r *reference) addEffect(effectType meridianv1.EffectType, a *referenceAccount, added *meridianv1.Effect) {
	added.Type, added.Account = effectType, a.id
	r.effects = append(r.effects, added)
}

func (r *reference) addItemEffect(effectType meridianv1.EffectType, a *referenceAccount, item referenceItem, added *meridianv1.Effect) {
	added.ItemId, added.ItemType, added.Version = item.ID, item.Type, item.Version
	r.addEffect(effectType, a, added)
}

func (r *reference) addMoney(effectType meridianv1.EffectType, a *referenceAccount, change int64, added *meridianv1.Effect) {
	key := [2]uint64{a.id, uint64(added.Currency)}
	if r.netChanges[key] == nil {
		r.netChanges[key] = new(big.Int)
	}
	r.netChanges[key].Add(r.netChanges[key], big.NewInt(change))
	if added.Amount = max(change, -change); change != 0 {
		r.addEffect(effectType, a, added)
	}
}

func (r *reference) takeCreatedID() uint64 {
	// A rejected command has no IDs, so it gets unused ones.
	id := 1<<62 + uint64(len(r.effects))
	if len(r.createdIDs) > 0 {
		id, r.createdIDs = r.createdIDs[0], r.createdIDs[1:]
	}
	r.isChanged[id] = true
	return id
}

func (r *reference) getItem(a *referenceAccount, id uint64) referenceItem {
	item, found := a.items[id]
	require(found && !r.isUnnamed[id], meridianv1.Code_CODE_ITEM_NOT_OWNED)
	return item
}

func (r *reference) getNamedItem(a *referenceAccount, id uint64, creator uint32) referenceItem {
	if creator == 0 {
		return r.getItem(a, id)
	}
	item, found := a.items[r.mintedIDs[creator]]
	require(found && !r.isShipped[item.ID], meridianv1.Code_CODE_ITEM_NOT_OWNED)
	return item
}

func (r *reference) requireUsable(a *referenceAccount, item referenceItem) {
	require(r.getNamedEpoch(a) != 0 || !r.isCheckedOut(a, item), meridianv1.Code_CODE_ITEM_CHECKED_OUT)
}

func (r *reference) changeItem(a *referenceAccount, item referenceItem) referenceItem {
	r.requireUsable(a, item)
	if !r.isChanged[item.ID] {
		item.Version++
	}
	r.isChanged[item.ID] = true
	return item
}

func (r *reference) addItem(a *referenceAccount, item Item) referenceItem {
	a.items[item.ID], r.isUnnamed[item.ID] = referenceItem{Item: item, epoch: r.getNamedEpoch(a)}, true
	require(a.getDepth(item.ID) <= command.MaxContainerDepth, meridianv1.Code_CODE_DEPTH_EXCEEDED)
	return a.items[item.ID]
}

func (a *referenceAccount) getDepth(id uint64) (depth int) {
	for ; id != 0; id = a.items[id].Container {
		depth++
	}
	return depth
}

func (a *referenceAccount) listSubtree(root uint64) []uint64 {
	children := map[uint64][]uint64{}
	for id, item := range a.items {
		children[item.Container] = append(children[item.Container], id)
	}
	ids := []uint64{root}
	for index := 0; index < len(ids); index++ {
		ids = append(ids, children[ids[index]]...)
	}
	return ids
}

// removeUnits takes quantity from a stack, and returns the stack as its effect shows it.
func (a *referenceAccount) removeUnits(item referenceItem, quantity int64) referenceItem {
	require(quantity <= item.Quantity, meridianv1.Code_CODE_INSUFFICIENT_QUANTITY)
	item.Quantity -= quantity
	if a.items[item.ID] = item; item.Quantity == 0 {
		require(len(a.listSubtree(item.ID)) == 1, meridianv1.Code_CODE_CONTAINER_NOT_EMPTY)
		delete(a.items, item.ID)
		item.Version = 0
	}
	return item
}

func (r *reference) getDestination(a *referenceAccount, o operation, movedIDs []uint64) uint64 {
	if o.ContainerOperation != 0 || o.Container != 0 {
		o.Container = r.getNamedItem(a, o.Container, o.ContainerOperation).ID
	}
	require(!slices.Contains(movedIDs, o.Container), meridianv1.Code_CODE_CONTAINER_CYCLE)
	if o.Container != 0 {
		r.requireUsable(a, a.items[o.Container])
	}
	return o.Container
}

func (r *reference) executeBody(actor *referenceAccount, outcome *command.BookOutcome) {
	switch c := r.command; c.Type {
	case command.TypeCheckout, command.TypeExtendLease, command.TypeReturn:
		r.executeLeaseCommand(actor)
	case command.TypeFreezeAccount:
		actor.isFrozen = c.Flag
		r.addEffect(meridianv1.EffectType_EFFECT_TYPE_ACCOUNT_FROZEN, actor, &meridianv1.Effect{Flag: c.Flag})
	case command.TypePlaceOrder:
		r.placeOrder(actor, c.Order, outcome)
	case command.TypeImport:
		r.importItems(actor)
	default:
		for index, o := range c.Operations {
			r.executeOperation(r.named[o.Account], uint32(index+1), o)
			if o.Container != 0 || o.ContainerOperation != 0 {
				r.noteContainers(r.named[cmp.Or(o.Target, o.Account)])
			}
		}
	}
}

func (r *reference) executeOperation(a *referenceAccount, number uint32, o operation) {
	switch o.Type {
	case command.OperationCheckItem:
		item := r.getItem(a, o.Item)
		require((o.Key == 0 || o.Key == item.Version) && (o.Amount == 0 || o.Amount == item.Quantity), meridianv1.Code_CODE_PRECONDITION_FAILED)
		require(o.Target == 0 || o.Target == 1+item.contentsChangeCount, meridianv1.Code_CODE_PRECONDITION_FAILED)
	case command.OperationCheckClaim:
		require(a.claims[o.Key] == o.Target, meridianv1.Code_CODE_PRECONDITION_FAILED)
	case command.OperationSetClaim:
		a.claims[o.Key] = o.Target
		r.addEffect(meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET, a, &meridianv1.Effect{Key: o.Key, Counterparty: o.Target})
	case command.OperationMintMoney:
		r.addMoney(meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, a, o.Amount, &meridianv1.Effect{Currency: o.Asset})
	case command.OperationBurnMoney:
		r.addMoney(meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED, a, -o.Amount, &meridianv1.Effect{Currency: o.Asset})
	case command.OperationBurnMoneyUpTo:
		balance := new(big.Int).Add(cmp.Or(r.netChanges[[2]uint64{a.id, uint64(o.Asset)}], new(big.Int)), big.NewInt(a.wallets[o.Asset]))
		amount := slices.MaxFunc([]*big.Int{new(big.Int), slices.MinFunc([]*big.Int{balance, big.NewInt(o.Amount)}, (*big.Int).Cmp)}, (*big.Int).Cmp).Int64()
		r.addMoney(meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED, a, -amount, &meridianv1.Effect{Currency: o.Asset})
		r.burnedAmounts = append(r.burnedAmounts, amount)
	case command.OperationSetDrawLocations:
		a.drawLocations = command.DrawLocations(o.Attributes).ListRanges()
		r.addEffect(meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET, a, &meridianv1.Effect{Locations: a.drawLocations})
	case command.OperationPay:
		r.addMoney(meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT, a, -o.Amount, &meridianv1.Effect{Currency: o.Asset, Counterparty: o.Target})
		r.addMoney(meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, r.named[o.Target], o.Amount, &meridianv1.Effect{Currency: o.Asset, Counterparty: a.id})
	case command.OperationSettle:
		r.receiveFromMarket(a, o.Asset, o.Amount, int64(o.Key))
	case command.OperationCloseOrder:
		a.orders[[2]uint64{uint64(o.Asset), o.Key}] = 0
	case command.OperationMintItem:
		r.mintedIDs[number] = r.takeCreatedID()
		item := r.addItem(a, Item{r.mintedIDs[number], r.getDestination(a, o, nil), 1, o.Amount, o.Asset, o.Attributes})
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, a, item, &meridianv1.Effect{Quantity: o.Amount, ContainerId: item.Container, Attributes: o.Attributes})
	default:
		r.executeItemOperation(a, r.changeItem(a, r.getNamedItem(a, o.Item, uint32(o.ItemOperation))), number, o)
	}
}

func (r *reference) executeItemOperation(a *referenceAccount, item referenceItem, number uint32, o operation) {
	switch o.Type {
	case command.OperationBurnSubtree:
		for _, id := range slices.Backward(a.listSubtree(item.ID)) {
			require(!r.isShipped[id], meridianv1.Code_CODE_CONTAINER_NOT_EMPTY)
			burned := r.changeItem(a, a.items[id])
			r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED, a, a.removeUnits(burned, burned.Quantity), &meridianv1.Effect{Quantity: burned.Quantity})
		}
	case command.OperationBurnItem:
		quantity := cmp.Or(o.Amount, item.Quantity)
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED, a, a.removeUnits(item, quantity), &meridianv1.Effect{Quantity: quantity})
	case command.OperationSetAttributes:
		item.Attributes = o.Attributes
		a.items[item.ID] = item
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET, a, item, &meridianv1.Effect{Attributes: o.Attributes})
	case command.OperationMergeItems:
		source := r.changeItem(a, r.getNamedItem(a, o.Key, uint32(o.SourceOperation)))
		require(source.Type == item.Type && bytes.Equal(source.Attributes, item.Attributes), meridianv1.Code_CODE_ITEM_MISMATCH)
		a.removeUnits(source, source.Quantity)
		require(source.Quantity <= math.MaxInt64-item.Quantity, meridianv1.Code_CODE_OVERFLOW)
		item.Quantity += source.Quantity
		a.items[item.ID] = item
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED, a, item, &meridianv1.Effect{Quantity: source.Quantity, RelatedItemId: source.ID})
	case command.OperationSplitItem:
		require(o.Amount < item.Quantity, meridianv1.Code_CODE_INSUFFICIENT_QUANTITY)
		target := r.named[o.Target]
		stack := r.addItem(target, Item{r.takeCreatedID(), r.getDestination(target, o, nil), 1, o.Amount, item.Type, item.Attributes})
		r.mintedIDs[number], r.isShipped[stack.ID] = stack.ID, target != a
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT, a, a.removeUnits(item, o.Amount),
			&meridianv1.Effect{Quantity: o.Amount, RelatedItemId: stack.ID, Counterparty: target.id})
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED, target, stack,
			&meridianv1.Effect{Quantity: o.Amount, RelatedItemId: item.ID, Counterparty: a.id, ContainerId: stack.Container, Attributes: stack.Attributes})
	case command.OperationMoveItem:
		r.moveItem(a, r.named[o.Target], item, o)
	}
}

func (r *reference) moveItem(a, target *referenceAccount, root referenceItem, o operation) {
	ids := a.listSubtree(root.ID)
	root.Container = r.getDestination(target, o, ids)
	a.items[root.ID] = root
	if a == target {
		for _, id := range ids {
			require(a.getDepth(id) <= command.MaxContainerDepth, meridianv1.Code_CODE_DEPTH_EXCEEDED)
		}
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED, a, root, &meridianv1.Effect{ContainerId: root.Container})
		return
	}
	for _, id := range ids {
		item := r.addItem(target, r.changeItem(a, a.items[id]).Item)
		delete(a.items, id)
		r.isShipped[id] = true
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT, a, item, &meridianv1.Effect{Quantity: item.Quantity, Counterparty: target.id})
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, target, item,
			&meridianv1.Effect{Quantity: item.Quantity, Counterparty: a.id, ContainerId: item.Container, Attributes: item.Attributes})
	}
}

// noteContainers records the containers above the affected items of a, in its present state.
func (r *reference) noteContainers(a *referenceAccount) {
	for _, item := range a.items {
		for id := item.Container; id != 0 && r.isChanged[item.ID]; id = a.items[id].Container {
			r.changedContainers[[2]uint64{a.id, id}] = true
		}
	}
}

// countContentsChanges ends the command in progress, given the states of an account before and after it.
func (r *reference) countContentsChanges(before, after *referenceAccount) {
	r.noteContainers(before)
	r.noteContainers(after)
	for key := range r.changedContainers {
		if container, found := after.items[key[1]]; found && key[0] == after.id && !r.isUnnamed[key[1]] {
			container.contentsChangeCount++
			after.items[key[1]] = container
		}
	}
}
