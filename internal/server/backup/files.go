package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// writebackBytes spreads the write-back of a large file, which may share a disk with a node's WAL.
const writebackBytes = 1 << 20

// cachedBytes is about how much of a file stays in the page cache while it is written.
const cachedBytes = 4 << 20

// shardWriter stores the files of a shard, which arrive one after another.
type shardWriter interface {
	// writePart appends data to the file at the relative path, which it creates unless it is the last one.
	writePart(path string, data []byte) error
	// finish returns the list of the files, which are durable unless there is an error.
	finish() ([]*meridianv1.BackupFile, error)
	// abandonFile closes the last file after an error.
	abandonFile()
}

// fileList collects the sizes and digests of files that arrive one after another.
type fileList struct {
	files []*meridianv1.BackupFile
	// hash belongs to the last of files.
	hash hash.Hash
}

func (l *fileList) isLastFile(path string) bool {
	return len(l.files) > 0 && l.files[len(l.files)-1].Path == path
}

// addPart returns the size of the file at path with data.
func (l *fileList) addPart(path string, data []byte) (sizeBytes int64) {
	if !l.isLastFile(path) {
		l.files, l.hash = append(l.getFiles(), &meridianv1.BackupFile{Path: path}), sha256.New()
	}
	last := l.files[len(l.files)-1]
	last.SizeBytes += int64(len(data))
	l.hash.Write(data)
	return last.SizeBytes
}

func (l *fileList) getFiles() []*meridianv1.BackupFile {
	if len(l.files) > 0 {
		l.files[len(l.files)-1].Sha256 = hex.EncodeToString(l.hash.Sum(nil))
	}
	return l.files
}

// fileSetWriter is a shardWriter that writes synced files below a directory.
type fileSetWriter struct {
	output    vfs.FS
	directory string
	list      fileList
	// file is the last of list, until it is finished, and fileDirectory is its parent.
	file          vfs.File
	fileDirectory string
}

func (w *fileSetWriter) writePart(path string, data []byte) error {
	if !w.list.isLastFile(path) {
		if err := w.startFile(path); err != nil {
			return err
		}
	}
	if w.list.addPart(path, data)%cachedBytes < int64(len(data)) {
		dropCachedPages(w.file)
	}
	_, err := w.file.Write(data)
	return err
}

// createParentDirectory returns the full path of the file at the relative path below directory.
func createParentDirectory(directory, path string) (fullPath string, _ error) {
	if !filepath.IsLocal(path) {
		return "", fmt.Errorf("file path %q leaves its directory", path)
	}
	fullPath = filepath.Join(directory, path)
	return fullPath, wal.CreateDirectory(vfs.Default, filepath.Dir(fullPath))
}

func (w *fileSetWriter) startFile(path string) error {
	fullPath, err := createParentDirectory(w.directory, path)
	if err := errors.Join(w.finishFile(), err); err != nil {
		return err
	}
	file, err := w.output.Create(fullPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.fileDirectory = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), filepath.Dir(fullPath)
	return nil
}

func (w *fileSetWriter) finishFile() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	err := file.Sync()
	dropCachedPages(file)
	return errors.Join(err, file.Close(), wal.SyncDirectory(vfs.Default, w.fileDirectory))
}

func (w *fileSetWriter) finish() ([]*meridianv1.BackupFile, error) {
	return w.list.getFiles(), w.finishFile()
}

func (w *fileSetWriter) abandonFile() {
	if w.file != nil {
		w.file.Close()
	}
}

// visitFiles passes the relative path of each file below directory to visit.
func visitFiles(directory string, visit func(path string) error) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return visit(path)
	})
}

func readFileParts(files vfs.FS, path string, consume func(data []byte) error) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return readParts(file, consume)
}

// readParts passes input to consume. The last part is short, or empty.
func readParts(input io.Reader, consume func(data []byte) error) error {
	var part bytes.Buffer
	for isLast := false; !isLast; part.Reset() {
		length, err := part.ReadFrom(io.LimitReader(input, transferChunkBytes))
		if isLast = length < transferChunkBytes; err == nil {
			err = consume(part.Bytes())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fileReader passes a listed file to consume, as readParts does.
type fileReader func(listed *meridianv1.BackupFile, consume func(data []byte) error) error

// readVerifiedFiles passes each of files to consume, and verifies it afterwards. source names them in an error.
func readVerifiedFiles(source string, files []*meridianv1.BackupFile, read fileReader, consume func(path string, data []byte) error) error {
	for _, listed := range files {
		var list fileList
		err := read(listed, func(data []byte) error {
			list.addPart(listed.Path, data)
			return consume(listed.Path, data)
		})
		if err != nil {
			return err
		}
		if actual := list.getFiles()[0]; actual.Sha256 != listed.Sha256 {
			return unusableError{fmt.Errorf("%s is damaged: it has %d bytes with SHA-256 %s, expected %d with %s",
				filepath.Join(source, listed.Path), actual.SizeBytes, actual.Sha256, listed.SizeBytes, listed.Sha256)}
		}
	}
	return nil
}
