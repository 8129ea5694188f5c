package store

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// countSyncs returns files with a count of the syncs of the paths that start with prefix.
func countSyncs(files vfs.FS, prefix string) (vfs.FS, *atomic.Int64) {
	syncCount := new(atomic.Int64)
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && strings.HasPrefix(operation.Path, prefix) {
			syncCount.Add(1)
		}
		return nil
	})), syncCount
}

func TestExportAndBriefStoreAreDurableAfterFewSyncs(t *testing.T) {
	const commitCount, maxMetadataSyncCount = 3, 5
	random, disk, expected := rand.New(rand.NewPCG(3, 3)), vfs.NewCrashableMem(), map[string]string{}
	files, syncCount := countSyncs(disk, "export")
	source := openStore(t, Options{FS: files, Directory: "source"})
	commitRandomChanges(t, random, source, expected)
	requireNoError(t, source.Export("export"))
	if count := syncCount.Swap(0); count > maxMetadataSyncCount {
		t.Errorf("the export took %d syncs, expected at most %d", count, maxMetadataSyncCount)
	}
	assertRows(t, openStore(t, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Directory: "export"}), expected)

	brief, err := Open(Options{FS: files, Directory: "export", IsBrief: true})
	requireNoError(t, err)
	for range commitCount {
		commitRandomChanges(t, random, brief, expected)
	}
	requireNoError(t, brief.Close())
	if count := syncCount.Load(); count > commitCount+maxMetadataSyncCount {
		t.Errorf("the brief store took %d syncs, expected at most %d", count, commitCount+maxMetadataSyncCount)
	}
	assertRows(t, openStore(t, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Directory: "export"}), expected)
}
