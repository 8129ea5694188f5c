package paged

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/economy/writeback"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const (
	pageOverheadBytes         = int64(unsafe.Sizeof(page{}))
	slotGranularity           = 4
	extensionGranularityBytes = 64
)

// Prefix starts the row key of every page of one tree. The page's exclusive upper bound follows it.
type Prefix [12]byte

// Hash implements hashtable.Key.
func (p Prefix) Hash() uint64 {
	return hashtable.HashPair(binary.LittleEndian.Uint64(p[:]), uint64(binary.LittleEndian.Uint32(p[8:])))
}

type pageID struct {
	prefix Prefix
	upper  Key
}

// page is a block that has a row of its own.
type page struct {
	block
	pageID
	state        writeback.State
	checksum     checksum
	isDeleted    bool
	isReferenced bool
}

// pageReference repeats the upper bound of its page, so that a search of a list reads no page.
type pageReference struct {
	*page
	upper Key
}

// AppendKey implements writeback.Row.
func (p *page) AppendKey(buffer []byte) []byte {
	return appendKey(append(buffer, p.prefix[:]...), p.upper)
}

// AppendValue implements writeback.Row.
func (p *page) AppendValue(buffer []byte, store *Store) []byte {
	if p.isDeleted {
		return buffer
	}
	buffer, sum := p.appendTo(store, append(buffer, pageFormatVersion))
	requireChecksum(sum, p.checksum, p.prefix)
	return buffer
}

// Tracker is the write-back tracker of rows that may own trees.
type Tracker = writeback.Tracker[*Store]

// Store loads and writes back the pages of many trees, and counts their memory.
type Store struct {
	reader        rows.Reader
	tracker       *Tracker
	residentBytes int64
	loadedBytes   int64
	slots         slab.Allocator[Slot]
	extensions    slab.Allocator[byte]
	// pages lists, for each tree, the resident pages other than the last, in key order.
	pages hashtable.Table[Prefix, []pageReference]
	// decodedExtensions is the scratch space of block.readFrom.
	decodedExtensions []byte
	// deleted holds the pages deleted since the last BeginCheckpoint. A new page with the same key
	// reuses the object, because a checkpoint may write a key only once.
	deleted map[pageID]*page
}

// NewStore returns a Store that reads pages from reader.
func NewStore(reader rows.Reader) *Store {
	s := &Store{
		reader: reader, deleted: map[pageID]*page{},
		slots: *slab.NewAllocator[Slot](slotGranularity), extensions: *slab.NewAllocator[byte](extensionGranularityBytes),
	}
	s.tracker = writeback.NewTracker(s)
	return s
}

// Tracker returns the tracker of the store's pages, which the owners of its trees share.
func (s *Store) Tracker() *Tracker { return s.tracker }

// GetTree returns the tree of root.
func (s *Store) GetTree(root *Root) Tree { return Tree{root, s} }

// evictBlock releases a block that is not modified, and overheadBytes with it.
func (s *Store) evictBlock(evicted *block, overheadBytes int64) {
	s.residentBytes -= overheadBytes + evicted.getSizeBytes()
	evicted.freeArrays(s)
}

// ResidentBytes returns the memory of the records of all trees.
func (s *Store) ResidentBytes() int64 { return s.residentBytes }

// CountLoadedBytes returns the stored size of all the pages that were loaded.
func (s *Store) CountLoadedBytes() int64 { return s.loadedBytes }

// BeginCheckpoint must be called together with that of the tracker.
func (s *Store) BeginCheckpoint() { clear(s.deleted) }

// addModifiedBytes records that a modified block grew by deltaBytes, which may be negative.
func (s *Store) addModifiedBytes(deltaBytes int64) {
	if deltaBytes != 0 {
		s.residentBytes += deltaBytes
		s.tracker.AddDirtyBytes(deltaBytes)
	}
}

func (s *Store) modifyPage(modified *page) {
	s.tracker.Modify(&modified.state, modified, pageOverheadBytes+modified.getSizeBytes())
}

func (s *Store) createPage(id pageID, content block) *page {
	created := s.deleted[id]
	if created == nil {
		created = &page{pageID: id}
	}
	delete(s.deleted, id)
	s.tracker.Modify(&created.state, created, 0)
	created.block, created.checksum, created.isDeleted = content, content.computeChecksum(s), false
	s.addModifiedBytes(pageOverheadBytes + created.getSizeBytes())
	return created
}

func (s *Store) deletePage(deleted *page) {
	s.modifyPage(deleted)
	s.addModifiedBytes(-pageOverheadBytes - deleted.getSizeBytes())
	deleted.freeArrays(s)
	deleted.block, deleted.checksum, deleted.isDeleted = block{}, 0, true
	s.deleted[deleted.pageID] = deleted
}

// loadPage reads the stored page that covers key: the first one whose upper bound is above it.
func (s *Store) loadPage(prefix Prefix, key Key) *page {
	loaded := &page{pageID: pageID{prefix: prefix}}
	lower := append(appendKey(prefix[:len(prefix):len(prefix)], key), 0)
	upper := append(appendKey(prefix[:len(prefix):len(prefix)], Key{^uint64(0), ^uint64(0)}), 0)
	err := fmt.Errorf("no row after %x", lower)
	s.reader.Scan(lower, upper, func(rowKey, value []byte) bool {
		bound := rowKey[len(prefix):]
		loaded.upper = Key{binary.BigEndian.Uint64(bound), binary.BigEndian.Uint64(bound[8:])}
		loaded.checksum, err = loaded.decodePage(s, value)
		s.loadedBytes += int64(len(value))
		return false
	})
	if err == nil && key.isLess(loaded.lower) {
		err = fmt.Errorf("the next page starts at %x", loaded.lower)
	}
	if err != nil {
		panic(fmt.Sprintf("paged: corrupt tree %x: loading the page of key %x: %v", prefix, key, err))
	}
	s.residentBytes += pageOverheadBytes + loaded.getSizeBytes()
	return loaded
}
