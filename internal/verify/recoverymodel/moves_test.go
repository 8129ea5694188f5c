package recoverymodel

import (
	"fmt"
	"strings"
	"testing"
)

const noProgress = "no entry commits"

func TestJointMovesAreSafeAndSurviveTheLossOfARack(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d voters", voterCount), func(t *testing.T) {
			t.Parallel()
			statistics := exploreSeeds(t, Options{VoterCount: voterCount, Membership: JointMoves})
			if min(statistics.JointRecoveryCount, statistics.JointRackLossCount) == 0 {
				t.Errorf("statistics %+v, expected recoveries and losses of a rack in joint configurations", statistics)
			}
		})
	}
}

// Each seed is the first at which a search from 0 finds the violation.
func TestJointMovesNeedTheirRules(t *testing.T) {
	for _, test := range []struct {
		options           Options
		expectedViolation string
	}{
		{Options{Mutation: PromoteBeforeRemoval, VoterCount: 3, Seed: 17}, noProgress},
		{Options{Mutation: PromoteBeforeRemoval, VoterCount: 5, Seed: 1881}, noProgress},
		{Options{Mutation: ProbeNewVoters, VoterCount: 3, Seed: 2361}, lostCommit},
		{Options{Mutation: ProbeOldVoters, VoterCount: 3, Seed: 2273}, lostCommit},
		{Options{Mutation: ProbeOldVoters, VoterCount: 5, Seed: 1988}, lostCommit},
	} {
		t.Run(fmt.Sprintf("%s with %d voters", test.options.Mutation, test.options.VoterCount), func(t *testing.T) {
			test.options.Trace, test.options.Membership = t.Logf, JointMoves
			if err := Explore(test.options, &Statistics{}); err == nil || !strings.Contains(err.Error(), test.expectedViolation) {
				t.Fatalf("violation %v, expected one that contains %q", err, test.expectedViolation)
			}
		})
	}
}

// Only replica 1, which has the longest log, knows that it has been removed. The others wait for its vote.
func TestEndOfAJointConfigurationNeedsCommitHints(t *testing.T) {
	for mutation, expectsViolation := range map[Mutation]bool{NoMutation: false, SkipCommitHint: true} {
		s := scenario{newModel(3, mutation, &Statistics{})}
		leader := &s.replicas[0]
		s.startElection(0, 1, 2)
		s.collectVotes(0, 1, 2)
		s.exchange(messageAppend, 0, 1, 2)
		s.changeConfiguration(leader, 1, true)
		s.completeSync(leader)
		s.exchange(messageAppend, 0, 1, 2, 3, 1)
		s.changeConfiguration(leader, 1, true)
		s.completeSync(leader)
		s.exchange(messageAppend, 0, 1)
		s.deliverAll(s.take(messageAppend, 0, 3))
		s.appendEntry(leader, leader.log.entries[leader.log.length].configuration)
		lastAppend := s.take(messageAppend, 0, 1)[0]
		s.deliverAll(s.take(messageAcknowledgement, 3, 0))
		lastAppend.commitIndex = leader.commitIndex
		s.deliver(lastAppend)
		s.messages, s.lostReplicas, leader.role = nil, replicaSet(0).with(0), roleFollower
		(&explorer{model: s.model, membership: JointMoves}).checkLiveness()
		if (s.violation != nil) != expectsViolation || expectsViolation && !strings.Contains(s.violation.Error(), noProgress) {
			t.Errorf("mutation %s: violation %v, expected one only without the hints", mutation, s.violation)
		}
	}
}
