package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const deviceBlockBytes = 4096

var errPowerLoss = errors.New("power loss during a write")

// tearingFS models a device on which a power loss leaves each block of a write old, new or wholly garbled.
type tearingFS struct {
	vfs.FS
	source   *rand.ChaCha8
	isDirect bool
	// remainingWriteCount writes to segments succeed before the torn one.
	remainingWriteCount int
}

func (t *tearingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.OpenReadWrite(path, category, options...)
	if t.isDirect {
		return tearingDevice{tearingFile{file, t}}, err
	}
	return tearingFile{file, t}, err
}

type tearingFile struct {
	vfs.File
	files *tearingFS
}

func (f tearingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.files.remainingWriteCount--; f.files.remainingWriteCount >= 0 {
		return f.File.WriteAt(data, offset)
	}
	endOffset, err := offset+int64(len(data)), errPowerLoss
	for blockOffset := offset - offset%deviceBlockBytes; blockOffset < endOffset; blockOffset += deviceBlockBytes {
		content, contentOffset := make([]byte, deviceBlockBytes), blockOffset
		switch f.files.source.Uint64() % 3 {
		case 0:
			continue
		case 1:
			contentOffset = max(offset, blockOffset)
			content = data[contentOffset-offset : min(endOffset, blockOffset+deviceBlockBytes)-offset]
		default:
			_, _ = f.files.source.Read(content)
		}
		_, writeErr := f.File.WriteAt(content, contentOffset)
		err = errors.Join(err, writeErr)
	}
	return 0, err
}

type tearingDevice struct{ tearingFile }

func (d tearingDevice) ReadBlocks(blocks []byte, offset int64) (int, error) {
	return d.ReadAt(blocks, offset)
}

// WriteBlocks writes at most two blocks, so that a longer frame takes several calls.
func (d tearingDevice) WriteBlocks(blocks []byte, offset int64, _ bool) (int, error) {
	return d.WriteAt(blocks[:min(len(blocks), 2*deviceBlockBytes)], offset)
}

// runUntilTornWrite opens the log, checks that it starts with acknowledged, and appends until a write is torn.
// It returns the records that were replayed or acknowledged.
func runUntilTornWrite(t *testing.T, world *environment.Environment, node *environment.Node, files *tearingFS, acknowledged []string) (stored []string) {
	t.Helper()
	random, process := world.Random(), node.Start()
	files.remainingWriteCount = random.IntN(12)
	var pending string
	log, err := Open(Options{
		FS: files, Directory: testDirectory, Runtime: process, SegmentBytes: 64 << 10,
		Replay: func(record []byte, _ Location) error {
			stored = append(stored, string(record))
			return nil
		},
		OnDurable: func(uint64, []Location) { stored = append(stored, pending) },
	})
	if err != nil || !slices.Equal(stored[:min(len(stored), len(acknowledged))], acknowledged) {
		t.Fatalf("replayed %d records with error %v, expected the %d that were acknowledged", len(stored), err, len(acknowledged))
	}
	for log.Start(); process.IsAlive(); world.RunFor(50 * time.Millisecond) {
		pending = fmt.Sprint(random.Uint64()) + strings.Repeat(".", random.IntN(1<<random.IntN(15)))
		log.Append([]Record{{Payload: []byte(pending)}})
	}
	return stored
}

func runTornWrites(t *testing.T, createLog func(vfs.FS) (records []string)) {
	for seed := range uint64(100) {
		world := environment.New(seed)
		node := world.AddNode(1)
		node.OnExit = func(err error) {
			if !errors.Is(err, errPowerLoss) {
				t.Fatalf("seed %d: the node stopped with %v, expected a power loss", seed, err)
			}
		}
		files := &tearingFS{FS: vfs.NewMem(), source: rand.NewChaCha8([32]byte{byte(seed)}), isDirect: seed%2 == 0}
		acknowledged := createLog(files.FS)
		for range 6 {
			acknowledged = runUntilTornWrite(t, world, node, files, acknowledged)
		}
	}
}

func TestTornBlocksDamageNoAcknowledgedRecord(t *testing.T) {
	runTornWrites(t, func(vfs.FS) []string { return nil })
}

// createVersion1Log writes frameCount frames of one sector each, and returns their records.
func createVersion1Log(t *testing.T, files vfs.FS, frameCount int, damagedIndex int) (records []string) {
	const salt = 7
	segment := make([]byte, 64<<10)
	for index := range frameCount {
		records = append(records, fmt.Sprint("version 1 record ", index))
		copy(segment[index*sectorBytes:], encodeFrame(nil, []Record{{Payload: []byte(records[index])}}, uint64(index+1), 1, salt+1))
	}
	segment[damagedIndex*sectorBytes+frameHeaderBytes]++
	options := Options{FS: files, Directory: testDirectory}
	log := &Log{options: options, segments: &segmentPool{options: options}}
	err := errors.Join(CreateDirectory(files, testDirectory), log.writeFormatFile(1, salt), createFile(log.options.FS, log.segments.getPath(1), func(file vfs.File) error {
		_, err := file.Write(segment)
		return err
	}))
	if err != nil {
		t.Fatal(err)
	}
	return records
}

func TestVersion1LogWithATornLastFrameContinuesInANewBlock(t *testing.T) {
	frameCount := 0
	runTornWrites(t, func(files vfs.FS) []string {
		frameCount = frameCount%19 + 1
		return createVersion1Log(t, files, frameCount, frameCount-1)[:frameCount-1]
	})
}

func TestDamageInsideABlockOfAVersion1LogIsCorruption(t *testing.T) {
	for _, frameCount := range []int{5, 12} {
		for damagedIndex := range frameCount - 1 {
			files := vfs.NewMem()
			createVersion1Log(t, files, frameCount, damagedIndex)
			_, err := Open(Options{FS: files, Directory: testDirectory, SegmentBytes: 64 << 10, Replay: func([]byte, Location) error { return nil }})
			if !errors.Is(err, platform.ErrCorrupt) {
				t.Errorf("damage in frame %d of %d: Open returned %v, expected ErrCorrupt", damagedIndex, frameCount, err)
			}
		}
	}
}

// fullFS refuses new files until one has been deleted.
type fullFS struct {
	vfs.FS
	hasSpace bool
}

func (f *fullFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !f.hasSpace {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path, category)
}

func (f *fullFS) Remove(path string) error {
	f.hasSpace = true
	return f.FS.Remove(path)
}

// deferringFS frees no space when it deletes a file, like pacing.DeletionFS.
type deferringFS struct{ *fullFS }

func (f deferringFS) Remove(path string) error { return f.FS.Remove(path) }

func (f deferringFS) Unwrap() vfs.FS { return f.fullFS }

func TestVersion1LogOpensOnADiskWithoutAFreeByte(t *testing.T) {
	expectVersion1LogOpens(t, func(files *fullFS) vfs.FS { return files })
}

func TestVersion1LogOpensOnAFullDiskWhoseDeletionsAreDeferred(t *testing.T) {
	expectVersion1LogOpens(t, func(files *fullFS) vfs.FS { return deferringFS{files} })
}

func expectVersion1LogOpens(t *testing.T, wrapFiles func(*fullFS) vfs.FS) {
	files := vfs.NewMem()
	expected := createVersion1Log(t, files, 5, 5)
	options := Options{FS: files, Directory: testDirectory, SegmentBytes: 64 << 10}
	if err := (&segmentPool{options: options, last: 1}).createSegment(); err != nil {
		t.Fatal(err)
	}
	var actual []string
	options.FS, options.Replay = wrapFiles(&fullFS{FS: files}), func(record []byte, _ Location) error {
		actual = append(actual, string(record))
		return nil
	}
	log, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	log.Discard()
	if version, err := log.loadSalt(); err != nil || version != formatVersion || !slices.Equal(actual, expected) {
		t.Fatalf("version %d, error %v and records %q, expected version %d and %q", version, err, actual, formatVersion, expected)
	}
}
