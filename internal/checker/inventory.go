package checker

import (
	"iter"
	"slices"
	"sort"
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
}

// inventory holds the items of an account in ID order, in pages, none of which is empty.
type inventory struct {
	pages [][]item
	count int
	// contents lists the items that are directly in each container.
	contents map[uint64][]uint64
}

// search returns the position of the first item whose ID is at least id, or the end of the last page.
func (v *inventory) search(id uint64) (pageIndex, index int) {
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
	v.attach(added.id, added.container)
	if v.count++; v.count == 1 {
		v.pages = [][]item{{added}}
		return
	}
	pageIndex, index := v.search(added.id)
	page := slices.Insert(v.pages[pageIndex], index, added)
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
	if container == 0 {
		return
	}
	if v.contents == nil {
		v.contents = map[uint64][]uint64{}
	}
	v.contents[container] = append(v.contents[container], id)
}

func (v *inventory) detach(id, container uint64) {
	if container == 0 {
		return
	}
	siblings := v.contents[container]
	if len(siblings) == 1 {
		delete(v.contents, container)
		return
	}
	siblings[slices.Index(siblings, id)] = siblings[len(siblings)-1]
	v.contents[container] = siblings[:len(siblings)-1]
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
		for _, content := range v.contents[id] {
			v.setLeaseEpoch(content, epoch, depth+1)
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
