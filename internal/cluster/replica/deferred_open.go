package replica

import (
	"errors"
	"time"
)

// A machine writes when it opens, so on a disk without a free byte the open waits. Suspect peers need this replica's answers, and may
// need its log. It therefore runs as with a failed machine until the open returns, and then opens the machine again. Its files
// are intact, so it takes no snapshot and releases no entry.

// blockedOpenTimeout is how long an open may take, while a write waits for disk space, before Raft starts without the machine.
const blockedOpenTimeout = time.Second

var errOpenBlocked = errors.New("the machine waits for disk space to open")

// deferBlockedOpen is called at each maintenance of a replica without Raft.
func (g *group) deferBlockedOpen() {
	h := g.host
	if g.applier == nil || h.now-g.openTime < blockedOpenTimeout || h.options.IsWaitingForSpace == nil || !h.options.IsWaitingForSpace() {
		return
	}
	last, members, err := g.attachRecordedCheckpoint()
	if err != nil {
		// Only the machine's files tell the configuration.
		return
	}
	g.logger.Warn("the replica waits for disk space to open its state; it votes meanwhile")
	g.closeApplier(func() {})
	g.damage, g.damageLevel, g.isOpenDeferred = errOpenBlocked, damageFailed, true
	g.startRaft(last, members)
}

// resumeDeferredOpen opens the machine once the blocked open has returned, and the log has all that Raft has written.
func (g *group) resumeDeferredOpen() {
	if g.processReady(); g.closeCallbacks == nil && g.pendingWriteCount == 0 {
		g.closeMachine(g.open)
	}
}
