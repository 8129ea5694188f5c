package recoverymodel

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

// Substrings of the violations.
const lostCommit, twoLeaders, libraryPanic = "without entry", "second leader", "library panics"

var (
	seedCount = flag.Uint64("seed-count", 4000, "number of schedules in each subtest that calls exploreSeeds")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first of those schedules")
)

// exploreSeeds runs the schedules that the flags select with all rules, and fails t with the trace of the first violation.
func exploreSeeds(t *testing.T, options Options) Statistics {
	statistics := Statistics{RollbackCountsByChange: map[string]int{}}
	for options.Mutation, options.Seed = NoMutation, *firstSeed; options.Seed < *firstSeed+*seedCount; options.Seed++ {
		if Explore(options, &statistics) != nil {
			options.Trace = t.Logf
			t.Fatalf("seed %d: %v", options.Seed, Explore(options, &statistics))
		}
	}
	t.Logf("%+v", statistics)
	return statistics
}

func TestProtocolIsSafeAndLive(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d voters", voterCount), func(t *testing.T) {
			t.Parallel()
			statistics := exploreSeeds(t, Options{VoterCount: voterCount})
			if min(statistics.CommitCount, statistics.ConfigurationChangeCount, statistics.RollbackCount, statistics.QuorumRecoveryCount) == 0 {
				t.Errorf("statistics %+v, expected commits, configuration changes, rollbacks and recoveries through a quorum", statistics)
			}
		})
	}
}

// Each seed is the first at which a search from 0 finds the violation.
func TestRandomSchedulesNeedTheirRules(t *testing.T) {
	for _, test := range []struct {
		options           Options
		expectedViolation string
	}{
		{Options{Mutation: TrustDisk, VoterCount: 3, Seed: 41}, twoLeaders},
		{Options{Mutation: TrustDisk, VoterCount: 5, Seed: 1}, lostCommit},
		{Options{Mutation: VolatileSuspicion, VoterCount: 3, Seed: 3462}, twoLeaders},
		{Options{Mutation: VolatileSuspicion, VoterCount: 5, Seed: 3074}, lostCommit},
		{Options{Mutation: ProbeQuorum, VoterCount: 3, Seed: 26}, lostCommit},
		{Options{Mutation: ProbeQuorum, VoterCount: 5, Seed: 4907}, lostCommit},
		{Options{Mutation: ProbeOwnConfiguration, VoterCount: 3, Seed: 207}, lostCommit},
		{Options{Mutation: ProbeOwnConfiguration, VoterCount: 5, Seed: 28537}, lostCommit},
		{Options{Mutation: IgnoreNonce, VoterCount: 3, Seed: 7490}, libraryPanic},
		{Options{Mutation: IgnoreNonce, VoterCount: 5, Seed: 131973}, libraryPanic},
		{Options{Mutation: VoteBelowFloor, VoterCount: 3, Seed: 39}, lostCommit},
		{Options{Mutation: VoteBelowFloor, VoterCount: 5, Seed: 96}, lostCommit},
		{Options{Mutation: CampaignBelowFloor, VoterCount: 3, Seed: 55}, lostCommit},
		{Options{Mutation: CampaignBelowFloor, VoterCount: 5, Seed: 1111}, lostCommit},
		{Options{Mutation: SingleRound, VoterCount: 3, Seed: 23}, libraryPanic},
		{Options{Mutation: SingleRound, VoterCount: 5, Seed: 0}, libraryPanic},
	} {
		t.Run(fmt.Sprintf("%s with %d voters", test.options.Mutation, test.options.VoterCount), func(t *testing.T) {
			test.options.Trace = t.Logf
			err := Explore(test.options, &Statistics{})
			if err == nil || !strings.Contains(err.Error(), test.expectedViolation) {
				t.Fatalf("violation %v, expected one that contains %q", err, test.expectedViolation)
			}
		})
	}
}
