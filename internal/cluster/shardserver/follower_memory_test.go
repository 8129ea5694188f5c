package shardserver

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestFollowerWithABacklogSavesItsOwnCheckpoints(t *testing.T) {
	const limitBytes = 2 * minColdLimitBytes
	c := newTestCluster(t)
	var entries [][]byte
	c.groups[1].onCommit = func(_ uint64, data []byte) { entries = append(entries, bytes.Clone(data)) }
	for range 80 {
		c.execute(c.newPayout(0, 250))
	}
	c.groups[1].hasMajority = false
	c.environment.RunFor(tickInterval)
	leader := c.groups[1].server

	// The host starts no checkpoint during the backlog.
	group := &testGroup{queue: c.runtime.NewQueue("follower"), isSaving: true}
	options := leader.options
	options.MemoryLimitBytes = func() int64 { return limitBytes }
	openFollower := func() *Server {
		s, _, err := Open(options, 1, "follower", EncodeGenesis(c.slotMap), group)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	s, savedIndex, hasRequested := openFollower(), uint64(0), false
	for index, entry := range entries {
		s.Apply(uint64(index+1), entry)
		isPaused := true
		isPaused = s.PauseAfterEntry(func() { isPaused = false })
		if !isPaused && !hasRequested && s.checkpoints.active != nil {
			hasRequested = true
			s.SaveCheckpoint(replica.Checkpoint{Index: uint64(index + 1)}, func(error) { savedIndex = uint64(index + 1) })
		}
		if _, dirtyBytes, checkpointBytes := s.shard.GetMemoryUsage(); dirtyBytes+checkpointBytes > limitBytes {
			t.Fatalf("%d bytes are pinned after entry %d, expected at most %d", dirtyBytes+checkpointBytes, index+1, limitBytes)
		}
		if !c.environment.RunUntil(func() bool { return !isPaused }, time.Minute) {
			t.Fatalf("the pause after entry %d did not end", index+1)
		}
	}
	c.environment.RunFor(time.Second)
	if durable := s.checkpoints.durable; savedIndex == 0 || durable.host.Index != savedIndex || durable.appliedIndex <= savedIndex {
		t.Fatalf("the last checkpoint has the indexes %d and %d, expected the host's %d and a later one", durable.host.Index, durable.appliedIndex, savedIndex)
	}

	isClosed := false
	s.Close(func() { isClosed = true })
	c.environment.RunUntil(func() bool { return isClosed }, time.Minute)
	s = openFollower()
	for index := savedIndex; index < uint64(len(entries)); index++ {
		s.Apply(index+1, entries[index])
	}
	if !bytes.Equal(s.shard.AppendState(nil), leader.shard.AppendState(nil)) || s.digests.chain != leader.digests.chain {
		t.Fatalf("the follower has the digest %+v after a restart, expected the leader's state and %+v", s.digests.chain, leader.digests.chain)
	}
}

func TestKnownIssueLeaderOutpacesAFollowerWithLessMemory(t *testing.T) {
	c := newTestCluster(t)
	group := c.groups[1]
	options := group.server.options
	options.MemoryLimitBytes = func() int64 { return minColdLimitBytes }
	follower, _, err := Open(options, 1, "follower", EncodeGenesis(c.slotMap), &testGroup{queue: c.runtime.NewQueue("follower"), isSaving: true})
	if err != nil {
		t.Fatal(err)
	}
	group.follower = follower
	for range 20 {
		c.execute(c.newPayout(0, 250))
	}
	if pressure := follower.proposer.deferred.getPressure(); pressure < pressureCold {
		t.Fatalf("the follower has pressure %d, expected one at which it pauses", pressure)
	}
	var violation error
	if group.server.proposer.deferred.getPressure() == pressureNone {
		violation = errors.New("the leader defers nothing while its follower must wait for checkpoints")
	}
	knownissue.ExpectFailure(t, violation)
}
