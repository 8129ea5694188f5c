package backup

import (
	"sync"
	"time"
)

const (
	// slowDiskRateDivisor divides a limited transfer rate while the backup's disk is slow.
	slowDiskRateDivisor = 2
	// maxCatchUpTime is how much of a stall a limited transfer makes up for at full speed.
	maxCatchUpTime = 100 * time.Millisecond
)

// rateLimiter is shared by the transfers of all shards, so that one with many changes gets the whole rate once the others have ended.
type rateLimiter struct {
	// bytesPerSecond is 0 for no limit, and isOutputSlow may be nil.
	bytesPerSecond int64
	isOutputSlow   func() bool

	mutex    sync.Mutex
	nextTime time.Time
}

// waitForBytes follows the transfer of sizeBytes.
func (l *rateLimiter) waitForBytes(sizeBytes int) {
	if l.bytesPerSecond <= 0 {
		return
	}
	interval := time.Duration(sizeBytes) * time.Second / time.Duration(l.bytesPerSecond)
	if l.isOutputSlow != nil && l.isOutputSlow() {
		interval *= slowDiskRateDivisor
	}
	l.mutex.Lock()
	if l.nextTime.IsZero() {
		l.nextTime = time.Now()
	}
	l.nextTime = l.nextTime.Add(max(interval, time.Since(l.nextTime)-maxCatchUpTime))
	delay := time.Until(l.nextTime)
	l.mutex.Unlock()
	time.Sleep(delay)
}
