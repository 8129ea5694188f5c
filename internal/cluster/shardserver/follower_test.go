package shardserver

import (
	"bytes"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// testFollowers passes the deltas of shard 1 to its follower, as often as countCopies says.
type testFollowers struct {
	cluster     *testCluster
	sentCount   int
	countCopies func(deltaNumber int) int
	delay       time.Duration
}

func (*testFollowers) HasFollowers(command.ShardID) bool { return true }

func (f *testFollowers) SendDelta(shard command.ShardID, frame []byte) {
	f.sentCount++
	group, frame := f.cluster.groups[shard], bytes.Clone(frame)
	for range f.countCopies(f.sentCount) {
		group.queue.PostAfter(f.delay, func() { DeliverDelta(frame, func(command.ShardID) *Server { return group.follower }) })
	}
}

func (c *testCluster) addFollower(followers *testFollowers) *Server {
	group := c.groups[1]
	followers.cluster, group.server.options.Followers = c, followers
	var err error
	if group.follower, _, err = Open(group.server.options, 1, "follower", EncodeGenesis(c.slotMap), group); err != nil {
		c.t.Fatal(err)
	}
	return group.follower
}

func TestFollowerTakesOverWithEveryCommittedAndPendingTransaction(t *testing.T) {
	for name, test := range map[string]struct {
		followers  testFollowers
		usesDeltas bool
	}{
		"all deltas":        {testFollowers{countCopies: func(int) int { return 1 }}, true},
		"lost and repeated": {testFollowers{countCopies: func(deltaNumber int) int { return deltaNumber % 3 }}, true},
		"late deltas":       {testFollowers{countCopies: func(int) int { return 1 }, delay: 3 * deltaTimeout}, true},
		"no delta":          {testFollowers{countCopies: func(int) int { return 0 }}, false},
	} {
		t.Run(name, func(t *testing.T) {
			// The first late delta that the follower can use arrives after twice the delay.
			const stepCount = 7030
			c := newTestCluster(t)
			follower, group := c.addFollower(&test.followers), c.groups[1]
			local, remote := c.newAccount(c.slotMap.Ranges[0].Slots), c.newAccount(c.slotMap.Ranges[1].Slots)
			repeated := c.newMint(local, local)
			for step := range stepCount {
				c.start(c.newMint(local, remote))
				c.start(c.newMint(remote, local))
				switch c.environment.RunFor(commitDelay); step {
				case stepCount / 4:
					follower.SaveCheckpoint(replica.Checkpoint{Index: group.index}, func(error) {})
					if follower.appliedIndex != group.index {
						t.Fatalf("the checkpoint of index %d has the state at index %d", group.index, follower.appliedIndex)
					}
				case stepCount / 2:
					c.start(repeated)
				}
			}
			if stats := follower.Stats(); (stats.DeltaEntryCount > 0) != test.usesDeltas {
				t.Fatalf("%d of %d entries came from deltas, expected some: %t", stats.DeltaEntryCount, stats.EntryCount, test.usesDeltas)
			}
			group.server.SetLeadership(0)
			group.server, group.follower = follower, nil
			c.environment.RunFor(2 * commitDelay)
			follower.SetLeadership(2)
			c.execute(repeated)
			c.environment.RunFor(time.Second)
			// The deposed leader refuses the one call that it had not logged.
			if balance := getBalance(c.execute(newWalletRead(remote))); balance < stepCount-1 || balance > stepCount {
				t.Errorf("remote balance %d, expected %d or one less", balance, stepCount)
			}
			if balance := getBalance(c.execute(newWalletRead(local))); balance != stepCount+1 {
				t.Errorf("local balance %d, expected %d", balance, stepCount+1)
			}
		})
	}
}

func TestFollowerExecutesEntriesOnceDeltasStop(t *testing.T) {
	c, copyCount := newTestCluster(t), 1
	follower := c.addFollower(&testFollowers{countCopies: func(int) int { return copyCount }})
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	for follower.Stats().DeltaEntryCount == 0 && c.requestCount < 1000 {
		c.execute(c.newMint(account, account))
	}
	copyCount = 0
	c.execute(c.newMint(account, account))
	if count := follower.Stats().CommittedCount; count == c.requestCount {
		t.Fatalf("the follower has applied all %d actions, expected the last to wait for its delta", count)
	}
	if c.environment.RunFor(deltaTimeout + commitDelay); follower.Stats().CommittedCount != c.requestCount {
		t.Fatalf("the follower has applied %d actions after deltaTimeout, expected %d", follower.Stats().CommittedCount, c.requestCount)
	}
}

func TestBusyFollowerPostponesDeltasUpToMaxBusyDelay(t *testing.T) {
	c := newTestCluster(t)
	follower := c.addFollower(&testFollowers{countCopies: func(int) int { return 1 }})
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	for follower.Stats().DeltaEntryCount == 0 && c.requestCount < 1000 {
		c.execute(c.newMint(account, account))
	}
	follower.options.IsBusy = func() bool { return true }
	before := follower.Stats()
	for c.requestCount < before.CommittedCount+1000 {
		c.execute(c.newMint(account, account))
	}
	if deltaCount := len(follower.follower.deltas); deltaCount == 0 || deltaCount > int(maxBusyDelay/deltaInterval)+1 {
		t.Errorf("%d deltas wait, expected those of the last %v", deltaCount, maxBusyDelay)
	}
	if after := follower.Stats(); after.DeltaEntryCount == before.DeltaEntryCount || after.EntryCount-before.EntryCount != after.DeltaEntryCount-before.DeltaEntryCount {
		t.Errorf("statistics %+v after %+v, expected only deltas in between", after, before)
	}
}
