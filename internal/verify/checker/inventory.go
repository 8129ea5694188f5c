package checker

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	maxPageLength = 128
	// maxDepth is the deepest level of containers. A top-level item has depth 1.
	maxDepth = 8
)

// item has no pointers. attributes is a hash.
type item struct {
	id, container, version, attributes uint64
	quantity                           int64
	// leaseEpoch is the epoch under which the item was checked out, or 0.
	leaseEpoch uint64
	itemType   uint32
	// contentsChangeCount is the contents version minus 1. It takes what would be padding.
	contentsChangeCount uint32
}

// inventory holds the items of an account in ID order, in pages, none of which is empty.
type inventory struct {
	pages [][]item
	count int
	// links has one entry for each item that is in a container, sorted by container and then item.
	links []link
	// packed, unless it is nil, replaces pages and links. Each method that reads those calls unpack first.
	packed []byte
}

type link struct{ container, id uint64 }

func compareLinks(left, right link) int {
	return cmp.Or(cmp.Compare(left.container, right.container), cmp.Compare(left.id, right.id))
}

// insertCompactly is slices.Insert with less spare capacity, because inventories are most of the model.
func insertCompactly[Element any](list []Element, index int, element Element) []Element {
	if len(list) == cap(list) {
		list = append(slices.Grow([]Element(nil), len(list)+len(list)/8+4), list...)
	}
	return slices.Insert(list, index, element)
}

// insertColumns adds the items of an import, except those whose ID is present.
func (v *inventory) insertColumns(columns *meridianv1.ItemColumns, firstID uint64) {
	v.unpack()
	if count := len(columns.GetTypes()); v.count == 0 && count > 0 {
		v.pages = [][]item{slices.Grow([]item(nil), min(count, maxPageLength))}
	}
	visitColumns(columns, firstID, func(imported item) {
		if v.find(imported.id) != nil {
			return // checkIdentifiers reports the repeat.
		}
		v.insertRow(imported)
		if imported.container != 0 {
			v.links = insertCompactly(v.links, len(v.links), link{imported.container, imported.id})
		}
	})
	slices.SortFunc(v.links, compareLinks)
}

// search returns the position of the first item whose ID is at least id, or the end of the last page.
func (v *inventory) search(id uint64) (pageIndex, index int) {
	v.unpack()
	pageIndex = sort.Search(len(v.pages)-1, func(index int) bool { return v.pages[index][len(v.pages[index])-1].id >= id })
	page := v.pages[pageIndex]
	return pageIndex, sort.Search(len(page), func(index int) bool { return page[index].id >= id })
}

// find returns nil or a pointer that is valid until the next insertion or removal.
func (v *inventory) find(id uint64) *item {
	if v.count == 0 {
		return nil
	}
	if pageIndex, index := v.search(id); index < len(v.pages[pageIndex]) && v.pages[pageIndex][index].id == id {
		return &v.pages[pageIndex][index]
	}
	return nil
}

// insert adds an item whose ID is not present.
func (v *inventory) insert(added item) {
	v.unpack()
	v.attach(added.id, added.container)
	v.insertRow(added)
}

func (v *inventory) insertRow(added item) {
	if v.count++; len(v.pages) == 0 {
		v.pages = [][]item{nil}
	}
	pageIndex, index := v.search(added.id)
	page := insertCompactly(v.pages[pageIndex], index, added)
	v.pages[pageIndex] = page
	if len(page) >= maxPageLength {
		v.pages[pageIndex] = slices.Clone(page[:len(page)/2])
		v.pages = slices.Insert(v.pages, pageIndex+1, slices.Clone(page[len(page)/2:]))
	}
}

// remove deletes an item that is present.
func (v *inventory) remove(id uint64) {
	pageIndex, index := v.search(id)
	v.detach(id, v.pages[pageIndex][index].container)
	v.count--
	if v.pages[pageIndex] = slices.Delete(v.pages[pageIndex], index, index+1); len(v.pages[pageIndex]) == 0 {
		v.pages = slices.Delete(v.pages, pageIndex, pageIndex+1)
	}
}

func (v *inventory) move(moved *item, container uint64) {
	v.detach(moved.id, moved.container)
	moved.container = container
	v.attach(moved.id, container)
}

func (v *inventory) attach(id, container uint64) {
	if container != 0 {
		index, _ := slices.BinarySearchFunc(v.links, link{container, id}, compareLinks)
		v.links = insertCompactly(v.links, index, link{container, id})
	}
}

func (v *inventory) detach(id, container uint64) {
	if container != 0 {
		index, _ := slices.BinarySearchFunc(v.links, link{container, id}, compareLinks)
		v.links = slices.Delete(v.links, index, index+1)
	}
}

// getContents returns the links of the items that are directly in container.
func (v *inventory) getContents(container uint64) []link {
	v.unpack()
	start := sort.Search(len(v.links), func(index int) bool { return v.links[index].container >= container })
	end := start
	for end < len(v.links) && v.links[end].container == container {
		end++
	}
	return v.links[start:end]
}

// iterateAfter yields the items whose IDs are above afterID.
func (v *inventory) iterateAfter(afterID uint64) iter.Seq[*item] {
	return func(yield func(*item) bool) {
		if v.count == 0 {
			return
		}
		pageIndex, index := v.search(afterID)
		for ; pageIndex < len(v.pages); pageIndex, index = pageIndex+1, 0 {
			for page := v.pages[pageIndex]; index < len(page); index++ {
				if page[index].id > afterID && !yield(&page[index]) {
					return
				}
			}
		}
	}
}

// setLeaseEpoch marks the item id and everything in it. depth stops the descent in a corrupt history.
func (v *inventory) setLeaseEpoch(id, epoch uint64, depth int) {
	if found := v.find(id); found != nil && depth <= maxDepth {
		found.leaseEpoch = epoch
		for _, content := range v.getContents(id) {
			v.setLeaseEpoch(content.id, epoch, depth+1)
		}
	}
}

// isReachable reports whether a chain of at most maxDepth present items leads from id to the top level.
func (v *inventory) isReachable(id uint64) bool {
	for depth := 0; id != 0; depth++ {
		found := v.find(id)
		if found == nil || depth == maxDepth {
			return false
		}
		id = found.container
	}
	return true
}
