package history

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

// sourceFS shows each file whose name has suffix as a diskio.DeferredFile.
type sourceFS struct {
	vfs.FS
	suffix        string
	verifiedCount int
}

func (s *sourceFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, s.suffix) {
		return file, err
	}
	return &sourceFile{File: file, files: s}, nil
}

type sourceFile struct {
	vfs.File
	files  *sourceFS
	verify func([]byte, int64) error
}

func (s *sourceFile) SetSourceVerifier(verify func([]byte, int64) error) { s.verify = verify }

func (s *sourceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.File.ReadAt(buffer, offset)
	if s.verify != nil && (err == nil || errors.Is(err, io.EOF)) {
		s.files.verifiedCount++
		if cause := s.verify(buffer[:count], offset); cause != nil {
			return 0, fmt.Errorf("%w: %s", diskio.ErrSourceUnavailable, cause.Error())
		}
	}
	return count, err
}

func TestDamageIsThatOfTheBackupOnlyInADeferredFile(t *testing.T) {
	for _, deferredSuffix := range []string{segmentSuffix, runSuffix} {
		for _, damagedSuffix := range []string{segmentSuffix, runSuffix} {
			t.Run(fmt.Sprintf("deferred %s, damaged %s", deferredSuffix, damagedSuffix), func(t *testing.T) {
				f := newFixture(t, 6, 2000)
				f.appendRecords(6000)
				f.saveCheckpoint()
				files := &sourceFS{FS: f.options.FS, suffix: deferredSuffix}
				f.log.directory.fs = files
				if requireNoError(t, f.log.VerifyExport(f.state, "history")); files.verifiedCount == 0 {
					t.Fatal("no read of a deferred file has a verifier")
				}
				name := makeSegmentName(1)
				if damagedSuffix == runSuffix {
					name = makeRunName(f.log.version.runs[0].number)
				}
				requireNoError(t, f.node.Disk().FlipBit("history/"+name, 5000))
				isDeferred := damagedSuffix == deferredSuffix
				if err := f.log.VerifyExport(f.state, "history"); errors.Is(err, diskio.ErrSourceUnavailable) != isDeferred || diskio.IsDamage(err) == isDeferred {
					t.Errorf("VerifyExport returned %v, expected an unavailable backup: %t, and otherwise damage", err, isDeferred)
				}
			})
		}
	}
}
