package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func readAllRows(store *Store) map[string]string {
	found := map[string]string{}
	store.Scan(nil, nil, func(key, value []byte) bool {
		found[string(key)] = string(value)
		return true
	})
	return found
}

// Reopening moves the tables into the manifest's first record, which has no sequence number.
func TestDamagedManifestIsReportedOrHarmless(t *testing.T) {
	fs, expected := vfs.NewMem(), map[string]string{}
	for _, commitCount := range []int{2, 0} {
		store, err := Open(Options{FS: fs, Directory: "rows", Deterministic: true})
		requireNoError(t, err)
		for seed := range commitCount {
			commitRandomChanges(t, rand.New(rand.NewPCG(uint64(seed), 0)), store, expected)
		}
		requireNoError(t, store.Close())
	}
	names, err := fs.List("rows")
	requireNoError(t, err)
	latest := ""
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			latest = max(latest, "rows/"+name)
		}
	}
	content, err := fs.UnsafeGetFileDataBuffer(latest)
	requireNoError(t, err)
	content[len(content)-1] ^= 1

	store, err := Open(Options{FS: fs, Directory: "rows", Deterministic: true})
	if errors.Is(err, platform.ErrCorrupt) {
		return
	}
	requireNoError(t, err)
	defer store.Close()
	if actual := readAllRows(store); !maps.Equal(actual, expected) {
		t.Fatalf("the store opened with %d rows, expected %d or an error", len(actual), len(expected))
	}
}
