package history

import "slices"

// A Cache holds at most 16 MiB of cachedRequest.
const (
	cachedRequestCount    = 256
	maxCachedRequestBytes = 64 << 10
)

// cachedRequest is a record that View.FindRequest has read from the archive. A leader looks a request up before it
// logs it, so the duplicate check on its apply queue finds the record here. The record at an address never changes.
type cachedRequest struct {
	logID   uint64
	address recordAddress
	entry   Entry
}

// readRequestEntry is readEntryAt for an address of indexRequest. Only a duplicate check uses a cachedRequest: a
// lookup must fail while the archive is unavailable, or it would log a request for which other replicas may have to wait.
func (r *pageReader) readRequestEntry(address recordAddress) (Entry, error) {
	log := r.view.log
	if address.getPageNumber() >= log.getFirstLocalPage() {
		return r.readEntryAt(address)
	}
	slot := &log.cache.requests[mixKey(mixKey(log.id)+uint64(address))>>32%cachedRequestCount]
	if cached := slot.Load(); r.view.waitsForArchive && cached != nil && cached.logID == log.id && cached.address == address {
		return cached.entry, nil
	}
	entry, err := r.readEntryAt(address)
	if err == nil && len(entry.Body) <= maxCachedRequestBytes {
		slot.Store(&cachedRequest{log.id, address, Entry{entry.Position, slices.Clone(entry.Body)}})
	}
	return entry, err
}
