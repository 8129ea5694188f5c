package recoverymodel

import (
	"iter"
	"math/bits"
)

const (
	maxReplicaCount = 8
	maxLogLength    = 14
)

// replicaSet has one bit for each replica ID.
type replicaSet uint8

func (s replicaSet) contains(id int) bool   { return s>>id&1 == 1 }
func (s replicaSet) with(id int) replicaSet { return s | 1<<id }
func (s replicaSet) without(id int) replicaSet {
	return s &^ (1 << id)
}
func (s replicaSet) countMembers() int { return bits.OnesCount8(uint8(s)) }

func (s replicaSet) listMembers() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint8(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros8(rest)) {
				return
			}
		}
	}
}

// configuration is a set of voters, and learners that only receive entries. It is joint if outgoing is not empty.
type configuration struct{ incoming, outgoing, learners replicaSet }

func (c configuration) getVoters() replicaSet { return c.incoming | c.outgoing }

func (c configuration) getMembers() replicaSet { return c.getVoters() | c.learners }

func (c configuration) isQuorum(set replicaSet) bool {
	isMajority := func(voters replicaSet) bool {
		return voters == 0 || 2*(set&voters).countMembers() > voters.countMembers()
	}
	return isMajority(c.incoming) && isMajority(c.outgoing)
}

// position identifies a log entry. Positions are ordered as Raft orders logs in an election.
type position struct{ term, index int }

func (p position) isBelow(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func maxPosition(first, second position) position {
	if first.isBelow(second) {
		return second
	}
	return first
}

// entry is a log entry. It carries the configuration that is in effect once it commits.
type entry struct {
	term          uint16
	configuration configuration
	// configurationIndex is the index of the entry that introduced configuration.
	configurationIndex uint8
}

// raftLog holds the entries 1 to length. entries[0] carries the initial configuration.
type raftLog struct {
	entries [maxLogLength + 1]entry
	length  int
}

func (l *raftLog) getLastPosition() position {
	return position{int(l.entries[l.length].term), l.length}
}

// storage is the state that a replica keeps on its disk.
type storage struct {
	term int
	// vote is empty or holds the candidate that the replica voted for in term.
	vote        replicaSet
	log         raftLog
	commitIndex int
	isSuspect   bool
	floor       position
}

func (s *storage) getCommittedEntry() entry { return s.log.entries[s.commitIndex] }

type role uint8

const (
	roleFollower role = iota
	rolePreCandidate
	roleCandidate
	roleLeader
)

// memory is the state that a restart loses.
type memory struct {
	role     role
	grants   replicaSet
	match    [maxReplicaCount]int
	recovery recovery
}

type replica struct {
	id int
	// storage is the current state, and synced is what a crash leaves of it.
	storage
	synced storage
	memory
	// startCount is the nonce of the replica's probes.
	startCount int
	// minStartCount is used only by SingleRound: messages of a peer's earlier starts are dropped.
	minStartCount [maxReplicaCount]int

	// The remaining fields are the model's own records.
	rack          int
	images        []storage
	hasLostState  bool
	lastFenceTerm int
}

type messageType uint8

// Each request type is followed by the type of its response.
const (
	messagePreVote messageType = iota
	messagePreVoteGrant
	messageVote
	messageVoteGrant
	messageAppend
	messageAcknowledgement
	messageRejection
	messageProbe
	messageProbeReply
	messageCommitHint
)

func (t messageType) String() string {
	return [...]string{"PreVote", "PreVoteGrant", "Vote", "VoteGrant", "Append", "Acknowledgement", "Rejection", "Probe", "ProbeReply", "CommitHint"}[t]
}

type message struct {
	messageType         messageType
	source, destination int
	sourceStartCount    int
	term                int
	// position is the sender's last position, or what an acknowledgement, a vote or a commit hint covers.
	position position

	// An append carries the leader's whole log, its commit index and its Match index for the destination.
	log                     raftLog
	commitIndex, matchIndex int

	nonce, fenceTerm int
	committedEntry   entry
	isTrusted        bool
	// directlyPromoted is the result of findDirectPromotion on the sender of a probe reply.
	directlyPromoted replicaSet
}
