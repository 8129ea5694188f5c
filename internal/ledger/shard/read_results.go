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

// readResponder builds the results of logged reads, and holds each until its participants have confirmed it.
type readResponder struct {
	*sharedState
	peers *peerMonitor

	// unconfirmed is indexed by transaction ID.
	unconfirmed map[uint64]*unconfirmedRead
}

func (r *readResponder) mustWithhold(viewBytes int) bool {
	return viewBytes > r.limits.MaxLoggedViewBytes && r.entryVersion >= command.EntryVersion3
}

// withholdAccountViews follows a yes verdict on the read f.
func (r *readResponder) withholdAccountViews(f *fragment) {
	if r.mustWithhold(f.plan.GetViewBytes()) {
		f.plan.TakeViews(func(account uint64, view []byte) { r.observer.KeepView(ViewKey{f.id, account}, view) })
	}
}

// appendBookView appends the book's view in scratch to the outcome of the read f, or nothing if it withholds it.
func (r *readResponder) appendBookView(message []byte, f *fragment) []byte {
	if !r.mustWithhold(r.scratch.bookView.SizeVT()) {
		return codec.AppendProto(message, &r.scratch.bookView)
	}
	r.observer.KeepView(ViewKey{TransactionID: f.id}, codec.AppendProto(nil, &r.scratch.bookView))
	return message
}

// collectReadResult returns the result of the read f, with nil for each withheld view.
func (r *readResponder) collectReadResult(f *fragment, votes [][]byte) *meridianv1.ReadResult {
	result := &meridianv1.ReadResult{}
	if r.economy.CollectViews(&f.command, f.plan, votes, result); f.command.UsesBook() && r.scratch.bookView.Commodity != 0 {
		result.Book = &r.scratch.bookView
	}
	return result
}

// isCompleteResult reports whether no view of the read c is withheld from result.
func isCompleteResult(c *command.Command, result *meridianv1.ReadResult) bool {
	return !slices.Contains(result.Accounts, nil) && c.UsesBook() == (result.Book != nil)
}

// respondToRead ends the coordinator's part of a read that has committed.
func (r *readResponder) respondToRead(f *fragment, votes [][]byte, response *meridianv1.Response) {
	if f.waiter == 0 {
		return
	}
	if response.Read = r.collectReadResult(f, votes); r.isCancellableRead(f) && len(f.participants) > 0 {
		r.awaitReadConfirmations(f, response)
	} else {
		r.deliverReadResponse(f.waiter, f.id, &f.command, response)
	}
}

func (r *readResponder) deliverReadResponse(waiter Waiter, transactionID uint64, c *command.Command, response *meridianv1.Response) {
	if isCompleteResult(c, response.Read) {
		r.respond(waiter, response)
	} else {
		r.observer.CompleteRead(waiter, transactionID, c, response)
	}
}

// sendReadOutcome decides a read that was handed off to this shard's accounts. Under command.EntryVersion3, the outcome has
// the response if no view is withheld.
func (r *readResponder) sendReadOutcome(f *fragment) {
	response := r.beginResponse(r.clock.IssueTimestamp())
	message := r.beginMessage(messageOutcome, f.id, response.Timestamp)
	if !r.isCancellableRead(f) {
		if response.Read = r.collectReadResult(f, r.scratch.votes); isCompleteResult(&f.command, response.Read) {
			message = r.beginResponseMessage(f.id, response)
		}
	}
	r.sendMessage(getCoordinator(f.id), f.plan.AppendVote(message))
}
