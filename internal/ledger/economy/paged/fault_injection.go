package paged

// FlipVersionBit flips one bit in the first record of the last page, as faulty memory would. If isSealed, the record's own
// checks then match it, and only the page's checksum differs. It is for the simulator.
func (t Tree) FlipVersionBit(isSealed bool) {
	if slots := t.LastPage(); len(slots) > 0 {
		if slots[0].version ^= 1 << 20; isSealed {
			slots[0].seal(t.store.extensions.Get(t.tail.extensions), hashFields(t.tail.readFields(t.store, &slots[0])))
		}
	}
}
