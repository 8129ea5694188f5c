package query

import (
	"slices"
	"sort"
	"sync"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// minCachedItemCount is the size of an import from which reading its record costs more than the rest of a query.
	minCachedItemCount = 256
	// maxCachedImportCount covers 25 million items in the importer's parts, in under a megabyte.
	maxCachedImportCount = 4096
)

// ImportCache holds the large imports of one history without their lists of items, so that the lookup of an item does not
// read and decode thousands of others. An import never changes. The zero value is ready, and is safe for concurrent use.
type ImportCache struct {
	mutex sync.Mutex
	// imports is in the order of the item IDs.
	imports []itemImport
}

type itemImport struct {
	firstItemID, itemCount uint64
	// entry is the record after trimToItem, which is the same for all its items.
	entry history.Entry
}

// findIndex returns the index of the import of itemID, or else that at which it belongs.
func (c *ImportCache) findIndex(itemID uint64) (index int, found bool) {
	index = sort.Search(len(c.imports), func(index int) bool { return c.imports[index].firstItemID+c.imports[index].itemCount > itemID })
	return index, index < len(c.imports) && c.imports[index].firstItemID <= itemID
}

func (c *ImportCache) find(itemID uint64) (cached itemImport, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, found := c.findIndex(itemID)
	if found {
		cached = c.imports[index]
	}
	return cached, found
}

func (c *ImportCache) add(added itemImport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.imports) == maxCachedImportCount {
		c.imports = nil
	}
	if index, found := c.findIndex(added.firstItemID); !found {
		c.imports = slices.Insert(c.imports, index, added)
	}
}

// findImport returns the trimmed import that created itemID, or one whose entry has no body.
func (s *Source) findImport(itemID uint64) (itemImport, error) {
	// Another query may have cached an import that is later than s.History.
	if cached, isCached := s.Imports.find(itemID); isCached && cached.entry.Timestamp <= s.ClosedTimestamp {
		return cached, nil
	}
	var found itemImport
	listing, err := s.History.List(history.Selection{
		Index: history.IndexImport, Key: history.GetImportKey(itemID), Before: history.MaxPosition, Limit: 1,
		Accept: func(record *meridianv1.TransactionRecord) bool {
			for _, candidate := range record.Effects {
				if itemCount := uint64(len(candidate.Items.GetTypes())); itemID-candidate.ItemId < itemCount {
					found.firstItemID, found.itemCount = candidate.ItemId, itemCount
				}
			}
			return trimToItem(record, itemID)
		},
	})
	if err != nil || len(listing.Entries) == 0 {
		return itemImport{}, err
	}
	if found.entry = listing.Entries[0]; found.itemCount >= minCachedItemCount {
		s.Imports.add(found)
	}
	return found, nil
}
