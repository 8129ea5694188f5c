package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	// playerActivityTime is how long after an interactive call the shard counts as serving players.
	playerActivityTime = time.Second
	// bulkPauseFactor gives bulk work at most a sixteenth of the time of a shard that serves players.
	bulkPauseFactor = 15
	maxBulkPause    = 250 * time.Millisecond
)

// bulkThrottle keeps an import from saturating the processors of a cluster that serves players. A share of
// each entry does not do that, because entries then follow each other without a gap on every replica.
//
// While a shard has players, one entry with bulk calls is in flight at a time, and a pause in proportion to
// its execution time follows it. That time grows when processors are short, so the rate adapts.
// journal/measurements/other-paths.md has the measurements. The proposer's mutex protects the fields.
type bulkThrottle struct {
	activeUntil time.Duration
	isPaused    bool
}

// noteEntry takes the calls of a new entry, which are in the order of their classes.
func (t *bulkThrottle) noteEntry(calls []routing.Call, now time.Duration) {
	if len(calls) > 0 && calls[0].Class != routing.ClassBulk {
		t.activeUntil = now + playerActivityTime
	}
	t.isPaused = t.isPaused || hasBulkCall(calls) && now < t.activeUntil
}

func hasBulkCall(calls []routing.Call) bool {
	return len(calls) > 0 && calls[len(calls)-1].Class == routing.ClassBulk
}

// scheduleBulkWork ends the pause that follows an entry with bulk calls, whose execution began at startTime.
func (s *Server) scheduleBulkWork(startTime time.Duration) {
	s.postAfter(min(maxBulkPause, bulkPauseFactor*(s.options.Runtime.MonotonicTime()-startTime)), func() {
		s.proposer.mutex.Lock()
		s.proposer.bulkThrottle.isPaused = false
		s.proposer.scheduleAndUnlock()
	})
}
