package economy

import (
	"encoding/binary"
	"maps"
	"slices"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/economy/writeback"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

const (
	supplyBlockSize  = 32
	supplyBlockBytes = int64(unsafe.Sizeof(supplyBlock{}))
	// maxSupplyBlockCount is the number of resident blocks above which a checkpoint evicts the clean ones.
	maxSupplyBlockCount = 8192
	// maxSupplyChangeCount is the number of changes that are added to their counters together.
	maxSupplyChangeCount = 128
)

// Supply is what one shard has minted and burned of one item type or currency, for one reason.
type Supply struct {
	IsMoney        bool
	Asset, Reason  uint32
	Minted, Burned uint128.Total
}

// ItemDigest summarizes the item IDs that a shard created, minus those that it deleted. The sum over
// all shards equals the digest of all existing items if each of them has exactly one holder.
type ItemDigest struct {
	Count int64
	// HashSum is the sum of HashItemID, modulo 2^64.
	HashSum uint64
}

// HashItemID returns the contribution of itemID to an ItemDigest.
func HashItemID(itemID uint64) uint64 { return mixBits(itemID) }

// supplyBlockID identifies a supplyBlock: the reason, the first asset, and in bit 0 whether it is money.
type supplyBlockID = hashtable.ID

// supplyBlock is the row of the counters of consecutive assets. Games number their types densely, so
// blocks keep the map small enough to stay in the CPU cache, and a checkpoint writes few rows.
type supplyBlock struct {
	id    supplyBlockID
	state writeback.State
	// checksum is the sum of hashCounter.
	checksum uint64
	// The padding makes the offset of each counter a multiple of its size.
	_        uint64
	counters [supplyBlockSize]supplyCounter
}

type supplyCounter struct{ minted, burned uint128.Total }

// AppendKey implements writeback.Row.
func (b *supplyBlock) AppendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(rows.AppendPrefix(buffer, rows.ShardSlot, supplyTable), uint64(b.id))
}

// AppendValue implements writeback.Row.
func (b *supplyBlock) AppendValue(buffer []byte, _ *paged.Store) []byte {
	if b.computeChecksum() != b.checksum {
		panic(rows.MemoryDamage{Key: b.AppendKey(nil)})
	}
	if b.counters == [supplyBlockSize]supplyCounter{} {
		return buffer
	}
	buffer = codec.AppendUint(append(buffer, formatVersion), uint64(b.id))
	for _, counter := range b.counters {
		buffer = counter.burned.Append(counter.minted.Append(buffer))
	}
	return buffer
}

func (b *supplyBlock) readValue(reader *codec.Reader) {
	b.id = supplyBlockID(reader.Uint())
	for index := range b.counters {
		b.counters[index] = supplyCounter{uint128.ReadTotal(reader), uint128.ReadTotal(reader)}
	}
}

func (b *supplyBlock) visitCounters(visit func(Supply)) {
	for index, counter := range b.counters {
		if counter != (supplyCounter{}) {
			visit(Supply{
				IsMoney: b.id&1 != 0, Asset: uint32(b.id)&^1 + uint32(index), Reason: uint32(b.id >> 32),
				Minted: counter.minted, Burned: counter.burned,
			})
		}
	}
}

// prefetchCounter starts to load what a change of the counter at index uses. Taking the address of a field would wait for
// the block, which Go reads to check for nil.
func (b *supplyBlock) prefetchCounter(index uint32) {
	cpucache.PrefetchLine(b)
	cpucache.PrefetchLine((*byte)(unsafe.Add(unsafe.Pointer(b), unsafe.Offsetof(b.counters)+uintptr(index)*unsafe.Sizeof(supplyCounter{}))))
}

// supplyChange is an amount that was minted or burned.
type supplyChange struct {
	asset, reason     uint32
	amount            int64
	isMoney, isBurned bool
}

func (c *supplyChange) getBlockID() supplyBlockID {
	id := supplyBlockID(c.reason)<<32 | supplyBlockID(c.asset-c.asset%supplyBlockSize)
	if c.isMoney {
		id |= 1
	}
	return id
}

type digestRow struct {
	ItemDigest
	state writeback.State
}

// AppendKey implements writeback.Row.
func (d *digestRow) AppendKey(buffer []byte) []byte {
	return rows.AppendPrefix(buffer, rows.ShardSlot, digestTable)
}

// AppendValue implements writeback.Row.
func (d *digestRow) AppendValue(buffer []byte, _ *paged.Store) []byte {
	return codec.AppendFixed64(codec.AppendInt(append(buffer, formatVersion), d.Count), d.HashSum)
}

func (d *digestRow) readValue(reader *codec.Reader) {
	d.Count, d.HashSum = reader.Int(), reader.Fixed64()
}

// supplyCounters is the shard's record of what entered and left the economy, for the audit. Nothing
// reads it during a log entry, so changes are buffered, and their cache misses overlap when they are added.
type supplyCounters struct {
	changes     [maxSupplyChangeCount]supplyChange
	changeCount int
	reader      rows.Reader
	tracker     *paged.Tracker
	blocks      hashtable.IDTable[*supplyBlock]
	digest      digestRow
}

func (s *supplyCounters) open(reader rows.Reader, tracker *paged.Tracker) error {
	s.reader, s.tracker = reader, tracker
	_, err := loadRow(reader, &s.digest)
	return err
}

func (s *supplyCounters) getSizeBytes() int64 { return int64(s.blocks.Len()) * supplyBlockBytes }

// getBlock returns the block id, which it loads if necessary.
func (s *supplyCounters) getBlock(id supplyBlockID) *supplyBlock {
	block := s.blocks.Get(id)
	if block == nil {
		block = &supplyBlock{id: id}
		mustLoadRow(s.reader, block)
		block.checksum = block.computeChecksum()
		s.blocks.Set(id, block)
	}
	return block
}

func (s *supplyCounters) addChange(change supplyChange) {
	s.changes[s.changeCount] = change
	if s.changeCount++; s.changeCount == maxSupplyChangeCount {
		s.flushChanges()
	}
}

func (s *supplyCounters) flushChanges() {
	changes := s.changes[:s.changeCount]
	if len(changes) == 0 {
		return
	}
	for index := range changes {
		s.blocks.Prefetch(changes[index].getBlockID())
	}
	var blocks [maxSupplyChangeCount]*supplyBlock
	for index := range changes {
		blocks[index] = s.getBlock(changes[index].getBlockID())
		blocks[index].prefetchCounter(changes[index].asset % supplyBlockSize)
	}
	for index := range changes {
		change, block := &changes[index], blocks[index]
		if !block.state.IsOpen() {
			s.tracker.Modify(&block.state, block, supplyBlockBytes)
		}
		offset := change.asset % supplyBlockSize
		block.checksum -= block.hashCounter(offset)
		if counter := &block.counters[offset]; change.isBurned {
			counter.burned.Add(change.amount)
		} else {
			counter.minted.Add(change.amount)
		}
		block.checksum += block.hashCounter(offset)
	}
	s.changeCount = 0
}

func (s *supplyCounters) modifyDigest() *digestRow {
	if !s.digest.state.IsOpen() {
		s.tracker.Modify(&s.digest.state, &s.digest, 0)
	}
	return &s.digest
}

func (s *supplyCounters) addItemID(itemID uint64) {
	s.modifyDigest().Count++
	s.digest.HashSum += HashItemID(itemID)
}

func (s *supplyCounters) removeItemID(itemID uint64) {
	s.modifyDigest().Count--
	s.digest.HashSum -= HashItemID(itemID)
}

func (s *supplyCounters) evictBlocks() {
	if s.blocks.Len() > maxSupplyBlockCount {
		s.blocks.DeleteFunc(func(block *supplyBlock) bool { return s.tracker.IsClean(&block.state) })
	}
}

// ResetTotals sets the supply counters and the item digest to zero. After a split, the new shard calls
// it on its copy of the rows, because the totals so far stay with the original shard. It keeps the
// copied session fences.
func (e *Economy) ResetTotals() {
	e.supply.flushChanges()
	// Calls wait for the new shard, and one scan is several times faster than a read of each block.
	if err := scanSupplyBlocks(e.reader, func(stored *supplyBlock) {
		if e.supply.blocks.Get(stored.id) == nil {
			block := &supplyBlock{id: stored.id, counters: stored.counters}
			block.checksum = block.computeChecksum()
			e.supply.blocks.Set(block.id, block)
		}
	}); err != nil {
		panicCorrupt(err)
	}
	for _, id := range slices.Sorted(maps.Keys(maps.Collect(e.supply.blocks.All()))) {
		block := e.supply.getBlock(id)
		e.tracker.Modify(&block.state, block, supplyBlockBytes)
		clear(block.counters[:])
		block.checksum = block.computeChecksum()
	}
	e.supply.modifyDigest().ItemDigest = ItemDigest{}
}

func scanSupplyBlocks(reader rows.Reader, visit func(*supplyBlock)) error {
	var block supplyBlock
	return scanTable(reader, rows.ShardSlot, supplyTable, func(_, value []byte) error {
		err := decodeValue(value, block.readValue)
		if err == nil {
			visit(&block)
		}
		return err
	})
}
