package recoverymodel

import (
	"slices"
	"strings"
	"testing"
)

// scenario drives a model through one schedule. A step whose message was never sent does nothing, so
// the same scenario runs with and without a rule.
type scenario struct{ *model }

// take removes and returns the messages of a type from source to destination.
func (s scenario) take(expectedType messageType, source, destination int) (taken []message) {
	s.messages = slices.DeleteFunc(s.messages, func(sent message) bool {
		isMatch := sent.messageType == expectedType && sent.source == source && sent.destination == destination
		if isMatch {
			taken = append(taken, sent)
		}
		return isMatch
	})
	return taken
}

func (s scenario) deliverAll(messages []message) {
	for _, next := range messages {
		s.deliver(next)
	}
}

// exchange delivers the requests of a type from source to each peer, and the peer's responses.
func (s scenario) exchange(requestType messageType, source int, peers ...int) {
	for _, peer := range peers {
		s.deliverAll(s.take(requestType, source, peer))
		s.deliverAll(s.take(requestType+1, peer, source))
	}
}

func (s scenario) startElection(candidate int, preVoters ...int) {
	s.startPreVote(&s.replicas[candidate])
	s.exchange(messagePreVote, candidate, preVoters...)
}

func (s scenario) collectVotes(candidate int, voters ...int) {
	s.completeSync(&s.replicas[candidate])
	s.exchange(messageVote, candidate, voters...)
	s.completeSync(&s.replicas[candidate])
}

func (s scenario) restoreImage(id int, image storage) {
	s.replicas[id].synced = image
	s.restart(&s.replicas[id], true)
}

// probeTwice runs both rounds of a recovery in which only peers answer.
func (s scenario) probeTwice(prober int, peers ...int) {
	s.exchange(messageProbe, prober, peers...)
	s.retryProbes(&s.replicas[prober])
	s.exchange(messageProbe, prober, peers...)
}

// runLateQuorum has replica 1 acknowledge an entry and lose it. While it recovers, leader 0 completes a
// quorum with that acknowledgement and replica 2, which has already replied, and then loses the entry too.
func runLateQuorum(s scenario) {
	s.startElection(0, 1, 2, 3, 4)
	s.collectVotes(0, 1, 2, 3, 4)
	s.exchange(messageAppend, 0, 1, 2, 3, 4)
	leaderImage, followerImage := s.replicas[0].synced, s.replicas[1].synced
	s.appendEntry(&s.replicas[0], leaderImage.getCommittedEntry().configuration)
	s.completeSync(&s.replicas[0])
	s.exchange(messageAppend, 0, 1)
	s.restoreImage(1, followerImage)
	if s.mutation != SingleRound {
		s.exchange(messageProbe, 1, 0, 2, 3, 4)
	}
	s.exchange(messageProbe, 1, 2, 3, 4)
	s.restart(&s.replicas[2], false)
	s.exchange(messageAppend, 0, 2)
	s.restoreImage(0, leaderImage)
	s.exchange(messageProbe, 1, 0)
	s.startElection(1, 3, 4)
	s.collectVotes(1, 3, 4)
}

// runRepeatedCampaign has replica 1 vote for a candidate that loses its unsynced term, and then forget
// the vote. Both other replicas campaign in that term between the two rounds of probes.
func runRepeatedCampaign(s scenario) {
	emptyImage := s.replicas[1].synced
	s.startElection(0, 1)
	s.deliverAll(s.take(messageVote, 0, 1))
	forgottenVote := s.take(messageVoteGrant, 1, 0)
	s.restart(&s.replicas[0], false)
	s.restoreImage(1, emptyImage)
	s.exchange(messageProbe, 1, 0, 2)
	s.startPreVote(&s.replicas[2])
	s.deliverAll(s.take(messagePreVote, 2, 0))
	s.startElection(0, 2)
	s.exchange(messagePreVote, 2, 0)
	s.exchange(messageProbe, 1, 0, 2)
	s.collectVotes(2, 1)
	s.collectVotes(0)
	s.deliverAll(forgottenVote)
}

// runUnknownTerm has replicas 0 and 1 reach term 5 by themselves, and both forget it. After their
// recoveries, replica 0 campaigns in term 5 again and receives the forgotten vote.
func runUnknownTerm(s scenario) {
	emptyImage := s.replicas[0].synced
	for range 5 {
		s.messages = nil
		s.startElection(0, 1, 2)
	}
	s.deliverAll(s.take(messageVote, 0, 1))
	forgottenVote := s.take(messageVoteGrant, 1, 0)
	s.messages = nil
	s.restoreImage(0, emptyImage)
	s.restoreImage(1, emptyImage)
	for _, prober := range []int{1, 1, 0, 0} {
		s.exchange(messageProbe, prober, 1-prober, 2, 3, 4)
	}
	s.startElection(0, 1, 2)
	s.startElection(4, 1, 3)
	s.collectVotes(4, 1, 3)
	s.collectVotes(0, 2)
	s.deliverAll(forgottenVote)
}

// runCampaignAfterCommit has replica 2 vote for replica 0 in term 8. Replica 0 forgets that campaign and recovers
// while replica 2 is silent. Replica 2 then forgets its vote, which arrives in the next campaign of term 8.
func runCampaignAfterCommit(s scenario) {
	emptyImage := s.replicas[0].synced
	// The fences of interrupted recoveries can raise the term of a single replica.
	s.replicas[0].advanceTerm(7)
	s.startElection(0, 1)
	s.restoreImage(1, emptyImage)
	s.exchange(messageProbe, 1, 2, 3, 4)
	s.exchange(messagePreVote, 0, 2)
	s.deliverAll(s.take(messageVote, 0, 2))
	forgottenVote := s.take(messageVoteGrant, 2, 0)
	s.restoreImage(0, emptyImage)
	s.exchange(messageProbe, 1, 0, 0, 2, 3, 4)
	s.probeTwice(0, 1, 3, 4)
	s.startElection(3, 1, 4)
	s.collectVotes(3, 1, 4)
	s.exchange(messageAppend, 3, 1, 4)
	s.retryProbes(&s.replicas[0])
	s.exchange(messageProbe, 0, 3)
	s.exchange(messageAppend, 3, 0, 1, 4)
	s.messages = nil
	s.restoreImage(2, emptyImage)
	s.exchange(messageProbe, 2, 0, 1, 3, 4, 0, 1, 3, 4)
	s.startElection(0, 1, 2)
	s.startElection(3, 2, 4)
	s.collectVotes(3, 2, 4)
	s.collectVotes(0, 1)
	s.deliverAll(forgottenVote)
}

// runSilentCandidate has replicas 1 and 2 support the campaign of replica 0, forget it, and recover while that
// replica is silent. It then completes its election with the forgotten vote.
func runSilentCandidate(s scenario) {
	emptyImage := s.replicas[1].synced
	s.replicas[0].advanceTerm(7)
	s.startElection(0, 1)
	s.restoreImage(1, emptyImage)
	s.probeTwice(1, 2, 3, 4)
	s.exchange(messagePreVote, 0, 2)
	s.collectVotes(0, 2)
	s.restoreImage(2, emptyImage)
	s.probeTwice(2, 1, 3, 4)
	s.startElection(3, 2, 4)
	s.collectVotes(3, 2, 4)
	s.exchange(messageAppend, 3, 2, 4)
	s.collectVotes(0, 1)
	s.probeTwice(1, 0, 2, 3, 4)
}

// runSilentLeader has replicas 1 and 2 follow leader 0 in term 3 and forget it. Only the leader knows that term.
func runSilentLeader(s scenario) {
	emptyImage := s.replicas[1].synced
	for range 3 {
		s.startElection(0, 1, 2)
	}
	s.collectVotes(0, 1, 2)
	s.exchange(messageAppend, 0, 1, 2)
	s.restoreImage(1, emptyImage)
	s.restoreImage(2, emptyImage)
	s.probeTwice(1, 2, 3, 4)
	s.probeTwice(1, 0, 2, 3, 4)
	s.exchange(messageAppend, 0, 1)
}

// These schedules are too long for the random search to find.
func TestScenariosNeedTheirRules(t *testing.T) {
	for _, test := range []struct {
		mutation          Mutation
		voterCount        int
		run               func(scenario)
		expectedViolation string
	}{
		{SingleRound, 5, runLateQuorum, lostCommit},
		{SkipFence, 5, runLateQuorum, lostCommit},
		{ReplyBeforeSync, 5, runLateQuorum, lostCommit},
		{FenceMarginOne, 3, runRepeatedCampaign, twoLeaders},
		{PreVoteKeepsTerm, 5, runUnknownTerm, twoLeaders},
		{TrustSuspectVoters, 5, runSilentLeader, libraryPanic},
		{SkipCommitAfterFence, 5, runSilentCandidate, lostCommit},
		{CountVoteForOtherLog, 5, runCampaignAfterCommit, twoLeaders},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			mutated := newModel(test.voterCount, test.mutation, &Statistics{})
			mutated.trace = t.Logf
			test.run(scenario{mutated})
			if mutated.violation == nil || !strings.Contains(mutated.violation.Error(), test.expectedViolation) {
				t.Errorf("violation %v without the rule, expected one that contains %q", mutated.violation, test.expectedViolation)
			}
			complete := newModel(test.voterCount, NoMutation, &Statistics{})
			test.run(scenario{complete})
			if complete.violation != nil || complete.statistics.RecoveryCount == 0 {
				t.Errorf("violation %v after %d recoveries with all rules, expected none after at least one", complete.violation, complete.statistics.RecoveryCount)
			}
		})
	}
}
