package simulator

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/durability"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// logObserver sits between every replica host and its state machines, and checks that each group has
// one log: all replicas, in all their processes, apply the same entries at the same indexes and skip
// none, and each period of leadership is unique.
type logObserver struct {
	simulation *simulation
	groups     map[replica.GroupID]*observedGroup
	// groupIDs lists the keys of groups in the order of their creation.
	groupIDs         []replica.GroupID
	triggeredActions []triggeredAction
	// sentMessage is the message whose sending is being reported as a trigger.
	sentMessage replica.MessageInfo
	// onNewEntry, if set, receives each entry when the first replica applies it.
	onNewEntry func(id replica.GroupID, index uint64, data []byte)
	// skipsEntries is true if the logs began before the simulation.
	skipsEntries bool
}

type observedGroup struct {
	// entries is ordered by index.
	entries     []observedEntry
	leaderships map[replica.Leadership]platform.NodeID
	// handles has the latest replica that each node opened, until it is asked for the final checkpoint.
	handles map[platform.NodeID]replica.Group
	// finalIndex, if not 0, is the last index that the machines may apply.
	finalIndex uint64
}

type observedEntry struct{ index, dataHash uint64 }

func newLogObserver(s *simulation) *logObserver {
	return &logObserver{simulation: s, groups: map[replica.GroupID]*observedGroup{}}
}

// observeMachines wraps the machines that open returns in the running process of n.
func (o *logObserver) observeMachines(n *node, open replica.OpenMachine) replica.OpenMachine {
	process, checker := n.Process(), n.checker
	return func(id replica.GroupID, directory string, genesis []byte, group replica.Group) (replica.Machine, replica.Checkpoint, error) {
		machine, checkpoint, err := open(id, directory, genesis, observedGroupHandle{group, o.simulation, process, id})
		if err != nil {
			return nil, checkpoint, err
		}
		if o.groups[id] == nil {
			o.groups[id] = &observedGroup{leaderships: map[replica.Leadership]platform.NodeID{}, handles: map[platform.NodeID]replica.Group{}}
			o.groupIDs = append(o.groupIDs, id)
			o.reportTrigger(triggerNewGroup, n)
		} else {
			o.reportTrigger(triggerMachineOpened, n)
		}
		checker.RecordOpenedMachine(id, checkpoint.Index)
		o.groups[id].handles[n.ID()] = group
		return &observedMachine{
			Machine: machine, simulation: o.simulation, process: process, node: n, checker: checker,
			id: id, group: o.groups[id], appliedIndex: checkpoint.Index,
		}, checkpoint, nil
	}
}

// endLog withholds from all machines the entries that none has applied yet.
func (g *observedGroup) endLog() { g.finalIndex = g.entries[len(g.entries)-1].index }

// saveFinalCheckpoint reports whether the replica on n has saved the entry at finalIndex, and otherwise asks it to.
func (o *logObserver) saveFinalCheckpoint(id replica.GroupID, n *node) bool {
	for _, status := range n.listReplicas() {
		switch group := o.groups[id]; {
		case status.Group != id:
		case status.CheckpointIndex >= group.finalIndex:
			return true
		case status.AppliedIndex >= group.finalIndex && group.handles[n.ID()] != nil:
			group.handles[n.ID()].RequestCheckpoint()
			delete(group.handles, n.ID())
		}
	}
	return false
}

// observedGroupHandle passes the entries that a machine proposes to the system's check.
type observedGroupHandle struct {
	replica.Group
	simulation *simulation
	process    *environment.Process
	id         replica.GroupID
}

func (h observedGroupHandle) Propose(leadership replica.Leadership, data []byte) {
	if h.process.IsAlive() {
		h.simulation.system.checkProposal(h.process, h.id, data)
	}
	h.Group.Propose(leadership, data)
}

type observedMachine struct {
	replica.Machine
	simulation   *simulation
	process      *environment.Process
	node         *node
	checker      *durability.Process
	id           replica.GroupID
	group        *observedGroup
	appliedIndex uint64
}

func (m *observedMachine) Apply(index uint64, data []byte) {
	if m.group.finalIndex != 0 && index > m.group.finalIndex {
		return
	}
	if m.process.IsAlive() && !m.simulation.observer.skipsEntries {
		m.checkEntry(index, data)
		if m.checker.CheckApply(m.id, index) {
			m.simulation.system.recordCommittedEntry(m.node, m.id, data)
		}
	}
	m.appliedIndex = index
	m.Machine.Apply(index, data)
}

func (m *observedMachine) PauseAfterEntry(resume func()) bool { return pauseMachine(m.Machine, resume) }

// pauseMachine lets a wrapper of machine implement replica.Pauser.
func pauseMachine(machine replica.Machine, resume func()) bool {
	pauser, isPauser := machine.(replica.Pauser)
	return isPauser && pauser.PauseAfterEntry(resume)
}

func (m *observedMachine) checkEntry(index uint64, data []byte) {
	actual := observedEntry{index, xxh3.Hash(data)}
	next, _ := slices.BinarySearchFunc(m.group.entries, m.appliedIndex+1, func(entry observedEntry, index uint64) int {
		return int(entry.index) - int(index)
	})
	switch {
	case actual.index <= m.appliedIndex:
		m.simulation.fail("group %d: node %d applies index %d after index %d", m.id, m.node.ID(), actual.index, m.appliedIndex)
	case next == len(m.group.entries):
		m.group.entries = append(m.group.entries, actual)
		m.simulation.AddToDigest(actual.dataHash)
		m.simulation.counts["log entry"]++
		if onNewEntry := m.simulation.observer.onNewEntry; onNewEntry != nil {
			onNewEntry(m.id, index, data)
		}
	case m.group.entries[next] != actual:
		m.simulation.fail("group %d: node %d applies entry %+v, another replica applied %+v", m.id, m.node.ID(), actual, m.group.entries[next])
	}
}

func (m *observedMachine) SetLeadership(leadership replica.Leadership) {
	if leadership == 0 && m.process.IsAlive() {
		m.simulation.observer.reportTrigger(triggerLeadershipEnd, m.node)
	} else if m.process.IsAlive() {
		m.simulation.observer.reportTrigger(triggerLeadershipStart, m.node)
		if other, exists := m.group.leaderships[leadership]; exists {
			m.simulation.fail("group %d: nodes %d and %d both start leadership %d", m.id, other, m.node.ID(), leadership)
		}
		m.group.leaderships[leadership] = m.node.ID()
		m.simulation.counts["leadership"]++
	}
	m.Machine.SetLeadership(leadership)
}

func (m *observedMachine) SaveCheckpoint(checkpoint replica.Checkpoint, done func(error)) {
	m.simulation.observer.reportTrigger(triggerCheckpoint, m.node)
	m.Machine.SaveCheckpoint(checkpoint, done)
}
