package wal

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// steppedRuntime is a Runtime whose monotonic clock the test advances.
type steppedRuntime struct {
	*platform.System
	now atomic.Int64
}

func (r *steppedRuntime) MonotonicTime() time.Duration { return time.Duration(r.now.Load()) }

// hasData reports whether any block of the file at path has been written.
func hasData(t *testing.T, path string) bool {
	descriptor, err := unix.Open(path, unix.O_RDONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptor)
	_, err = unix.Seek(descriptor, 0, unix.SEEK_DATA)
	return !errors.Is(err, unix.ENXIO)
}

func skipWithoutAllocation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "probe")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := allocateFile(file, BlockBytes); err != nil || hasData(t, path) {
		t.Skipf("the file system does not report unwritten blocks: fallocate returned %v", err)
	}
}

func TestOnlySlowlyGrowingLogFillsSegmentsWithZeros(t *testing.T) {
	skipWithoutAllocation(t)
	const segmentBytes, recordCount = 64 << 10, 24
	for appendInterval, expectsZeros := range map[time.Duration]bool{time.Second: true, time.Microsecond: false} {
		runtime, events := &steppedRuntime{System: platform.NewSystem(func(err error) { panic(err) })}, make(chan struct{})
		defer runtime.Stop()
		options := Options{FS: vfs.Default, Directory: t.TempDir(), Runtime: runtime, SegmentBytes: segmentBytes, OnDurable: func(uint64, []Location) { events <- struct{}{} }}
		log, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		log.Start()
		var expected, replayed [][]byte
		for index := range recordCount {
			expected = append(expected, bytes.Repeat([]byte{byte(index + 1)}, segmentBytes/5))
			runtime.now.Add(int64(appendInterval))
			log.Append([]Record{{Payload: expected[index]}})
			<-events
		}
		sparePath := log.segments.getPath(log.Stats().LastSegment + 1)
		for _, err := vfs.Default.Stat(sparePath); err != nil; _, err = vfs.Default.Stat(sparePath) {
			time.Sleep(time.Millisecond)
		}
		log.Close(func() { close(events) })
		if <-events; hasData(t, sparePath) != expectsZeros {
			t.Errorf("an append every %v: the spare segment has zeros %t, expected %t", appendInterval, !expectsZeros, expectsZeros)
		}
		options.Replay = func(record []byte, _ Location) error {
			replayed = append(replayed, bytes.Clone(record))
			return nil
		}
		if log, err = Open(options); err != nil {
			t.Fatal(err)
		}
		if log.Discard(); !slices.EqualFunc(replayed, expected, bytes.Equal) {
			t.Errorf("an append every %v: replayed %d records that differ from the %d appended", appendInterval, len(replayed), recordCount)
		}
	}
}
