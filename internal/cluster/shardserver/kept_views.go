package shardserver

import (
	"bytes"
	"maps"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// maxKeptViewBytes is the size of a shard's kept views at which it keeps no further one. Their reads are refused as overloaded.
	maxKeptViewBytes = 32 << 20
	// keptViewTimeout exceeds the time after which an undecided read is cancelled.
	keptViewTimeout = shard.MaxReadTimeMs*time.Millisecond + time.Second
	// shortKeptViewTimeout does so unless its shards are slow. It applies at maxKeptViewBytes, since nobody fetches the views of a
	// cancelled read.
	shortKeptViewTimeout = 3 * time.Second
)

// keptViews holds, on the leader, the views that logged reads have withheld from the log, until each is fetched once.
type keptViews struct {
	byKey     map[shard.ViewKey]keptView
	sizeBytes int
}

type keptView struct {
	encoded  []byte
	deadline time.Duration
}

// KeepView implements shard.Observer.
func (o *observer) KeepView(key shard.ViewKey, view []byte) {
	kept, now := &o.reads.kept, o.options.Runtime.MonotonicTime()
	if kept.sizeBytes >= maxKeptViewBytes {
		kept.dropExpired(now + keptViewTimeout - shortKeptViewTimeout)
	}
	if o.leadership != 0 && kept.sizeBytes < maxKeptViewBytes {
		if kept.byKey == nil {
			kept.byKey = map[shard.ViewKey]keptView{}
		}
		kept.byKey[key] = keptView{view, now + keptViewTimeout}
		kept.sizeBytes += len(view)
	}
}

func (k *keptViews) dropExpired(now time.Duration) {
	maps.DeleteFunc(k.byKey, func(_ shard.ViewKey, view keptView) bool {
		if view.deadline <= now {
			k.sizeBytes -= len(view.encoded)
		}
		return view.deadline <= now
	})
}

// serveKeptView answers the query c, which has command.BarrierKeptView.
func (s *Server) serveKeptView(call routing.Call, c *command.Command) {
	kept, key := &s.reads.kept, shard.ViewKey{TransactionID: c.Number, Account: c.Actor}
	view, found := kept.byKey[key]
	if !found {
		s.replies.add(call, routing.StatusOverloaded)
		return
	}
	delete(kept.byKey, key)
	kept.sizeBytes -= len(view.encoded)
	s.runInBackground(func() { s.proposer.answerCall(call, routing.StatusAnswered, view.encoded) })
}

// viewFetch is the Sink of the queries for the withheld views of one read. A token is an index of the read's
// accounts, or their number for its book.
type viewFetch struct {
	server       *Server
	call         routing.Call
	response     *meridianv1.Response
	views        [][]byte
	pendingCount atomic.Int64
	hasFailed    atomic.Bool
}

// CompleteRead implements shard.Observer.
func (o *observer) CompleteRead(waiter shard.Waiter, transactionID uint64, c *command.Command, response *meridianv1.Response) {
	call, found := o.waiters.remove(waiter)
	if !found {
		return
	}
	result := &meridianv1.ReadResult{Accounts: response.Read.Accounts, Book: response.Read.Book.CloneVT()}
	fetch := &viewFetch{
		server: (*Server)(o), call: call, views: make([][]byte, len(c.Legs)+1),
		response: &meridianv1.Response{Timestamp: response.Timestamp, Read: result},
	}
	var queries []routing.Call
	addQuery := func(index int, account uint64, slot command.Slot) {
		query := command.Command{Type: command.TypeQuery, Barrier: command.BarrierKeptView, Slot: slot, Actor: account, Number: transactionID}
		queries = append(queries, routing.Call{
			Slot: slot, Class: call.Class, Caller: call.Caller, Deadline: call.Deadline, Payload: query.Append(nil), Sink: fetch, Token: uint64(index),
		})
	}
	for index, leg := range c.Legs {
		if result.Accounts[index] == nil {
			addQuery(index, leg.Account, command.AccountSlot(leg.Account))
		}
	}
	if c.UsesBook() && result.Book == nil {
		addQuery(len(c.Legs), 0, command.BookSlot(c.Order.Commodity))
	}
	fetch.pendingCount.Store(int64(len(queries)))
	o.options.Cluster.Submit(queries)
}

// DeliverReply implements routing.Sink.
func (f *viewFetch) DeliverReply(index uint64, status routing.Status, payload []byte) {
	if status == routing.StatusAnswered {
		f.views[index] = bytes.Clone(payload)
	} else if !f.hasFailed.Swap(true) {
		f.server.proposer.answerCall(f.call, status, nil)
	}
	if f.pendingCount.Add(-1) == 0 && !f.hasFailed.Load() {
		f.server.options.Runtime.RunInBackground(f.answerCall)
	}
}

func (f *viewFetch) answerCall() {
	result := f.response.Read
	for index, encoded := range f.views {
		var err error
		switch {
		case encoded == nil:
		case index == len(result.Accounts):
			result.Book = new(meridianv1.BookView)
			err = result.Book.UnmarshalVT(encoded)
		default:
			result.Accounts[index] = new(meridianv1.AccountView)
			err = result.Accounts[index].UnmarshalVT(encoded)
		}
		if f.views[index] = nil; err != nil {
			f.server.proposer.answerCall(f.call, routing.StatusUnavailable, nil)
			return
		}
	}
	f.server.proposer.answerCall(f.call, routing.StatusAnswered, codec.AppendProto(nil, f.response))
}
