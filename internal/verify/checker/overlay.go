package checker

import "slices"

// overlay is an account's items as changed by the operations that an execution has run so far.
type overlay struct {
	account *account
	// written holds the changed items. One with quantity 0 has left the account.
	written map[uint64]item
	// added lists the items that were put in each container. Some may have left it again.
	added map[uint64][]uint64
}

func (o *overlay) reset(a *account) {
	const maxReusedLength = 256 // Clearing a map takes time in proportion to the most that it has held.
	o.account = a
	if o.written == nil || len(o.written) > maxReusedLength {
		o.written, o.added = map[uint64]item{}, map[uint64][]uint64{}
	}
	clear(o.written)
	clear(o.added)
}

func (o *overlay) get(id uint64) (found item, isPresent bool) {
	if written, isWritten := o.written[id]; isWritten {
		return written, written.quantity != 0
	}
	if stored := o.account.getItems().find(id); stored != nil {
		return *stored, true
	}
	return item{}, false
}

// getForUpdate is get with the version that the item has after the transaction, which grows only once.
func (o *overlay) getForUpdate(id uint64) (found item, isPresent bool) {
	found, isPresent = o.get(id)
	if _, isWritten := o.written[id]; !isWritten {
		found.version++
	}
	return found, isPresent
}

func (o *overlay) put(written item) {
	o.written[written.id] = written
	if written.container != 0 {
		o.added[written.container] = append(o.added[written.container], written.id)
	}
}

func (o *overlay) remove(id uint64) { o.written[id] = item{} }

// listContents returns the items that are directly in container.
func (o *overlay) listContents(container uint64) []uint64 {
	ids := slices.Clone(o.added[container])
	for _, content := range o.account.getItems().getContents(container) {
		ids = append(ids, content.id)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		written, isWritten := o.written[id]
		return isWritten && written.container != container
	})
}

// getDepth returns the depth of the item id, which is 0 for the top level, and whether it is ancestor
// or inside ancestor.
func (o *overlay) getDepth(id, ancestor uint64) (depth int, isInside bool) {
	for ; id != 0 && depth <= maxDepth; depth++ {
		isInside = isInside || id == ancestor
		found, _ := o.get(id)
		id = found.container
	}
	return depth, isInside
}

// getHeight returns the number of levels of the item id and its contents, up to limit.
func (o *overlay) getHeight(id uint64, limit int) int {
	height := 1
	if limit > 1 {
		for _, content := range o.listContents(id) {
			height = max(height, 1+o.getHeight(content, limit-1))
		}
	}
	return height
}
