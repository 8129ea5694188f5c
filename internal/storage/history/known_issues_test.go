package history

import (
	"errors"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// Earlier releases did not record which segments they had deleted on purpose.
func TestKnownIssueOldestSegmentThatWasLostBeforeTheUpgradeCountsAsArchived(t *testing.T) {
	f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
	f.options.Archive.IsRedundant = false
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	names, err := f.log.directory.listNames()
	requireNoError(t, err)
	for _, name := range names {
		if _, suffix := parseFileName(name); suffix == dropMarkerSuffix || name == makeSegmentName(0) {
			requireNoError(t, f.options.FS.Remove("history/"+name))
		}
	}
	var violation error
	if err := VerifyFiles(f.options.FS, f.state, "history"); !errors.Is(err, platform.ErrCorrupt) {
		requireNoError(t, err)
		violation = errors.New("the history passes its verification without segment 0")
	}
	knownissue.ExpectFailure(t, violation)
}
