package recoverymodel

import (
	"strings"
	"testing"
)

func TestFormerVotersResumeOnlyIfPresentOnesJoinedLater(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		if err := ExploreFormerVoters(voterCount, maxReplicaCount, maxReplicaCount, NoMutation); err != nil {
			t.Errorf("%d voters: %v", voterCount, err)
		}
		for _, mutation := range []Mutation{SkipWitnesses, ExemptDeadNodes} {
			if ExploreFormerVoters(voterCount, maxReplicaCount, maxReplicaCount, mutation) == nil {
				t.Errorf("%d voters: no violation with %s, expected one", voterCount, mutation)
			}
		}
		// This is the documented limit.
		if ExploreFormerVoters(voterCount, maxReplicaCount-1, maxReplicaCount, NoMutation) == nil {
			t.Errorf("%d voters: no violation with a node that the disks do not know, expected one", voterCount)
		}
	}
}

func TestNoForkSupersedesThePresentHistory(t *testing.T) {
	const eventCount = 5
	forkCount, err := ExploreForks(eventCount, NoMutation)
	if t.Logf("%d forks", forkCount); err != nil || forkCount == 0 {
		t.Fatalf("violation %v in %d forks, expected none in some", err, forkCount)
	}
	for _, mutation := range []Mutation{HigherIndexWins, RankBranchesByTime, TrustAbandonedChanges} {
		if _, err := ExploreForks(eventCount, mutation); err == nil || !strings.Contains(err.Error(), "does not displace") {
			t.Errorf("violation %v with %s, expected that an obsolete history stays", err, mutation)
		}
	}
}
