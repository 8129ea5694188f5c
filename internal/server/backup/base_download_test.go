package backup

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
)

func TestUnindexedSegmentIsNeverDeferred(t *testing.T) {
	indexed := &meridianv1.BackupFile{Path: "history/0000000000.segment", SizeBytes: 2048, Fingerprint: []byte{1}}
	unindexed := &meridianv1.BackupFile{Path: "history/0000000001.segment", SizeBytes: 2048, Fingerprint: []byte{2}, IsUnindexed: true}
	if old := selectOldHistory([]*meridianv1.BackupFile{indexed, unindexed}, 1); len(old) != 1 || old[0] != indexed {
		t.Errorf("the files %v are deferred, expected only the indexed one", old)
	}
}

func TestDamagedTailOfADeferredRunMakesItsBaseUnusable(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		point, err := findRestorePointIn(s.Context(), s.memoryStore, LatestTime)
		s.requireNoError(err)
		download := &baseDownload{RestorePoint: point, DownloadOptions: DownloadOptions{HistoryBytes: 1}}
		s.requireNoError(download.selectDeferredFiles())
		for file, source := range download.deferredSources {
			if !deferred.IsRun(file.Path) {
				continue
			}
			s.requireNoError(download.deferFile(file, source, t.TempDir()))
			s.editObjects(func(content []byte) []byte { return append([]byte{^content[0]}, content[1:]...) }, source.Parts[len(source.Parts)-1].Name)
			if err := download.deferFile(file, source, t.TempDir()); !errors.Is(err, errUnusable) {
				s.Errorf("the placeholder of %s returned %v, expected errUnusable", file.Path, err)
			}
			return
		}
		s.Error("no run is deferred")
	})
}
