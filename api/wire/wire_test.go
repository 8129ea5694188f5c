package wire

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/encoding/protowire"
)

type splitConnection struct {
	io.Reader
	io.Writer
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	for name, wrapReader := range map[string]func(io.Reader) io.Reader{"one byte": iotest.OneByteReader, "half": iotest.HalfReader, "early EOF": iotest.DataErrReader} {
		var buffer bytes.Buffer
		stream := NewFramedStream(splitConnection{wrapReader(&buffer), &buffer}, 1<<20)
		sizes := []int{0, 1, 1019, 1024, 5, MaxIdleBufferBytes + 1, 0, 3000}
		for index, size := range sizes {
			if err := stream.Send(bytes.Repeat([]byte{byte(index)}, size)); err != nil {
				t.Fatal(err)
			}
		}
		for index, size := range sizes {
			if frame, err := stream.Receive(); err != nil || !bytes.Equal(frame, bytes.Repeat([]byte{byte(index)}, size)) {
				t.Fatalf("%s: frame %d has %d bytes, %v, expected %d", name, index, len(frame), err, size)
			}
		}
		if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
			t.Errorf("%s: %v after the last frame, expected EOF", name, err)
		}
	}
}

func FuzzFramedStream(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 7, 0, 0, 0, 0})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		var output bytes.Buffer
		stream := NewFramedStream(splitConnection{bytes.NewReader(input), &output}, 64)
		for frame, err := stream.Receive(); err == nil; frame, err = stream.Receive() {
			if len(frame) > 64 || stream.Send(frame) != nil {
				t.Fatalf("frame of %d bytes, limit 64", len(frame))
			}
		}
		if !bytes.HasPrefix(input, output.Bytes()) {
			t.Fatalf("frames %x are not a prefix of the input %x", output.Bytes(), input)
		}
	})
}

func FuzzScanner(f *testing.F) {
	f.Add(AppendElement(AppendVarintField(nil, 300, 1<<40), []byte("body"), []byte("suffix")))
	f.Add([]byte{0x0d, 1, 2, 3, 4, 0x0a, 9})
	f.Fuzz(func(t *testing.T, input []byte) {
		for fields := (Scanner{Remaining: input}); len(input) > 0; {
			number, _, length := protowire.ConsumeField(input)
			if isValid := fields.Scan(); isValid != (length >= 0) || isValid == fields.Malformed {
				t.Fatalf("Scan of %x returned %v, expected a field length of %d", input, isValid, length)
			}
			if length < 0 {
				return
			}
			if input = input[length:]; fields.Number != number || len(fields.Remaining) != len(input) {
				t.Fatalf("field %d before %d bytes, expected %d before %d", fields.Number, len(fields.Remaining), number, len(input))
			}
		}
	})
}
