package shardserver

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestReopenedShardAdmitsOlderCallsToALongerQueue(t *testing.T) {
	const class = routing.ClassInteractive
	c := newTestCluster(t)
	encodeAction := func(age time.Duration, version byte) []byte {
		action := command.Command{Type: command.TypeTransaction}
		binary.BigEndian.PutUint64(action.RequestID[:], uint64(time.Unix(0, c.runtime.WallTime()).Add(-age).UnixMilli())<<16)
		action.RequestID[6], action.RequestID[8] = version<<4, 0x80
		return action.Append(nil)
	}
	// admitCall offers payload to a queue of callCount calls that has been too long for maxBacklogTime, after delay.
	admitCall := func(payload []byte, callCount int, delay time.Duration) bool {
		p, now := c.groups[1].server.proposer, c.runtime.MonotonicTime()+delay
		p.queuedBytes[class], p.sizer.backlogStart[class] = maxQueuedCallBytes/2, now-maxBacklogTime
		p.queued[class] = make([]routing.Call, callCount)
		return p.admitCall(routing.Call{Class: class, Payload: payload}, now)
	}
	c.environment.RunFor(time.Second)
	if admitCall(encodeAction(10*time.Second, 7), 1, 0) {
		t.Error("a shard of a new cluster admitted an old call to a standing queue")
	}
	group := c.groups[1]
	group.server.proposer.queued[class], group.server.proposer.queuedBytes[class] = nil, 0
	group.RequestCheckpoint()
	c.environment.RunFor(time.Second)
	group.server.Close(func() {})
	c.environment.RunFor(time.Second)
	c.openShard(1, nil, group.index)
	loggedRead := (&command.Command{Type: command.TypeRead, Legs: []command.Leg{{Account: 1}, {Account: 2}}}).Append(nil)
	for _, step := range []struct {
		name         string
		payload      []byte
		maxCallCount int
	}{
		{"a new call", encodeAction(0, 7), 1024},
		{"a call of 10 s", encodeAction(10*time.Second, 7), 3072},
		{"a call of an hour", encodeAction(time.Hour, 7), 7168},
		{"a request ID from the future", encodeAction(-time.Hour, 7), 1024},
		{"a request ID without a time", encodeAction(0, 4), 7168},
		{"a logged read", loggedRead, 7168},
	} {
		if !admitCall(step.payload, step.maxCallCount, 0) || admitCall(step.payload, step.maxCallCount+1, 0) {
			t.Errorf("%s: expected admission to a queue of up to exactly %d calls", step.name, step.maxCallCount)
		}
	}
	if admitCall(encodeAction(10*time.Second, 7), 1, RecoveryTime) {
		t.Error("a shard admitted an old call to a standing queue after RecoveryTime")
	}
}
