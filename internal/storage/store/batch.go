package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

const (
	chunkBytes = 256 << 10
	// A change starts with the lengths of its key and its value, 4 bytes each.
	changeHeaderBytes = 8
	// deletionLength is the value length that marks a deletion.
	deletionLength = 1<<32 - 1
	// patchBit is set in the key length of a patch.
	patchBit = 1 << 31
	// Sorting or writing a change takes about as long as writing changeCostBytes of a value.
	changeCostBytes = 128
	slotKeyBits     = 16
)

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// Batch is a rows.Writer that collects the changes of one commit. Adding a change only copies it; the
// sorting is left to Store.Commit, off the apply queue. It is not safe for concurrent use.
type Batch struct {
	// Throttle, if it is not nil, paces Store.Commit.
	Throttle *pacing.Throttle

	chunks      [][]byte
	changeCount int
	sizeBytes   int64
	// merge completes the patches, and merged is its scratch space.
	merge  rows.Merge
	merged []byte
}

// change locates one change in a Batch.
type change struct {
	// keyPrefix is the first 16 bytes of the key, which decide most comparisons.
	keyPrefix     [2]uint64
	chunk, offset uint32
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{} }

// Set implements rows.Writer.
func (b *Batch) Set(key, value []byte) { b.addChange(key, value, 0, uint32(len(value))) }

// Delete implements rows.Writer.
func (b *Batch) Delete(key []byte) { b.addChange(key, nil, 0, deletionLength) }

// Patch implements rows.Writer. Store.Commit reads and merges one row at a time, so the batch never holds the whole rows.
func (b *Batch) Patch(key, patch []byte, merge rows.Merge) {
	b.merge = merge
	b.addChange(key, patch, patchBit, uint32(len(patch)))
}

// SizeBytes returns the memory that the changes take.
func (b *Batch) SizeBytes() int64 { return b.sizeBytes }

func (b *Batch) addChange(key, value []byte, keyFlags, valueLength uint32) {
	size := changeHeaderBytes + len(key) + len(value)
	if last := len(b.chunks) - 1; last < 0 || cap(b.chunks[last])-len(b.chunks[last]) < size {
		b.chunks = append(b.chunks, allocateChunk(size))
	}
	chunk := &b.chunks[len(b.chunks)-1]
	*chunk = binary.LittleEndian.AppendUint32(*chunk, keyFlags|uint32(len(key)))
	*chunk = binary.LittleEndian.AppendUint32(*chunk, valueLength)
	*chunk = append(append(*chunk, key...), value...)
	b.changeCount++
	b.sizeBytes += int64(size)
}

func allocateChunk(minBytes int) []byte {
	if minBytes > chunkBytes {
		return make([]byte, 0, minBytes)
	}
	return chunkPool.Get().(*[chunkBytes]byte)[:0]
}

func (b *Batch) decodeChange(location change) (key, value []byte, deleted bool) {
	data := b.chunks[location.chunk][location.offset:]
	keyLength, valueLength := binary.LittleEndian.Uint32(data)&^patchBit, binary.LittleEndian.Uint32(data[4:])
	data = data[changeHeaderBytes:]
	if valueLength == deletionLength {
		return data[:keyLength], nil, true
	}
	return data[:keyLength], data[keyLength:][:valueLength], false
}

// listChanges returns the changes in the order of their memory.
func (b *Batch) listChanges() []change {
	changes := make([]change, 0, b.changeCount)
	for index, chunk := range b.chunks {
		for offset := 0; offset < len(chunk); {
			location := change{chunk: uint32(index), offset: uint32(offset)}
			key, value, _ := b.decodeChange(location)
			var prefix [16]byte
			copy(prefix[:], key)
			location.keyPrefix = [2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])}
			changes = append(changes, location)
			offset += changeHeaderBytes + len(key) + len(value)
		}
		b.Throttle.AddBytes(len(chunk))
	}
	return changes
}

// partitionChanges orders changes by the first bits of their keys, which are those of a slot. It returns them with
// the end of each partition. A partition is small enough to be sorted within a step.
func partitionChanges(changes []change) (partitioned []change, ends []uint32) {
	bitCount := min(bits.Len(uint(len(changes))), slotKeyBits)
	partitioned, ends = make([]change, len(changes)), make([]uint32, 1<<bitCount)
	for _, location := range changes {
		ends[location.keyPrefix[0]>>(64-bitCount)]++
	}
	var total uint32
	for index, count := range ends {
		ends[index], total = total, total+count
	}
	for _, location := range changes {
		end := &ends[location.keyPrefix[0]>>(64-bitCount)]
		partitioned[*end] = location
		*end++
	}
	return partitioned, ends
}

// sortChanges puts changes in key order. It returns an error if a key has two.
func (b *Batch) sortChanges(changes []change) (err error) {
	slices.SortFunc(changes, func(left, right change) int {
		if order := cmp.Or(cmp.Compare(left.keyPrefix[0], right.keyPrefix[0]), cmp.Compare(left.keyPrefix[1], right.keyPrefix[1])); order != 0 {
			return order
		}
		leftKey, _, _ := b.decodeChange(left)
		rightKey, _, _ := b.decodeChange(right)
		order := bytes.Compare(leftKey, rightKey)
		if order == 0 && left != right {
			err = fmt.Errorf("the batch has two changes of key %x", leftKey)
		}
		return order
	})
	return err
}

// writeChanges writes the changes in key order, which is unrelated to that of their memory. stored has the rows that
// the patches change. isSelected may be nil for all.
func (b *Batch) writeChanges(writer *sstable.Writer, stored *Store, isSelected func(key []byte) bool) error {
	const prefetchDistance, prefetchBytes = 2, 512
	changes, ends := partitionChanges(b.listChanges())
	var start uint32
	for _, end := range ends {
		if end > start {
			if err := b.sortChanges(changes[start:end]); err != nil {
				return err
			}
			b.Throttle.AddBytes(int(end-start) * changeCostBytes)
		}
		start = end
	}
	for index, location := range changes {
		later := changes[min(index+prefetchDistance, len(changes)-1)]
		data := b.chunks[later.chunk][later.offset:]
		cpucache.PrefetchSlice(data[:min(len(data), prefetchBytes)])
		if err := b.writeChange(writer, stored, location, isSelected); err != nil {
			return err
		}
	}
	return nil
}

func (b *Batch) writeChange(writer *sstable.Writer, stored *Store, location change, isSelected func(key []byte) bool) error {
	key, value, deleted := b.decodeChange(location)
	if isSelected != nil && !isSelected(key) {
		return nil
	}
	if binary.LittleEndian.Uint32(b.chunks[location.chunk][location.offset:])&patchBit != 0 {
		if err := b.mergePatch(stored, key, value); err != nil {
			return fmt.Errorf("patch of row %x: %w", key, err)
		}
		value = b.merged
	}
	if b.Throttle.AddBytes(changeCostBytes + len(value)); deleted {
		return writer.Delete(key)
	}
	return writer.Set(key, value)
}

// mergePatch sets b.merged to the new value of key.
func (b *Batch) mergePatch(stored *Store, key, patch []byte) error {
	value, closer, err := stored.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	} else if err != nil {
		return stored.options.classifyFileError(err)
	}
	b.Throttle.AddBytes(len(value))
	if b.merged, err = b.merge(b.merged[:0], value, patch); err != nil {
		err = fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	return errors.Join(err, closer.Close())
}

// release empties the batch and returns its chunks to the pool.
func (b *Batch) release() {
	for _, chunk := range b.chunks {
		if cap(chunk) == chunkBytes {
			chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		}
	}
	*b = Batch{}
}
