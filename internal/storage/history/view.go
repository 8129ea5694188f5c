package history

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// View reads the records that a log had when the view was made. It is safe for concurrent use. Damage
// fails only the read that finds it, and goes to Options.ReportDamage. An error that would recur stops the node.
type View struct {
	log     *Log
	version *version
	// postings has those of the version's last memtable.
	postings     postingLists
	buffers      []*pageBuffer
	pageCount    uint64
	openPage     page
	maxLateness  int64
	minTimestamp int64
	// minAddress is where the search of a request ID ends, because the lower addresses are known to lack it.
	minAddress recordAddress
	readOptions
}

// readOptions are the fields of a View that also apply to the predecessors of its log.
type readOptions struct {
	// waitsForArchive makes a read repeat while the archive is unavailable.
	waitsForArchive bool
	// treatsDamagedObjectAsCorrupt makes a read return platform.ErrCorrupt for errDamagedObject, without a wait.
	treatsDamagedObjectAsCorrupt bool
	// isMaintenance exempts reads of the archive from MaxArchiveReadCount, so that they take no turn of a query.
	isMaintenance bool
	// MaxRecordBytes, if it is not 0, is the size of a body above which a read returns ErrLargeRecord.
	MaxRecordBytes int
	// IsLocalOnly makes a read of a deleted segment return ErrArchiveReadNeeded, unless the deletion is concurrent.
	IsLocalOnly bool
	// deadline and partialDeadline are monotonic times, or 0. SetDeadline describes them.
	deadline, partialDeadline time.Duration
}

// ErrDeadlineExceeded reports a read after the time of View.SetDeadline. It does not stop the node.
var ErrDeadlineExceeded = errors.New("the query's deadline has passed")

// partialTimeDivisor leaves most of a query's time to the last read of a partial result, and to its transmission.
const partialTimeDivisor = 4

// SetDeadline makes reads of files and of the archive fail from the monotonic time deadline on. A listing or a scan that
// may be partial ends after 1/partialTimeDivisor of the time until then. No read of the view may be in progress.
func (v *View) SetDeadline(deadline time.Duration) {
	now := v.log.runtime.MonotonicTime()
	v.deadline, v.partialDeadline = deadline, now+(deadline-now)/partialTimeDivisor
}

// IsPartialResultDue reports whether work that can be continued should return what it has.
func (v *View) IsPartialResultDue() bool { return v.hasPassed(v.partialDeadline) }

func (v *View) hasPassed(deadline time.Duration) bool {
	return deadline != 0 && v.log.runtime.MonotonicTime() >= deadline
}

// ErrLargeRecord reports a record above View.MaxRecordBytes. It does not stop the node.
var ErrLargeRecord = errors.New("a record is larger than MaxRecordBytes")

// ErrArchiveReadNeeded reports a read that View.IsLocalOnly has prevented. It does not stop the node.
var ErrArchiveReadNeeded = fmt.Errorf("%w: the view has IsLocalOnly set", ErrArchiveUnavailable)

// NewView returns a view of the records appended so far. The caller closes it.
func (l *Log) NewView() *View {
	view := new(View)
	l.initializeView(view)
	return view
}

func (l *Log) initializeView(view *View) {
	view.log, view.postings, view.maxLateness = l, l.memtable.postings, l.maxLateness
	view.pageCount, view.openPage, view.minTimestamp = l.tail.pageNumber, l.tail.openPage, l.ancestry.minTimestamp
	l.mutex.Lock()
	l.viewCount.Add(1)
	view.version, view.buffers = l.version.acquire(), l.buffers
	l.mutex.Unlock()
}

// Close releases the view. It runs on any goroutine, once.
func (v *View) Close() {
	v.log.viewCount.Add(-1)
	v.log.releaseVersion(v.version)
}

// findOwnRequest is FindRequest without the predecessors.
func (v *View) findOwnRequest(actor uint64, requestID command.RequestID) ([]*meridianv1.TransactionRecord, error) {
	var candidates []recordAddress
	from := posting{makeRequestKey(actor, requestID[:]), maxAddress}
	err := v.visitKey(indexRequest, from, new(int64), func(address recordAddress) bool {
		if address >= v.minAddress {
			candidates = append(candidates, address)
		}
		return address > v.minAddress
	})
	if err != nil || len(candidates) == 0 {
		return nil, v.log.reportReadError(err)
	}
	reader := v.newPageReader(pageBytes)
	defer reader.release()
	var records []*meridianv1.TransactionRecord
	for _, address := range candidates {
		entry, err := reader.readRequestEntry(address)
		if err != nil {
			return nil, v.log.reportReadError(err)
		}
		record, err := reader.decodeEntry(entry)
		if err != nil {
			return nil, v.log.reportReadError(err)
		}
		if isRequest(record, actor, requestID) {
			records = append(records, record.CloneVT())
		}
	}
	return records, nil
}

// getPostings returns the postings that the view has of index in the memtable at position in its version.
func (v *View) getPostings(position int, index Index) []posting {
	if position == len(v.version.memtables)-1 {
		return v.postings[index]
	}
	return v.version.memtables[position].postings[index]
}

// getBucketCount returns the power of two that is about the number of records in a full memtable.
func (l *Log) getBucketCount() int { return 1 << bits.Len(uint(l.memtableCapacity-1)/4) }

// visitKey calls visit for the addresses up to from.address that index has for from.key, in descending
// order, until it returns false. It skips the memtables and runs that have no committed record at or
// after *minTimestamp, which visit may raise.
func (v *View) visitKey(index Index, from posting, minTimestamp *int64, visit func(recordAddress) bool) error {
	bucketCount := v.log.getBucketCount()
	for position, table := range slices.Backward(v.version.memtables) {
		if position < len(v.version.memtables)-1 && table.maxTimestamp < *minTimestamp {
			return nil
		}
		if !table.chains[index].visitKey(v.getPostings(position, index), from, bucketCount, visit) {
			return nil
		}
	}
	for position, searched := range slices.Backward(v.version.runs) {
		if searched.maxTimestamp < *minTimestamp || searched.endAddress <= v.minAddress {
			return nil
		}
		if searched == v.version.incompleteRun {
			if err := v.checkGap(index, from.key, *minTimestamp); err != nil {
				return err
			}
		}
		if !searched.mayContain(index, from.key, from.key) || v.version.getFirstAddress(position) > from.address {
			continue
		}
		if isExhausted, err := searched.visitPostings(index, from, from.key, visit); !isExhausted || err != nil {
			return err
		}
	}
	return v.visitArchivedKey(index, from, minTimestamp, visit)
}

// listLateAddresses returns, in ascending order, the addresses from first on of the late records with
// timestamps from minTimestamp to maxTimestamp.
func (v *View) listLateAddresses(first recordAddress, minTimestamp, maxTimestamp int64) ([]recordAddress, error) {
	var addresses []recordAddress
	addAddress := func(address recordAddress) bool {
		if address >= first {
			addresses = append(addresses, address)
		}
		return true
	}
	minKey, maxKey := uint64(max(minTimestamp, 0)), uint64(max(maxTimestamp, 0))
	for position := range v.version.memtables {
		for _, late := range v.getPostings(position, indexLate) {
			if minKey <= late.key && late.key <= maxKey {
				addAddress(late.address)
			}
		}
	}
	for _, searched := range v.version.runs {
		if searched.endAddress > first && searched.mayContain(indexLate, minKey, maxKey) {
			if _, err := searched.visitPostings(indexLate, posting{minKey, maxAddress}, maxKey, addAddress); err != nil {
				return nil, err
			}
		}
	}
	err := v.visitArchivedLateRecords(first, minKey, maxKey, addAddress)
	slices.Sort(addresses)
	return addresses, err
}
