package replica

import (
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// earlyPreVotes holds each new group's first pre-vote request until the local replica runs Raft. The replicas of a split's child
// start at different times, and a candidate repeats a lost request only after one or two heartbeat intervals, while calls wait.
// To the protocol, a held request is one that the network has delayed.
type earlyPreVotes map[GroupID]earlyPreVote

type earlyPreVote struct {
	request     message
	arrivalTime time.Duration
}

// holdEarlyPreVote keeps m if it is for the first election of g, which may be nil, and g cannot answer yet.
func (h *Host) holdEarlyPreVote(g *group, m *message) {
	if m.kind != messageRaft || m.raft.GetType() != raftpb.MsgPreVote || m.term != initialTerm+1 || g != nil && g.phase.runsRaft() {
		return
	}
	// A group from genesis has initial index 1, and no call waits for it.
	if m.raft.GetIndex() <= 1 {
		return
	}
	if h.earlyPreVotes == nil {
		h.earlyPreVotes = earlyPreVotes{}
	}
	h.earlyPreVotes[m.group] = earlyPreVote{*m, h.now}
}

// deliverEarlyPreVote follows the start of Raft in g.
func (g *group) deliverEarlyPreVote() {
	h := g.host
	if held, isHeld := h.earlyPreVotes[g.id]; isHeld {
		delete(h.earlyPreVotes, g.id)
		h.postRequest(func() { h.handleMessage(&held.request) })
	}
}

// dropOldPreVotes drops the requests that a live candidate has repeated by now.
func (h *Host) dropOldPreVotes() {
	maps.DeleteFunc(h.earlyPreVotes, func(_ GroupID, held earlyPreVote) bool { return h.now-held.arrivalTime > h.tuning.MinElectionTimeout })
}
