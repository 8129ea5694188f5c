package history

import (
	"math/bits"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

// requestWindowCount is the number of a delta's request keys that enter recentRequests together.
const requestWindowCount = 32

// deltaRecorder encodes the appended records with their postings, so that another replica can append them
// without encoding or decoding a body.
type deltaRecorder struct {
	isRecording bool
	encoded     []byte
	previous    deltaContext
	// lengths are those of the posting lists of memtable after the previous record.
	memtable *memtable
	lengths  [indexLate]int
}

// deltaContext holds the latest position and keys of a delta. The next ones are encoded as differences.
type deltaContext struct {
	timestamp int64
	keys      [indexLate]uint64
}

// ResetDelta forgets the recorded appends, and starts or stops recording.
func (l *Log) ResetDelta(isRecording bool) {
	l.delta = deltaRecorder{isRecording: isRecording, encoded: l.delta.encoded[:0], memtable: l.memtable}
	for index := range indexLate {
		l.delta.lengths[index] = len(l.memtable.postings[index])
	}
}

// Delta returns the records that were appended since ResetDelta, for ApplyDelta.
func (l *Log) Delta() []byte { return l.delta.encoded }

// recordFrame records a record whose postings, other than a late one, are the last in source.
func (r *deltaRecorder) recordFrame(position Position, flags uint64, body []byte, source *memtable) {
	encoded := codec.AppendUint(codec.AppendInt(r.encoded, position.Timestamp-r.previous.timestamp), position.TransactionID)
	encoded, r.previous.timestamp = codec.AppendBytes(codec.AppendUint(encoded, flags), body), position.Timestamp
	maskOffset := len(encoded)
	encoded = append(encoded, 0)
	if source != r.memtable {
		r.memtable, r.lengths = source, [indexLate]int{}
	}
	for index := range indexLate {
		postings := source.postings[index][r.lengths[index]:]
		if len(postings) == 0 {
			continue
		}
		r.lengths[index] += len(postings)
		encoded[maskOffset] |= 1 << index
		encoded = codec.AppendUint(encoded, uint64(len(postings)))
		for _, added := range postings {
			encoded, r.previous.keys[index] = codec.AppendUint(encoded, added.key^r.previous.keys[index]), added.key
		}
	}
	r.encoded = encoded
}

// ApplyDelta appends the records of another replica's Delta. After an error the log is unusable.
func (l *Log) ApplyDelta(delta []byte) error {
	var previous deltaContext
	reader, requestKeys := codec.NewReader(delta), make([]uint64, 0, requestWindowCount)
	for reader.Len() > 0 {
		previous.timestamp += reader.Int()
		position, flags := Position{previous.timestamp, reader.Uint()}, reader.Uint()
		address, isLate := l.tail.appendFrame(position, flags, reader.Bytes())
		for mask := reader.Byte() % (1 << indexLate); mask != 0; mask &= mask - 1 {
			index := Index(bits.TrailingZeros8(mask))
			for range reader.Count() {
				previous.keys[index] ^= reader.Uint()
				l.memtable.addPosting(index, previous.keys[index], address)
				if index == indexRequest {
					requestKeys = append(requestKeys, previous.keys[index])
				}
			}
		}
		if isLate = isLate && flags&rejectionFlag == 0; isLate {
			l.memtable.addPosting(indexLate, uint64(position.Timestamp), address)
		}
		if l.finishAppend(position.Timestamp, isLate); len(requestKeys) >= requestWindowCount || reader.Len() == 0 {
			l.addRequestKeys(requestKeys)
			requestKeys = requestKeys[:0]
		}
	}
	return reader.Err()
}

func (l *Log) addRequestKeys(keys []uint64) {
	for _, key := range keys {
		word, _ := l.recentRequests.generations[0].keys.locateKey(key)
		cpucache.Prefetch(&word[0])
	}
	for _, key := range keys {
		l.recentRequests.addKey(key)
	}
}
