package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// findLatestFile returns the path and the mutable content of the last file in directory whose name has prefix.
func findLatestFile(t *testing.T, files *vfs.MemFS, directory, prefix string) (path string, content []byte) {
	names, err := files.List(directory)
	requireNoError(t, err)
	path = directory + "/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }))
	content, err = files.UnsafeGetFileDataBuffer(path)
	requireNoError(t, err)
	return path, content
}

func TestTornBlockOfTheManifestUndoesOnlyItsOwnCommit(t *testing.T) {
	for commitCount := range 5 {
		files, expected, random := vfs.NewMem(), map[string]string{}, rand.New(rand.NewPCG(1, 0))
		options := Options{FS: files, Directory: "rows", Deterministic: true}
		store, err := Open(options)
		requireNoError(t, err)
		for range 1 + commitCount {
			commitRandomChanges(t, random, store, expected)
		}
		marker, _ := findLatestFile(t, files, "rows", commitMarkerPrefix)
		_, synced := findLatestFile(t, files, "rows", "MANIFEST-")
		commitRandomChanges(t, random, store, maps.Clone(expected))
		requireNoError(t, store.Close())

		// The power failed during the sync of the last commit, so its marker has not moved.
		movedMarker, _ := findLatestFile(t, files, "rows", commitMarkerPrefix)
		requireNoError(t, files.Rename(movedMarker, marker))
		_, content := findLatestFile(t, files, "rows", "MANIFEST-")
		_, _ = rand.NewChaCha8([32]byte{}).Read(content[len(synced)-len(synced)%4096:])
		store, err = Open(options)
		requireNoError(t, err)
		if actual := readAllRows(store); !maps.Equal(actual, expected) {
			t.Fatalf("%d rows after %d commits, expected %d", len(actual), 1+commitCount, len(expected))
		}
		requireNoError(t, store.Close())
	}
}

// The child of a split would otherwise open with an earlier state of its parent.
func TestExportWithARolledBackManifestIsCorrupt(t *testing.T) {
	files := vfs.NewMem()
	store := createFilledStore(t, Options{FS: files, Directory: "rows", Deterministic: true})
	defer store.Close()
	requireNoError(t, store.Export("export"))
	_, content := findLatestFile(t, files, "export", "MANIFEST-")
	content[len(content)-1] ^= 1
	if rowCount, err := openAndCountRows(Options{FS: files, Directory: "export", Deterministic: true}); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("%d rows and error %v, expected ErrCorrupt", rowCount, err)
	}
}
