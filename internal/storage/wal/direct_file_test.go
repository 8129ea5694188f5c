package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDirectWritesAreReadBackAtAnyOffset(t *testing.T) {
	path, source := filepath.Join(t.TempDir(), "segment"), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var expected []byte
	for range 10 {
		file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		file = bypassPageCache(file)
		for range 10 {
			frame := resizeBlocks(nil, 1+random.IntN(3*BlockBytes))
			_, _ = source.Read(frame)
			_, writeErr := file.WriteAt(frame, int64(len(expected)))
			expected = append(expected, frame...)
			offset := random.IntN(len(expected))
			actual := make([]byte, random.IntN(len(expected)-offset+1))
			_, readErr := file.ReadAt(actual, int64(offset))
			if err := errors.Join(writeErr, file.SyncData(), readErr); err != nil || !bytes.HasPrefix(expected[offset:], actual) {
				t.Fatalf("%d bytes at offset %d differ from those written, error %v", len(actual), offset, err)
			}
		}
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if stored, err := os.ReadFile(path); err != nil || !bytes.HasPrefix(stored, expected) {
		t.Fatalf("the file of %d bytes does not start with the %d written, error %v", len(stored), len(expected), err)
	}
}
