package statescan

import (
	"errors"
	"fmt"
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

// AddScan replaces any scan with id, and calls releaseRows once scan is no longer read.
func (t *Table) AddScan(id uint64, scan *Scan, now time.Duration, releaseRows func()) error {
	t.RemoveScan(id)
	t.mutex.Lock()
	defer t.mutex.Unlock()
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

// RemoveScan ignores an unknown id.
func (t *Table) RemoveScan(id uint64) {
	t.removeScans(func(other uint64, _ *tableEntry) bool { return other == id })
}

// RemoveIdleScans removes all scans if now is the highest duration.
func (t *Table) RemoveIdleScans(now time.Duration) {
	t.removeScans(func(_ uint64, entry *tableEntry) bool { return now-entry.useTime > idleTimeout })
}

func (t *Table) removeScans(isRemoved func(uint64, *tableEntry) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, entry := range t.entries {
		if isRemoved(id, entry) {
			delete(t.entries, id)
			entry.release()
		}
	}
}
