package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// fillMessage sets random fields of message by reflection, so that a field that is added to the API
// but not to the encoding fails the test.
func fillMessage(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case random.IntN(3) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range random.IntN(4) {
				list.Append(fillValue(random, field, list.NewElement()))
			}
		default:
			message.Set(field, fillValue(random, field, message.NewField(field)))
		}
	}
}

func fillValue(random *rand.Rand, field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	number := []uint64{random.Uint64N(70), random.Uint64(), math.MaxUint64 - random.Uint64N(4), 1 << 63, 5<<counterBits + random.Uint64N(3)}[random.IntN(5)]
	switch field.Kind() {
	case protoreflect.MessageKind:
		fillMessage(random, empty.Message())
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(true)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(int64(number))
	case protoreflect.StringKind:
		return protoreflect.ValueOf([]string{"loot", "custom"}[number%2])
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte([]string{"short", "012345\x7789abcdefg", "0123456789abcdef"}[number%3]))
	}
	return protoreflect.ValueOf(number)
}

func assertRoundTrip(t *testing.T, decoder *Decoder, record *meridianv1.TransactionRecord) {
	t.Helper()
	decoder.Reset()
	if decoded, err := decoder.Decode(Entry{GetPosition(record), AppendBody(nil, record)}); err != nil || !decoded.EqualVT(record) {
		t.Fatalf("decoded %v with error %v, expected %v", decoded, err, record)
	}
}

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var decoder Decoder
	for range 5000 {
		record := new(meridianv1.TransactionRecord)
		fillMessage(random, record.ProtoReflect())
		record.RestoreId = 0 // The feed sets it in the records that it sends. It is never stored.
		assertRoundTrip(t, &decoder, record)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	source := newGenerator(1, 10)
	for range 20 {
		f.Add(AppendBody(nil, source.makeIrregularRecord()))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if record, err := new(Decoder).Decode(Entry{Position{startTimestamp, 1}, body}); err == nil {
			assertRoundTrip(t, new(Decoder), record)
		}
	})
}

// FuzzReadPages reads pages whose checksums are right and whose content is arbitrary.
func FuzzReadPages(f *testing.F) {
	const pageCount = 4
	seed := tail{buffer: &pageBuffer{data: make([]byte, 16*pageBytes)}}
	seed.openPage.payload = seed.getEmptyPayload()
	for source := newGenerator(1, 10); seed.pageNumber < pageCount; {
		record := source.makeIrregularRecord()
		seed.appendFrame(GetPosition(record), 0, AppendBody(nil, record))
	}
	f.Add(seed.buffer.getPages(0, pageCount))
	f.Fuzz(func(t *testing.T, data []byte) {
		buffer := &pageBuffer{data: make([]byte, pageCount*pageBytes)}
		copy(buffer.data, data)
		for number := range uint64(pageCount) {
			sealBlock(buffer.getPages(number, number+1), number)
		}
		view := View{log: &Log{bufferPageCount: pageCount}, buffers: []*pageBuffer{buffer}, pageCount: pageCount}
		// Malformed pages may cause an error, but no panic and no record outside the range.
		_ = view.scanPages(0, new(int64(math.MaxInt64)), func(entry Entry) error {
			if entry.Timestamp <= 0 {
				t.Fatalf("the scan returned timestamp %d", entry.Timestamp)
			}
			return nil
		})
	})
}

// FuzzReadRun searches a run whose checksums are right and whose nodes and summary are arbitrary.
func FuzzReadRun(f *testing.F) {
	summary := (&runSummary{trees: [treeCount]tree{{maxKey: 9, endNode: 2, height: 1}}}).encode(0)
	f.Add([]byte{0, 0, 0, 0, 0, 0, 2, 0, 5, 2, 1, 2}, summary[:len(summary)-summaryLengthBytes], uint64(5))
	f.Fuzz(func(t *testing.T, nodes, summary []byte, key uint64) {
		data := make([]byte, 4*nodeBytes)
		copy(data, nodes)
		searched := newRun(0, vfs.NewMemFile(data), NewCache(nodeBytes))
		for number := range uint32(4) {
			sealBlock(data[number*nodeBytes:][:nodeBytes], searched.getNodeSeed(number))
		}
		summary = append(make([]byte, sealBytes), summary[min(sealBytes, len(summary)):]...)
		if sealBlock(summary, 0); searched.decode(summary, 0) != nil {
			return
		}
		for index := range indexCount {
			if visitedCount := 0; searched.mayContain(index, key, key) {
				_, _ = searched.visitPostings(index, posting{key, maxAddress}, key, func(recordAddress) bool {
					if visitedCount++; visitedCount > len(data) {
						t.Fatalf("the search of key %d does not end", key)
					}
					return true
				})
			}
		}
	})
}
