package paged

// FlipVersionBit flips one bit in the first record of the last page, as faulty memory would. It is for the simulator.
func (t Tree) FlipVersionBit() {
	if slots := t.LastPage(); len(slots) > 0 {
		slots[0].version ^= 1 << 20
	}
}
