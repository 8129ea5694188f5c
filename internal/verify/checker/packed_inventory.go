package checker

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// defaultMaxUnpackedCount accounts take about 600 MB.
const defaultMaxUnpackedCount = 1 << 17

// unpackedAccounts bounds the accounts of a partition whose inventories are not packed. An item takes about 72 bytes, and
// 10 when packed, so millions of accounts fit. It evicts with the clock algorithm.
type unpackedAccounts struct {
	maxCount int
	// queue is in the order of the next visits of the clock.
	queue  []*account
	buffer []byte
}

// recordUse precedes each task of a.
func (u *unpackedAccounts) recordUse(a *account) {
	if a.isQueued {
		a.isReused = true
	} else {
		a.isQueued, u.queue = true, append(u.queue, a)
	}
}

// packExcess runs between tasks, when nothing points to an item.
func (u *unpackedAccounts) packExcess() {
	for len(u.queue) > u.maxCount {
		oldest := u.queue[0]
		if u.queue = u.queue[1:]; oldest.isReused {
			oldest.isReused, u.queue = false, append(u.queue, oldest)
		} else {
			oldest.isQueued, u.buffer = false, oldest.items.pack(u.buffer)
		}
	}
}

// pack replaces the pages and the links with their encoding. It returns buffer, which is scratch space.
func (v *inventory) pack(buffer []byte) []byte {
	if v.packed != nil || v.count == 0 {
		return buffer
	}
	var previous item
	buffer = buffer[:0]
	for _, page := range v.pages {
		for _, held := range page {
			// Neighbors mostly share their container and their epoch.
			for _, value := range [...]uint64{
				held.id - previous.id, held.container ^ previous.container, held.leaseEpoch ^ previous.leaseEpoch, held.version, held.attributes,
				uint64(held.quantity), uint64(held.contentsChangeCount)<<32 | uint64(held.itemType),
			} {
				buffer = binary.AppendUvarint(buffer, value)
			}
			previous = held
		}
	}
	v.packed, v.pages, v.links = bytes.Clone(buffer), nil, nil
	return buffer
}

// unpack undoes pack, if that has run.
func (v *inventory) unpack() {
	if v.packed == nil {
		return
	}
	// The rows have room for the arrivals of one transaction.
	const spareCount = 4
	rows, previous := make([]item, 0, v.count+spareCount), item{}
	v.links = make([]link, 0, v.count+spareCount)
	for len(v.packed) > 0 {
		var values [7]uint64
		for index := range values {
			value, length := binary.Uvarint(v.packed)
			values[index], v.packed = value, v.packed[length:]
		}
		previous = item{
			id: previous.id + values[0], container: previous.container ^ values[1], leaseEpoch: previous.leaseEpoch ^ values[2], version: values[3],
			attributes: values[4], quantity: int64(values[5]), contentsChangeCount: uint32(values[6] >> 32), itemType: uint32(values[6]),
		}
		if rows = append(rows, previous); previous.container != 0 {
			v.links = append(v.links, link{previous.container, previous.id})
		}
	}
	slices.SortFunc(v.links, compareLinks)
	if v.packed, v.pages = nil, [][]item{rows}; len(rows) >= maxPageLength {
		v.pages = slices.Collect(slices.Chunk(rows, maxPageLength/2))
	}
}
