package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Snapshots.
//
// A snapshot is the directory that a machine exports. The leader repeats an offer with its manifest until the
// follower says that it holds the checkpoint. The follower pulls the concatenated files in chunks over
// ServiceSnapshot, a few at a time, so the transfer runs at the pace of its disk and survives lost frames.
// It writes them to a new directory and syncs it. One record in the write-ahead log then switches the replica
// to that directory, so a crash leaves the old state or the new one.

const (
	// maxQueuedSnapshotBytes bounds the ServiceSnapshot frames that wait for the disk.
	maxQueuedSnapshotBytes = 64 << 20
	// maxChunkBytes bounds what a request may ask for.
	maxChunkBytes = 8 << 20
)

// manifestEntry is a file or directory of a snapshot. A directory comes before its contents.
type manifestEntry struct {
	// path is relative, with slashes.
	path        string
	isDirectory bool
	// offset and length locate a file in the stream.
	offset, length int64
}

type manifest []manifestEntry

func (m manifest) getStreamBytes() int64 {
	if len(m) == 0 {
		return 0
	}
	return m[len(m)-1].offset + m[len(m)-1].length
}

// appendDirectory adds the contents of the subdirectory of root.
func (m manifest) appendDirectory(files vfs.FS, root, subdirectory string) (manifest, error) {
	names, err := files.List(files.PathJoin(root, subdirectory))
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		entry := manifestEntry{path: path.Join(subdirectory, name), offset: m.getStreamBytes()}
		info, err := files.Stat(files.PathJoin(root, entry.path))
		if err != nil {
			return nil, err
		}
		if entry.isDirectory = info.IsDir(); !entry.isDirectory {
			entry.length = info.Size()
			m = append(m, entry)
		} else if m, err = append(m, entry).appendDirectory(files, root, entry.path); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (m manifest) encode() []byte {
	buffer := codec.AppendUint(nil, uint64(len(m)))
	for _, entry := range m {
		buffer = codec.AppendUint(codec.AppendBool(codec.AppendString(buffer, entry.path), entry.isDirectory), uint64(entry.length))
	}
	return buffer
}

func decodeManifest(data []byte) (manifest, error) {
	var m manifest
	reader := codec.NewReader(data)
	for range reader.Count() {
		entry := manifestEntry{path: string(reader.Bytes()), isDirectory: reader.Bool(), offset: m.getStreamBytes(), length: int64(reader.Uint())}
		if !fs.ValidPath(entry.path) || entry.length < 0 || entry.offset+entry.length < 0 || entry.isDirectory && entry.length > 0 {
			return nil, fmt.Errorf("snapshot file %q of %d bytes: %w", entry.path, entry.length, codec.ErrMalformed)
		}
		m = append(m, entry)
	}
	return m, reader.Err()
}

// chunk is a ServiceSnapshot frame: a request for length bytes at offset of a transfer's stream, or the answer.
type chunk struct {
	transferID     uint64
	offset, length int64
	// data is empty in a request.
	data []byte
}

func (c chunk) send(network platform.Network, destination platform.NodeID) {
	header := codec.AppendFixed64([]byte{wireVersion}, c.transferID)
	header = codec.AppendUint(codec.AppendUint(header, uint64(c.offset)), uint64(c.length))
	network.Send(destination, platform.ServiceSnapshot, codec.AppendFixed64(header, xxh3.Hash(c.data)), c.data)
}

func decodeChunk(frame []byte) (chunk, error) {
	reader := codec.NewReader(frame)
	version := reader.Byte()
	c := chunk{transferID: reader.Fixed64(), offset: int64(reader.Uint()), length: int64(reader.Uint())}
	checksum := reader.Fixed64()
	c.data = reader.Rest()
	if reader.Err() != nil || version != wireVersion || c.offset < 0 || c.length <= 0 || c.length > maxChunkBytes ||
		len(c.data) != 0 && int64(len(c.data)) != c.length {
		return chunk{}, codec.ErrMalformed
	}
	if checksum != xxh3.Hash(c.data) {
		return chunk{}, errors.New("wrong checksum")
	}
	return c, nil
}

func (h *Host) handleSnapshotFrame(source platform.NodeID, frame []byte) {
	c, err := decodeChunk(frame)
	if err != nil {
		h.logger.Warn("dropped a snapshot frame", "source", source, "error", err)
		return
	}
	if h.queuedSnapshotBytes.Load() > maxQueuedSnapshotBytes {
		return
	}
	h.queuedSnapshotBytes.Add(c.length)
	if len(c.data) == 0 {
		h.snapshotServer.queue.Post(func() { h.snapshotServer.scheduleChunk(source, c) })
		return
	}
	h.fileQueue.Post(func() {
		h.queuedSnapshotBytes.Add(-c.length)
		if d := h.downloads[c.transferID]; d != nil && d.source == source {
			d.handleChunk(c)
		}
	})
}
