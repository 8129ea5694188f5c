package relay

const (
	// windowNumberCount exceeds the messages that a source relays to one destination in a second.
	windowNumberCount = 4096
	// maxSeriesDistance separates the random series of numbers that two processes use.
	maxSeriesDistance = 1 << 32
)

// isSameSeries reports whether one process generated both numbers.
func isSameSeries(a, b uint64) bool { return a-b < maxSeriesDistance || b-a < maxSeriesDistance }

// duplicateFilter remembers the latest message numbers of a source's last two processes.
type duplicateFilter struct{ current, previous *numberWindow }

type numberWindow struct {
	highest uint64
	seen    [windowNumberCount / 64]uint64
}

// admit records number and reports whether it is new. A number below the window counts as a duplicate.
func (f *duplicateFilter) admit(number uint64) bool {
	if !f.current.hasSeries(number) {
		if f.current, f.previous = f.previous, f.current; !f.current.hasSeries(number) {
			f.current = &numberWindow{highest: number}
		}
	}
	return f.current.admit(number)
}

func (w *numberWindow) hasSeries(number uint64) bool {
	return w != nil && isSameSeries(w.highest, number)
}

func (w *numberWindow) admit(number uint64) bool {
	if number+windowNumberCount <= w.highest {
		return false
	}
	if number >= w.highest+windowNumberCount {
		*w = numberWindow{highest: number}
	}
	for w.highest < number {
		w.highest++
		w.seen[w.highest%windowNumberCount/64] &^= 1 << (w.highest % 64)
	}
	word, bit := &w.seen[number%windowNumberCount/64], uint64(1)<<(number%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}
