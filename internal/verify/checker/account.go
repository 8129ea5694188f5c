package checker

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

type wallet struct {
	currency uint32
	balance  int64
}

// walletChanges is the net change of each wallet of one account in one transaction.
type walletChanges []walletChange

type walletChange struct {
	currency uint32
	amount   int128
}

func (w *walletChanges) add(currency uint32, amount int64) {
	for index := range *w {
		if entry := &(*w)[index]; entry.currency == currency {
			entry.amount = entry.amount.add(amount)
			return
		}
	}
	*w = append(*w, walletChange{currency, int128{}.add(amount)})
}

func (w walletChanges) getChange(currency uint32) int128 {
	for _, entry := range w {
		if entry.currency == currency {
			return entry.amount
		}
	}
	return int128{}
}

// account is the model of one account.
type account struct {
	id uint64
	// wallets holds the nonzero balances in currency order.
	wallets []wallet
	items   inventory
	// isQueued and isReused belong to unpackedAccounts.
	isQueued, isReused bool
	version            uint64
	epoch              uint64
	// session is the last holder of the lease, or zero after a release.
	session sessionID
	// freeze is nil unless the account is frozen.
	freeze *freeze
	// lastTaker is the latest call, in real time, that filled an order of the account.
	lastTaker     *call
	claims        map[uint64]uint64
	drawLocations []*meridianv1.LocationRange
	orders        map[uint64]orderReference
	openCount     int
	shortfalls    []shortfall
}

// orderReference follows an order for the checks of the account's order index and of ListOrders.
type orderReference struct {
	book      bookID
	remainder int64
	// The order was certainly open from openTime to closeTime, in real time.
	openTime, closeTime int64
}

func (p *partition) getAccount(id uint64) *account {
	found := p.accounts[id]
	if found == nil {
		found = &account{id: id}
		p.accounts[id] = found
	}
	p.unpacked.recordUse(found)
	return found
}

func (a *account) getItems() *inventory {
	a.items.unpack()
	return &a.items
}

func (a *account) findWallet(currency uint32) (index int, found bool) {
	return slices.BinarySearchFunc(a.wallets, currency, func(w wallet, currency uint32) int { return cmp.Compare(w.currency, currency) })
}

func (a *account) getBalance(currency uint32) int64 {
	if index, found := a.findWallet(currency); found {
		return a.wallets[index].balance
	}
	return 0
}

func (a *account) setBalance(currency uint32, balance int64) {
	switch index, found := a.findWallet(currency); {
	case found && balance == 0:
		a.wallets = slices.Delete(a.wallets, index, index+1)
	case found:
		a.wallets[index].balance = balance
	case balance != 0:
		a.wallets = slices.Insert(a.wallets, index, wallet{currency, balance})
	}
}

// getLiveSession returns the holder of the live lease, or zero.
func (a *account) getLiveSession(locations locationTable) sessionID {
	if a.session.location == 0 || locations.isRevoked(a.session, a.id) {
		return sessionID{}
	}
	return a.session
}

// getLiveEpoch returns the epoch of the live lease, or 0.
func (a *account) getLiveEpoch(locations locationTable) uint64 {
	if a.getLiveSession(locations).location == 0 {
		return 0
	}
	return a.epoch
}

func (a *account) isHeldBy(session sessionID, epoch uint64, locations locationTable) bool {
	return session.location != 0 && epoch == a.epoch && session == a.getLiveSession(locations)
}

func (i *item) isListed(liveEpoch uint64) bool { return liveEpoch != 0 && i.leaseEpoch == liveEpoch }

// isCheckedOut reports whether the lease of liveEpoch lists held or a container above it. The first
// release ignored the containers.
func (a *account) isCheckedOut(held *item, liveEpoch uint64) bool {
	for depth := 0; liveEpoch != 0 && held != nil && depth < maxDepth; depth++ {
		if held.isListed(liveEpoch) {
			return true
		}
		held = a.items.find(held.container)
	}
	return false
}

func (p *partition) applyAccountEffects(s *step, a *account, effects []*meridianv1.Effect) {
	p.walletChanges, p.removedItems = p.walletChanges[:0], p.removedItems[:0]
	p.containers, p.arrivedItems = a.appendContainers(p.containers[:0], effects), p.arrivedItems[:0]
	var hasItemEffect bool
	for index, effect := range effects {
		switch {
		case effect.Account != a.id, isDelivery(effect):
		case isMoneyEffect(effect):
			p.walletChanges.add(effect.Currency, getMoneyChange(effect))
		case isItemEffect(effect):
			hasItemEffect = true
			// The item may leave this container again before the transaction ends.
			if p.applyItemEffect(s, a, effect); effect.ContainerId != 0 {
				p.containers = a.appendContainers(p.containers, effects[index:index+1])
			}
		case effect.Type == itemsImported:
			hasItemEffect = hasItemEffect || len(effect.Items.GetTypes()) > 0
			a.items.insertColumns(effect.Items, effect.ItemId)
		case isOrderEffect(effect):
			a.applyOrderEffect(s, effect)
			p.checkFrozenOrderEffect(s, a, effect)
		default:
			p.applyStatusEffect(s, a, effect)
		}
	}
	if hasItemEffect {
		a.version++
		p.raiseContentsVersions(s, a, effects)
	}
	for _, id := range p.removedItems {
		delete(p.contentsNotes, id)
		delete(p.execution.exemptions, ownedItem{a.id, id})
		if contents := a.items.getContents(id); len(contents) > 0 && a.items.find(id) == nil {
			p.reportStep(PromiseSingleOwnership, s, "container %d left account %d without its contents %v", id, a.id, contents)
		}
	}
	for _, entry := range p.walletChanges {
		balance := entry.amount.add(a.getBalance(entry.currency))
		if balance.isNegative() || balance.exceedsInt64() {
			p.reportStep(PromiseConservation, s, "wallet %d of account %d goes out of range: balance %d, change %d",
				entry.currency, a.id, a.getBalance(entry.currency), entry.amount.saturate())
		}
		a.setBalance(entry.currency, balance.saturate())
		p.checkShortfalls(s, a, entry)
	}
}

func (p *partition) applyItemEffect(s *step, a *account, effect *meridianv1.Effect) {
	items := a.getItems()
	subject := items.find(effect.ItemId)
	switch effect.Type {
	case itemMinted, itemReceived, itemSplitCreated, itemFromMarket:
		if subject != nil {
			p.reportStep(PromiseSingleOwnership, s, "account %d already owns the item of {%v}", a.id, effect)
			return
		}
		p.arrivedItems = append(p.arrivedItems, effect.ItemId)
		leaseEpoch, _ := findLease(s.record.Leases, a.id)
		items.insert(item{
			id: effect.ItemId, container: effect.ContainerId, version: effect.Version, quantity: effect.Quantity,
			attributes: hashAttributes(effect.Attributes), leaseEpoch: leaseEpoch, itemType: effect.ItemType,
		})
	default:
		if subject == nil {
			p.reportStep(PromiseSingleOwnership, s, "account %d does not own the item of {%v}", a.id, effect)
			return
		}
		if before := *subject; !p.changeItem(a, subject, effect) {
			p.reportStep(PromiseConservation, s, "effect {%v} does not fit the item %+v", effect, before)
		}
	}
	if effect.ContainerId != 0 && !items.isReachable(effect.ItemId) {
		p.reportStep(PromiseSingleOwnership, s, "the container of {%v} is missing, too deep or inside the item", effect)
	}
}

// changeItem applies effect to an item that the account owns, and reports whether it conserves units.
func (p *partition) changeItem(a *account, subject *item, effect *meridianv1.Effect) (isValid bool) {
	isValid = subject.itemType == effect.ItemType
	subject.version = effect.Version
	switch effect.Type {
	case itemBurned, itemSplit, itemToMarket:
		subject.quantity -= effect.Quantity
		isValid = isValid && subject.quantity >= 0 && (subject.quantity == 0) == (effect.Version == 0)
		if subject.quantity <= 0 {
			p.deleteItem(a, subject.id)
		}
	case itemSent:
		isValid = isValid && subject.quantity == effect.Quantity
		p.removedItems = append(p.removedItems, subject.id)
		a.items.remove(subject.id)
	case itemMoved:
		a.items.move(subject, effect.ContainerId)
	case itemAttributesSet:
		subject.attributes = hashAttributes(effect.Attributes)
	case itemMerged:
		source := a.items.find(effect.RelatedItemId)
		if source == nil || source == subject {
			return false
		}
		subject.quantity += effect.Quantity
		isValid = isValid && source.quantity == effect.Quantity && source.itemType == subject.itemType && subject.quantity > 0
		p.deleteItem(a, source.id)
	}
	return isValid
}

func (p *partition) deleteItem(a *account, id uint64) {
	a.items.remove(id)
	p.removedItems = append(p.removedItems, id)
	if p.records.mentions.items.contains(id) {
		p.lastOwners[id] = a.id
	}
}

func (p *partition) applyStatusEffect(s *step, a *account, effect *meridianv1.Effect) {
	leaseEpoch := effect.Epoch
	switch effect.Type {
	case claimSet:
		if a.claims == nil {
			a.claims = map[uint64]uint64{}
		}
		a.claims[effect.Key] = effect.Counterparty
	case drawLocationsSet:
		a.setDrawLocations(effect.Locations)
	case accountFrozen:
		if effect.Flag {
			p.applyFreeze(s, a)
		} else {
			p.applyUnfreeze(s, a)
		}
	case leaseGranted:
		session := sessionID{effect.Counterparty, effect.Key}
		if !isSuccessor(a.epoch, effect.Epoch, s.record) || p.locations.isRevoked(session, a.id) {
			p.reportStep(PromiseFencing, s, "lease {%v} does not follow epoch %d, or its session is revoked", effect, a.epoch)
		}
		a.epoch, a.session = effect.Epoch, session
		if effect.Flag {
			for held := range a.getItems().iterateAfter(0) {
				held.leaseEpoch = leaseEpoch
			}
		}
	case leaseReturned:
		if leaseEpoch = 0; effect.Flag {
			a.session = sessionID{}
		}
	}
	for _, id := range effect.ItemIds {
		a.getItems().setLeaseEpoch(id, leaseEpoch, 1)
	}
}

func (a *account) applyOrderEffect(s *step, effect *meridianv1.Effect) {
	if a.orders == nil {
		a.orders = map[uint64]orderReference{}
	}
	reference, isKnown := a.orders[effect.OrderId]
	if reference.remainder > 0 {
		a.openCount--
	}
	if effect.Type == orderRested {
		if !isKnown {
			reference = orderReference{book: getBookID(effect), openTime: s.returnTime}
		}
		reference.remainder, reference.closeTime = effect.Quantity, never
	} else if reference.remainder -= effect.Quantity; reference.remainder <= 0 {
		reference.closeTime = s.invokeTime
	}
	if reference.remainder > 0 {
		a.openCount++
	}
	a.orders[effect.OrderId] = reference
}
