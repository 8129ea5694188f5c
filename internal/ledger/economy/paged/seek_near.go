package paged

// SeekNear is Tree.Seek for a key that is likely to be at the cursor, at the next record, or on the same page.
func (c Cursor) SeekNear(key Key) (Cursor, *Slot) {
	b := c.getBlock()
	if key.isLess(b.lower) || c.page != nil && !key.isLess(c.page.upper) {
		return c.tree.Seek(key)
	}
	slots := c.tree.store.slots.Get(b.slots)
	if c.index < len(slots) && slots[c.index].Key.isLess(key) {
		c.index++
	}
	if c.index > 0 && !slots[c.index-1].Key.isLess(key) || c.index < len(slots) && slots[c.index].Key.isLess(key) {
		c.index = searchSlots(slots, key)
	}
	if c.tree.verifyPosition(slots, c.index, key); c.index == len(slots) {
		return c, nil
	}
	return c, &slots[c.index]
}
