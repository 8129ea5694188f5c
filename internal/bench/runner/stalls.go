package runner

// bitmap has one bit for each millisecond of a run.
type bitmap []uint64

// setRange sets the bits from first to last inclusive.
func (b *bitmap) setRange(first, last int) {
	*b = extend(*b, last/64+1)
	for word := first / 64; word <= last/64; word++ {
		low, high := max(first-word*64, 0), min(last-word*64, 63)
		(*b)[word] |= ^uint64(0) << low & (^uint64(0) >> (63 - high))
	}
}

func (b bitmap) isSet(index int) bool { return index/64 < len(b) && b[index/64]>>(index%64)&1 != 0 }

func (b *bitmap) merge(other bitmap) {
	*b = extend(*b, len(other))
	for index, word := range other {
		(*b)[index] |= word
	}
}

// shardActivity records, as the clients saw it, the milliseconds in which an action that needs the
// shard was waiting, and those in which one was acknowledged.
type shardActivity struct{ Waiting, Committed bitmap }

// findLongestStall returns the most consecutive milliseconds with a waiting action and no commit.
func (a *shardActivity) findLongestStall() (longest int) {
	length := 0
	for index := range 64 * len(a.Waiting) {
		if length++; !a.Waiting.isSet(index) || a.Committed.isSet(index) {
			length = 0
		}
		longest = max(longest, length)
	}
	return longest
}
