package shard

import (
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A read has no effects, so any of its shards may cancel it at any time, and a lost shard leaves no read's reservation
// behind. Its views show one instant only if every shard has held its own until the last was taken. So the deciding shard
// of a read never answers the caller, and the coordinator does so only once each participant has confirmed that
// it still held its view when the commit arrived.

// isCancellableRead reports whether f may be cancelled even after its vote or its handoff.
func (s *sharedState) isCancellableRead(f *fragment) bool {
	return f.command.Type == command.TypeRead && s.entryVersion >= command.EntryVersion4
}

// unconfirmedRead is a committed read whose caller awaits the participants' confirmations. It is not replicated state.
type unconfirmedRead struct {
	waiter   Waiter
	encoded  []byte
	response *meridianv1.Response
	// missingCount is the number of participants that have not confirmed.
	missingCount int
	// deadlineMs is the value of sharedState.elapsedMs at which waiter gets a retryable error instead.
	deadlineMs uint64
}

// awaitReadConfirmations keeps the response to the read f, which has participants.
func (r *readResponder) awaitReadConfirmations(f *fragment, response *meridianv1.Response) {
	kept := &meridianv1.Response{Timestamp: response.Timestamp, Read: &meridianv1.ReadResult{Accounts: response.Read.Accounts, Book: response.Read.Book.CloneVT()}}
	timeoutMs := max(confirmationTimeoutMs, replyRoundTripCount*r.peers.getRoundTripMs(f))
	r.unconfirmed[f.id] = &unconfirmedRead{f.waiter, f.encoded, kept, len(f.participants), r.elapsedMs + timeoutMs}
}

func (r *readResponder) handleReadConfirmed(transactionID uint64) {
	read := r.unconfirmed[transactionID]
	if read == nil {
		return
	}
	if read.missingCount--; read.missingCount == 0 {
		delete(r.unconfirmed, transactionID)
		var c command.Command
		_ = c.Decode(read.encoded) // These bytes have been decoded before.
		r.deliverReadResponse(read.waiter, transactionID, &c, read.response)
	}
}

// failUnconfirmedRead answers the caller of transactionID, if that is a read which awaits a confirmation.
func (r *readResponder) failUnconfirmedRead(transactionID uint64) {
	if read := r.unconfirmed[transactionID]; read != nil {
		delete(r.unconfirmed, transactionID)
		r.respondWithError(read.waiter, 0, newUnavailableError("a shard has not confirmed its view for the read %d", transactionID))
	}
}

func (r *readResponder) failOverdueReads() {
	for _, transactionID := range slices.Sorted(maps.Keys(r.unconfirmed)) {
		if r.unconfirmed[transactionID].deadlineMs <= r.elapsedMs {
			r.failUnconfirmedRead(transactionID)
		}
	}
}
