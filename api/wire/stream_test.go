package wire

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"
)

func TestLargeFramesArriveWholeAcrossInterruptedReads(t *testing.T) {
	var sent, arrived bytes.Buffer
	var frames [][]byte
	for _, length := range []int{10, MaxRequestBatchBytes + 1, 0, 2 * MaxRequestBatchBytes, MaxRequestBatchBytes + 1, 10} {
		frame := make([]byte, length)
		rand.Read(frame)
		if err := NewFramedStream(&sent, 0).Send(frame); err != nil {
			t.Fatal(err)
		}
		frames = append(frames, frame)
	}
	stream := NewFramedStream(&arrived, MaxResponseBatchBytes)
	for index, expected := range frames {
		frame, err := stream.Receive()
		for errors.Is(err, io.EOF) && sent.Len() > 0 {
			arrived.Write(sent.Next(100_003))
			frame, err = stream.Receive()
		}
		if err != nil || !bytes.Equal(frame, expected) {
			t.Fatalf("frame %d: %d bytes and error %v, expected the %d bytes that were sent", index, len(frame), err, len(expected))
		}
	}
}
