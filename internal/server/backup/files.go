package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// writebackBytes spreads the write-back of a large file, which may share a disk with a node's WAL.
const writebackBytes = 1 << 20

// cachedBytes is about how much of a file stays in the page cache while it is written.
const cachedBytes = 4 << 20

// fileSetWriter writes synced files below a directory, one after another, and lists them.
type fileSetWriter struct {
	output    vfs.FS
	directory string
	files     []*pb.BackupFile
	// file and hash belong to the last of files, until it is finished.
	file vfs.File
	hash hash.Hash
}

// writePart appends data to the file at the relative path, which it creates unless it is the last one.
func (w *fileSetWriter) writePart(path string, data []byte) error {
	if w.file == nil || w.files[len(w.files)-1].Path != path {
		if err := w.startFile(path); err != nil {
			return err
		}
	}
	last := w.files[len(w.files)-1]
	if last.SizeBytes += int64(len(data)); last.SizeBytes%cachedBytes < int64(len(data)) {
		dropCachedPages(w.file)
	}
	w.hash.Write(data)
	_, err := w.file.Write(data)
	return err
}

func (w *fileSetWriter) startFile(path string) error {
	if !filepath.IsLocal(path) {
		return fmt.Errorf("file path %q leaves its directory", path)
	}
	fullPath := filepath.Join(w.directory, path)
	if err := errors.Join(w.finishFile(), wal.CreateDirectory(vfs.Default, filepath.Dir(fullPath))); err != nil {
		return err
	}
	file, err := w.output.Create(fullPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.hash = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), sha256.New()
	w.files = append(w.files, &pb.BackupFile{Path: path})
	return nil
}

func (w *fileSetWriter) finishFile() error {
	if w.file == nil {
		return nil
	}
	file, last := w.file, w.files[len(w.files)-1]
	w.file, last.Sha256 = nil, hex.EncodeToString(w.hash.Sum(nil))
	err := file.Sync()
	dropCachedPages(file)
	return errors.Join(err, file.Close(), wal.SyncDirectory(vfs.Default, filepath.Dir(filepath.Join(w.directory, last.Path))))
}

// finish returns the list of the files, which are durable unless there is an error.
func (w *fileSetWriter) finish() ([]*pb.BackupFile, error) { return w.files, w.finishFile() }

// abandonFile closes the last file after an error.
func (w *fileSetWriter) abandonFile() {
	if w.file != nil {
		w.file.Close()
	}
}
