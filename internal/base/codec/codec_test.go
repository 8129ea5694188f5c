package codec

import (
	"bytes"
	"errors"
	"math"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(0), int64(0), false, []byte{})
	f.Add(uint64(128), int64(-1), true, []byte("ore"))
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), true, make([]byte, 200))
	f.Add(uint64(1)<<63, int64(math.MaxInt64), false, []byte{0xff})
	f.Fuzz(func(t *testing.T, unsigned uint64, signed int64, flag bool, data []byte) {
		encoded := AppendFixed64(AppendInt(AppendUint(nil, unsigned), signed), unsigned)
		encoded = AppendString(AppendBytes(AppendBool(encoded, flag), data), string(data))
		readsBack := func(reader *Reader) bool {
			matches := [...]bool{
				reader.Uint() == unsigned, reader.Int() == signed, reader.Fixed64() == unsigned, reader.Bool() == flag,
				bytes.Equal(reader.Bytes(), data), bytes.Equal(reader.Bytes(), data),
			}
			return matches == [...]bool{true, true, true, true, true, true}
		}
		if reader := NewReader(encoded); !readsBack(&reader) || reader.Err() != nil || len(reader.Rest()) != 0 {
			t.Fatalf("%x does not decode to %d, %d, %t and %x: error %v", encoded, unsigned, signed, flag, data, reader.Err())
		}
		for length := range encoded {
			reader := NewReader(encoded[:length])
			if readsBack(&reader); !errors.Is(reader.Err(), ErrMalformed) {
				t.Fatalf("the first %d bytes of %x: error %v, expected ErrMalformed", length, encoded, reader.Err())
			}
		}
	})
}

// FuzzReader applies arbitrary reads to arbitrary input. A failure must be permanent.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 5}, []byte{1, 2, 3})
	f.Add([]byte{0, 2}, bytes.Repeat([]byte{0xff}, 11))
	f.Add([]byte{5, 2}, AppendUint(nil, math.MaxUint64))
	f.Fuzz(func(t *testing.T, script, data []byte) {
		reader := NewReader(data)
		reads := []func() bool{
			func() bool { return reader.Uint() != 0 }, func() bool { return reader.Int() != 0 }, reader.Bool,
			func() bool { return reader.Fixed64() != 0 }, func() bool { return reader.Count() != 0 },
			func() bool { return len(reader.Bytes()) != 0 },
		}
		for _, selector := range script {
			hadFailed, previousLength := reader.Err() != nil, reader.Len()
			isNonzero := reads[int(selector)%len(reads)]()
			if hasFailed := reader.Err() != nil; hadFailed && !hasFailed || hasFailed && isNonzero || !hasFailed && reader.Len() >= previousLength {
				t.Fatalf("read %d of %x: failed before %t, error %v, nonzero result %t, %d bytes left", selector, data, hadFailed, reader.Err(), isNonzero, reader.Len())
			}
		}
	})
}

func TestAppendToAReadSliceLeavesTheInputUnchanged(t *testing.T) {
	reader := NewReader([]byte{1, 7, 8})
	extended := append(reader.Bytes(), 9)
	if next := reader.Byte(); next != 8 {
		t.Fatalf("next byte is %d after building %v, expected 8", next, extended)
	}
}
