package wal

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// writeSystemLog writes frameCount frames, each with one record of recordBytes, to a new log in a real directory.
func writeSystemLog(t testing.TB, segmentBytes int64, frameCount, recordBytes int) (options Options, locations []Location) {
	runtime, durable := platform.NewSystem(func(err error) { t.Error(err) }), make(chan Location)
	t.Cleanup(runtime.Stop)
	options = Options{
		FS: vfs.Default, Directory: t.TempDir(), Runtime: runtime, SegmentBytes: segmentBytes,
		OnDurable: func(_ uint64, locations []Location) { durable <- locations[0] },
	}
	log, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	log.Start()
	for index := range frameCount {
		log.Append([]Record{{Payload: bytes.Repeat([]byte{byte(index)}, recordBytes)}})
		locations = append(locations, <-durable)
	}
	closed := make(chan struct{})
	log.Close(func() { close(closed) })
	<-closed
	return options, locations
}

// replaySystemLog returns the locations, which include the checksums, of the replayed records.
func replaySystemLog(options Options, readsAhead bool) (locations []Location, _ error) {
	options.ReadsAhead = readsAhead
	options.Replay = func(_ []byte, location Location) error {
		locations = append(locations, location)
		return nil
	}
	log, err := Open(options)
	if err == nil {
		log.Discard()
	}
	return locations, err
}

func TestReadAheadChangesNoResultOfTheReplay(t *testing.T) {
	options, expected := writeSystemLog(t, testSegmentBytes, 50, BlockBytes)
	for _, readsAhead := range []bool{false, true} {
		if locations, err := replaySystemLog(options, readsAhead); err != nil || !slices.Equal(locations, expected) {
			t.Errorf("with ReadsAhead %v, %d records were replayed with error %v, expected the %d written ones", readsAhead, len(locations), err, len(expected))
		}
	}
	damaged := expected[len(expected)/2]
	if err := os.WriteFile((&segmentPool{options: options}).getPath(damaged.Segment), make([]byte, testSegmentBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, readsAhead := range []bool{false, true} {
		if _, err := replaySystemLog(options, readsAhead); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("with ReadsAhead %v and segment %d erased, the error is %v, expected ErrCorrupt", readsAhead, damaged.Segment, err)
		}
	}
}

// BenchmarkOpen replays 1 GiB from the disk.
func BenchmarkOpen(b *testing.B) {
	const frameCount, recordBytes = 4096, 256 << 10
	options, _ := writeSystemLog(b, 16<<20, frameCount, recordBytes)
	for _, readsAhead := range []bool{false, true} {
		b.Run(fmt.Sprint("ReadsAhead=", readsAhead), func(b *testing.B) {
			b.SetBytes(frameCount * recordBytes)
			for b.Loop() {
				if _, err := replaySystemLog(options, readsAhead); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
