package economy

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
)

// maxLinearSearchLength is the length up to which a listIndex searches its keys one by one.
const maxLinearSearchLength = 24

// rowKey is an account ID with an item ID, a claim key, a currency or 0.
type rowKey struct{ accountID, id uint64 }

// Hash implements hashtable.Key.
func (k rowKey) Hash() uint64 { return hashtable.HashPair(k.accountID, k.id) }

// listIndex finds the index of a key in a list that is built during one evaluation. Most lists have a
// few elements and never pay for a hash table; the largest have tens of thousands.
type listIndex struct {
	// usedBuckets has the bit of the bucket of each key, and lastIndexes the low byte of the last index in each such bucket.
	// They answer most searches without a loop, whose end would be mispredicted.
	usedBuckets uint64
	keys        []rowKey
	indexes     map[rowKey]int32
	lastIndexes [64]uint8
}

func (k rowKey) getBucket() uint64 { return (k.accountID + k.id) % 64 }

func (x *listIndex) reset() {
	if len(x.keys) > maxLinearSearchLength {
		x.keys, x.indexes = truncate(x.keys), nil
	}
	x.keys, x.usedBuckets = x.keys[:0], 0
}

// add records that key is the next element of the list, and returns its index.
func (x *listIndex) add(key rowKey) int32 {
	index := len(x.keys)
	x.usedBuckets, x.lastIndexes[key.getBucket()] = x.usedBuckets|1<<key.getBucket(), uint8(index)
	x.keys = append(x.keys, key)
	return int32(index)
}

// find returns the index of key, or -1.
func (x *listIndex) find(key rowKey) int32 {
	if x.usedBuckets&(1<<key.getBucket()) == 0 {
		return -1
	}
	if index := x.lastIndexes[key.getBucket()]; x.keys[index] == key {
		return int32(index)
	}
	return x.search(key)
}

func (x *listIndex) search(key rowKey) int32 {
	if len(x.keys) <= maxLinearSearchLength {
		return int32(slices.Index(x.keys, key))
	}
	if x.indexes == nil {
		x.indexes = make(map[rowKey]int32, 2*len(x.keys))
	}
	for index := len(x.indexes); index < len(x.keys); index++ {
		x.indexes[x.keys[index]] = int32(index)
	}
	if index, found := x.indexes[key]; found {
		return index
	}
	return -1
}
