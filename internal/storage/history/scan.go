package history

import "math"

// findOwnScanLimit is FindScanLimit without the predecessors.
func (v *View) findOwnScanLimit(after int64, sizeBytes int) (int64, error) {
	number, err := v.findPageAfter(after)
	if number += uint64(sizeBytes / pageBytes); err != nil || number >= v.pageCount {
		return math.MaxInt64, v.log.reportReadError(err)
	}
	reader := v.newPageReader(pageBytes)
	defer reader.release()
	maxTimestamp, err := reader.readMaxTimestamp(number)
	return maxTimestamp, v.log.reportReadError(err)
}

// scanOwnRecords is ScanUntil without the predecessors.
func (v *View) scanOwnRecords(after int64, through *int64, visit func(Entry) error) error {
	if after >= *through || v.minTimestamp > *through {
		return nil
	}
	return v.log.reportReadError(v.scanPages(after, through, visit))
}

func (v *View) scanPages(after int64, through *int64, visit func(Entry) error) error {
	first, err := v.findPageAfter(after)
	if err != nil {
		return err
	}
	readBytes := 4 * ioChunkBytes
	if first < v.log.getFirstLocalPage() {
		readBytes = archiveScanBytes
	}
	reader := v.newPageReader(readBytes)
	defer reader.release()
	isInRange := func(_ recordAddress, stored *frame) bool {
		return stored.flags&rejectionFlag == 0 && after < stored.Timestamp && stored.Timestamp <= *through
	}
	end := v.pageCount + 1
	for number := first; number < end; number++ {
		current, err := reader.readPage(number)
		if err == nil && current.minTimestamp <= *through {
			err = reader.visitEntries(number, current, isInRange, func(_ recordAddress, entry Entry) error { return visit(entry) })
		}
		if err != nil {
			return err
		}
		if current.maxTimestamp > *through {
			end = min(end, number+lateWindowPages)
		}
	}
	if end > v.pageCount {
		return nil
	}
	return v.scanLateRecords(makeAddress(end, 0), after, through, visit)
}

func (v *View) scanLateRecords(first recordAddress, after int64, through *int64, visit func(Entry) error) error {
	addresses, err := v.listLateAddresses(first, after+1, *through)
	if err != nil {
		return err
	}
	reader := v.newPageReader(pageBytes)
	defer reader.release()
	for _, address := range addresses {
		entry, err := reader.readEntryAt(address)
		if err == nil && entry.Timestamp <= *through {
			err = visit(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findAddressBound returns an address that is not below that of any committed record up to timestamp.
func (v *View) findAddressBound(timestamp int64) (recordAddress, error) {
	if timestamp >= v.openPage.maxTimestamp {
		return maxAddress, nil
	}
	number, err := v.findPageAfterWithin(timestamp, samplePageCount)
	if err != nil {
		return 0, err
	}
	bound := makeAddress(number+lateWindowPages, 0)
	// A record beyond bound follows one after timestamp, so it is at most maxLateness before timestamp.
	late, err := v.listLateAddresses(bound, max(timestamp, 0)-v.maxLateness, timestamp)
	if len(late) > 0 {
		bound = late[len(late)-1]
	}
	return bound, err
}
