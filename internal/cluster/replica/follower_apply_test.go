package replica

import (
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func TestNumberOfFollowersThatStartToApply(t *testing.T) {
	const followerCount = 12
	for _, test := range []struct {
		name             string
		age              time.Duration
		heldBytes        int64
		isLeading        bool
		leadership       Leadership
		maxApplyingCount int
		isCollecting     bool
		isInitial        bool
		expectedCount    int
	}{
		{name: "new entries", age: followerDelay / 2, heldBytes: 100, expectedCount: 0},
		{name: "due entries", age: followerDelay, heldBytes: 100, expectedCount: 1},
		{name: "older entries", age: 3 * followerDelay, heldBytes: 100, expectedCount: 3},
		{name: "overdue entries", age: maxFollowerDelay, heldBytes: 100, expectedCount: followerCount},
		{name: "few processors", age: maxFollowerDelay, heldBytes: 100, maxApplyingCount: 5, expectedCount: 5},
		{name: "few processors for long", age: maxYieldTime, heldBytes: 100, maxApplyingCount: 5, expectedCount: followerCount},
		{name: "collection", age: maxFollowerDelay, heldBytes: 100, isCollecting: true, expectedCount: 0},
		{name: "long collection", age: maxYieldTime, heldBytes: 100, isCollecting: true, expectedCount: followerCount},
		{name: "backlogs after an outage", age: time.Minute, heldBytes: batchBytes, expectedCount: 4},
		{name: "backlogs on a node that leads", heldBytes: batchBytes, isLeading: true, expectedCount: followerCount},
		{name: "replays on a node that leads nothing", heldBytes: batchBytes, isInitial: true, expectedCount: 4},
		{name: "replays on a node that leads", heldBytes: batchBytes, isInitial: true, isLeading: true, expectedCount: 2},
		{name: "replays that would soon refuse entries", heldBytes: 15 * batchBytes, isInitial: true, isLeading: true, expectedCount: followerCount},
		{name: "backlogs while a leader replays", heldBytes: batchBytes, isLeading: true, leadership: 1, expectedCount: 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			// The queue never runs, so a follower that has started stays busy.
			queue := environment.New(1).AddNode(1).Start().NewQueue("apply")
			h := &Host{now: test.age, tuning: Tuning{CatchUpCount: 4, CheckpointLogBytes: 8 * batchBytes, MaxApplyingCount: test.maxApplyingCount, IsCollecting: func() bool { return test.isCollecting }}}
			for range followerCount {
				a := &applier{queue: queue, held: heldEntries{batches: []*applyBatch{{totalBytes: test.heldBytes}}, totalBytes: test.heldBytes}}
				a.backlogBytes.Store(test.heldBytes)
				a.hasInitialBacklog = test.isInitial
				a.group = &group{host: h, logger: slog.New(slog.DiscardHandler), lifecycle: lifecycle{phase: phaseRunning}, applier: a}
				h.groups = append(h.groups, a.group)
			}
			if test.isLeading {
				h.groups = append(h.groups, &group{lifecycle: lifecycle{phase: phaseRunning}, applier: &applier{}, role: raft.StateLeader, leading: leaderState{leadership: test.leadership}})
			}
			h.startFollowerBatches()
			startedCount := 0
			for _, g := range h.groups[:followerCount] {
				if g.applier.isApplying() {
					startedCount++
				}
			}
			if startedCount != test.expectedCount {
				t.Fatalf("%d followers started, expected %d", startedCount, test.expectedCount)
			}
		})
	}
}

func TestShortestReplayStartsFirst(t *testing.T) {
	queue := environment.New(1).AddNode(1).Start().NewQueue("apply")
	h := &Host{tuning: Tuning{CatchUpCount: 1}}
	for _, heldBytes := range []int64{3 * batchBytes, batchBytes, 2 * batchBytes} {
		a := &applier{queue: queue, hasInitialBacklog: true, held: heldEntries{batches: []*applyBatch{{totalBytes: heldBytes}}, totalBytes: heldBytes}}
		a.backlogBytes.Store(heldBytes)
		h.groups = append(h.groups, &group{host: h, lifecycle: lifecycle{phase: phaseRunning}, applier: a})
	}
	if heldBytes := h.findDueFollower().held.totalBytes; heldBytes != batchBytes {
		t.Fatalf("the replay of %d bytes starts first, expected that of %d", heldBytes, batchBytes)
	}
}

func TestOnlyAFollowerUnderLoadWaitsLonger(t *testing.T) {
	for gap, expectedDelay := range map[time.Duration]time.Duration{time.Millisecond: followerDelay + streamDelay, followerDelay: followerDelay} {
		a := &applier{queue: environment.New(1).AddNode(1).Start().NewQueue("apply")}
		h := &Host{now: time.Second, groups: []*group{{lifecycle: lifecycle{phase: phaseRunning}, applier: a}}}
		a.held.getOpenBatch(h.now)
		a.postHeldEntries()
		h.now += gap
		startTime := h.now
		for a.held.getOpenBatch(h.now); h.findDueFollower() == nil; {
			h.now += time.Millisecond
		}
		if delay := h.now - startTime; delay != expectedDelay {
			t.Errorf("after a gap of %v the batch waited %v, expected %v", gap, delay, expectedDelay)
		}
	}
}

func TestUrgentFollowerDoesNotYieldToACollection(t *testing.T) {
	c := newEmptyTestCluster(t, 1, 3)
	c.bootstrapGroup(testGroup, c.nodes)
	c.writeValues(3)
	c.waitUntilReplicated(c.nodes...)
	urgent, ordinary := c.nodes[1], c.nodes[2]
	for _, n := range []*testNode{urgent, ordinary} {
		n.host.tuning.IsCollecting = func() bool { return true }
	}
	urgent.machines[testGroup].group.SetUrgent(true)
	c.writeValues(1)
	c.RunFor(maxYieldTime / 2)
	if urgentCount, ordinaryCount := len(urgent.machines[testGroup].getValues()), len(ordinary.machines[testGroup].getValues()); urgentCount != 4 || ordinaryCount != 3 {
		t.Fatalf("the urgent follower has %d values and the other %d, expected 4 and 3", urgentCount, ordinaryCount)
	}
}
