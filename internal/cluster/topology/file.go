package topology

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// A file is fileMagic, a format version byte, the payload, and the xxh3 hash of all before it.
const (
	fileMagic         = "MRDNTOP"
	fileFormatVersion = 1
	fileHeaderBytes   = len(fileMagic) + 1
	fileChecksumBytes = 8
)

// ErrSyncFailed is wrapped by the error of a WriteFile whose fsync failed, other than for lack of space. The node must stop.
var ErrSyncFailed = errors.New("fsync failed")

// SyncFile syncs file. Its error wraps ErrSyncFailed, unless the disk is full.
func SyncFile(file vfs.File) error {
	err := file.Sync()
	if err != nil && !wal.IsDiskFull(err) {
		return fmt.Errorf("%w: %w", ErrSyncFailed, err)
	}
	return err
}

// WriteFile atomically and durably replaces the file at path with payload, a format version and a checksum.
func WriteFile(fs vfs.FS, path string, payload []byte) error {
	content := append(append([]byte(fileMagic), fileFormatVersion), payload...)
	return ReplaceFile(fs, path, binary.LittleEndian.AppendUint64(content, xxh3.Hash(content)))
}

// ReplaceFile atomically and durably replaces the file at path with content.
func ReplaceFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = SyncFile(file)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(path+".new", path)
	}
	if err != nil {
		return err
	}
	directory, err := fs.OpenDir(fs.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(SyncFile(directory), directory.Close())
}

// ReadFile returns the payload that WriteFile stored. An error for damage wraps platform.ErrCorrupt.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	end := len(content) - fileChecksumBytes
	if end < fileHeaderBytes || !bytes.HasPrefix(content, []byte(fileMagic)) || binary.LittleEndian.Uint64(content[end:]) != xxh3.Hash(content[:end]) {
		return nil, fmt.Errorf("file %s of %d bytes has a wrong checksum: %w", path, len(content), platform.ErrCorrupt)
	}
	if version := content[len(fileMagic)]; version != fileFormatVersion {
		return nil, fmt.Errorf("file %s has format version %d, expected %d", path, version, fileFormatVersion)
	}
	return content[fileHeaderBytes:end], nil
}

// encodeMessage encodes a generated message, which cannot fail.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}
