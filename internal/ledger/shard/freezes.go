package shard

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A freeze waits for the account's undecided orders and admits no new one, so at its commit the account's order index
// lists every open order. A jobCancelOrders has the books close them. While it runs, the freeze is not reported as
// successful, and the account cannot be unfrozen.
//
// Under command.EntryVersion2 a freeze left the orders open, and no shard has a list of its frozen accounts. So a book
// with orders of that version matches nothing until a jobCheckBook has found none of their accounts frozen.

// maxBookCheckCount is the number of books that are checked at a time without a command that waits for them.
const maxBookCheckCount = 16

// heldResponse is the successful response to a freeze whose jobCancelOrders is running, or to a publication that is not enforced.
type heldResponse struct {
	waiter        Waiter
	timestamp     int64
	transactionID uint64
	// deadlineMs is the value of sharedState.elapsedMs at which waiter gets a retryable error instead.
	deadlineMs uint64
}

func getCancellationKey(account uint64) freezeJobKey { return freezeJobKey{jobCancelOrders, account} }

func newUnconfirmedFreezeError(account uint64) *meridianv1.Error {
	refusal := newUnavailableError("account %d is frozen, but not every book has confirmed the cancellation of its orders", account)
	refusal.Account = account
	return refusal
}

// IsFreezeRecord reports whether record is of a committed freeze, whose response depends on the shard's present state.
func IsFreezeRecord(record *meridianv1.TransactionRecord) bool {
	return slices.ContainsFunc(record.GetEffects(), func(effect *meridianv1.Effect) bool {
		return effect.Type == meridianv1.EffectType_EFFECT_TYPE_ACCOUNT_FROZEN && effect.Flag
	})
}

// freezeManager runs the jobs that keep frozen accounts out of the books.
type freezeManager struct {
	*sharedState

	jobs freezeJobs
}

// blocksUnfreeze reports whether the TypeFreezeAccount command c is an unfreeze that must not commit yet.
func (m *freezeManager) blocksUnfreeze(c *command.Command) bool {
	return !c.Flag && m.jobs.byKey[getCancellationKey(c.Actor)] != nil
}

// cancelFrozenOrders follows the commit of a freeze or of an operator's action. For a freeze, it takes over the callers of f.
func (m *freezeManager) cancelFrozenOrders(f *fragment, timestamp int64) {
	switch c := &f.command; {
	case m.entryVersion < command.EntryVersion3:
	case c.Type == command.TypeFreezeAccount && c.Flag:
		job := m.jobs.startJob(getCancellationKey(c.Actor))
		for _, waiter := range append(f.joiners, f.waiter) {
			m.holdResponse(job, waiter, timestamp, f.id)
		}
		f.waiter, f.joiners = 0, nil
	case c.Type == command.TypePlaceOrder && m.economy.IsFrozen(c.Actor):
		// The order was handed off under command.EntryVersion2, and a running pass may have missed it.
		m.jobs.startJob(getCancellationKey(c.Actor)).isIncomplete = true
	}
}

// holdStoredResponse reports whether record is of a freeze that is not confirmed, and then answers waiter later.
func (m *freezeManager) holdStoredResponse(waiter Waiter, record *meridianv1.TransactionRecord) bool {
	job := m.jobs.byKey[getCancellationKey(record.Actor)]
	if job == nil || !IsFreezeRecord(record) {
		return false
	}
	m.holdResponse(job, waiter, record.Timestamp, record.TransactionId)
	return true
}

func (m *freezeManager) holdResponse(job *freezeJob, waiter Waiter, timestamp int64, transactionID uint64) {
	if waiter != 0 {
		job.responses = append(job.responses, heldResponse{waiter, timestamp, transactionID, m.elapsedMs + confirmationTimeoutMs})
	}
}

func (m *freezeManager) refuseOverdueResponses(key freezeJobKey, job *freezeJob) {
	for ; len(job.responses) > 0 && job.responses[0].deadlineMs <= m.elapsedMs; job.responses = job.responses[1:] {
		m.respondWithError(job.responses[0].waiter, 0, newUnconfirmedFreezeError(key.subject))
	}
}

// requireCheckedBook returns an error, and starts the check, if the local book must not match yet.
func (m *freezeManager) requireCheckedBook(book command.BookID) *meridianv1.Error {
	if !m.market.IsUnchecked(book) {
		return nil
	}
	m.jobs.startJob(freezeJobKey{jobCheckBook, uint64(book)})
	return newUnavailableError("the book of %v is checking its orders for frozen accounts, once after an upgrade", book)
}

func (m *freezeManager) startBookChecks() {
	if m.entryVersion < command.EntryVersion3 {
		return
	}
	for _, book := range m.market.ListUncheckedBooks(maxBookCheckCount) {
		m.jobs.startJob(freezeJobKey{jobCheckBook, uint64(book)})
	}
}

// visitFreezeItems calls visit for the items of a job that follow cursor, in order, until it returns false.
func (m *freezeManager) visitFreezeItems(key freezeJobKey, cursor freezeItem, visit func(freezeItem) bool) {
	switch book := command.BookID(key.subject); {
	case key.kind == jobCancelOrders:
		m.economy.VisitOrders(key.subject, cursor.book, cursor.id, func(book command.BookID, orderID uint64) bool {
			return visit(freezeItem{book, orderID})
		})
	case m.market.IsUnchecked(book):
		m.market.VisitUncheckedAccounts(book, cursor.id, func(account uint64) bool { return visit(freezeItem{id: account}) })
	}
}

// executeFreezeRequest does this shard's part of a round, and reports whether it confirms every item.
func (m *freezeManager) executeFreezeRequest(kind freezeJobType, items []freezeItem) (isConfirmed bool) {
	isConfirmed = true
	m.scratch.effects.Reset()
	for _, item := range items {
		switch {
		case !m.slots.Contains(item.getSlot()):
			isConfirmed = false
		case kind == jobCancelOrders:
			m.market.CloseOrder(item.book, item.id, &m.scratch.effects)
		case m.economy.IsFrozen(item.id):
			m.jobs.startJob(getCancellationKey(item.id))
			isConfirmed = false
		}
	}
	if len(m.scratch.effects.Effects()) > 0 {
		m.recordOwnTransaction(kindFreezeCancellation)
	}
	return isConfirmed
}

func (m *freezeManager) completeFreezeJob(key freezeJobKey, job *freezeJob) {
	if key.kind == jobCheckBook {
		m.market.MarkChecked(command.BookID(key.subject))
	}
	for _, held := range job.responses {
		m.sendHeldResponse(held)
	}
}

func (s *sharedState) sendHeldResponse(held heldResponse) {
	response := s.beginResponse(held.timestamp)
	response.Action = s.beginActionResult(held.transactionID)
	s.respond(held.waiter, response)
}
