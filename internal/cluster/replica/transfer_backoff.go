package replica

import "time"

const (
	// A transfer has succeeded if another replica leads minTransferDelay after its start.
	minTransferDelay = 2 * time.Second
	maxTransferDelay = 16 * time.Second
)

// transferBackoff spaces the planned transfers of a replica that keeps its leadership, or gets it back. Each stalls the group.
type transferBackoff struct {
	// attemptCount counts the transfers since the last one that succeeded, or that is long past.
	attemptCount    int
	lastAttemptTime time.Duration
}

// isDue allows one immediate retry.
func (b *transferBackoff) isDue(now time.Duration) bool {
	return b.attemptCount < 2 || now-b.lastAttemptTime >= min(minTransferDelay<<min(b.attemptCount-2, 8), maxTransferDelay)
}

func (b *transferBackoff) recordAttempt(now time.Duration) {
	if now-b.lastAttemptTime > 2*maxTransferDelay {
		b.attemptCount = 0
	}
	b.attemptCount, b.lastAttemptTime = b.attemptCount+1, now
}

func (b *transferBackoff) observeOtherLeader(now time.Duration) {
	if now-b.lastAttemptTime >= minTransferDelay {
		b.attemptCount = 0
	}
}
