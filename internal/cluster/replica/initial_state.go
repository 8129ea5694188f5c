package replica

import (
	"fmt"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A restored shard's initial state is in a backup, which the operator deletes once the shard runs. A replica that has not copied
// it by then needs a snapshot, or has been removed. But if no replica can read the backup, only the operator can help.
// The replica therefore starts no Raft until a peer's message shows that the group has had the state.
//
// It then votes, so that a replica with the state can lead and send it a snapshot. Until that is installed it logs no entry, as a follower
// or as a leader: a quorum that included it could commit entries whose only state is on a minority.

// initialStateTimeout is how long a replica without its initial state waits for a peer or its removal, before it stops the node.
const initialStateTimeout = 30 * time.Second

// handleUnavailableInitialState takes an error of OpenMachine that is ErrInitialStateUnavailable.
func (g *group) handleUnavailableInitialState(err error) {
	g.initialStateError, g.initialStateDeadline = err, g.host.now+initialStateTimeout
	switch {
	case g.log.getLastIndex() > g.initial.index:
		g.startWithoutInitialState()
	case g.isNewlyCreated && !g.isSuspect:
		g.handleStorageError(err)
	default:
		g.logger.Error("the replica has no state; the node stops unless a peer has it", "timeout", initialStateTimeout, "error", err)
	}
}

// startWithoutInitialState starts Raft with a failed machine, which a snapshot replaces.
func (g *group) startWithoutInitialState() {
	g.handleStorageError(fmt.Errorf("the machine's files are missing: %w: %w", platform.ErrCorrupt, g.initialStateError))
}

// hasNeverHadState reports whether Raft runs without a machine, and neither a snapshot nor an entry shows that there has been one.
func (g *group) hasNeverHadState() bool {
	return g.hasFailedMachine() && g.origin == originGenesis && g.lastEntry.index <= g.initial.index
}

// checkInitialStateDeadline is called at each maintenance of a replica without Raft.
func (g *group) checkInitialStateDeadline() {
	if g.initialStateError != nil && g.host.now >= g.initialStateDeadline {
		g.handleStorageError(g.initialStateError)
	}
}

// isOpening reports whether the machine may have a later configuration than the replica knows.
func (g *group) isOpening() bool { return g.raft == nil && g.initialStateError == nil }
