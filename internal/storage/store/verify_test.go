package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func damageTable(t *testing.T, fs *vfs.MemFS, directory string) {
	names, err := fs.List(directory)
	requireNoError(t, err)
	tableName := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	content, err := fs.UnsafeGetFileDataBuffer(directory + "/" + tableName)
	requireNoError(t, err)
	content[10] ^= 1
}

func TestVerifyExportReportsADamagedTable(t *testing.T) {
	fs := vfs.NewMem()
	store, err := Open(Options{FS: fs, Directory: "rows", Deterministic: true})
	requireNoError(t, err)
	defer store.Close()
	commitRandomChanges(t, rand.New(rand.NewPCG(1, 0)), store, map[string]string{})
	requireNoError(t, store.Export("export"))
	requireNoError(t, store.VerifyExport("export"))
	damageTable(t, fs, "export")
	if err := store.VerifyExport("export"); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
}

func TestVerifierOfALiveTableWorksAfterClose(t *testing.T) {
	fs := vfs.NewMem()
	store, err := Open(Options{FS: fs, Directory: "rows", Deterministic: true})
	requireNoError(t, err)
	commitRandomChanges(t, rand.New(rand.NewPCG(1, 0)), store, map[string]string{})
	verifiers, err := store.ListVerifiers()
	requireNoError(t, errors.Join(err, store.Close(), verifiers[0](fs)))
	damageTable(t, fs, "rows")
	if err := verifiers[0](fs); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
}

func BenchmarkVerifyExport(b *testing.B) {
	store, directory := importAccounts(b), b.TempDir()+"/export"
	requireNoError(b, store.Export(directory))
	b.SetBytes(store.DiskBytes())
	for b.Loop() {
		requireNoError(b, store.VerifyExport(directory))
	}
}
