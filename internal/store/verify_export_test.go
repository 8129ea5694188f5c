package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/platform"
)

func TestVerifyExportReportsADamagedTable(t *testing.T) {
	fs := vfs.NewMem()
	store, err := Open(Options{FS: fs, Directory: "rows", Deterministic: true})
	requireNoError(t, err)
	defer store.Close()
	commitRandomChanges(t, rand.New(rand.NewPCG(1, 0)), store, map[string]string{})
	requireNoError(t, store.Export("export"))
	requireNoError(t, store.VerifyExport("export"))

	names, err := fs.List("export")
	requireNoError(t, err)
	tableName := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	content, err := fs.UnsafeGetFileDataBuffer("export/" + tableName)
	requireNoError(t, err)
	content[10] ^= 1
	if err := store.VerifyExport("export"); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
}
