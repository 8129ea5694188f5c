package economy

import (
	"bytes"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxReadPageBytes bounds the pages that one read keeps resident after it has loaded them. Each item that it names can load 260 KiB.
// It counts their stored size. It also decides the charges of verifiedPages, so a changed value needs a new entry version.
const maxReadPageBytes = 4 << 20

// readPages describes the pages that the present read has loaded since its start or its last eviction.
type readPages struct {
	// startBytes is the CountLoadedBytes of the page store at that time.
	startBytes int64
	// accounts holds the accounts that it has read since.
	accounts []*accountState
}

func (e *Economy) resetReadPages() {
	e.readPages = readPages{e.pages.CountLoadedBytes(), e.readPages.accounts[:0]}
}

// evictReadPages follows each operation of a read of a, and evicts the clean pages of the read's accounts once it has loaded
// maxReadPageBytes beyond the memory limit. That invalidates all cursors and attributes, so view gets copies of its own.
func (a account) evictReadPages(view *meridianv1.AccountView) {
	e, loaded := a.economy, &a.economy.readPages
	if count := len(loaded.accounts); count == 0 || loaded.accounts[count-1] != a.accountState {
		loaded.accounts = append(loaded.accounts, a.accountState)
	}
	if limitBytes := e.residency.limitBytes; limitBytes == 0 || e.pages.CountLoadedBytes()-loaded.startBytes <= maxReadPageBytes || e.getResidentBytes() <= limitBytes {
		return
	}
	for _, item := range view.Items {
		item.Attributes = bytes.Clone(item.Attributes)
	}
	for _, read := range loaded.accounts {
		// The first call clears the marks of recent use.
		e.pages.GetTree(&read.items).EvictPages()
		e.pages.GetTree(&read.items).EvictPages()
	}
	e.resetReadPages()
}
