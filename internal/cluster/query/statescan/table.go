package statescan

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"
)

const (
	// maxScanCount bounds the checkpoints that a shard's exports keep.
	maxScanCount = 4
	// idleTimeout ends a scan whose reader has gone.
	idleTimeout = time.Minute
)

// ErrScanLost is the error for a scan that the shard does not have.
var ErrScanLost = errors.New("the shard no longer has the export's checkpoint: its leader has changed, it has split, or the reader has paused for a minute")

// Table holds the scans of a shard's leader. Its zero value is empty, and it is safe for concurrent use. No method waits for a page.
type Table struct {
	mutex   sync.Mutex
	entries map[uint64]*tableEntry
	// closeTimes has the scans that were closed in the last idleTimeout, which a late call must not open again.
	closeTimes map[uint64]time.Duration
}

type tableEntry struct {
	scan        *Scan
	releaseRows func()
	useTime     time.Duration
	// referenceCount counts the table and the running pages.
	referenceCount int
}

func (e *tableEntry) release() {
	if e.referenceCount--; e.referenceCount == 0 {
		e.releaseRows()
	}
}

// AddScan calls releaseRows once scan is no longer read. It keeps an earlier scan with id instead, since calls can arrive late or twice.
func (t *Table) AddScan(id uint64, scan *Scan, now time.Duration, releaseRows func()) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isClosed := t.closeTimes[id]; isClosed || t.entries[id] != nil {
		releaseRows()
		return nil
	}
	if len(t.entries) >= maxScanCount {
		releaseRows()
		return fmt.Errorf("%d exports of the state are running, which is the limit", maxScanCount)
	}
	if t.entries == nil {
		t.entries = map[uint64]*tableEntry{}
	}
	t.entries[id] = &tableEntry{scan: scan, releaseRows: releaseRows, useTime: now, referenceCount: 1}
	return nil
}

// UseScan calls use with the scan id, or returns ErrScanLost.
func (t *Table) UseScan(id uint64, now time.Duration, use func(*Scan) error) error {
	t.mutex.Lock()
	entry := t.entries[id]
	if entry == nil {
		t.mutex.Unlock()
		return ErrScanLost
	}
	entry.useTime, entry.referenceCount = now, entry.referenceCount+1
	t.mutex.Unlock()
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		entry.release()
	}()
	return use(entry.scan)
}

// CloseScan accepts an unknown id.
func (t *Table) CloseScan(id uint64, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.closeTimes == nil {
		t.closeTimes = map[uint64]time.Duration{}
	}
	t.closeTimes[id] = now
	t.removeScan(id)
}

// RemoveIdleScans removes all scans if now is the highest duration.
func (t *Table) RemoveIdleScans(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.closeTimes, func(_ uint64, closeTime time.Duration) bool { return now-closeTime > idleTimeout })
	for id, entry := range t.entries {
		if now-entry.useTime > idleTimeout {
			t.removeScan(id)
		}
	}
}

func (t *Table) removeScan(id uint64) {
	if entry := t.entries[id]; entry != nil {
		delete(t.entries, id)
		entry.release()
	}
}
