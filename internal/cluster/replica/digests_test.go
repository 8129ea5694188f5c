package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

const correctValue = 100

// reportDigests commits a value, and has the machine of the first len(digests) nodes that have one report its element at that
// index. It returns the index.
func (c *testCluster) reportDigests(digests ...Digest) uint64 {
	c.t.Helper()
	c.writeValues(1)
	c.RunFor(2 * maxFollowerDelay)
	index := findLeader(c.nodes).getStatus().AppliedIndex
	for position, digest := range digests {
		if machine := c.nodes[position].machines[testGroup]; machine != nil {
			digest.Index = index
			machine.group.ReportDigest(digest)
		}
	}
	return index
}

func makeDigests(values ...uint64) (digests []Digest) {
	for _, value := range values {
		digests = append(digests, Digest{Value: value})
	}
	return digests
}

func (c *testCluster) expectDamagedStateCounts(expected ...uint64) {
	c.t.Helper()
	var actual []uint64
	for _, n := range c.nodes[:len(expected)] {
		actual = append(actual, n.host.Status().DamagedStateCount)
	}
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("the nodes have closed %v machines, expected %v", actual, expected)
	}
}

func TestOutvotedReplicasAreRebuilt(t *testing.T) {
	for name, values := range map[string][]uint64{
		"follower":              {correctValue, 1, correctValue},
		"leader":                {1, correctValue, correctValue},
		"equal minority of two": {1, correctValue, 1, correctValue, correctValue},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, len(values), len(values))
			c.reportDigests(makeDigests(values...)...)
			var expected []uint64
			for position, value := range values {
				if expected = append(expected, 0); value != correctValue {
					expected[position] = 1
					c.waitUntilRebuilt(c.nodes[position])
				}
			}
			c.expectDamagedStateCounts(expected...)
			c.writeValues(1)
		})
	}
}

func TestOutvotedLeaderIsReplacedWithoutAnElectionTimeout(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.reportDigests(makeDigests(1, correctValue, correctValue)...)
	delay := c.waitUntil("another replica leads", func() bool { return findLeader(c.nodes[1:]) != nil })
	if status := c.nodes[0].getStatus(); delay >= c.tuning.withDefaults().MinElectionTimeout || c.nodes[0].getLeadership() != 0 || !errors.Is(status.Damage, ErrDamagedState) {
		t.Fatalf("a new leader after %v, and the old one has status %+v", delay, status)
	}
}

func TestDigestsWithoutAMajorityDiscardNothingAndSendNoSnapshot(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	leader, third := c.nodes[0], c.nodes[2]
	c.reportDigests(makeDigests(1, 2)...)
	c.waitUntil("the dispute is reported", func() bool { return slices.Equal(leader.getStatus().DisputingReplicas, []ID{InitialID(2)}) })
	third.machines[testGroup].group.ReportCorruption(errors.New("wrong page checksum"))
	c.RunFor(10 * time.Second)
	c.writeValues(1)
	if c.expectDamagedStateCounts(0, 0, 0); third.host.Status().SnapshotsInstalled > 0 {
		t.Fatal("a disputed leader has sent a snapshot")
	}
	// An operator takes the files of the replica that is not to be trusted.
	c.nodes[1].machines[testGroup].group.ReportCorruption(errors.New("missing file"))
	c.waitUntilRebuilt(third)
	if c.waitUntilRebuilt(c.nodes[1]); leader.getStatus().DisputingReplicas != nil {
		t.Fatal("the dispute has outlived the state of the other replica")
	}
}

func TestReturningReplicaDecidesADispute(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.nodes[2].Kill()
	c.reportDigests(makeDigests(1, correctValue)...)
	c.waitUntil("the dispute is reported", func() bool { return c.nodes[0].getStatus().DisputingReplicas != nil })
	c.startNodes(c.nodes[2])
	c.waitUntilReplicated(c.nodes...)
	c.reportDigests(makeDigests(2, correctValue+1, correctValue+1)...)
	c.waitUntilRebuilt(c.nodes[0])
	c.expectDamagedStateCounts(1, 0, 0)
}

func TestDigestCountsOnlyAgainstItsOwnBuild(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for _, digests := range [][]Digest{
		{{Value: 1, Build: 2}, {Value: correctValue}, {Value: correctValue}},
		{{Value: correctValue}, {Value: correctValue}, {Value: 1, Build: 2}},
		{{Value: 1, Build: 1}, {Value: 2, Build: 2}, {Value: 3, Build: 3}},
	} {
		c.reportDigests(digests...)
		if c.RunFor(2 * disputeReportDelay); c.nodes[0].getStatus().DisputingReplicas != nil {
			t.Fatalf("digests %v are disputed", digests)
		}
		c.expectDamagedStateCounts(0, 0, 0)
	}
	c.reportDigests(Digest{Value: correctValue, Build: 2}, Digest{Value: 1}, Digest{Value: correctValue})
	c.waitUntilRebuilt(c.nodes[1])
}

func TestLeaderLearnsOfConfirmedAndMissingDigests(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	index := c.reportDigests(makeDigests(correctValue, correctValue, 0)...)
	expected := DigestStatus{ConfirmedIndex: index, MatchedIndex: index, MissingIndex: index, HasWitness: true}
	c.waitUntil("the machine has the status", func() bool { return c.nodes[0].machines[testGroup].group.GetDigestStatus() == expected })
	c.expectDamagedStateCounts(0, 0, 0)
}

func TestVerdictDoesNotApplyToTheNextMachine(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	follower := c.nodes[2]
	index := c.reportDigests(makeDigests(correctValue)...)
	follower.machines[testGroup].group.ReportDigest(Digest{Index: index, Value: 1})
	c.RunFor(maxFollowerDelay)
	follower.Kill()
	c.startNodes(follower)
	c.waitUntilReplicated(c.nodes...)
	c.nodes[1].machines[testGroup].group.ReportDigest(Digest{Index: index, Value: correctValue})
	c.RunFor(time.Second)
	c.expectDamagedStateCounts(0, 0, 0)
}

func TestDisputeEndsWithTheDiskOfTheOtherReplica(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.reportDigests(makeDigests(correctValue, 1)...)
	c.waitUntil("the dispute is reported", func() bool { return c.nodes[0].getStatus().DisputingReplicas != nil })
	c.cutPower(c.nodes[1])
	c.nodes[1].Disk().Wipe()
	c.startNodes(c.nodes[1])
	c.waitUntil("the dispute has ended", func() bool { return c.nodes[0].getStatus().DisputingReplicas == nil })
}

func TestLimitReplicaThatAloneHasItsBuildIsNotOutvoted(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.reportDigests(Digest{Value: 1, Build: 2}, Digest{Value: correctValue}, Digest{Value: correctValue})
	var violation error
	if !c.RunUntil(func() bool { return c.nodes[0].host.Status().DamagedStateCount > 0 }, time.Minute) {
		violation = errors.New("the leader keeps its state for a minute, although both followers have another digest")
	}
	knownissue.ExpectFailure(t, violation)
}
