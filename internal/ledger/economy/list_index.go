package economy

import "github.com/dovetailforge/meridian/internal/base/memory/hashtable"

// maxLinearSearchLength is the length up to which a listIndex searches its keys one by one.
const maxLinearSearchLength = 24

// rowKey is an account ID with an item ID, a claim key, a currency or 0.
type rowKey struct{ accountID, id uint64 }

// Hash implements hashtable.Key.
func (k rowKey) Hash() uint64 { return hashtable.HashPair(k.accountID, k.id) }

// listIndex finds the index of a key in a list that is built during one evaluation. Most lists have a
// few elements and never pay for a hash table; the largest have tens of thousands.
type listIndex struct {
	keys    []rowKey
	indexes map[rowKey]int32
}

func (x *listIndex) reset() { x.keys, x.indexes = truncate(x.keys), nil }

// add records that key is the next element of the list, and returns its index.
func (x *listIndex) add(key rowKey) int32 {
	x.keys = append(growByDoubling(x.keys), key)
	return int32(len(x.keys) - 1)
}

// find returns the index of key, or -1.
func (x *listIndex) find(key rowKey) int32 {
	if len(x.keys) > maxLinearSearchLength {
		return x.findHashed(key)
	}
	for index := range x.keys {
		if x.keys[index] == key {
			return int32(index)
		}
	}
	return -1
}

func (x *listIndex) findHashed(key rowKey) int32 {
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
