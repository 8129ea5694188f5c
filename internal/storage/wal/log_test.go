package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const (
	testDirectory    = "/data/wal"
	testSegmentBytes = 8 * BlockBytes
)

// testLog is a log on a simulated node. records and locations hold what was replayed or acknowledged.
type testLog struct {
	// wrapFS, if it is not nil, changes the file system of each later Open.
	wrapFS func(vfs.FS) vfs.FS
	*Log
	t           *testing.T
	environment *environment.Environment
	node        *environment.Node
	records     []string
	locations   []Location
	unconfirmed []string
}

func newTestLog(t *testing.T, seed uint64) *testLog {
	l := &testLog{t: t, environment: environment.New(seed)}
	l.node = l.environment.AddNode(1)
	l.node.OnExit = func(err error) {
		if err != nil {
			t.Errorf("node stopped: %v", err)
		}
	}
	l.mustOpen()
	return l
}

func (l *testLog) open() (err error) {
	l.node.Kill()
	process := l.node.Start()
	l.records, l.locations, l.unconfirmed = nil, nil, nil
	files := process.FS()
	if l.wrapFS != nil {
		files = l.wrapFS(files)
	}
	l.Log, err = Open(Options{
		FS: files, Directory: testDirectory, Runtime: process, SegmentBytes: testSegmentBytes,
		Replay: func(record []byte, location Location) error {
			l.records, l.locations = append(l.records, string(record)), append(l.locations, location)
			return nil
		},
		OnDurable: func(_ uint64, locations []Location) {
			if process.IsAlive() {
				l.records, l.unconfirmed = append(l.records, l.unconfirmed[:len(locations)]...), l.unconfirmed[len(locations):]
				l.locations = append(l.locations, locations...)
			}
		},
	})
	if err == nil {
		l.Start()
	}
	return err
}

func (l *testLog) mustOpen() {
	l.t.Helper()
	if err := l.open(); err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLog) appendTexts(firstSegment uint64, texts ...string) {
	var records []Record
	for _, text := range texts {
		records = append(records, Record{Header: []byte(text[:1]), Payload: []byte(text[1:])})
	}
	l.unconfirmed = append(l.unconfirmed, texts...)
	l.Release(firstSegment, records)
}

// writeFrames writes count frames of one block each.
func (l *testLog) writeFrames(count int) {
	for range count {
		l.appendTexts(0, fmt.Sprintf("record %d", len(l.records)))
		l.environment.RunFor(50 * time.Millisecond)
	}
}

func (l *testLog) expectRecordsAfterRestart(expected []string) {
	l.t.Helper()
	l.node.PowerOff()
	if l.mustOpen(); !slices.Equal(l.records, expected) {
		l.t.Fatalf("replayed %q, expected %q", l.records, expected)
	}
}

func (l *testLog) flipBit(location Location) {
	l.t.Helper()
	if err := l.node.Disk().FlipBit(l.segments.getPath(location.Segment), int64(location.offset)); err != nil {
		l.t.Fatal(err)
	}
}

func TestConcurrentAppendsShareOneSync(t *testing.T) {
	l := newTestLog(t, 1)
	for index := range 100 {
		l.appendTexts(0, fmt.Sprint(index))
	}
	l.environment.RunFor(time.Second)
	if syncCount := l.Stats().SyncCount; syncCount != 1 || len(l.records) != 100 {
		t.Fatalf("%d syncs for %d records, expected 1 for 100", syncCount, len(l.records))
	}
	l.expectRecordsAfterRestart(l.records)
}

func TestRecordsAreReadBackAcrossSegments(t *testing.T) {
	l := newTestLog(t, 1)
	l.writeFrames(20)
	l.appendTexts(0, strings.Repeat("larger than a segment", testSegmentBytes))
	l.writeFrames(2)
	l.expectRecordsAfterRestart(l.records)
	records, err := l.Read(l.locations)
	if err != nil || !slices.EqualFunc(records, l.records, func(record []byte, text string) bool { return string(record) == text }) {
		t.Fatalf("Read returned %d records and error %v, expected the %d that were written", len(records), err, len(l.records))
	}
	l.flipBit(l.locations[3])
	if _, err := l.Read(l.locations); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("Read of a changed record returned %v, expected ErrCorrupt", err)
	}
}

func TestReleasedSegmentsAreRecycledWithoutTheirRecords(t *testing.T) {
	l := newTestLog(t, 1)
	l.writeFrames(30)
	l.appendTexts(3, "restated")
	l.writeFrames(30)
	if _, err := l.Read(l.locations[:1]); !errors.Is(err, ErrReleased) {
		t.Fatalf("Read of a released record returned %v, expected ErrReleased", err)
	}
	l.expectRecordsAfterRestart(l.records[2*testSegmentBytes/BlockBytes:])
}

func TestPowerLossKeepsAcknowledgedRecordsAndWholeAppends(t *testing.T) {
	for seed := range uint64(200) {
		l := newTestLog(t, seed)
		random := l.environment.Random()
		for range 5 {
			l.node.PowerOffDuringIO(1 + random.IntN(60))
			var neededSegment uint64
			for l.node.Process() != nil {
				text := fmt.Sprint(random.Uint64()) + strings.Repeat(".", random.IntN(700))
				neededSegment = max(l.Stats().LastSegment, 2) - 1
				l.appendTexts(neededSegment, "a"+text, "b"+text)
				l.environment.RunFor(l.environment.DrawDuration(0, 2*time.Millisecond))
			}
			written, acknowledgedCount := slices.Concat(l.records, l.unconfirmed), len(l.records)
			neededIndex := slices.IndexFunc(l.locations, func(location Location) bool { return location.Segment >= neededSegment })
			l.mustOpen()
			start := 0
			if len(l.records) > 0 {
				start = slices.Index(written, l.records[0])
			}
			end := start + len(l.records)
			if start < 0 || neededIndex >= 0 && start > neededIndex || end < acknowledgedCount || end%2 != 0 || !slices.Equal(written[start:end], l.records) {
				t.Fatalf("seed %d: replayed records %d to %d, expected whole appends that cover %d to %d", seed, start, end, neededIndex, acknowledgedCount)
			}
		}
	}
}

func TestDamagedLastFrameIsDropped(t *testing.T) {
	l := newTestLog(t, 1)
	l.writeFrames(11)
	l.flipBit(l.locations[10])
	l.expectRecordsAfterRestart(l.records[:10])
	l.writeFrames(3)
	l.expectRecordsAfterRestart(l.records)
}

func TestDamageBeforeTheLastFrameIsCorruption(t *testing.T) {
	removeSegment := func(number uint64) func(*testLog) {
		return func(l *testLog) { _ = l.node.Disk().Files().Remove(l.segments.getPath(number)) }
	}
	for name, damage := range map[string]func(*testLog){
		"first frame":             func(l *testLog) { l.flipBit(l.locations[0]) },
		"payload":                 func(l *testLog) { l.flipBit(l.locations[26]) },
		"header":                  func(l *testLog) { l.flipBit(Location{Segment: 4, offset: BlockBytes + 8}) },
		"last frame of a segment": func(l *testLog) { l.flipBit(l.locations[15]) },
		"missing first segment":   removeSegment(1),
		"missing middle segment":  removeSegment(2),
		"format file":             func(l *testLog) { _ = l.node.Disk().FlipBit(testDirectory+"/"+formatFileName, 9) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLog(t, 1)
			l.writeFrames(28)
			damage(l)
			if err := l.open(); !errors.Is(err, platform.ErrCorrupt) {
				t.Fatalf("Open returned %v, expected ErrCorrupt", err)
			}
		})
	}
}

func TestLaterFormatVersionIsRefusedButNotCorrupt(t *testing.T) {
	l := newTestLog(t, 1)
	if err := l.writeFormatFile(formatVersion+1, l.salt); err != nil {
		t.Fatal(err)
	}
	if err := l.open(); err == nil || errors.Is(err, platform.ErrCorrupt) || !strings.Contains(err.Error(), "version 3") {
		t.Fatalf("Open returned %v, expected an error that names version 3", err)
	}
}

func TestFullDiskDelaysRecordsAndLosesNone(t *testing.T) {
	l := newTestLog(t, 1)
	l.writeFrames(1)
	l.node.Disk().SetFull(true)
	l.writeFrames(40)
	if !l.Stats().IsDiskFull || len(l.records) != 16 {
		t.Fatalf("stats %+v with %d durable records, expected a full disk after the 16 that fit", l.Stats(), len(l.records))
	}
	l.node.Disk().SetFull(false)
	l.environment.RunFor(time.Second)
	if l.Stats().IsDiskFull || len(l.records) != 41 {
		t.Fatalf("stats %+v with %d durable records, expected all 41", l.Stats(), len(l.records))
	}
	l.expectRecordsAfterRestart(l.records)
}

// FuzzScanSegment overwrites part of a valid segment. The scan must return a prefix of the records, and
// report corruption or drop only frames that the change touched.
func FuzzScanSegment(f *testing.F) {
	const salt, frameCount = 7, 4
	var segment []byte
	for sequence := range uint64(frameCount) {
		segment = append(segment, encodeFrame(nil, []Record{{Header: []byte{byte(sequence)}}}, sequence+1, 1, salt+1)...)
	}
	f.Add(uint16(0), []byte{})
	f.Add(uint16(BlockBytes+4), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint16(3*BlockBytes), segment[:BlockBytes])
	f.Fuzz(func(t *testing.T, offset uint16, change []byte) {
		_ = visitRecords(change, 1, 0, func([]byte, Location) error { return nil })
		data, start := bytes.Clone(segment), int(offset)%len(segment)
		copy(data[start:], change)
		recordCount := 0
		scanner := segmentScanner{salt: salt, tail: tail{segment: 1}, visit: func(record []byte, _ Location) error {
			if !bytes.Equal(record, []byte{byte(recordCount)}) {
				t.Fatalf("record %d is %x", recordCount, record)
			}
			recordCount++
			return nil
		}}
		err := scanner.scanSegment(1, data)
		isLastFrameIntact := start+len(change) <= (frameCount-1)*BlockBytes
		if err != nil && !errors.Is(err, platform.ErrCorrupt) || err == nil && isLastFrameIntact && recordCount != frameCount {
			t.Fatalf("scan returned %d of %d records and error %v", recordCount, frameCount, err)
		}
	})
}

func TestRecoverySyncsAPartialFirstFrameOfTheNextSegment(t *testing.T) {
	l := newTestLog(t, 1)
	l.writeFrames(2)
	next, err := l.node.Process().FS().OpenReadWrite(l.segments.getPath(l.tail.segment+1), vfs.WriteCategoryUnspecified)
	if err == nil {
		frame := encodeFrame(nil, []Record{{Payload: bytes.Repeat([]byte("x"), 2*BlockBytes)}}, l.tail.sequence+1, 1, l.salt+l.tail.segment+1)
		_, err = next.WriteAt(frame[:BlockBytes], 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	expected := l.records
	if l.mustOpen(); l.node.Disk().HasUnsyncedFile(segmentSuffix) {
		t.Fatal("a segment has unsynced data after Open, expected none")
	}
	l.expectRecordsAfterRestart(expected)
}
