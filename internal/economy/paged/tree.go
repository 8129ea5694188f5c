// Package paged provides the ordered set of fixed-size records in which an account keeps its items
// and indexes. A set of any size loads, changes and writes back only the pages that an operation touches.
package paged

import (
	"slices"
	"sort"

	"github.com/dovetailforge/meridian/internal/cpucache"
)

const (
	// A page with at most mergeThreshold records joins the next one if they have at most mergeLimit in all.
	mergeThreshold = PageCapacity / 4
	mergeLimit     = PageCapacity * 3 / 4
	// Warm loads warmSlotCount free slots, and up to maxWarmExtensionBytes of extensions.
	warmSlotCount         = 3
	maxWarmExtensionBytes = 768
)

// Tree is an ordered set of records, each with attributes and a mark, divided into pages by key range.
//
// The last page is part of the Tree value, and its owner stores it in its own row, so a small tree
// costs no row and no indirection. The owner must mark that row as modified before every change.
//
// Every other page is a row whose key ends in the page's upper bound. The row store is therefore the
// tree's interior: one seek finds the page of a key, and no directory is stored or loaded. That is
// correct because a changed page stays resident until its checkpoint is durable, so any key range
// that is not resident is stored exactly as it is. Page boundaries depend only on the sequence of
// changes, never on residency, so replicas store equal bytes.
type Tree struct {
	tail           block
	markGeneration uint64
	// pages lists the resident pages other than the last, in key order.
	pages  []*page
	prefix Prefix
}

// Cursor is a position in a Tree. It is valid until the next Insert, Delete or eviction.
type Cursor struct {
	tree  *Tree
	block *block
	// page is nil in the last page.
	page  *page
	index int
}

// Attach makes the tree usable, with its pages under prefix in store.
func (t *Tree) Attach(store *Store, prefix Prefix) {
	t.prefix, t.tail.store = prefix, store
	if len(t.tail.slots) > 0 {
		t.tail.resize(len(t.tail.slots))
	}
	if len(t.tail.extensions) > 0 {
		t.tail.compactExtensions(0)
	}
	store.residentBytes += t.tail.getSizeBytes()
}

// Detach releases the memory of a tree that has no dirty page.
func (t *Tree) Detach() {
	t.tail.store.evictBlock(&t.tail, 0)
	for _, resident := range t.pages {
		t.tail.store.evictBlock(&resident.block, pageOverheadBytes)
	}
	*t = Tree{}
}

// EvictPages evicts the clean pages that were not used since the previous call. It returns the number
// of pages that it examined.
func (t *Tree) EvictPages() (examinedCount int) {
	examinedCount = len(t.pages)
	t.pages = slices.DeleteFunc(t.pages, func(resident *page) bool {
		if resident.isReferenced || !t.tail.store.tracker.IsClean(&resident.state) {
			resident.isReferenced = false
			return false
		}
		t.tail.store.evictBlock(&resident.block, pageOverheadBytes)
		return true
	})
	return examinedCount
}

// LastPage returns the slots of the last page, which the caller must not change.
func (t *Tree) LastPage() []Slot { return t.tail.slots }

// LastPageBytes returns the memory of the last page.
func (t *Tree) LastPageBytes() int64 { return t.tail.getSizeBytes() }

// IsEmpty reports whether the tree has no record and no page beside the last.
func (t *Tree) IsEmpty() bool { return len(t.tail.slots) == 0 && t.tail.lower == Key{} }

// ClearMarks unmarks every record in O(1).
func (t *Tree) ClearMarks() { t.markGeneration++ }

// Grow makes room in the last page for recordCount more records, with attributeBytes in all, if they fit it.
func (t *Tree) Grow(recordCount, attributeBytes int) {
	sizeBytes := t.tail.getSizeBytes()
	if recordCount += len(t.tail.slots); recordCount > cap(t.tail.slots) && recordCount <= PageCapacity {
		t.tail.resize(recordCount)
		if attributeBytes > 0 {
			t.tail.compactExtensions(attributeBytes)
		}
	}
	t.tail.store.addModifiedBytes(t.tail.getSizeBytes() - sizeBytes)
}

// searchPages returns the index in t.pages of the first page whose upper bound is above key.
func (t *Tree) searchPages(key Key) int {
	return sort.Search(len(t.pages), func(index int) bool { return key.isLess(t.pages[index].upper) })
}

// findPage returns a cursor at the start of the page that covers key.
func (t *Tree) findPage(key Key) Cursor {
	if !key.isLess(t.tail.lower) {
		return Cursor{tree: t, block: &t.tail}
	}
	index := t.searchPages(key)
	if index == len(t.pages) || key.isLess(t.pages[index].lower) {
		t.pages = slices.Insert(t.pages, index, t.tail.store.loadPage(t.prefix, key))
	}
	found := t.pages[index]
	found.isReferenced = true
	return Cursor{tree: t, block: &found.block, page: found}
}

// Seek returns the position of key, or that at which it would be inserted, and whether a record is
// there: none is at the end of a page. Pages never divide records unless their keys have the same High,
// so Seek(Key{High: high}) finds the record with that High if there is only one.
func (t *Tree) Seek(key Key) (cursor Cursor, hasRecord bool) {
	cursor = t.findPage(key)
	cursor.index = cursor.block.search(key)
	return cursor, cursor.index < len(cursor.block.slots)
}

// Ascend calls visit for each record whose key is from first to last inclusive, in key order, until it
// returns false. visit must not change the tree.
func (t *Tree) Ascend(first, last Key, visit func(Cursor) bool) {
	for cursor, _ := t.Seek(first); ; cursor = t.findPage(cursor.page.upper) {
		for ; cursor.index < len(cursor.block.slots); cursor.index++ {
			if last.isLess(cursor.Key()) || !visit(cursor) {
				return
			}
		}
		if cursor.page == nil || last.isLess(cursor.page.upper) {
			return
		}
	}
}

func (c Cursor) getSlot() *Slot { return &c.block.slots[c.index] }

// Key returns the key of the record at the cursor.
func (c Cursor) Key() Key { return c.getSlot().Key }

// Record returns the record at the cursor.
func (c Cursor) Record() Record { return c.block.getRecord(c.getSlot()) }

// IsMarked reports whether the record at the cursor was marked since the last ClearMarks.
func (c Cursor) IsMarked() bool {
	return c.getSlot().tag&markBit != 0 && c.block.markGeneration == c.tree.markGeneration
}

// Replace replaces the record at the cursor, which keeps its mark, with a copy of record. The key must
// keep its position: Key.Low may change in a tree whose keys all differ in High.
func (c Cursor) Replace(record Record) {
	c.modifyPage()
	sizeBytes := c.block.getSizeBytes()
	c.block.setRecord(c.getSlot(), &record)
	c.block.store.addModifiedBytes(c.block.getSizeBytes() - sizeBytes)
}

func (c Cursor) modifyPage() {
	if c.page != nil {
		c.block.store.modifyPage(c.page)
	}
}

// SetMarked sets the mark of the record at the cursor.
func (c Cursor) SetMarked(marked bool) {
	if c.IsMarked() != marked {
		c.modifyPage()
		c.block.refreshMarks(c.tree.markGeneration)
		c.getSlot().tag ^= markBit
	}
}

// Insert adds a copy of record, unmarked, at the position that Seek returned for its key.
// It returns the position of the new record.
func (c Cursor) Insert(record Record) Cursor {
	c.modifyPage()
	if len(c.block.slots) == PageCapacity {
		c.splitPage()
		c, _ = c.tree.Seek(record.Key)
	}
	sizeBytes := c.block.getSizeBytes()
	c.block.insert(c.index, &record)
	c.block.store.addModifiedBytes(c.block.getSizeBytes() - sizeBytes)
	return c
}

// splitPage moves the lower records of the cursor's full page to a new page: half of them, or most if
// the cursor is at the end, so that ascending keys leave their pages nearly full.
func (c Cursor) splitPage() {
	tree, slots, lowerCount := c.tree, c.block.slots, PageCapacity/2
	if c.index == len(slots) {
		lowerCount = PageCapacity * 7 / 8
	}
	bound := slots[lowerCount].Key
	if slots[lowerCount-1].Key.High != bound.High {
		bound.Low = 0
	}
	created := c.block.store.createPage(pageID{tree.prefix, bound}, c.block.copyRange(c.block.lower, slots[:lowerCount]))
	tree.pages = slices.Insert(tree.pages, tree.searchPages(created.lower), created)
	c.replaceBlock(c.block.copyRange(bound, slots[lowerCount:]))
}

func (c Cursor) replaceBlock(content block) {
	c.block.store.addModifiedBytes(content.getSizeBytes() - c.block.getSizeBytes())
	c.block.freeArrays()
	*c.block = content
}

// Delete removes the record at the cursor.
func (c Cursor) Delete() {
	c.modifyPage()
	sizeBytes := c.block.getSizeBytes()
	c.block.remove(c.index)
	c.block.store.addModifiedBytes(c.block.getSizeBytes() - sizeBytes)
	if c.page != nil && len(c.page.slots) <= mergeThreshold {
		c.tree.mergeIntoNext(c.page)
	}
}

// mergeIntoNext moves the records of sparse into the next page and deletes sparse, if they fit.
func (t *Tree) mergeIntoNext(sparse *page) {
	next := t.findPage(sparse.upper)
	recordCount := len(sparse.slots) + len(next.block.slots)
	if len(sparse.slots) > 0 && recordCount > mergeLimit {
		return
	}
	next.modifyPage()
	merged := block{lower: sparse.lower, markGeneration: t.markGeneration, store: t.tail.store}
	merged.resize(recordCount)
	for _, source := range [...]*block{&sparse.block, next.block} {
		source.refreshMarks(t.markGeneration)
		merged.appendSlots(source, source.slots)
	}
	index := t.searchPages(sparse.lower)
	t.pages = slices.Delete(t.pages, index, index+1)
	t.tail.store.deletePage(sparse)
	next.replaceBlock(merged)
}

// Warm starts to load the last page into the CPU cache, with the room that the next records will take.
func (t *Tree) Warm() {
	cpucache.PrefetchCapacity(t.tail.slots, len(t.tail.slots)+warmSlotCount)
	cpucache.PrefetchCapacity(t.tail.extensions, maxWarmExtensionBytes)
}
