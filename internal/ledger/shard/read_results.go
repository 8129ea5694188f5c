package shard

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A logged read fixes its instant through the log, but its large views stay out of it. The shard that makes such a view
// withholds it from its vote, and passes it to the Observer. Once the read has committed, the coordinator's leader fetches
// the view from that shard's leader. If it is gone, the read fails with a retryable status.

// defaultMaxLoggedViewBytes is the size of a shard's views above which logging them costs more than the fetch.
const defaultMaxLoggedViewBytes = 8 << 10

// ViewKey identifies a withheld view. Equal keys mean equal views on all replicas.
type ViewKey struct {
	TransactionID uint64
	// Account is 0 for the view of the read's book.
	Account uint64
}

func (s *Shard) mustWithhold(viewBytes int) bool {
	return viewBytes > s.limits.MaxLoggedViewBytes && s.entryVersion >= command.EntryVersion3
}

// withholdAccountViews follows a yes verdict on the read f.
func (s *Shard) withholdAccountViews(f *fragment) {
	if s.mustWithhold(f.plan.GetViewBytes()) {
		f.plan.TakeViews(func(account uint64, view []byte) { s.observer.KeepView(ViewKey{f.id, account}, view) })
	}
}

// appendBookView appends the book's view in scratch to the outcome of the read f, or nothing if it withholds it.
func (s *Shard) appendBookView(message []byte, f *fragment) []byte {
	if !s.mustWithhold(s.scratch.bookView.SizeVT()) {
		return codec.AppendProto(message, &s.scratch.bookView)
	}
	s.observer.KeepView(ViewKey{TransactionID: f.id}, codec.AppendProto(nil, &s.scratch.bookView))
	return message
}

// collectReadResult returns the result of the read f, with nil for each withheld view.
func (s *Shard) collectReadResult(f *fragment, votes [][]byte) *meridianv1.ReadResult {
	result := &meridianv1.ReadResult{}
	if s.economy.CollectViews(&f.command, f.plan, votes, result); f.command.UsesBook() && s.scratch.bookView.Commodity != 0 {
		result.Book = &s.scratch.bookView
	}
	return result
}

// isCompleteResult reports whether no view of the read c is withheld from result.
func isCompleteResult(c *command.Command, result *meridianv1.ReadResult) bool {
	return !slices.Contains(result.Accounts, nil) && c.UsesBook() == (result.Book != nil)
}

// respondToRead ends the coordinator's part of a read that has committed.
func (s *Shard) respondToRead(f *fragment, votes [][]byte, response *meridianv1.Response) {
	switch response.Read = s.collectReadResult(f, votes); {
	case f.waiter == 0:
	case s.isCancellableRead(f) && len(f.participants) > 0:
		s.awaitReadConfirmations(f, response)
	default:
		s.deliverReadResponse(f.waiter, f.id, &f.command, response)
	}
}

func (s *Shard) deliverReadResponse(waiter Waiter, transactionID uint64, c *command.Command, response *meridianv1.Response) {
	if isCompleteResult(c, response.Read) {
		s.respond(waiter, response)
	} else {
		s.observer.CompleteRead(waiter, transactionID, c, response)
	}
}

// sendReadOutcome decides a read that was handed off to this shard's accounts. Under command.EntryVersion3, the outcome has
// the response if no view is withheld.
func (s *Shard) sendReadOutcome(f *fragment) {
	response := s.beginResponse(s.clock.IssueTimestamp())
	message := s.beginMessage(messageOutcome, f.id, response.Timestamp)
	if !s.isCancellableRead(f) {
		if response.Read = s.collectReadResult(f, s.scratch.votes); isCompleteResult(&f.command, response.Read) {
			message = s.beginResponseMessage(f.id, response)
		}
	}
	s.sendMessage(getCoordinator(f.id), f.plan.AppendVote(message))
}
