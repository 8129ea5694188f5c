// Package durability checks, at the instant when something leaves a simulated node, that all that it depends on
// is durable. A missing wait is then a violation at once, without the crash that would turn it into lost data.
package durability

import (
	"math/bits"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// Checker holds what the nodes of one simulation have stored and sent, across their restarts and lost disks.
type Checker struct {
	replicaCount int
	fail         func(format string, arguments ...any)
	groups       map[replica.GroupID]*groupRecord
}

type groupRecord struct {
	// highestTerms holds the highest term that each replica has ever stored.
	highestTerms map[replica.ID]uint64
	// holders has a bit for each node that has ever stored the entry.
	holders map[replica.EntryID]uint64
	// quorumSize is that of the smallest configuration so far.
	quorumSize int
	// committedIndex is the highest index that a machine has been given.
	committedIndex uint64
	leaders        map[uint64]leadership
	// appendedTerms holds the term of the last entry of each append, by the leader's term and that entry's index.
	appendedTerms map[replica.EntryID]uint64
	// offeredEntries holds the last entry of each snapshot, by transfer ID.
	offeredEntries map[uint64]replica.EntryID
}

// leadership identifies who leads a term.
type leadership struct {
	replica replica.ID
	process *Process
}

// NewChecker returns a Checker for groups of replicaCount voters. It passes each violation to fail.
func NewChecker(replicaCount int, fail func(format string, arguments ...any)) *Checker {
	return &Checker{replicaCount: replicaCount, fail: fail, groups: map[replica.GroupID]*groupRecord{}}
}

func (c *Checker) getGroup(id replica.GroupID) *groupRecord {
	if c.groups[id] == nil {
		c.groups[id] = &groupRecord{
			highestTerms: map[replica.ID]uint64{}, holders: map[replica.EntryID]uint64{}, quorumSize: c.replicaCount/2 + 1,
			leaders: map[uint64]leadership{}, appendedTerms: map[replica.EntryID]uint64{}, offeredEntries: map[uint64]replica.EntryID{},
		}
	}
	return c.groups[id]
}

// GetCommittedIndex returns the highest index of group that has passed Process.CheckApply.
func (c *Checker) GetCommittedIndex(group replica.GroupID) uint64 {
	return c.getGroup(group).committedIndex
}

// Process checks one process of a node.
type Process struct {
	// Mirror must be passed to the process's replica host.
	Mirror *replica.LogMirror

	checker      *Checker
	node         *environment.Node
	process      *environment.Process
	listReplicas func() []replica.GroupStatus
	// syncedSequence is that of the last sync that the log reported while the process was alive.
	syncedSequence uint64
	// openedIndexes holds the index of the checkpoint that each replica's machine was last opened with.
	openedIndexes map[replicaKey]uint64
	// floors holds each floor that has been durable. One sync can make a floor and its replacement durable.
	floors map[replicaFloor]bool
}

type replicaKey struct {
	group   replica.GroupID
	replica replica.ID
}

type replicaFloor struct {
	replicaKey
	floor replica.EntryID
}

// AddProcess returns the checker of the running process of node. listReplicas returns the status of its replicas.
func (c *Checker) AddProcess(node *environment.Node, listReplicas func() []replica.GroupStatus) *Process {
	p := &Process{
		checker: c, node: node, process: node.Process(), listReplicas: listReplicas,
		openedIndexes: map[replicaKey]uint64{}, floors: map[replicaFloor]bool{},
	}
	p.Mirror = &replica.LogMirror{OnRecord: p.recordStoredState, OnSync: p.checkSync}
	return p
}

func (p *Process) recordStoredState(id replica.GroupID) {
	if !p.process.IsAlive() {
		return
	}
	group, stored := p.checker.getGroup(id), p.Mirror.GetReplica(id)
	group.holders[stored.LastEntry] |= 1 << (p.node.ID() % 64)
	if stored.Replica != 0 {
		p.floors[replicaFloor{replicaKey{id, stored.Replica}, stored.Floor}] = true
		group.highestTerms[stored.Replica] = max(group.highestTerms[stored.Replica], stored.Term)
	}
}

// checkSync ties the mirror to the disk: what the log reports as durable must be synced.
func (p *Process) checkSync() {
	if !p.process.IsAlive() {
		return
	}
	if p.node.Disk().HasUnsyncedFile(".wal") {
		p.checker.fail("node %d reports log frame %d as durable, but a segment is not synced", p.node.ID(), p.Mirror.Sequence)
	}
	p.syncedSequence = p.Mirror.Sequence
	p.updateQuorumSizes()
}

func (p *Process) updateQuorumSizes() {
	for _, status := range p.listReplicas() {
		voterCount := 0
		for _, member := range status.Members {
			if !member.IsLearner {
				voterCount++
			}
		}
		if voterCount > 0 && voterCount < p.checker.replicaCount {
			group := p.checker.getGroup(status.Group)
			group.quorumSize = min(group.quorumSize, voterCount/2+1)
		}
	}
}

func (p *Process) isQuorum(group *groupRecord, count int) bool {
	if count < group.quorumSize {
		p.updateQuorumSizes()
	}
	return count >= group.quorumSize
}

// CheckReplay checks that the opened log has every frame that previous, an earlier process on the same undamaged
// disk, was told is durable.
func (p *Process) CheckReplay(previous *Process) {
	if p.syncedSequence = previous.syncedSequence; p.process.IsAlive() && p.Mirror.Sequence < p.syncedSequence {
		p.checker.fail("node %d has lost synced log frames: it replays %d of %d", p.node.ID(), p.Mirror.Sequence, p.syncedSequence)
	}
}

// RecordOpenedMachine notes that the machine of group has a durable checkpoint at index.
func (p *Process) RecordOpenedMachine(group replica.GroupID, index uint64) {
	p.openedIndexes[replicaKey{group, p.Mirror.GetReplica(group).Replica}] = index
}

// CheckApply checks that an entry which the machine of group is given has been durable on this node and on a
// quorum. It reports whether no machine had been given it before.
func (p *Process) CheckApply(id replica.GroupID, index uint64) (isNew bool) {
	group := p.checker.getGroup(id)
	if index <= group.committedIndex {
		return false
	}
	group.committedIndex = index
	entry := replica.EntryID{Term: p.Mirror.GetReplica(id).GetEntryTerm(index), Index: index}
	if holderCount := bits.OnesCount64(group.holders[entry]); entry.Term == 0 || !p.isQuorum(group, holderCount) {
		p.checker.fail("group %d: node %d applies entry %+v, which is durable on %d nodes, expected itself and %d in all",
			id, p.node.ID(), entry, holderCount, group.quorumSize)
	}
	return true
}
