package replica

import (
	"errors"
	"syscall"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxVerificationInterval limits the backoff between the verifications of files that stay unreadable.
const maxVerificationInterval = 10 * time.Minute

// fileVerification schedules the verification of an open machine's files after a read error, which may be transient.
type fileVerification struct {
	dueTime, interval time.Duration
	// hasNewDamage is set if damage was reported since the start of the last verification.
	hasNewDamage bool
}

// hasLatentReadError reports whether read errors are the only latent damage.
func (g *group) hasLatentReadError() bool {
	return g.phase == phaseRunning && errors.Is(g.damage, syscall.EIO)
}

// verifyFilesIfDue ends a latent read error if the machine can export a checkpoint, which verifies all its files.
// The machine stays open, since an open could fail on the same error.
func (g *group) verifyFilesIfDue() {
	h, a, v := g.host, g.applier, &g.verification
	if !g.hasLatentReadError() || h.now < v.dueTime || !g.canStartCheckpoint() || g.isReplacingFiles() || g.hasUndamagedLeader() {
		return
	}
	v.hasNewDamage = false
	exportID := h.runtime.Random() | 1
	g.saveCheckpoint(func() {
		g.exportCheckpoint(exportID, func(_ Checkpoint, err error) {
			h.snapshotServer.removeExport(exportID)
			a.postToLoop(func() { g.finishVerification(err) })
		})
	})
}

func (g *group) finishVerification(err error) {
	v := &g.verification
	v.interval = min(2*v.interval, maxVerificationInterval)
	v.dueTime = g.host.now + v.interval
	switch {
	case errors.Is(err, platform.ErrCorrupt):
		g.noteDamage(err)
		fallthrough
	case err != nil && !errors.Is(err, ErrUnconfirmedState):
		g.logger.Warn("cannot verify the replica's files after a read error", "error", err)
	case g.hasLatentReadError() && !v.hasNewDamage && !g.isReplacingFiles():
		g.logger.Info("the replica's files are readable again, and intact")
		g.damage, g.host.isStatusStale = nil, true
	}
	g.finishMachineWork()
}
