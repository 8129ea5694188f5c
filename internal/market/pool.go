package market

const chunkLength = 1024

// array is a growable array in chunks, so that growth never copies more than one chunk. A pointer to
// an element is valid until the next grow.
type array[T any] struct {
	chunks [][]T
	length uint32
}

func (a *array[T]) at(index uint32) *T { return &a.chunks[index/chunkLength][index%chunkLength] }

// grow adds an element, whose value is unspecified, and returns its index.
func (a *array[T]) grow() uint32 {
	chunkIndex := int(a.length / chunkLength)
	if chunkIndex == len(a.chunks) {
		// The first chunk starts empty, because most books are small.
		a.chunks = append(a.chunks, make([]T, 0, min(chunkIndex, 1)*chunkLength))
	}
	if chunk := &a.chunks[chunkIndex]; int(a.length%chunkLength) == len(*chunk) {
		var zero T
		*chunk = append(*chunk, zero)
	}
	a.length++
	return a.length - 1
}

// noIndex is the nil reference of a pool.
const noIndex = 0

// pool allocates records that refer to each other by index, so that the garbage collector does not
// scan them. Indexes differ between replicas and must never influence a result.
type pool[T any] struct {
	array[T]
	free []uint32
}

// allocate returns the index of an unused record, whose value is unspecified.
func (p *pool[T]) allocate() uint32 {
	if last := len(p.free) - 1; last >= 0 {
		index := p.free[last]
		p.free = p.free[:last]
		return index
	}
	if p.length == noIndex {
		p.grow()
	}
	return p.grow()
}

func (p *pool[T]) release(index uint32) { p.free = append(p.free, index) }
