package scrub

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestDirectFileReadsEachByteOnce(t *testing.T) {
	for _, sizeBytes := range []int{0, 1, chunkBytes, 2*chunkBytes + 777} {
		expected, path, readBytes := make([]byte, sizeBytes), filepath.Join(t.TempDir(), "file"), 0
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		if err := os.WriteFile(path, expected, 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := directFS{vfs.Default, func(count int) error {
			readBytes += count
			return nil
		}}.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		actual, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		if err = errors.Join(err, file.Close()); err != nil || !bytes.Equal(actual, expected) || readBytes != sizeBytes {
			t.Errorf("got %d bytes by reading %d, with error %v, expected the file's %d bytes", len(actual), readBytes, err, sizeBytes)
		}
	}
}

func TestOnlyRepeatedDamageIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		results       []error
		isDamaged     bool
		expectedError error
	}{
		"intact":            {results: []error{nil}},
		"missing":           {results: slices.Repeat([]error{errors.Join(fs.ErrNotExist, platform.ErrCorrupt)}, 2), isDamaged: true},
		"transient":         {results: []error{platform.ErrCorrupt, nil}},
		"wrong checksum":    {results: []error{platform.ErrCorrupt, platform.ErrCorrupt}, isDamaged: true},
		"unreadable sector": {results: []error{syscall.EIO, syscall.EIO}, isDamaged: true},
		"no descriptor":     {results: []error{syscall.EMFILE}, expectedError: syscall.EMFILE},
	} {
		attemptCount, isReported := 0, false
		isDamaged, err := Check{
			Verify: func(vfs.FS) error {
				attemptCount++
				return test.results[attemptCount-1]
			},
			ReportDamage: func(error) { isReported = true },
		}.Run(nil)
		if isDamaged != test.isDamaged || isReported != test.isDamaged || !errors.Is(err, test.expectedError) {
			t.Errorf("%s: damaged %t, reported %t, error %v, expected %+v", name, isDamaged, isReported, err, test)
		}
	}
}
