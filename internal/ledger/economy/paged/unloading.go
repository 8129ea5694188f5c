package paged

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

// storedRecordBytes is the typical encoded size of a record without attributes.
const storedRecordBytes = 8

// IsUnloaded reports whether the records of the last page are only in the owner's stored row. Such a tree has its Hash and
// its other pages, and may be evicted. All other uses must follow Reload.
func (r *Root) IsUnloaded() bool { return r.tail.slots.Length > r.tail.slots.Capacity }

// EstimateStoredBytes returns about the size of what Tree.Append appends. The tree may be unloaded.
func (r *Root) EstimateStoredBytes() int64 {
	return int64(r.tail.slots.Length)*storedRecordBytes + int64(r.tail.extensions.Length)
}

// Skip is Tree.Read that leaves the tree unloaded. It needs no Store, and allocates nothing.
func (r *Root) Skip(reader *codec.Reader) {
	r.markGeneration, r.checksum = reader.Uint(), 0
	recordCount := r.tail.readHeader(reader)
	r.tail.slots.Length = int32(recordCount)
	for high := r.tail.lower.High; recordCount > 0; recordCount-- {
		var record Record
		slot := Slot{tag: record.readNext(reader, &high)}
		r.tail.extensions.Length += int32(slot.setFields(&record))
		r.checksum += slot.hashWithFields(hashFields(record.Amount, record.Version, record.Attributes))
	}
}

// Unload releases the memory of the last page, which must equal that in the owner's stored row.
func (t Tree) Unload() {
	if t.tail.getRecordCount() == 0 {
		return
	}
	t.store.evictBlock(&t.tail, 0)
	t.tail.slots, t.tail.extensions = slab.Array{Length: t.tail.slots.Length}, slab.Array{Length: t.tail.extensions.Length}
}

// Reload is Read for an unloaded tree. It panics with rows.MemoryDamage if that changes the tree's Hash.
func (t Tree) Reload(reader *codec.Reader) {
	expected := checksum(t.Hash())
	if t.Read(reader); reader.Err() == nil {
		requireChecksum(checksum(t.Hash()), expected, t.prefix)
	}
}
