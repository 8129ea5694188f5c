package shardserver

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

type statusSink struct{ statuses []routing.Status }

func (s *statusSink) DeliverReply(_ uint64, status routing.Status, _ []byte) {
	s.statuses = append(s.statuses, status)
}

func TestQueryThatExpiresWhileItWaitsIsNotRun(t *testing.T) {
	c := newTestCluster(t)
	owner := c.slotMap.Ranges[0]
	server, account, sink := c.groups[owner.Shard].server, c.newAccount(owner.Slots), new(statusSink)
	server.options.QueryLimiter = newSaturatedLimiter()
	for _, timeout := range []time.Duration{time.Second, time.Minute} {
		payload := query.EncodeRequestLookup(account, command.RequestID{1}, 0, command.BarrierNone)
		c.Submit([]routing.Call{{Slot: command.AccountSlot(account), Deadline: c.runtime.MonotonicTime() + timeout, Payload: payload, Sink: sink}})
	}
	c.environment.RunFor(2 * time.Second)
	for _, waiting := range server.options.QueryLimiter.queries.waiting {
		waiting()
	}
	if len(sink.statuses) != 2 || sink.statuses[0] != routing.StatusDeadlineExceeded || sink.statuses[1] != routing.StatusAnswered {
		t.Fatalf("statuses %v, expected StatusDeadlineExceeded and StatusAnswered", sink.statuses)
	}
}
