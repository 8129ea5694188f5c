package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockRecordingFS records, for each file, the lowest offset that has been written.
type blockRecordingFS struct {
	vfs.FS
	lowestOffsets map[string]int64
}

type blockRecordingFile struct {
	vfs.File
	path  string
	files blockRecordingFS
}

func (b blockRecordingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.OpenReadWrite(path, category, options...)
	return blockRecordingFile{file, path, b}, err
}

func (f blockRecordingFile) WriteAt(data []byte, offset int64) (int, error) {
	if lowest, isFound := f.files.lowestOffsets[f.path]; !isFound || offset < lowest {
		f.files.lowestOffsets[f.path] = offset
	}
	return f.File.WriteAt(data, offset)
}

// tearWritesAfterOpen opens the log, appends without a durable checkpoint, loses power, and garbles the first block of
// each file that was written.
func (f *fixture) tearWritesAfterOpen() {
	f.node.Kill()
	f.process = f.node.Start()
	files := blockRecordingFS{f.process.FS(), map[string]int64{}}
	f.options.FS, f.options.Runtime = files, f.process
	var err error
	f.log, err = Open(f.options, f.state)
	requireNoError(f.t, err)
	f.appendRecords(200)
	f.startCheckpoint(false)
	f.environment.RunFor(1e9)
	f.node.PowerOff()
	for path, offset := range files.lowestOffsets {
		requireNoError(f.t, f.node.Disk().FlipBit(path, offset-offset%4096))
	}
	f.start()
}

func TestTornBlockDamagesNoPageOfTheCheckpoint(t *testing.T) {
	// An odd number of pages in a segment shifts the blocks against the buffers.
	for _, segmentPageCount := range []int64{20, 3, 35} {
		f := newFixture(t, 3, 1000)
		f.node.Kill()
		f.options.SegmentBytes = segmentPageCount * pageBytes
		f.start()
		for range 40 {
			f.appendRecords(1 + f.random.IntN(60))
			f.saveCheckpoint()
			f.tearWritesAfterOpen()
			requireNoError(t, f.log.VerifyExport(f.state, "history"))
		}
		f.assertLog(f.log, f.records, 10)
	}
}
