package deferred

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a placeholder and its store.
type fixture struct {
	*FS
	path           string
	content        []byte
	objectsByName  map[string][]byte
	isDown         atomic.Bool
	returnsGarbage atomic.Bool
}

func (f *fixture) ReadObject(name string, offset, length int64, output io.Writer) error {
	if f.isDown.Load() {
		return fs.ErrNotExist
	}
	content := f.objectsByName[name][offset:][:length]
	if f.returnsGarbage.Load() {
		content = make([]byte, length)
	}
	_, err := output.Write(content)
	return err
}

// runWithPlaceholders calls run for a segment and for runs of an even and an odd size.
func runWithPlaceholders(t *testing.T, run func(t *testing.T, f *fixture)) {
	for name, sizeBytes := range map[string]int{"0.segment": 2*fetchStepBytes + 2048, "1.run": fetchStepBytes + 10, "2.run": 3*minRunTailBytes + 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{path: filepath.Join(t.TempDir(), name), content: make([]byte, sizeBytes), objectsByName: map[string][]byte{}}
				rand.Read(f.content)
				source := &Source{SizeBytes: int64(sizeBytes), SHA256: fmt.Sprintf("%x", sha256.Sum256(f.content))}
				for part := range slices.Chunk(f.content, 100_000) {
					name := rand.Text()
					f.objectsByName[name], source.Parts = part, append(source.Parts, Part{name, int64(len(part))})
				}
				encoded, err := EncodePlaceholder(f.path, source, f)
				requireNoError(t, errors.Join(err, WritePlaceholder(f.path, encoded)))
				if _, actual, err := ReadPlaceholder(f.path); err != nil || !bytes.Equal(actual, encoded) {
					t.Fatalf("ReadPlaceholder returned %d bytes and error %v, expected the %d that were written", len(actual), err, len(encoded))
				}
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				f.FS = NewFS(ctx, vfs.Default, func(string) (ObjectReader, error) { return f, nil })
				run(t, f)
			})
		})
	}
}

func (f *fixture) assertContent(t *testing.T, file vfs.File) {
	t.Helper()
	actual, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<40))
	info, statError := f.Stat(f.path)
	if requireNoError(t, errors.Join(err, statError)); !bytes.Equal(actual, f.content) || info.Size() != int64(len(f.content)) {
		t.Fatalf("the file has %d bytes and size %d, expected the %d of its content", len(actual), info.Size(), len(f.content))
	}
}

func TestPlaceholderIsReadFromItsSourceUntilItIsFetched(t *testing.T) {
	runWithPlaceholders(t, func(t *testing.T, f *fixture) {
		linkPath := filepath.Join(t.TempDir(), filepath.Base(f.path))
		file, err := f.Open(f.path)
		requireNoError(t, errors.Join(err, f.Link(f.path, linkPath)))
		defer file.Close()
		f.assertContent(t, file)
		go f.FetchFiles(filepath.Dir(f.path), slog.New(slog.DiscardHandler))
		time.Sleep(failureInterval)
		f.isDown.Store(true)
		f.assertContent(t, file)
		if actual, err := os.ReadFile(linkPath); err != nil || !bytes.Equal(actual, f.content) || f.GetRemainingBytes() != 0 {
			t.Fatalf("the link has %d bytes and error %v, and %d bytes remain; expected the content and none", len(actual), err, f.GetRemainingBytes())
		}
	})
}

func TestUnavailableSourceIsNoDamage(t *testing.T) {
	runWithPlaceholders(t, func(t *testing.T, f *fixture) {
		f.isDown.Store(true)
		file, err := f.Open(f.path)
		requireNoError(t, err)
		defer file.Close()
		if _, err := file.ReadAt(make([]byte, 1), 0); !diskio.IsTransient(err) || diskio.IsDamage(err) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the read returned %v, expected only diskio.ErrSourceUnavailable", err)
		}
		if _, err := file.ReadAt(make([]byte, minRunTailBytes), int64(len(f.content)-minRunTailBytes)); (err == nil) != IsRun(f.path) {
			t.Errorf("the read of the end returned %v, expected a success only for a run", err)
		}
		requireNoError(t, SkipPlaceholders(func(files vfs.FS) error {
			_, err := files.Open(f.path)
			return errors.Join(err, errors.New("the hole is damage"))
		})(vfs.Default))
	})
}

func TestFileStaysAPlaceholderUntilItHasItsDigest(t *testing.T) {
	runWithPlaceholders(t, func(t *testing.T, f *fixture) {
		faults := []*atomic.Bool{&f.isDown, &f.returnsGarbage}
		faults[0].Store(true)
		faults[1].Store(true)
		go f.FetchFiles(filepath.Dir(f.path), slog.New(slog.DiscardHandler))
		for _, fault := range faults {
			if time.Sleep(3 * failureInterval); !IsPlaceholder(f.path) || f.GetRemainingBytes() != int64(len(f.content)) {
				t.Fatalf("the file is no placeholder, or %d bytes remain instead of %d", f.GetRemainingBytes(), len(f.content))
			}
			fault.Store(false)
		}
		time.Sleep(3 * failureInterval)
		if actual, err := os.ReadFile(f.path); err != nil || !bytes.Equal(actual, f.content) {
			t.Fatalf("the file has %d bytes and error %v, expected its content", len(actual), err)
		}
	})
}

func TestSegmentThatEndsLikeATrailerIsNoPlaceholder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "0.segment")
	encoded, err := EncodePlaceholder(path, &Source{SizeBytes: 2048}, nil)
	if requireNoError(t, errors.Join(err, os.WriteFile(path, append(make([]byte, 2*blockBytes-len(encoded)), encoded...), 0o600))); IsPlaceholder(path) {
		t.Error("a file of whole pages is a placeholder")
	}
}

// The two halves of an earlier split have equal files, and those of a later one have links to one file.
func TestRemainingBytesCountEachCopyButNoLink(t *testing.T) {
	runWithPlaceholders(t, func(t *testing.T, f *fixture) {
		directory, name := filepath.Split(f.path)
		_, encoded, err := ReadPlaceholder(f.path)
		requireNoError(t, errors.Join(err, WritePlaceholder(directory+"copy"+name, encoded), os.Link(f.path, directory+"link"+name)))
		if f.FindPlaceholders(directory); f.GetRemainingBytes() != 2*int64(len(f.content)) {
			t.Errorf("%d bytes remain, expected twice %d", f.GetRemainingBytes(), len(f.content))
		}
	})
}
