package replica

import (
	"fmt"
	"time"
)

// phase is the step of a replica's lifecycle in this process. It says whether Raft runs and whether there is a machine.
// Two conditions are independent of it: descriptor.isSuspect, which is durable, and latent damage of an open machine.
// docs/replication.md has the same table.
type phase uint8

const (
	// phaseClosed precedes each open: at the start, and after a switch to another directory.
	phaseClosed phase = iota
	// phaseOpening waits for HostOptions.OpenMachine.
	phaseOpening
	// phaseAwaitingPeer follows ErrInitialStateUnavailable, until a peer's message shows that the group has had the state.
	phaseAwaitingPeer
	// phaseAwaitingCheckpoint follows a failed open, until the term and the configuration of the checkpoint are known.
	phaseAwaitingCheckpoint
	// phaseEmpty runs Raft and waits for the first snapshot. It has no entry.
	phaseEmpty
	// phaseRunning runs Raft and the machine.
	phaseRunning
	// phaseFailed runs Raft without a machine, and waits for a snapshot.
	phaseFailed
	// phaseDeferred runs Raft without a machine, and waits for an open that needs disk space. Its files are intact.
	phaseDeferred
	// phaseStopped is final.
	phaseStopped
	phaseCount
)

// event changes the phase.
type event uint8

const (
	// eventOpen begins to open the machine.
	eventOpen event = iota
	// eventStartRaft follows an open that has succeeded or failed, or replaces it on a replica without files.
	eventStartRaft
	// eventDeferOpen starts Raft while the open waits for disk space.
	eventDeferOpen
	// eventMissInitialState is an open that has failed with ErrInitialStateUnavailable.
	eventMissInitialState
	// eventFailMachine is corruption that the machine cannot work with.
	eventFailMachine
	// eventClose prepares for another open.
	eventClose
	// eventStop ends the replica, or closes the host.
	eventStop
	eventCount
)

var (
	phaseNames = [phaseCount]string{"closed", "opening", "awaiting peer", "awaiting checkpoint", "empty", "running", "failed", "deferred", "stopped"}
	eventNames = [eventCount]string{"open", "start Raft", "defer open", "miss initial state", "fail machine", "close", "stop"}

	// nextPhases has every allowed transition. Any other is a bug.
	nextPhases = [phaseCount]map[event]phase{
		phaseClosed: {eventOpen: phaseOpening, eventStartRaft: phaseEmpty, eventStop: phaseStopped},
		phaseOpening: {
			eventStartRaft: phaseRunning, eventDeferOpen: phaseDeferred, eventMissInitialState: phaseAwaitingPeer,
			eventFailMachine: phaseAwaitingCheckpoint, eventStop: phaseStopped,
		},
		phaseAwaitingPeer:       {eventFailMachine: phaseAwaitingCheckpoint, eventStop: phaseStopped},
		phaseAwaitingCheckpoint: {eventStartRaft: phaseFailed, eventStop: phaseStopped},
		phaseEmpty:              {eventFailMachine: phaseFailed, eventClose: phaseClosed, eventStop: phaseStopped},
		phaseRunning:            {eventFailMachine: phaseFailed, eventClose: phaseClosed, eventStop: phaseStopped},
		phaseFailed:             {eventClose: phaseClosed, eventStop: phaseStopped},
		phaseDeferred:           {eventClose: phaseClosed, eventStop: phaseStopped},
	}
)

func (p phase) String() string { return phaseNames[p] }
func (e event) String() string { return eventNames[e] }

// runsRaft reports whether group.raft is set.
func (p phase) runsRaft() bool {
	return p == phaseRunning || p == phaseEmpty || p == phaseFailed || p == phaseDeferred
}

// hasMachine reports whether group.applier is set.
func (p phase) hasMachine() bool { return p == phaseRunning || p == phaseOpening }

// hasLostMachine reports whether the replica has files, and votes or is about to without a machine: see without_machine.go.
func (p phase) hasLostMachine() bool {
	return p == phaseFailed || p == phaseDeferred || p == phaseAwaitingCheckpoint
}

// knowsConfiguration is false while the machine may have a later configuration than the replica knows.
func (p phase) knowsConfiguration() bool { return p.runsRaft() || p == phaseAwaitingPeer }

// lifecycle is the part of a group that transition maintains.
type lifecycle struct {
	phase          phase
	phaseStartTime time.Duration
	// damage is why the replica has no machine or, while it has one, the latent damage in its files. Otherwise it is nil.
	damage error
	// closeCallbacks is not nil while an earlier machine closes, which it may do in any phase.
	closeCallbacks []func()
}

// transition makes the only changes of the phase, and releases what the next phase lacks. The caller creates what it adds:
// the applier for eventOpen, and Raft for eventStartRaft and eventDeferOpen. cause is the error of an event that takes the machine away.
func (g *group) transition(e event, cause error) {
	previous := g.phase
	next, isAllowed := nextPhases[previous][e]
	if !isAllowed {
		panic(fmt.Sprintf("group %d: event %q in phase %q", g.id, e, previous))
	}
	if previous.runsRaft() && !next.runsRaft() {
		g.stopRaft()
	}
	if cause != nil || next == phaseClosed || next == phaseStopped {
		g.damage = cause
	}
	g.phase, g.phaseStartTime, g.host.isStatusStale = next, g.host.now, true
	if previous.hasMachine() && !next.hasMachine() {
		g.closeMachine()
	}
}
