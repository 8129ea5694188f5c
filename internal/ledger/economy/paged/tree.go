// Package paged provides the ordered set of fixed-size records in which an account keeps its items
// and indexes. A set of any size loads, changes and writes back only the pages that an operation touches.
package paged

import (
	"slices"
	"sort"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

const (
	// A page with at most mergeThreshold records joins the next one if they have at most mergeLimit in all.
	mergeThreshold = PageCapacity / 4
	mergeLimit     = PageCapacity * 3 / 4
	// Prefetch loads prefetchSlotCount free slots, and up to maxPrefetchExtensionBytes of extensions.
	prefetchSlotCount         = 3
	maxPrefetchExtensionBytes = 768
)

// Tree is an ordered set of records, each with attributes and a mark, divided into pages by key range.
//
// The last page is part of the Root, and its owner stores it in its own row, so a small tree
// costs no row and no indirection. The owner must mark that row as modified before every change.
//
// Every other page is a row whose key ends in the page's upper bound. The row store is therefore the
// tree's interior: one seek finds the page of a key, and no directory is stored or loaded. That is
// correct because a changed page stays resident until its checkpoint is durable, so any key range
// that is not resident is stored exactly as it is. Page boundaries depend only on the sequence of
// changes, never on residency, so replicas store equal bytes.
type Tree struct {
	*Root
	store *Store
}

// Root is the part of a Tree that lies in its owner. It has no pointer.
type Root struct {
	tail           block
	markGeneration uint64
	prefix         Prefix
	// checksum is that of tail.
	checksum checksum
}

// MakeRoot returns the root of an empty tree whose pages are stored under prefix.
func MakeRoot(prefix Prefix) Root { return Root{prefix: prefix} }

// Cursor is a position in a Tree. It is valid until the next Insert, Delete or eviction. It has only four
// words, so that the compiler keeps it in registers.
type Cursor struct {
	tree Tree
	// page is nil in the last page.
	page  *page
	index int
}

func (t Tree) getPages() []pageReference { return t.store.pages.Get(t.prefix) }

func (t Tree) setPages(pages []pageReference) {
	if len(pages) == 0 {
		t.store.pages.Delete(t.prefix)
	} else {
		t.store.pages.Set(t.prefix, pages)
	}
}

// Evict releases the memory of a tree that has no dirty page, and leaves its root empty.
func (t Tree) Evict() {
	t.store.evictBlock(&t.tail, 0)
	for _, resident := range t.getPages() {
		t.store.evictBlock(&resident.block, pageOverheadBytes)
	}
	t.setPages(nil)
	*t.Root = Root{}
}

// EvictPages evicts the clean pages that were not used since the previous call. It returns the number
// of pages that it examined.
func (t Tree) EvictPages() (examinedCount int) {
	pages := t.getPages()
	t.setPages(slices.DeleteFunc(pages, func(resident pageReference) bool {
		if resident.isReferenced || !t.store.tracker.IsClean(&resident.state) {
			resident.isReferenced = false
			return false
		}
		t.store.evictBlock(&resident.block, pageOverheadBytes)
		return true
	}))
	return len(pages)
}

// LastPage returns the slots of the last page, which the caller must not change. See VerifyLastPageParity.
func (t Tree) LastPage() []Slot { return t.store.slots.Get(t.tail.slots) }

// LastPageBytes returns the memory of the last page.
func (r *Root) LastPageBytes() int64 { return r.tail.getSizeBytes() }

// IsEmpty reports whether the tree has no record and no page beside the last.
func (r *Root) IsEmpty() bool { return r.tail.getRecordCount() == 0 && r.tail.lower == Key{} }

// ClearMarks unmarks every record in O(1).
func (t Tree) ClearMarks() {
	t.markGeneration++
}

// Grow makes room in the last page for recordCount more records, with attributeBytes in all, if they fit it.
func (t Tree) Grow(recordCount, attributeBytes int) {
	sizeBytes := t.tail.getSizeBytes()
	if recordCount += t.tail.getRecordCount(); recordCount > int(t.tail.slots.Capacity) && recordCount <= PageCapacity {
		t.tail.resize(t.store, recordCount)
		if attributeBytes > 0 {
			t.tail.compactExtensions(t.store, attributeBytes)
		}
	}
	t.store.addModifiedBytes(t.tail.getSizeBytes() - sizeBytes)
}

// searchPages returns the index in pages of the first page whose upper bound is above key.
func searchPages(pages []pageReference, key Key) int {
	return sort.Search(len(pages), func(index int) bool { return key.isLess(pages[index].upper) })
}

// findPage returns a cursor at the start of the page that covers key.
func (t Tree) findPage(key Key) Cursor {
	if key.isLess(t.tail.lower) {
		return Cursor{tree: t, page: t.findEarlierPage(key)}
	}
	return Cursor{tree: t}
}

// findEarlierPage returns the page that covers key, which is before the last page. It loads the page if necessary.
func (t Tree) findEarlierPage(key Key) *page {
	pages := t.getPages()
	index := searchPages(pages, key)
	if index == len(pages) || key.isLess(pages[index].lower) {
		loaded := t.store.loadPage(t.prefix, key)
		pages = slices.Insert(pages, index, pageReference{loaded, loaded.upper})
		t.setPages(pages)
	}
	found := pages[index].page
	found.isReferenced = true
	return found
}

// Seek returns the position of key, or that at which it would be inserted, and the slot that is there, or
// nil at the end of a page. Pages never divide records unless their keys have the same High,
// so Seek(Key{High: high}) finds the record with that High if there is only one.
func (t Tree) Seek(key Key) (cursor Cursor, slot *Slot) {
	cursor.tree = t
	b := &t.tail
	if key.isLess(b.lower) {
		cursor.page = t.findEarlierPage(key)
		b = &cursor.page.block
	}
	slots := t.store.slots.Get(b.slots)
	if len(slots) > maxPrefetchSlotCount {
		cursor.index = searchLargePage(slots, key)
	} else {
		cursor.index = searchSlots(slots, key)
	}
	if t.verifyPosition(slots, cursor.index, key); uint(cursor.index) < uint(len(slots)) {
		slot = &slots[cursor.index]
	}
	return cursor, slot
}

// Ascend calls visit for each record whose key is from first to last inclusive, in key order, until it
// returns false. visit must not change the tree.
func (t Tree) Ascend(first, last Key, visit func(Cursor) bool) {
	for cursor, _ := t.Seek(first); ; cursor = t.findPage(cursor.page.upper) {
		for ; cursor.index < cursor.getBlock().getRecordCount(); cursor.index++ {
			slot := cursor.getSlot()
			if t.requireIntact(slot.hasParity()); last.isLess(slot.Key) || !visit(cursor) {
				return
			}
		}
		if cursor.page == nil || last.isLess(cursor.page.upper) {
			return
		}
	}
}

func (c Cursor) getBlock() *block {
	if c.page != nil {
		return &c.page.block
	}
	return &c.tree.tail
}

func (c Cursor) getSlot() *Slot {
	return c.tree.store.slots.GetElement(c.getBlock().slots.Address, c.index)
}

// Key returns the key of the record at the cursor.
func (c Cursor) Key() Key { return c.getSlot().Key }

// Type returns the type of the record at the cursor. Unlike Record and Fields, it does not hash the attributes.
func (c Cursor) Type() uint32 { return c.getSlot().recordType }

// Record returns the record at the cursor.
func (c Cursor) Record() (record Record) {
	record.Key, record.Amount, record.Version, record.Type, record.Attributes = c.Fields()
	return record
}

// Fields returns the record at the cursor in registers. Copying a Record that was just filled stalls the CPU.
func (c Cursor) Fields() (key Key, amount int64, version uint64, recordType uint32, attributes []byte) {
	slot := c.getSlot()
	amount, version, attributes = c.readVerifiedFields(slot)
	return slot.Key, amount, version, slot.recordType, attributes
}

// IsMarked reports whether the record at the cursor was marked since the last ClearMarks.
func (c Cursor) IsMarked() bool {
	return c.getSlot().tag&markBit != 0 && c.getBlock().markGeneration == c.tree.markGeneration
}

// Replace replaces the record at the cursor, which keeps its mark, with a copy of record. The key must
// keep its position: Key.Low may change in a tree whose keys all differ in High.
func (c Cursor) Replace(record *Record) {
	b, sum := c.modifyBlock()
	slot := c.tree.store.slots.GetElement(b.slots.Address, c.index)
	*sum -= b.hashSlot(c.tree.store, slot)
	*sum += b.setRecord(c.tree.store, slot, record)
}

// modifyBlock marks the cursor's page as modified, and returns its content and its checksum.
func (c Cursor) modifyBlock() (*block, *checksum) {
	if c.page == nil {
		return &c.tree.tail, &c.tree.checksum
	}
	c.tree.store.modifyPage(c.page)
	return &c.page.block, &c.page.checksum
}

// SetMarked sets the mark of the record at the cursor.
func (c Cursor) SetMarked(marked bool) {
	if c.IsMarked() != marked {
		c.modifyBlock()
		c.refreshMarks()
		slot := c.getSlot()
		previous := hashMark(slot)
		slot.flipTagBits(markBit)
		*c.getChecksum() += hashMark(slot) - previous
	}
}

// Insert adds a copy of record at the position that Seek returned for its key.
func (c Cursor) Insert(record *Record, isMarked bool) {
	b, sum := c.modifyBlock()
	if b.getRecordCount() == PageCapacity {
		c.splitPage()
		c, _ = c.tree.Seek(record.Key)
		b, sum = c.modifyBlock()
	}
	var tag uint32
	if isMarked {
		c.refreshMarks()
		tag = markBit
	}
	slot := b.insertSlot(c.tree.store, c.index)
	slot.tag = tag
	*sum += b.setRecord(c.tree.store, slot, record)
}

// splitPage moves the lower records of the cursor's full page to a new page: half of them, or most if
// the cursor is at the end, so that ascending keys leave their pages nearly full.
func (c Cursor) splitPage() {
	tree, slots, lowerCount := c.tree, c.tree.store.slots.Get(c.getBlock().slots), PageCapacity/2
	if c.index == len(slots) {
		lowerCount = PageCapacity * 7 / 8
	}
	bound := slots[lowerCount].Key
	if slots[lowerCount-1].Key.High != bound.High {
		bound.Low = 0
	}
	created := c.tree.store.createPage(pageID{tree.prefix, bound}, c.getBlock().copyRange(tree.store, c.getBlock().lower, slots[:lowerCount]))
	*c.getChecksum() -= created.checksum
	pages := tree.getPages()
	tree.setPages(slices.Insert(pages, searchPages(pages, created.lower), pageReference{created, bound}))
	c.replaceBlock(c.getBlock().copyRange(tree.store, bound, slots[lowerCount:]))
}

func (c Cursor) replaceBlock(content block) {
	c.tree.store.addModifiedBytes(content.getSizeBytes() - c.getBlock().getSizeBytes())
	c.getBlock().freeArrays(c.tree.store)
	*c.getBlock() = content
}

// Delete removes the record at the cursor, and returns the result that IsMarked had.
func (c Cursor) Delete() (wasMarked bool) {
	b, sum := c.modifyBlock()
	removedSum, hadMarkBit := b.removeSlot(c.tree.store, c.index)
	*sum, wasMarked = *sum-removedSum, hadMarkBit && b.markGeneration == c.tree.markGeneration
	if c.page != nil && c.page.getRecordCount() <= mergeThreshold {
		c.tree.mergeIntoNext(c.page)
	}
	return wasMarked
}

// mergeIntoNext moves the records of sparse into the next page and deletes sparse, if they fit.
func (t Tree) mergeIntoNext(sparse *page) {
	next := t.findPage(sparse.upper)
	recordCount := sparse.getRecordCount() + next.getBlock().getRecordCount()
	if sparse.getRecordCount() > 0 && recordCount > mergeLimit {
		return
	}
	next.modifyBlock()
	merged := block{lower: sparse.lower, markGeneration: t.markGeneration}
	merged.reserve(t.store, recordCount, int(sparse.extensions.Length+next.getBlock().extensions.Length))
	for _, source := range [...]Cursor{{tree: t, page: sparse}, next} {
		source.refreshMarks()
		merged.appendSlots(t.store, source.getBlock(), t.store.slots.Get(source.getBlock().slots))
	}
	*next.getChecksum() += sparse.checksum
	pages := t.getPages()
	index := searchPages(pages, sparse.lower)
	t.setPages(slices.Delete(pages, index, index+1))
	t.store.deletePage(sparse)
	next.replaceBlock(merged)
}

// PrefetchAddresses starts to load what Prefetch needs into the CPU cache.
func (t Tree) PrefetchAddresses() {
	t.store.slots.PrefetchAddress(t.tail.slots.Address)
	if t.tail.extensions.Capacity > 0 {
		t.store.extensions.PrefetchAddress(t.tail.extensions.Address)
	}
}

// Prefetch starts to load the last page into the CPU cache, with the room that the next records will take. Of a
// large page it loads only what every search reads.
func (t Tree) Prefetch() {
	if t.IsUnloaded() {
		return
	}
	slots := t.LastPage()
	if len(slots) > maxPrefetchSlotCount {
		prefetchRangeBounds(slots)
		slots = slots[len(slots)-1:]
	}
	cpucache.PrefetchCapacity(slots, len(slots)+prefetchSlotCount)
	if t.tail.extensions.Capacity > 0 {
		cpucache.PrefetchCapacity(t.store.extensions.Get(t.tail.extensions), maxPrefetchExtensionBytes)
	}
}
