package wire

import (
	"bytes"
	"testing"
)

func TestBufferOfALargeFrameIsNotKeptForTheNextBytes(t *testing.T) {
	connection := &bytes.Buffer{}
	stream := NewFramedStream(connection, MaxRequestBatchBytes)
	if err := stream.Send(make([]byte, 1<<20)); err != nil {
		t.Fatal(err)
	}
	connection.WriteByte(0)
	if frame, err := stream.Receive(); err != nil || len(frame) != 1<<20 {
		t.Fatalf("frame of %d bytes, error %v, expected 1 MiB", len(frame), err)
	}
	if _, err := stream.Receive(); err == nil || len(stream.input.Bytes)-stream.inputOffset != 1 || cap(stream.input.Bytes) > MaxIdleBufferBytes {
		t.Errorf("error %v with a buffer of %d bytes, expected EOF and the last byte in a small buffer", err, cap(stream.input.Bytes))
	}
}
