package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// The format file holds the format version, the salt and a checksum of both, 8 bytes each. Open raises an older
// version, whose program would take the padding of a frame for damage.
const (
	formatFileName = "FORMAT"
	formatVersion  = 2
)

// recover replays the segments and opens the last one that holds a frame.
func (l *Log) recover() error {
	files, directory := l.options.FS, l.options.Directory
	if err := CreateDirectory(files, directory); err != nil {
		return err
	}
	// A killed process may have left a rename unsynced.
	if err := SyncDirectory(files, directory); err != nil {
		return err
	}
	var err error
	if l.segments, err = listSegments(l.options); err != nil {
		return err
	}
	version, err := l.loadSalt()
	if err != nil {
		return err
	}
	if l.segments.last == 0 {
		if err := l.segments.createSegment(); err != nil {
			return err
		}
	}
	scanner := segmentScanner{salt: l.salt, visit: l.options.Replay, tail: tail{segment: l.segments.first}}
	reader := segmentReader{segments: l.segments, files: files, readsAhead: l.options.ReadsAhead}
	defer reader.finishReadAhead()
	for number := l.segments.first; number <= l.segments.last; number++ {
		var data []byte
		if number > scanner.tail.segment+minSpareCount {
			// Whole segments without a frame precede this one, so it is a spare unless it starts with a frame.
			data, err = readFile(files, l.segments.getPath(number), nil, sectorBytes)
		} else {
			data, err = reader.readSegment(number)
		}
		if err != nil {
			return err
		}
		if err := scanner.scanSegment(number, data); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	// Cached reads of a file must not run concurrently with direct writes.
	reader.finishReadAhead()
	if needed := scanner.tail.firstSegment; needed != 0 && needed < l.segments.first {
		return fmt.Errorf("segment %d is missing: %w", needed, platform.ErrCorrupt)
	}
	l.tail = scanner.tail
	l.tail.firstSegment = l.segments.first
	if version < formatVersion {
		if err := l.raiseFormatVersion(); err != nil {
			return err
		}
	}
	return l.openSegment(l.tail.segment)
}

// loadSalt reads the format file, or creates it for a new log.
func (l *Log) loadSalt() (version uint64, _ error) {
	path := l.options.FS.PathJoin(l.options.Directory, formatFileName)
	data, err := readFile(l.options.FS, path, nil, sectorBytes)
	if errors.Is(err, fs.ErrNotExist) && l.segments.last == 0 {
		l.salt = l.options.Runtime.Random()
		return formatVersion, l.writeFormatFile(formatVersion, l.salt)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if len(data) != 24 || binary.LittleEndian.Uint64(data[16:]) != xxh3.Hash(data[:16]) {
		return 0, fmt.Errorf("file %s is missing or fails its checksum: %w", formatFileName, platform.ErrCorrupt)
	}
	if version, l.salt = binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:]); version < 1 || version > formatVersion {
		return 0, fmt.Errorf("unsupported format version %d, expected 1 to %d", version, formatVersion)
	}
	return version, nil
}

// raiseFormatVersion rewrites the format file. On a full disk it takes the space of the last spare segment.
func (l *Log) raiseFormatVersion() error {
	err := l.writeFormatFile(formatVersion, l.salt)
	if !IsDiskFull(err) || l.segments.last == l.tail.segment {
		return err
	}
	// A wrapper may keep a deleted file open, which frees neither its inode nor its quota.
	if err := errors.Join(vfs.Root(l.options.FS).Remove(l.segments.getPath(l.segments.last)), l.segments.syncDirectory()); err != nil {
		return err
	}
	l.segments.last--
	return l.writeFormatFile(formatVersion, l.salt)
}

func (l *Log) writeFormatFile(version, salt uint64) error {
	data := codec.AppendFixed64(codec.AppendFixed64(nil, version), salt)
	return createFile(l.options.FS, l.options.FS.PathJoin(l.options.Directory, formatFileName), func(file vfs.File) error {
		_, err := file.Write(codec.AppendFixed64(data, xxh3.Hash(data)))
		return err
	})
}

// segmentScanner decodes consecutive segments.
type segmentScanner struct {
	salt  uint64
	visit func(record []byte, location Location) error
	// tail is the end of the last valid frame.
	tail tail
}

// scanSegment visits the records of the valid frames at the start of data, and checks that no later frame
// follows them.
func (s *segmentScanner) scanSegment(number uint64, data []byte) error {
	seed, offset, validBytes := s.salt+number, 0, 0
	// The oldest segment starts at an unknown sequence number, unless none was ever released.
	isSequenceKnown := s.tail.sequence > 0 || s.tail.segment == 1
	for offset < len(data) {
		header, payload, isValid := decodeFrame(data[offset:], seed)
		if !isValid || isSequenceKnown && header.sequence != s.tail.sequence+1 {
			if offset%BlockBytes == 0 {
				break
			}
			// Only a frame of format version 1 starts inside a block. Any other follows at the next boundary.
			offset = alignUp(offset, BlockBytes)
			continue
		}
		if err := visitRecords(payload, number, offset, s.visit); err != nil {
			if errors.Is(err, codec.ErrMalformed) {
				err = errors.Join(err, platform.ErrCorrupt)
			}
			return fmt.Errorf("frame %d at offset %d: %w", header.sequence, offset, err)
		}
		offset += alignUp(frameHeaderBytes+len(payload), sectorBytes)
		validBytes, isSequenceKnown = offset, true
		s.tail = tail{number, alignUp(offset, BlockBytes), header.sequence, header.firstSegment}
	}
	if !isSequenceKnown {
		return fmt.Errorf("the first frame is invalid: %w", platform.ErrCorrupt)
	}
	for offset = validBytes; offset < len(data); offset += sectorBytes {
		if header, isValid := decodeFrameHeader(data[offset:], seed); isValid && header.sequence > s.tail.sequence+1 {
			return fmt.Errorf("frame %d is invalid but frame %d follows at offset %d: %w",
				s.tail.sequence+1, header.sequence, offset, platform.ErrCorrupt)
		}
	}
	return nil
}
