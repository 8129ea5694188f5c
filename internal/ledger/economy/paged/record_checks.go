package paged

import (
	"encoding/binary"

	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// Verifying a page's checksum reads up to 260 KiB, which is too much for each use of one record. So each record has two checks
// of its own, which exist only in memory (journal/bugs/action-used-a-damaged-item.md):
//
//   - The parity byte of its slot detects all damage within one of the slot's bytes, and 255 in 256 of the rest. It reads no
//     extension. It is verified for each slot at which a search ends or that a scan passes.
//   - The hash of the record, without its mark, is verified whenever its fields are read.

// intactParity is the XOR of the bytes of an intact slot. A slot of only zeros or only ones does not have it.
const intactParity = 0xa5

func foldBytes(value uint64) uint32 {
	half := uint32(value>>32) ^ uint32(value)
	half ^= half >> 16
	return (half ^ half>>8) & 0xff
}

func (s *Slot) foldWords() uint64 {
	return s.Key.High ^ s.Key.Low ^ uint64(s.amount^s.version^s.recordType^s.tag)
}

func (s *Slot) hasParity() bool { return foldBytes(s.foldWords()) == intactParity }

// flipTagBits flips bits, which are below parityShift, in the tag. A slot with a wrong parity keeps a wrong one.
func (s *Slot) flipTagBits(bits uint32) { s.tag ^= bits | foldBytes(uint64(bits))<<parityShift }

// seal stores the checks of a slot that has its fields and its extension. fields is the hashFields of its record. It returns
// the part of the page's checksum that the slot adds.
func (s *Slot) seal(extensions []byte, fields uint64) checksum {
	hash := s.hashRecord(fields)
	if s.hasExtension() {
		binary.LittleEndian.PutUint32(s.getExtension(extensions), hash)
	} else {
		s.tag = s.tag&^payloadMask | hash<<payloadShift&payloadMask
	}
	s.tag ^= (foldBytes(s.foldWords()) ^ intactParity) << parityShift
	return checksum(hash) + hashMark(s)
}

// hashRecord returns the part of the page's checksum that the slot adds without its mark, given the hashFields of its record.
func (s *Slot) hashRecord(fields uint64) uint32 {
	return uint32(digest.HashPair(digest.HashPair(s.Key.High, s.Key.Low)+uint64(s.recordType), fields))
}

// readVerifiedFields is readFields that panics with rows.MemoryDamage if the record does not have its hash.
func (c Cursor) readVerifiedFields(slot *Slot) (amount int64, version uint64, attributes []byte) {
	b := c.getBlock()
	amount, version, attributes = b.readFields(c.tree.store, slot)
	hash := slot.hashRecord(hashFields(amount, version, attributes))
	if slot.hasExtension() {
		c.tree.requireIntact(hash == binary.LittleEndian.Uint32(slot.getExtension(c.tree.store.extensions.Get(b.extensions))))
	} else {
		c.tree.requireIntact((hash<<payloadShift^slot.tag)&payloadMask == 0)
	}
	return amount, version, attributes
}

// verifyPosition panics with rows.MemoryDamage unless index is the position of key in slots. A damaged key elsewhere can
// mislead a search, but two intact neighbors around key prove its result, and so also that a record is absent.
func (t Tree) verifyPosition(slots []Slot, index int, key Key) {
	t.requireIntact(index == 0 || slots[index-1].hasParity() && slots[index-1].Key.isLess(key))
	t.requireIntact(index == len(slots) || slots[index].hasParity() && !slots[index].Key.isLess(key))
}

// VerifyLastPageParity panics with rows.MemoryDamage if the XOR of all bytes of LastPage is not that of intact slots.
func (t Tree) VerifyLastPageParity() {
	slots, folded := t.LastPage(), uint64(0)
	for index := range slots {
		folded ^= slots[index].foldWords()
	}
	t.requireIntact(foldBytes(folded) == uint32(len(slots)%2*intactParity))
}

func (r *Root) requireIntact(isIntact bool) {
	if !isIntact {
		panicDamage(r.prefix)
	}
}

//go:noinline
func panicDamage(prefix Prefix) { panic(rows.MemoryDamage{Key: prefix[:]}) }
