package history

import (
	"errors"
	"testing"

	"github.com/dovetailforge/meridian/internal/platform"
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
