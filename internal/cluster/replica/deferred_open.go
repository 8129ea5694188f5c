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

// isOpenBlocked reports whether a replica without Raft has waited too long for its machine to open.
func (g *group) isOpenBlocked() bool {
	return g.applier != nil && g.host.now-g.openTime >= blockedOpenTimeout && g.host.isWaitingForSpace()
}

// deferBlockedOpen is called at each maintenance of a replica without Raft.
func (g *group) deferBlockedOpen() {
	if !g.isOpenBlocked() {
		return
	}
	if last, members, err := g.attachRecordedCheckpoint(); err == nil {
		g.deferOpen(last, members)
	}
}

func (g *group) deferOpen(last entryID, members configuration) {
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
