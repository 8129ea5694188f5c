package wal

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The frame of the failed sync stays readable in the page cache, and a later sync does not write it.
func TestFrameOfAFailedSyncDoesNotCountAsDurable(t *testing.T) {
	// The last of these frames starts a segment.
	for frameCount := range testSegmentBytes/BlockBytes + 1 {
		for _, failsAtRestart := range []bool{false, true} {
			l := newTestLog(t, 1)
			l.node.OnExit = nil
			l.writeFrames(frameCount)
			failSync := func() {
				l.node.Disk().FailNextSync(func(path string) bool {
					return strings.HasSuffix(path, segmentSuffix) && l.node.Disk().HasUnsyncedFile(path)
				})
			}
			if failsAtRestart {
				l.writeUnsyncedFrame()
				if failSync(); l.open() == nil {
					t.Fatalf("%d frames: the log opened despite a failed sync", frameCount)
				}
			} else {
				failSync()
				if l.writeFrames(1); l.node.Process() != nil {
					t.Fatalf("%d frames: the node runs after a failed sync", frameCount)
				}
			}
			l.mustOpen()
			l.environment.RunFor(50 * time.Millisecond)
			l.writeFrames(2)
			l.expectRecordsAfterRestart(slices.Clone(l.records))
		}
	}
}

// mappedFS has files whose pages cannot be evicted.
type mappedFS struct{ vfs.FS }

type mappedFile struct{ vfs.File }

func (m mappedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	return mappedFile{file}, err
}

func (mappedFile) EvictCachedPages() error { return ErrPagesInUse }

func TestMappedFrameOfAFailedSyncIsMadeDurable(t *testing.T) {
	for frameCount := range testSegmentBytes/BlockBytes + 1 {
		l := newTestLog(t, 1)
		l.node.OnExit = nil
		l.writeFrames(frameCount)
		l.node.Disk().FailNextSync(func(path string) bool {
			return strings.HasSuffix(path, segmentSuffix) && l.node.Disk().HasUnsyncedFile(path)
		})
		if l.writeFrames(1); l.node.Process() != nil {
			t.Fatalf("%d frames: the node runs after a failed sync", frameCount)
		}
		l.wrapFS = func(files vfs.FS) vfs.FS { return mappedFS{files} }
		l.mustOpen()
		l.environment.RunFor(50 * time.Millisecond)
		l.writeFrames(2)
		l.expectRecordsAfterRestart(slices.Clone(l.records))
	}
}

// writeUnsyncedFrame leaves what a process does that is killed between the write of a frame and its sync.
func (l *testLog) writeUnsyncedFrame() {
	if l.tail.offset == l.fileBytes && !l.advanceSegment() {
		l.t.Fatal("the next segment is not ready")
	}
	frame := encodeFrame(nil, []Record{{Header: []byte("unsynced")}}, l.tail.sequence+1, l.tail.firstSegment, l.salt+l.tail.segment)
	if _, err := l.file.WriteAt(frame, int64(l.tail.offset)); err != nil {
		l.t.Fatal(err)
	}
}
