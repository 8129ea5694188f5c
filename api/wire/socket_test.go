package wire

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connectSockets(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialed, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return WrapSocket(dialed), WrapSocket(accepted)
}

func TestWrappedSocketCarriesMoreThanItsBuffers(t *testing.T) {
	sender, receiver := connectSockets(t)
	sent, writeErrors := make([]byte, 32<<20), make(chan error, 1)
	_, _ = rand.Read(sent)
	go func() {
		_, err := sender.Write(sent)
		writeErrors <- errors.Join(err, sender.Close())
	}()
	received, err := io.ReadAll(receiver)
	if err = errors.Join(err, <-writeErrors); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("received %d bytes, %v, expected the %d that were sent", len(received), err, len(sent))
	}
}

func TestWrappedSocketHonorsDeadlineAndClose(t *testing.T) {
	first, second := connectSockets(t)
	_ = first.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := first.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read past the deadline: %v, expected ErrDeadlineExceeded", err)
	}
	time.AfterFunc(time.Millisecond, func() { _ = second.Close() })
	if _, err := second.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read during Close: %v, expected ErrClosed", err)
	}
}
