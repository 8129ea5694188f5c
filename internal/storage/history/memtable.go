package history

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// memtable indexes the most recent records, until it is frozen and written as a run.
//
// Adding a posting only appends it to a list. The hash chains that find a key are built by the first
// lookup that needs them, so they cost nothing on the apply queue, and nothing at all on a follower,
// which looks up only request IDs.
type memtable struct {
	// postings belongs to the apply queue until the memtable is frozen. A view has its own copy of the slices.
	postings     postingLists
	postingCount int
	// lastPostings repeats the end of each list, which is seldom in the CPU's cache.
	lastPostings [indexCount]posting
	chains       [indexCount]hashChains
	// endAddress and maxTimestamp are those of the log when the memtable was frozen.
	endAddress   recordAddress
	maxTimestamp int64
	// referenceCount counts the versions that list the memtable.
	referenceCount atomic.Int32
}

// postingLists holds the postings of each index in address order.
type postingLists [indexCount][]posting

// addPosting drops a repetition of the previous posting. Lookups and runs skip the other repetitions.
func (m *memtable) addPosting(index Index, key uint64, address recordAddress) {
	if added := (posting{key, address}); m.lastPostings[index] != added || len(m.postings[index]) == 0 {
		m.postings[index], m.lastPostings[index] = append(m.postings[index], added), added
		m.postingCount++
	}
}

// newMemtableLike returns an empty memtable with room for a little more than full has, so that the apply
// queue does not copy its lists as they grow.
func newMemtableLike(full *memtable) *memtable {
	created := new(memtable)
	for index, postings := range full.postings {
		created.postings[index] = make([]posting, 0, len(postings)*9/8)
	}
	return created
}

// reset empties the memtable and keeps the memory that it used.
func (m *memtable) reset() {
	m.postingCount = 0
	for index := range indexCount {
		if length := len(m.postings[index]); length < cap(m.postings[index])/4 {
			m.postings[index], m.chains[index].links = make([]posting, 0, 2*length), nil
		}
		m.postings[index] = m.postings[index][:0]
		clear(m.chains[index].heads)
		m.chains[index].links = m.chains[index].links[:0]
	}
}

// hashChains links the postings of one list whose keys have the same hash, newest first. A link is the
// index of a posting plus 1, or 0 at the end of a chain.
type hashChains struct {
	mutex sync.Mutex
	heads []uint32
	// links is only appended to, so a reader follows a copy of the slice without the mutex.
	links []uint32
}

// findChain links the postings that are not linked yet, and returns the chain of key. bucketCount is
// a power of two, and is the same in every call.
func (h *hashChains) findChain(postings []posting, key uint64, bucketCount int) (head uint32, links []uint32) {
	shift := 64 - bits.TrailingZeros(uint(bucketCount))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.heads == nil {
		h.heads = make([]uint32, bucketCount)
	}
	heads, links := h.heads, h.links
	for index := len(links); index < len(postings); index++ {
		bucket := &heads[mixKey(postings[index].key)>>shift]
		links = append(links, *bucket)
		*bucket = uint32(index + 1)
	}
	h.links = links
	return heads[mixKey(key)>>shift], links
}

// mixKey hashes key. The multiplier is not that of command.AccountSlot, whose top bits are nearly
// the same for all accounts of a shard.
func mixKey(key uint64) uint64 {
	key *= 0xD6E8FEB86659FD93
	return (key ^ key>>32) * 0xD6E8FEB86659FD93
}

// visitKey calls visit for the distinct addresses up to from.address that postings has for from.key, in
// descending order. It returns false if visit did.
func (h *hashChains) visitKey(postings []posting, from posting, bucketCount int, visit func(recordAddress) bool) bool {
	if len(postings) == 0 {
		return true
	}
	bound := from.address + 1
	link, links := h.findChain(postings, from.key, bucketCount)
	for ; link != 0; link = links[link-1] {
		// A later view may have linked postings that this one does not have.
		if int(link) > len(postings) {
			continue
		}
		if found := postings[link-1]; found.key == from.key && found.address < bound {
			if bound = found.address; !visit(found.address) {
				return false
			}
		}
	}
	return true
}

// postingSorter holds the scratch memory of a radix sort.
type postingSorter struct{ source, target []posting }

const radixBits = 11

// sortPostings returns a copy of postings, which are in address order, in the order of a run. The result
// is valid until the next call. It skips the bits in which all keys agree.
func (s *postingSorter) sortPostings(postings []posting) []posting {
	if cap(s.source) < len(postings) {
		// The slack keeps a slightly longer list from causing another allocation.
		s.source, s.target = make([]posting, len(postings)*9/8), make([]posting, len(postings)*9/8)
	}
	s.source, s.target = s.source[:len(postings)], s.target[:len(postings)]
	var differingBits uint64
	for index, current := range postings {
		s.source[len(postings)-1-index] = current
		differingBits |= current.key ^ postings[0].key
	}
	for differingBits != 0 {
		shift := uint(bits.TrailingZeros64(differingBits))
		distributePostings(s.source, s.target, shift)
		s.source, s.target = s.target, s.source
		differingBits &^= (1<<radixBits - 1) << shift
	}
	return s.source
}

// distributePostings copies source to target in stable order of the radixBits of the key above shift.
func distributePostings(source, target []posting, shift uint) {
	var starts [1 << radixBits]uint32
	for _, current := range source {
		starts[current.key>>shift%(1<<radixBits)]++
	}
	var total uint32
	for digit, count := range starts {
		starts[digit] = total
		total += count
	}
	for _, current := range source {
		start := &starts[current.key>>shift%(1<<radixBits)]
		target[*start] = current
		*start++
	}
}
