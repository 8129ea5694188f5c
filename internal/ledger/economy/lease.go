package economy

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// checkFences checks the session of a checkout and every local lease that the command names.
func (v *evaluator) checkFences() *meridianv1.Error {
	c := v.command
	var session sessionReference
	var dependentAccountID uint64
	if c.Type == command.TypeCheckout && v.economy.isLocal(c.Actor) {
		if session = v.economy.findSession(c.Session); session.getStatus(c.Actor) == sessionRevoked {
			if v.economy.entryVersion >= command.EntryVersion5 {
				// Other shards may still commit under the session. The retry asks the location's shard.
				return newSessionUnavailableError(c.Actor, c.Session, sessionRevoked)
			}
			return newAccountError(meridianv1.Code_CODE_SESSION_REVOKED, c.Actor,
				"incarnation %d of location %d is revoked", c.Session.Incarnation, c.Session.Location)
		}
		dependentAccountID = c.Actor
	}
	for _, named := range c.Legs {
		if named.Epoch == 0 || !v.economy.isLocal(named.Account) {
			continue
		}
		leased := v.plan.legs[v.findLeg(named.Account)].account
		if err := leased.checkLease(named.Epoch, c.Session, &session); err != nil {
			return err
		}
		dependentAccountID = named.Account
	}
	if dependentAccountID == 0 {
		return nil
	}
	if status := session.getStatus(dependentAccountID); status != sessionOpen {
		return newSessionUnavailableError(dependentAccountID, c.Session, status)
	}
	v.plan.sessions = append(v.plan.sessions, session)
	return nil
}

// checkLease requires that session holds the account's live lease under epoch. holder is zero or refers to session, and
// does after a success.
func (a account) checkLease(epoch uint64, session command.Session, holder *sessionReference) *meridianv1.Error {
	var cause string
	switch {
	case a.holds.hasAny(holdsExclusive):
		return errWait
	case epoch != a.epoch:
		cause = "is not the latest"
	case a.session.Location == 0:
		cause = "was released"
	case a.session != session:
		cause = "belongs to another session"
	default:
		if holder.fence == nil {
			*holder = a.getLeaseHolder()
		}
		if holder.getStatus(a.id) != sessionRevoked {
			return nil
		}
		cause = "belongs to a revoked session"
	}
	err := newAccountError(meridianv1.Code_CODE_STALE_LEASE, a.id, "lease epoch %d %s (current epoch %d)", epoch, cause, a.epoch)
	err.CurrentEpoch = a.epoch
	return err
}

// evaluateLeaseCommand evaluates a checkout, an extension or a return.
func (v *evaluator) evaluateLeaseCommand(legIndex int32) *meridianv1.Error {
	c, local := v.command, &v.plan.legs[legIndex]
	if c.Type == command.TypeCheckout {
		if err := v.checkHandoff(local.account); err != nil {
			return err
		}
	} else if !local.isLeased {
		return newAccountError(meridianv1.Code_CODE_INVALID_ARGUMENT, c.Actor, "leases does not name the actor's lease")
	}
	if err := v.holdAccountExclusively(legIndex); err != nil {
		return err
	}
	if err := v.collectLeaseItems(local.account); err != nil {
		return err
	}
	return v.checkLeaseSize(local.account)
}

// checkHandoff requires that a checkout names the live lease that it replaces, if there is one.
func (v *evaluator) checkHandoff(leased account) *meridianv1.Error {
	status := leased.getLeaseStatus()
	if status == sessionRevoked || v.command.Number == leased.epoch {
		return nil
	}
	if status == sessionDraining {
		return newSessionUnavailableError(leased.id, leased.session, status)
	}
	err := newAccountError(meridianv1.Code_CODE_LEASE_HELD, leased.id, "location %d holds the lease under epoch %d, but replace_epoch is %d",
		leased.session.Location, leased.epoch, v.command.Number)
	err.CurrentEpoch = leased.epoch
	return err
}

// collectLeaseItems sets plan.leaseItemIDs to the named items and their contents, each once. Only
// deposits can be pending, and they add no item to an existing container.
func (v *evaluator) collectLeaseItems(leased account) *meridianv1.Error {
	if err := v.economy.chargeWork(len(v.command.IDs) * work.LeasedItem); err != nil {
		return err
	}
	v.rootItemIDs = append(truncate(v.rootItemIDs), v.command.IDs...)
	slices.Sort(v.rootItemIDs)
	roots, itemIDs := slices.Compact(v.rootItemIDs), v.plan.leaseItemIDs
	for _, itemID := range roots {
		if _, found := leased.findItem(itemID); !found {
			return leased.reportMissingItem(itemID)
		}
	}
	if v.command.Flag {
		return nil
	}
	itemIDs = append(itemIDs, roots...)
	var link paged.Cursor
	meter := &v.economy.meter
	for position := 0; position < len(itemIDs) && len(itemIDs) <= command.MaxLeaseItemCount && !meter.IsExceeded(); position++ {
		if leased.hasLinks {
			// Most items contain nothing, and their keys fall between the same two links.
			if position == 0 {
				link, _ = leased.getIndex().Seek(paged.Key{High: itemIDs[position]})
			}
			var slot *paged.Slot
			if link, slot = link.SeekNear(paged.Key{High: itemIDs[position]}); slot != nil && slot.Key.High != itemIDs[position] {
				continue
			}
		}
		leased.visitChildren(itemIDs[position], func(itemID uint64) bool {
			if _, isRoot := slices.BinarySearch(roots, itemID); !isRoot {
				itemIDs = append(itemIDs, itemID)
				meter.Charge(work.LeasedItem)
			}
			return len(itemIDs) <= command.MaxLeaseItemCount && !meter.IsExceeded()
		})
	}
	v.plan.leaseItemIDs = itemIDs
	return v.economy.chargeWork(0)
}

// visitItems calls visit with the position of each of itemIDs, which the account has. visit must not add or remove an item.
func (a account) visitItems(itemIDs []uint64, visit func(paged.Cursor)) {
	if len(itemIDs) == 0 {
		return
	}
	cursor := a.mustFindItem(itemIDs[0])
	for _, itemID := range itemIDs {
		var slot *paged.Slot
		if cursor, slot = cursor.SeekNear(paged.Key{High: itemID}); slot == nil || slot.Key.High != itemID {
			panicInvariant("account %d: item %d is missing", a.id, itemID)
		}
		visit(cursor)
	}
}

func (v *evaluator) checkLeaseSize(leased account) *meridianv1.Error {
	c, itemCount := v.command, uint64(len(v.plan.leaseItemIDs))
	switch {
	case c.Type == command.TypeCheckout && c.Flag:
		if leased.holds.hasAny(holdsIncoming) {
			return errWait
		}
		itemCount = leased.itemCount
	case c.Type == command.TypeExtendLease && itemCount <= command.MaxLeaseItemCount:
		itemCount = uint64(leased.coveredItemCount)
		if itemCount+uint64(len(v.plan.leaseItemIDs)) <= command.MaxLeaseItemCount {
			return nil
		}
		leased.visitItems(v.plan.leaseItemIDs, func(cursor paged.Cursor) {
			if !leased.isCovered(cursor) {
				itemCount++
			}
		})
	}
	if itemCount > command.MaxLeaseItemCount {
		return newAccountError(meridianv1.Code_CODE_CAPACITY_EXCEEDED, leased.id,
			"the lease would cover more than %d items, contents included", command.MaxLeaseItemCount)
	}
	return nil
}

// replaceLease gives the account's lease to session, with no item or all of them, in O(1).
func (a account) replaceLease(session command.Session, coversAll bool) {
	a.modifyItems()
	a.getItems().ClearMarks()
	a.session, a.coversAll, a.coveredItemCount = session, coversAll, 0
	if coversAll {
		a.coveredItemCount = uint32(a.itemCount)
	}
}

func (m *committer) commitLeaseCommand(actor *leg) {
	c, leased := m.command, actor.account
	effectType := meridianv1.EffectType_EFFECT_TYPE_LEASE_EXTENDED
	switch c.Type {
	case command.TypeCheckout:
		effectType = meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED
		leased.replaceLease(c.Session, c.Flag)
		leased.epoch = m.economy.getNextEpoch(leased)
	case command.TypeReturn:
		effectType = meridianv1.EffectType_EFFECT_TYPE_LEASE_RETURNED
		if c.Flag {
			leased.replaceLease(command.Session{}, false)
		}
	case command.TypeExtendLease:
	default:
		panicInvariant("command type %d does not change a lease", c.Type)
	}
	leased.visitItems(m.plan.leaseItemIDs, func(cursor paged.Cursor) { leased.setCovered(cursor, c.Type != command.TypeReturn) })
	if m.economy.entryVersion >= command.EntryVersion4 {
		leased.modify()
		leased.leaseChangeCount++
	}
	added := m.effects.Add(effectType, leased.id)
	added.Epoch, added.ItemIds, added.Flag = leased.epoch, c.IDs, c.Flag
	if c.Type == command.TypeCheckout {
		added.Counterparty, added.Key = c.Session.Location, c.Session.Incarnation
	}
}

func (e *Economy) getNextEpoch(leased account) uint64 {
	return max(leased.epoch, e.identifierFloor) + 1
}

// getLeaseVersion returns meridianv1.AccountView.LeaseVersion. A revocation changes no row, so it has a bit of its own.
func (a account) getLeaseVersion(isLeaseLive bool) uint64 {
	if isLeaseLive {
		return 2 * uint64(a.leaseChangeCount)
	}
	return 2*uint64(a.leaseChangeCount) + 1
}
