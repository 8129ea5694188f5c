package economy

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	generatedAccountCount  = 6
	generatedLocationCount = 2
)

// generator makes random commands on a few accounts and their most recent items, so that they collide.
// It learns of items and leases from effects, as clients do, and so is often out of date.
type generator struct {
	*rand.Rand
	itemIDs      [generatedAccountCount + 1][]uint64
	leases       [generatedAccountCount + 1]generatedLease
	incarnations [generatedLocationCount + 1]uint64
	orderCount   uint64
	// reversals holds a move back for each item of the last observed shipment.
	reversals []operation
}

type generatedLease struct {
	session command.Session
	epoch   uint64
}

func (g *generator) isChosen(percent int) bool { return g.IntN(100) < percent }
func (g *generator) pickAccount() uint64       { return 1 + g.Uint64N(generatedAccountCount) }

func (g *generator) pickItem(account uint64) uint64 {
	ids := g.itemIDs[account]
	if len(ids) == 0 {
		return 1
	}
	if g.isChosen(70) {
		ids = ids[max(0, len(ids)-5):]
	}
	return ids[g.IntN(len(ids))]
}

func (g *generator) pickAttributes() []byte { return []byte("attributes")[:max(0, g.IntN(40)-29)] }

func (g *generator) observeEffects(effects []*meridianv1.Effect) {
	g.reversals = g.reversals[:0]
	for _, observed := range effects {
		if observed.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED {
			g.reversals = append(g.reversals, makeMove(observed.Account, observed.ItemId, observed.Counterparty, 0))
		}
		ids := &g.itemIDs[observed.Account]
		switch {
		case observed.Type == meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED:
			g.leases[observed.Account] = generatedLease{command.Session{Location: observed.Counterparty, Incarnation: observed.Key}, observed.Epoch}
		case observed.Items != nil:
			for index := range observed.Items.Types {
				*ids = append(*ids, observed.ItemId+uint64(index))
			}
		case observed.ItemId != 0:
			*ids = slices.DeleteFunc(*ids, func(id uint64) bool { return id == observed.ItemId })
			if observed.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT {
				g.itemIDs[observed.Counterparty] = append(g.itemIDs[observed.Counterparty], observed.ItemId)
			} else if observed.Version != 0 {
				*ids = append(*ids, observed.ItemId)
			}
		}
	}
}

func (g *generator) makeCommand() *command.Command {
	actor := g.pickAccount()
	var c *command.Command
	switch choice := g.IntN(100); {
	case len(g.reversals) > 0:
		c = newTransaction(g.reversals[g.IntN(len(g.reversals))])
		g.reversals = nil
	case choice < 1:
		location := binary.LittleEndian.AppendUint64(nil, 1+g.Uint64N(generatedLocationCount))
		locations := slices.Concat(location, binary.LittleEndian.AppendUint64(nil, generatedLocationCount))
		return newTransaction(operation{Type: command.OperationSetDrawLocations, Account: actor, Attributes: locations[:len(locations)*min(1, g.IntN(6))]})
	case choice < 66:
		c = g.makeTransaction(actor)
	case choice < 78:
		return g.makeRead(actor)
	case choice < 88:
		return g.makeLeaseCommand(actor)
	case choice < 94:
		c = newActorCommand(command.TypePlaceOrder, actor)
		c.Order = command.Order{Commodity: testItemType, Side: meridianv1.Side(1 + g.IntN(2)), Price: 10, Quantity: 1 + g.Int64N(10), Item: g.pickItem(actor)}
	case choice < 97 && g.orderCount > 0:
		// A book closes only orders that it has placed.
		return newSettlement(
			operation{Type: command.OperationSettle, Account: actor, Asset: testItemType, Amount: g.Int64N(50), Key: g.Uint64N(3)},
			operation{Type: command.OperationCloseOrder, Account: g.pickAccount(), Asset: testItemType, Key: 1 + g.Uint64N(g.orderCount)})
	case choice < 98:
		// Each item contains the next, so that later moves reach the depth limit.
		columns := makeColumns(1+g.IntN(command.MaxContainerDepth), 0)
		for index := range columns.ContainerIndexes {
			columns.ContainerIndexes[index] = uint32(index)
		}
		return newImport(actor, columns)
	default:
		c = newActorCommand(command.TypeFreezeAccount, actor)
		c.Flag, c.Operator = g.isChosen(10), []byte("operator")
		return c
	}
	g.nameLeases(c)
	return c
}

// nameLeases names, for most commands, those of their accounts' leases that the actor's session holds.
func (g *generator) nameLeases(c *command.Command) {
	session := g.leases[c.Actor].session
	if session.Incarnation < g.incarnations[session.Location] && g.isChosen(90) || g.isChosen(20) {
		return
	}
	for _, named := range c.Legs {
		if lease := g.leases[named.Account]; lease.epoch != 0 && lease.session == session {
			nameLease(c, session, named.Account, lease.epoch)
		}
	}
}

func (g *generator) makeLeaseCommand(actor uint64) *command.Command {
	lease := g.leases[actor]
	itemIDs := slices.Compact([]uint64{g.pickItem(actor), g.pickItem(actor)})
	if lease.epoch == 0 || g.isChosen(50) {
		location := 1 + g.Uint64N(generatedLocationCount)
		session := command.Session{Location: location, Incarnation: g.incarnations[location]}
		return newCheckout(actor, session, lease.epoch*min(1, g.Uint64N(5)), itemIDs[:g.IntN(len(itemIDs)+1)]...)
	}
	c := newActorCommand([]command.Type{command.TypeExtendLease, command.TypeReturn}[g.IntN(2)], actor)
	c.IDs, c.Flag = itemIDs, c.Type == command.TypeReturn && g.isChosen(20)
	if other := g.pickAccount(); g.leases[other].session == lease.session {
		nameLease(c, lease.session, other, g.leases[other].epoch)
	}
	return nameLease(c, lease.session, actor, lease.epoch)
}

func (g *generator) makeRead(actor uint64) *command.Command {
	var operations []operation
	for _, account := range slices.Compact([]uint64{actor, []uint64{actor, g.pickAccount()}[g.IntN(2)]}) {
		operationType := command.OperationReadWallets + command.OperationType(g.IntN(6))
		operations = append(operations, operation{
			Type: operationType, Account: account, Item: g.pickItem(account), Amount: 1 + g.Int64N(300), Key: g.Uint64N(2),
		})
		if last := &operations[len(operations)-1]; operationType == command.OperationReadInventory && last.Key != 0 {
			// The limit keeps the page within the items that it may examine.
			last.Item, last.Amount, last.Container = last.Item*g.Uint64N(2), 250+g.Int64N(9), g.pickItem(account)*g.Uint64N(2)
		}
	}
	return newRead(operations...)
}

func (g *generator) makeTransaction(actor uint64) *command.Command {
	accounts := []uint64{actor, g.pickAccount(), g.pickAccount()}[:1+g.IntN(3)]
	var operations []operation
	switch {
	case g.isChosen(10):
		operations = append(operations, operation{Type: command.OperationCheckItem, Account: actor, Item: g.pickItem(actor), Key: g.Uint64N(3)})
	case g.isChosen(15):
		operations = append(operations, operation{Type: command.OperationCheckItem, Account: actor, Item: g.pickItem(actor), Target: 1 + g.Uint64N(2)})
	case g.isChosen(12):
		operations = append(operations, operation{Type: command.OperationCheckClaim, Account: actor, Key: g.Uint64N(2), Target: g.Uint64N(2)})
	}
	for range 1 + g.IntN(2)*g.IntN(4) {
		added := g.makeOperation(accounts[g.IntN(len(accounts))], accounts[g.IntN(len(accounts))], operations)
		if added.Item != 0 && len(operations) > 0 && g.isChosen(50) {
			nameEarlierItem(&added, operations, g.IntN(len(operations)))
		}
		if added.Type != command.OperationMergeItems || added.Item != added.Key {
			operations = append(operations, added)
		}
	}
	if len(operations) == 0 {
		operations = append(operations, makeMintMoney(actor, 20))
	}
	c := newTransaction(operations...)
	c.Reason = g.Uint32N(2)
	return c
}

// nameEarlierItem makes added use the item that earlier[index] creates or names, if it has one.
func nameEarlierItem(added *operation, earlier []operation, index int) {
	switch named := &earlier[index]; {
	case named.Account != added.Account:
	case !createsItemIn(named, added.Account):
		added.Item = cmp.Or(named.Item, added.Item)
	case added.Type == command.OperationMergeItems:
		added.Key, added.SourceOperation = 0, uint16(index+1)
	default:
		added.Item, added.ItemOperation = 0, uint16(index+1)
	}
}

func createsItemIn(o *operation, account uint64) bool {
	return o.Account == account && (o.Type == command.OperationMintItem || o.Type == command.OperationSplitItem && o.Target == account)
}

func (g *generator) makeOperation(account, target uint64, earlier []operation) operation {
	itemID := g.pickItem(account)
	var made operation
	switch choice := g.IntN(100); {
	case choice < 12:
		made, target = makeMint(account, []int64{10, 10, 10, math.MaxInt64}[g.IntN(4)], 0), account
		made.Attributes = g.pickAttributes()
	case choice < 50:
		// Moving the destination of the previous operation forwards what it has just received.
		if last := len(earlier) - 1; last >= 0 && earlier[last].Container != 0 && earlier[last].Target != 0 {
			account, itemID = earlier[last].Target, earlier[last].Container
		}
		made = makeMove(account, itemID, target, 0)
	case choice < 57:
		made = makeSplit(account, itemID, 1+g.Int64N(4), target)
	case choice < 59:
		return operation{Type: command.OperationBurnSubtree, Account: account, Item: itemID}
	case choice < 69:
		return makeBurn(account, itemID, g.Int64N(2)*g.Int64N(12))
	case choice < 73:
		return operation{Type: command.OperationMergeItems, Account: account, Item: itemID, Key: g.pickItem(account)}
	case choice < 76:
		return operation{Type: command.OperationSetAttributes, Account: account, Item: itemID, Attributes: g.pickAttributes()}
	case choice < 80:
		return operation{Type: command.OperationSetClaim, Account: account, Key: g.Uint64N(2), Target: g.Uint64N(2)}
	default:
		return g.makeMoneyOperation(account, target)
	}
	mint := slices.IndexFunc(earlier, func(o operation) bool { return createsItemIn(&o, target) })
	if mint >= 0 && g.isChosen(50) {
		made.ContainerOperation = uint32(mint + 1)
	} else if g.isChosen(55) {
		made.Container = g.pickItem(target)
	}
	return made
}

// makeMoneyOperation uses small amounts of the market currency, and amounts near overflow of another.
func (g *generator) makeMoneyOperation(account, target uint64) operation {
	made := operation{Type: command.OperationMintMoney + command.OperationType(g.IntN(3)), Account: account, Asset: 1, Amount: 1 + g.Int64N(60)}
	if g.isChosen(40) {
		made.Asset, made.Amount = 2, (1+g.Int64N(3))<<61
	}
	if made.Type == command.OperationBurnMoney && g.isChosen(30) {
		made.Type = command.OperationBurnMoneyUpTo
	}
	if made.Type == command.OperationPay {
		if made.Target = target; target == account {
			made.Type, made.Target = command.OperationMintMoney, 0
		}
	}
	return made
}

// makeOutcome returns a decision that a book could take on order.
func (g *generator) makeOutcome(order command.Order) *command.BookOutcome {
	g.orderCount++
	filled := g.Int64N(order.Quantity + 1)
	outcome := &command.BookOutcome{OrderID: g.orderCount, RestingQuantity: (order.Quantity - filled) * g.Int64N(2)}
	if order.Side == meridianv1.Side_SIDE_BUY {
		outcome.MoneyChange, outcome.QuantityDelivered = -order.Price*(filled+outcome.RestingQuantity), filled
	} else {
		outcome.MoneyChange, outcome.QuantityTaken = order.Price*filled, filled+outcome.RestingQuantity
	}
	return outcome
}
