package checker

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// partition is the model of some accounts and books.
//
// A transaction is checked in two independent ways. Its request is executed against the model, without
// changing it, and must pass every guard and produce the recorded effects. Then the recorded effects are
// applied, which checks ownership and balances even if the request is not known, and keeps the model
// close to the ledger after a violation.
type partition struct {
	*verification
	accounts  map[uint64]*account
	unpacked  unpackedAccounts
	books     map[bookID]*book
	locations locationTable
	histories map[historySubject][]historyEntry
	// lastOwners holds, for the deleted subjects of GetItem calls, the account that deleted them.
	lastOwners    map[uint64]uint64
	contentsNotes contentsNotes
	frozenOrders  []*frozenOrder

	// These are reused from task to task.
	execution                              execution
	actualChanges                          []change
	removedItems, arrivedItems, containers []uint64
	walletChanges                          walletChanges
}

func newPartition(v *verification) *partition {
	notes := contentsNotes{}
	return &partition{
		verification:  v,
		accounts:      map[uint64]*account{},
		unpacked:      unpackedAccounts{maxCount: v.maxUnpackedCount / v.parallelism},
		books:         map[bookID]*book{},
		locations:     locationTable{},
		histories:     map[historySubject][]historyEntry{},
		lastOwners:    map[uint64]uint64{},
		contentsNotes: notes,
		execution:     execution{contentsNotes: notes, exemptions: map[ownedItem]string{}, isNeverUpgraded: v.neverUpgraded},
	}
}

func (p *partition) runTasks(tasks []task) {
	for index := range tasks {
		t := &tasks[index]
		switch s := t.step; {
		case t.kind == subjectSessions:
			if !p.locations.applyTransaction(s.record) && t.subject == 0 {
				p.reportStep(PromiseFencing, s, "incarnation %d does not follow the previous one", s.record.Result.GetEpoch())
			}
		case s.record != nil:
			p.replayTransaction(t)
		case s.action != nil:
			p.checkRejection(t)
		case t.kind == subjectBook:
			p.checkBookRead(s, p.getBook(t.subject))
		default:
			p.checkAccountRead(s, p.getAccount(t.subject))
		}
		p.unpacked.packExcess()
	}
}

func (p *partition) replayTransaction(t *task) {
	s := t.step
	switch t.kind {
	case subjectBook:
		b := p.getBook(t.subject)
		switch s.record.Kind {
		case kindPlaceOrder, kindAmendOrder, kindCancelOrders:
			p.checkExpiries(s, b)
		}
		if s.action != nil {
			p.execution.executeOnBook(s, b)
			p.compareExecution(t, PromiseMatching)
			p.compareOrderResult(s)
		}
		if p.applyBookEffects(s, b, t.effects); s.record.Kind == kindSettlement {
			p.checkReports(s, b, t.effects)
		}
	case subjectAccount:
		a := p.getAccount(t.subject)
		p.checkFence(s, a)
		if s.action != nil {
			p.execution.executeOnAccount(s, s.record, a, p.locations)
			p.compareExecution(t, PromiseSerialOrder)
			p.noteGuards(s)
		}
		if s.record.Kind == kindSettlement {
			p.checkDeliveries(s, a, t.effects)
			p.checkDeliveredStacks(s, t.effects)
		}
		if p.applyAccountEffects(s, a, t.effects); s.action != nil {
			p.noteExemption(s, a)
		}
	}
	p.indexHistory(t)
}

// checkFence uses only the history, so it also covers transactions that no record holds.
func (p *partition) checkFence(s *step, a *account) {
	if epoch, isNamed := findLease(s.record.Leases, a.id); isNamed && !a.isHeldBy(newSessionID(s.record.Session), epoch, p.locations) {
		p.reportStep(PromiseFencing, s, "it committed under epoch %d of account %d and session {%v}, but the account has epoch %d and live session %v",
			epoch, a.id, s.record.Session, a.epoch, a.getLiveSession(p.locations))
	}
}

func (p *partition) compareExecution(t *task, promise Promise) {
	e := &p.execution
	for _, failure := range e.failures {
		if failure.isCertain {
			p.reportStep(getGuardPromise(failure.code), t.step, "it committed, expected %v from account or book %d because of %d",
				failure.code, t.subject, failure.cause)
			return
		}
	}
	p.actualChanges = p.actualChanges[:0]
	for _, effect := range t.effects {
		if t.kind == subjectBook || !isBookEffect(effect) && getAuthor(effect) == t.subject {
			p.actualChanges = append(p.actualChanges, newChange(effect))
		}
	}
	if digestChanges(e.changes) != digestChanges(p.actualChanges) {
		p.reportStep(promise, t.step, "account or book %d: %s", t.subject, describeDifference(e.changes, p.actualChanges))
	}
}

// getGuardPromise returns the promise that a commit breaks if it ignores the guard with this code.
func getGuardPromise(code meridianv1.Code) Promise {
	switch code {
	case meridianv1.Code_CODE_STALE_LEASE, meridianv1.Code_CODE_SESSION_REVOKED, meridianv1.Code_CODE_LEASE_HELD,
		meridianv1.Code_CODE_ITEM_CHECKED_OUT, meridianv1.Code_CODE_PERMISSION_DENIED, meridianv1.Code_CODE_DRAW_NOT_ALLOWED:
		return PromiseFencing
	case meridianv1.Code_CODE_ITEM_NOT_OWNED:
		return PromiseSingleOwnership
	case meridianv1.Code_CODE_ACCOUNT_FROZEN:
		return PromiseFreeze
	}
	return PromiseSerialOrder
}

func (p *partition) checkRejection(t *task) {
	s, e := t.step, &p.execution
	code, failure := meridianv1.Code(s.call.code), s.response.GetError()
	var isConfirmed bool
	if t.kind == subjectBook {
		e.executeOnBook(s, p.getBook(t.subject))
		isConfirmed = e.hasFailure(code)
	} else {
		a := p.getAccount(t.subject)
		hasFailure := slices.ContainsFunc(s.attempts, func(attempt *meridianv1.Action) bool {
			e.executeOnAccount(s, attempt, a, p.locations)
			return e.hasFailure(code)
		})
		hasEpoch := code == meridianv1.Code_CODE_STALE_LEASE || code == meridianv1.Code_CODE_LEASE_HELD
		isConfirmed = hasFailure && (failure.GetAccount() == a.id || failure.GetAccount() == 0) &&
			(!hasEpoch || failure.GetCurrentEpoch() == a.epoch)
		if code == meridianv1.Code_CODE_INSUFFICIENT_FUNDS && failure.GetAccount() == a.id {
			a.watchShortfall(s, failure.GetCurrency(), e.walletChanges.getChange(failure.GetCurrency()))
		}
	}
	// The capacity limits count the items of all accounts together, which no partition knows.
	if isConfirmed || code == meridianv1.Code_CODE_CAPACITY_EXCEEDED {
		s.isConfirmed.Store(true)
	}
	if s.pendingSubjectCount.Add(-1) == 0 && !s.isConfirmed.Load() {
		p.reportStep(PromiseSerialOrder, s, "no guard fails with {%v} at that timestamp", failure)
	}
}
