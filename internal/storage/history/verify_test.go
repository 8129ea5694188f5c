package history

import (
	"errors"
	"os"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestVerifyExportReportsDamagedFiles(t *testing.T) {
	f := newFixture(t, 6, 2000)
	f.appendRecords(6000)
	f.saveCheckpoint()
	requireNoError(t, f.log.Export(f.state, "export"))
	requireNoError(t, f.log.VerifyExport(f.state, "export"))
	for _, name := range []string{makeRunName(f.log.version.runs[0].number), makeSegmentName(0)} {
		requireNoError(t, f.node.Disk().FlipBit("export/"+name, 5000))
		if err := f.log.VerifyExport(f.state, "export"); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("%s: error %v, expected ErrCorrupt", name, err)
		}
		requireNoError(t, f.node.Disk().FlipBit("export/"+name, 5000))
	}
}

func BenchmarkVerifyExport(b *testing.B) {
	log, source := openOnDisk(b, Options{Cache: NewCache(16 << 20)}), newGenerator(1, 33_000)
	records := make([]*meridianv1.TransactionRecord, 1000)
	for range 2000 {
		source.fillRecords(records)
		appendEntry(log, records)
	}
	states := make(chan []byte)
	log.Sync(func(state []byte, _ error) { states <- state })
	state, outputDirectory := <-states, b.TempDir()+"/export"
	requireNoError(b, log.Export(state, outputDirectory))
	entries, err := os.ReadDir(outputDirectory)
	requireNoError(b, err)
	var totalBytes int64
	for _, entry := range entries {
		info, err := entry.Info()
		requireNoError(b, err)
		totalBytes += info.Size()
	}
	b.SetBytes(totalBytes)
	for b.Loop() {
		requireNoError(b, log.VerifyExport(state, outputDirectory))
	}
}
