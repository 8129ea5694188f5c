package lineage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// The file is two slots of equal size, in whole blocks. A write overwrites the older slot, so it needs no free space, and a
// power loss that tears it leaves the other. Integers are little-endian.
//
//	size  field
//	7     slotMagic
//	1     slotFormatVersion
//	8     sequence number, one more than that of the write before
//	8     payload length
//	      payload
//	8     xxh3 hash of all before it
//
// Earlier releases used topology.WriteFile.
const (
	slotMagic         = "MRDNLIN"
	slotFormatVersion = 1
	slotHeaderBytes   = len(slotMagic) + 1 + 8 + 8
	slotChecksumBytes = 8
	// minSlotBytes holds about 6,500 lineages.
	minSlotBytes = 64 << 10
)

// slotFile is the file of a Registry. It is not safe for concurrent use.
type slotFile struct {
	files vfs.FS
	path  string
	// slotBytes is 0 unless the file is known to have slots.
	slotBytes int
	// sequence is that of the last durable write, which is in slot sequence%2.
	sequence uint64
}

// readPayload returns the payload of the last durable write. The error wraps fs.ErrNotExist or platform.ErrCorrupt if there is none.
func (f *slotFile) readPayload() (payload []byte, _ error) {
	content, err := wal.ReadDurableFile(f.files, f.path, nil)
	if err != nil {
		return nil, err
	}
	// A killed process may have left its rename unsynced.
	if err := wal.SyncDirectory(f.files, f.files.PathDir(f.path)); err != nil {
		return nil, err
	}
	slotBytes := len(content) / 2
	for _, slot := range [][]byte{content[:slotBytes], content[slotBytes:]} {
		version, sequence, slotPayload := decodeSlot(slot)
		if sequence != 0 && version != slotFormatVersion {
			return nil, fmt.Errorf("file %s has format version %d, expected %d", f.path, version, slotFormatVersion)
		}
		if sequence > f.sequence {
			f.slotBytes, f.sequence, payload = slotBytes, sequence, slotPayload
		}
	}
	if f.sequence == 0 {
		return topology.ReadFile(f.files, f.path)
	}
	return payload, nil
}

// decodeSlot returns sequence 0 if slot is empty or damaged.
func decodeSlot(slot []byte) (version byte, sequence uint64, payload []byte) {
	if len(slot) < slotHeaderBytes+slotChecksumBytes || !bytes.HasPrefix(slot, []byte(slotMagic)) {
		return 0, 0, nil
	}
	reader := codec.NewReader(slot[len(slotMagic):])
	version, sequence = reader.Byte(), reader.Fixed64()
	end := slotHeaderBytes + int(min(reader.Fixed64(), uint64(len(slot)-slotHeaderBytes-slotChecksumBytes)))
	if binary.LittleEndian.Uint64(slot[end:]) != xxh3.Hash(slot[:end]) {
		return 0, 0, nil
	}
	return version, sequence, slot[slotHeaderBytes:end]
}

// writePayload atomically and durably replaces the payload. It enlarges the file when a slot is half full, so that a
// full disk fails a write only after the payload has doubled. The error of a failed fsync wraps topology.ErrSyncFailed.
func (f *slotFile) writePayload(payload []byte) (err error) {
	sequence := f.sequence + 1
	slot := codec.AppendFixed64(codec.AppendFixed64(append([]byte(slotMagic), slotFormatVersion), sequence), uint64(len(payload)))
	slot = append(slot, payload...)
	slot = codec.AppendFixed64(slot, xxh3.Hash(slot))
	if 2*len(slot) <= f.slotBytes {
		if err = f.overwriteSlot(sequence, slot); err != nil && !errors.Is(err, topology.ErrSyncFailed) && !diskio.IsTransient(err) {
			// The fault may be in the file's own blocks.
			err = f.allocateSlots(sequence, slot)
		}
	} else if err = f.allocateSlots(sequence, slot); err != nil && !errors.Is(err, topology.ErrSyncFailed) && len(slot) <= f.slotBytes {
		err = f.overwriteSlot(sequence, slot)
	}
	if err == nil {
		f.sequence = sequence
	}
	return err
}

func (f *slotFile) overwriteSlot(sequence uint64, slot []byte) error {
	if info, err := f.files.Stat(f.path); err != nil || info.Size() != int64(2*f.slotBytes) {
		// The file was deleted, or allocateSlots failed after its rename.
		f.slotBytes = 0
		return f.allocateSlots(sequence, slot)
	}
	file, err := f.files.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(slot, int64(sequence%2)*int64(f.slotBytes)); err == nil {
		err = topology.SyncFile(file)
	}
	return errors.Join(err, file.Close())
}

// allocateSlots replaces the file by one that has slot, in at most a quarter of the new slot size.
func (f *slotFile) allocateSlots(sequence uint64, slot []byte) error {
	slotBytes := minSlotBytes
	for slotBytes < 4*len(slot) {
		slotBytes *= 2
	}
	content := make([]byte, 2*slotBytes)
	copy(content[int(sequence%2)*slotBytes:], slot)
	err := topology.ReplaceFile(f.files, f.path, content)
	if err == nil {
		f.slotBytes = slotBytes
	}
	return err
}
