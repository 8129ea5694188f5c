package paged

import (
	"encoding/binary"
	"math"

	"github.com/dovetailforge/meridian/internal/base/digest"
)

// checksum is the sum of the hashes of a page's records and marks. A change adds and subtracts those of its own record,
// so the sum describes what the page should hold, whatever has happened to its other records.
type checksum uint32

func hashFields(amount int64, version uint64, attributes []byte) uint64 {
	fields := digest.HashPair(uint64(amount), version)
	if len(attributes) > 0 {
		fields = digest.HashBytes(fields, attributes)
	}
	return fields
}

// hashWithFields returns the part of the checksum that the slot adds with its mark, given the hashFields of its record.
func (s *Slot) hashWithFields(fields uint64) checksum {
	return checksum(s.hashRecord(fields)) + hashMark(s)
}

// hashMark returns the part of the checksum that the mark of slot adds, which is 0 if it has none.
func hashMark(slot *Slot) checksum {
	return checksum(digest.HashPair(slot.Key.High, slot.Key.Low)>>32) * checksum(slot.tag&markBit)
}

func (b *block) hashSlot(store *Store, slot *Slot) checksum {
	if !slot.hasExtension() {
		return slot.hashWithFields(digest.HashPair(uint64(slot.amount), uint64(slot.version)))
	}
	return slot.hashWithFields(hashFields(b.readExtendedFields(store, slot)))
}

func (b *block) computeChecksum(store *Store) checksum {
	sum, _ := b.hashRecords(store)
	return sum
}

func (b *block) hashRecords(store *Store) (sum checksum, attributeBytes int) {
	slots := store.slots.Get(b.slots)
	for index := range slots {
		slot := &slots[index]
		if sum += b.hashSlot(store, slot); slot.hasExtension() {
			_, _, attributes := b.readExtendedFields(store, slot)
			attributeBytes += len(attributes)
		}
	}
	return sum, attributeBytes
}

// hashContent returns the hash of a block whose records have the checksum sum. It reads none of them.
func (b *block) hashContent(sum checksum) uint64 {
	return digest.HashPair(b.lower.High, b.lower.Low) + digest.HashPair(b.markGeneration, uint64(b.slots.Length)<<32|uint64(sum))
}

// HashRow implements writeback.Hasher.
func (p *page) HashRow() uint64 {
	prefix := digest.HashPair(binary.LittleEndian.Uint64(p.prefix[:]), uint64(binary.LittleEndian.Uint32(p.prefix[8:])))
	return digest.HashPair(prefix+digest.HashPair(p.upper.High, p.upper.Low), p.hashContent(p.checksum))
}

// Hash returns the hash of what Tree.Append appends, in O(1).
func (r *Root) Hash() uint64 {
	return digest.HashPair(r.tail.hashContent(r.checksum), r.markGeneration)
}

func (c Cursor) getChecksum() *checksum {
	if c.page != nil {
		return &c.page.checksum
	}
	return &c.tree.checksum
}

// requireChecksum panics with rows.MemoryDamage if the records of a page of the tree prefix have another sum than expected.
func requireChecksum(actual, expected checksum, prefix Prefix) {
	if actual != expected {
		panicDamage(prefix)
	}
}

// FindPageEnd returns the exclusive upper bound of the page that covers key.
func (t Tree) FindPageEnd(key Key) Key {
	if cursor := t.findPage(key); cursor.page != nil {
		return cursor.page.upper
	}
	return Key{math.MaxUint64, math.MaxUint64}
}

// VerifyPage panics with rows.MemoryDamage if the page that covers key does not have its checksum. It returns the size of
// what it has hashed, which is equal on all replicas.
func (t Tree) VerifyPage(key Key) (recordCount, attributeBytes int) {
	cursor := t.findPage(key)
	content := cursor.getBlock()
	sum, attributeBytes := content.hashRecords(t.store)
	requireChecksum(sum, *cursor.getChecksum(), t.prefix)
	return int(content.slots.Length), attributeBytes
}
