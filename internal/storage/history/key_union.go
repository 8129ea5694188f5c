package history

import (
	"cmp"
	"slices"
)

// unionBatchLength addresses of a key are read from an index at a time.
const unionBatchLength = 16

// preloadedKeyCount keys are searched in the archived runs at a time.
const preloadedKeyCount = 16

// keyAddress is a posting that visitKeys has read. isLastRead is true if its key may have lower addresses that are unread.
type keyAddress struct {
	posting
	isLastRead bool
}

func compareKeyAddresses(left, right keyAddress) int { return cmp.Compare(left.address, right.address) }

// visitKeys is visitKey for the addresses up to bound that have any of keys. It visits each once.
func (v *View) visitKeys(index Index, keys []uint64, bound recordAddress, minTimestamp *int64, visit func(recordAddress) bool) error {
	var pending []keyAddress
	readBatch := func(from posting, add func(keyAddress)) error {
		count := 0
		return v.visitKey(index, from, minTimestamp, func(address recordAddress) bool {
			count++
			add(keyAddress{posting{from.key, address}, count == unionBatchLength})
			return count < unionBatchLength
		})
	}
	for position, key := range keys {
		if position%preloadedKeyCount == 0 {
			if err := v.preloadArchivedKeys(index, keys[position:min(len(keys), position+preloadedKeyCount)], bound, *minTimestamp); err != nil {
				return err
			}
		}
		if err := readBatch(posting{key, bound}, func(added keyAddress) { pending = append(pending, added) }); err != nil {
			return err
		}
	}
	slices.SortFunc(pending, compareKeyAddresses)
	insertAddress := func(added keyAddress) {
		position, _ := slices.BinarySearchFunc(pending, added, compareKeyAddresses)
		pending = slices.Insert(pending, position, added)
	}
	for previous := maxAddress; len(pending) > 0; {
		next := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; next.address != previous && !visit(next.address) {
			return nil
		}
		if previous = next.address; next.isLastRead && next.address > 0 {
			if err := readBatch(posting{next.key, next.address - 1}, insertAddress); err != nil {
				return err
			}
		}
	}
	return nil
}
