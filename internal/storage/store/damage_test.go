package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const damageCommitCount, damageRowCount = 3, 600

var fileDamages = map[string]func(path string, sizeBytes int64) error{
	"removed":   func(path string, _ int64) error { return os.Remove(path) },
	"empty":     func(path string, _ int64) error { return os.Truncate(path, 0) },
	"halved":    func(path string, sizeBytes int64) error { return os.Truncate(path, sizeBytes/2) },
	"shortened": func(path string, sizeBytes int64) error { return os.Truncate(path, max(0, sizeBytes-1)) },
	"extended":  func(path string, sizeBytes int64) error { return os.Truncate(path, sizeBytes+4096) },
	"zeroed":    func(path string, sizeBytes int64) error { return os.WriteFile(path, make([]byte, sizeBytes), 0o600) },
	"garbled": func(path string, sizeBytes int64) error {
		return os.WriteFile(path, slices.Repeat([]byte{0xa5}, int(sizeBytes)), 0o600)
	},
}

func createFilledStore(t *testing.T, options Options) *Store {
	store, err := Open(options)
	requireNoError(t, err)
	for commit := range damageCommitCount {
		batch := NewBatch()
		for index := commit; index < damageRowCount; index += damageCommitCount {
			batch.Set(fmt.Appendf(nil, "key%06d", index), make([]byte, 100))
		}
		requireNoError(t, store.Commit(batch))
	}
	return store
}

func countRows(store *Store) (rowCount int, err error) {
	defer func() { err, _ = recover().(error) }()
	return len(readAllRows(store)), nil
}

func openAndCountRows(options Options) (int, error) {
	store, err := Open(options)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	return countRows(store)
}

func expectAllRowsOrCorruption(t *testing.T, rowCount int, err error) {
	t.Helper()
	if !errors.Is(err, platform.ErrCorrupt) && (err != nil || rowCount != damageRowCount) {
		t.Errorf("%d rows and error %.300v, expected %d rows or ErrCorrupt", rowCount, err, damageRowCount)
	}
}

// runFileDamages calls test for each damage of each kind of file. applyDamage changes the last such file.
func runFileDamages(t *testing.T, test func(t *testing.T, options Options, applyDamage func())) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "marker.manifest.*", "marker.format-version.*", "OPTIONS-*", "LOCK", "committed-*"} {
		for name, damage := range fileDamages {
			t.Run(pattern+"/"+name, func(t *testing.T) {
				options := Options{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "rows"), Deterministic: true}
				test(t, options, func() {
					paths, _ := filepath.Glob(filepath.Join(options.Directory, pattern))
					if len(paths) == 0 {
						t.Fatalf("no file matches %s", pattern)
					}
					info, err := os.Stat(paths[len(paths)-1])
					requireNoError(t, err)
					requireNoError(t, damage(paths[len(paths)-1], info.Size()))
				})
			})
		}
	}
}

func TestDamageOfAClosedStoreIsReportedOrHarmless(t *testing.T) {
	runFileDamages(t, func(t *testing.T, options Options, applyDamage func()) {
		requireNoError(t, createFilledStore(t, options).Close())
		applyDamage()
		// The first attempt must not leave a directory that the second takes for an intact store.
		for range 2 {
			rowCount, err := openAndCountRows(options)
			expectAllRowsOrCorruption(t, rowCount, err)
		}
	})
}

func TestDamageOfAnOpenStoreIsReportedOrHarmless(t *testing.T) {
	runFileDamages(t, func(t *testing.T, options Options, applyDamage func()) {
		store := createFilledStore(t, options)
		defer store.Close()
		applyDamage()
		rowCount, err := countRows(store)
		expectAllRowsOrCorruption(t, rowCount, err)
		options.Directory += "-export"
		// A replica saves a checkpoint before each export.
		batch := NewBatch()
		batch.Set([]byte("key000000"), []byte("changed"))
		if err = store.Commit(batch); err == nil {
			err = store.Export(options.Directory)
		}
		if err == nil {
			err = store.VerifyExport(options.Directory)
		}
		if err == nil {
			// The sender must find the damage. The receiver would only ask for the same files again.
			rowCount, err = openAndCountRows(options)
			requireNoError(t, err)
		}
		expectAllRowsOrCorruption(t, rowCount, err)
	})
}

func TestVerifierReportsAMissingTableOnlyWhileItIsLive(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), Deterministic: true}
	store := createFilledStore(t, options)
	verifiers, err := store.ListVerifiers()
	requireNoError(t, err)
	paths, _ := filepath.Glob(filepath.Join(options.Directory, "*.sst"))
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
	if err := verifiers[0](options.FS); !errors.Is(err, platform.ErrCorrupt) || errors.Is(err, os.ErrNotExist) {
		t.Errorf("the verifier of a live table returned %v, expected ErrCorrupt and not ErrNotExist", err)
	}
	requireNoError(t, store.Close())
	if err := verifiers[0](options.FS); err != nil {
		t.Errorf("the verifier of a closed store returned %v, expected no error", err)
	}
}

func TestManifestOfAnyLengthUndoesNoCommit(t *testing.T) {
	for length := 0; ; length++ {
		files := vfs.NewMem()
		options := Options{FS: files, Directory: "rows", Deterministic: true}
		requireNoError(t, createFilledStore(t, options).Close())
		content, err := files.UnsafeGetFileDataBuffer("rows/MANIFEST-000001")
		requireNoError(t, err)
		// Clearing from any of a run of zeros has the same result.
		for length < len(content) && content[length] == 0 {
			length++
		}
		if length == len(content) {
			return
		}
		clear(content[length:])
		rowCount, err := openAndCountRows(options)
		expectAllRowsOrCorruption(t, rowCount, err)
	}
}

func TestFailuresOfTheEnvironmentAreNotCorruption(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), Deterministic: true}
	expectOtherError := func(cause string, options Options) {
		if _, err := openAndCountRows(options); err == nil || errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("%s: Open returned %v, expected an error other than ErrCorrupt", cause, err)
		}
	}
	store := createFilledStore(t, options)
	expectOtherError("locked directory", options)
	requireNoError(t, store.Close())
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.EACCES, syscall.ENOMEM} {
		failing := options
		failing.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen {
				return errno
			}
			return nil
		}))
		expectOtherError(errno.Error(), failing)
	}
	requireNoError(t, os.WriteFile(filepath.Join(options.Directory, "marker.format-version.000999.999"), nil, 0o600))
	expectOtherError("later format version", options)
}
