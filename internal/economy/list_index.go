package economy

// maxLinearSearchLength is the length up to which a listIndex searches its keys one by one.
const maxLinearSearchLength = 24

// listKey is an account ID with an item ID, a currency or 0.
type listKey struct{ accountID, id uint64 }

// listIndex finds the index of a key in a list that is built during one evaluation. Most lists have a
// few elements and never pay for a hash table; the largest have tens of thousands.
type listIndex struct {
	keys    []listKey
	indexes map[listKey]int32
}

func (x *listIndex) reset() { x.keys, x.indexes = truncate(x.keys), nil }

// add records that key is the next element of the list, and returns its index.
func (x *listIndex) add(key listKey) int32 {
	x.keys = append(x.keys, key)
	return int32(len(x.keys) - 1)
}

// find returns the index of key, or -1.
func (x *listIndex) find(key listKey) int32 {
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

func (x *listIndex) findHashed(key listKey) int32 {
	if x.indexes == nil {
		x.indexes = make(map[listKey]int32, 2*len(x.keys))
	}
	for index := len(x.indexes); index < len(x.keys); index++ {
		x.indexes[x.keys[index]] = int32(index)
	}
	if index, found := x.indexes[key]; found {
		return index
	}
	return -1
}
