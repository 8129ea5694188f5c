package bot

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"time"

	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// Outcome is how a call ended.
type Outcome uint8

const (
	// Succeeded is a committed action or an answered read.
	Succeeded Outcome = iota
	// Rejected is a final error.
	Rejected
	// Unanswered is a call that had no final reply within the retry timeout.
	Unanswered
	// Refused is a call that was due but never sent.
	Refused
)

// SampleBytes is the size of an encoded Sample.
const SampleBytes = 32

const (
	outcomeMask    = 3
	matchedFlag    = 4
	overloadedFlag = 8
)

// Sample is the timing of one call. Bots know nothing of shards, so they log what each call touched,
// and the benchmark derives its figures from that. A sample file lasts for one run of one binary, and
// so has no version.
type Sample struct {
	Kind    workload.Kind
	Outcome Outcome
	// Matched is set for an order that had a fill.
	Matched bool
	// IsOverloaded is set for an Unanswered call whose last response was code 201.
	IsOverloaded bool
	// ItemCount is the number of checked-out items that an inventory read found.
	ItemCount uint16
	// IntendedTime is the call's tick in Unix nanoseconds. Latency runs from there to the final reply.
	IntendedTime int64
	Latency      time.Duration
	// Actor, OtherAccount and Commodity are what the call touched, or 0.
	Actor, OtherAccount uint64
	Commodity           uint32
	// Location is the index of the instance that made the call.
	Location int
}

// EndTime returns the time of the final reply in Unix nanoseconds.
func (s *Sample) EndTime() int64 { return s.IntendedTime + int64(s.Latency) }

// Encode stores the sample in buffer. The first byte is never 0.
func (s *Sample) Encode(buffer *[SampleBytes]byte) {
	buffer[0], buffer[1] = byte(s.Kind), byte(s.Outcome)
	if s.Matched {
		buffer[1] |= matchedFlag
	}
	if s.IsOverloaded {
		buffer[1] |= overloadedFlag
	}
	binary.LittleEndian.PutUint16(buffer[2:], s.ItemCount)
	binary.LittleEndian.PutUint32(buffer[4:], uint32(min(max(s.Latency.Microseconds(), 0), math.MaxUint32)))
	binary.LittleEndian.PutUint64(buffer[8:], uint64(s.IntendedTime))
	binary.LittleEndian.PutUint32(buffer[16:], uint32(s.Actor))
	binary.LittleEndian.PutUint32(buffer[20:], uint32(s.OtherAccount))
	binary.LittleEndian.PutUint32(buffer[24:], s.Commodity)
	binary.LittleEndian.PutUint32(buffer[28:], uint32(s.Location))
}

func (s *Sample) decode(buffer *[SampleBytes]byte) {
	s.Kind, s.Outcome = workload.Kind(buffer[0]), Outcome(buffer[1]&outcomeMask)
	s.Matched, s.IsOverloaded = buffer[1]&matchedFlag != 0, buffer[1]&overloadedFlag != 0
	s.ItemCount = binary.LittleEndian.Uint16(buffer[2:])
	s.Latency = time.Duration(binary.LittleEndian.Uint32(buffer[4:])) * time.Microsecond
	s.IntendedTime = int64(binary.LittleEndian.Uint64(buffer[8:]))
	s.Actor = uint64(binary.LittleEndian.Uint32(buffer[16:]))
	s.OtherAccount = uint64(binary.LittleEndian.Uint32(buffer[20:]))
	s.Commodity = binary.LittleEndian.Uint32(buffer[24:])
	s.Location = int(binary.LittleEndian.Uint32(buffer[28:]))
}

// ReadSamples calls visit for each sample of the file path from offset on, in the order in which the
// calls ended, and returns the offset after the last one. The file may still be growing.
func ReadSamples(path string, offset int64, visit func(*Sample)) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return offset, err
	}
	defer file.Close()
	buffer := make([]byte, 4096*SampleBytes)
	var sample Sample
	for {
		length, err := file.ReadAt(buffer, offset)
		for rest := buffer[:length]; len(rest) >= SampleBytes; rest = rest[SampleBytes:] {
			if rest[0] == 0 {
				return offset, nil
			}
			sample.decode((*[SampleBytes]byte)(rest))
			visit(&sample)
			offset += SampleBytes
		}
		if errors.Is(err, io.EOF) {
			return offset, nil
		} else if err != nil {
			return offset, err
		}
	}
}
