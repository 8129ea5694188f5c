package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble appends each edit to its manifest, which rewrites the disk block with the end of the previous edits. A
// power loss may garble that block. So the bytes of each sync are stored as a frame of whole blocks:
//
//	frameMagic, the length of the data as 4 bytes, zeros, the data
//
// The data has Pebble's own checksums. A manifest that does not start with frameMagic is read as it is. Pebble never
// appends to a manifest that it has not created, so one of an earlier version is replaced at the first edit.
const (
	manifestPrefix   = "MANIFEST-"
	frameMagic       = "MFRM"
	frameHeaderBytes = len(frameMagic) + 4
	diskBlockBytes   = 4096
	// maxManifestDataBytes makes Pebble start a new manifest after several hundred frames.
	maxManifestDataBytes = 64 << 10
	// invalidChunk is a chunk header that Pebble refuses. It stands for a frame that is torn or damaged.
	invalidChunk = "\xff\xff\xff\xff\xff\xff\xff"
)

// manifestFiles is a file system that stores manifests as frames.
type manifestFiles struct{ vfs.FS }

func (m manifestFiles) Unwrap() vfs.FS { return m.FS }

func (m manifestFiles) isManifest(path string) bool {
	return strings.HasPrefix(m.PathBase(path), manifestPrefix)
}

func (m manifestFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if err != nil || !m.isManifest(path) {
		return file, err
	}
	return &manifestWriter{File: file}, nil
}

func (m manifestFiles) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	if err != nil || !m.isManifest(path) {
		return file, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return vfs.NewMemFile(decodeFrames(content)), nil
}

func getFrameBytes(dataBytes int) int {
	return (frameHeaderBytes + dataBytes + diskBlockBytes - 1) / diskBlockBytes * diskBlockBytes
}

func decodeFrames(content []byte) (data []byte) {
	if !bytes.HasPrefix(content, []byte(frameMagic)) {
		return content
	}
	for len(content) > 0 {
		if len(content) < frameHeaderBytes || !bytes.HasPrefix(content, []byte(frameMagic)) {
			return append(data, invalidChunk...)
		}
		dataBytes := int(binary.LittleEndian.Uint32(content[len(frameMagic):]))
		frameBytes := getFrameBytes(dataBytes)
		if dataBytes == 0 || frameBytes > len(content) {
			return append(data, invalidChunk...)
		}
		data, content = append(data, content[frameBytes-dataBytes:frameBytes]...), content[frameBytes:]
	}
	return data
}

// manifestWriter supports Write, the syncs and Close. Pebble syncs all that it needs before Close.
type manifestWriter struct {
	vfs.File
	unsynced []byte
}

func (w *manifestWriter) Write(data []byte) (int, error) {
	w.unsynced = append(w.unsynced, data...)
	return len(data), nil
}

func (w *manifestWriter) Sync() error {
	if data := w.unsynced; len(data) > 0 {
		frame := make([]byte, getFrameBytes(len(data)))
		binary.LittleEndian.PutUint32(frame[copy(frame, frameMagic):], uint32(len(data)))
		copy(frame[len(frame)-len(data):], data)
		w.unsynced = nil
		if _, err := w.File.Write(frame); err != nil {
			return err
		}
	}
	return w.File.Sync()
}

func (w *manifestWriter) SyncData() error { return w.Sync() }
