package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestSilentConnectionsDoNotKeepAPeerOut(t *testing.T) {
	const descriptorCount = 256
	setLimit := func(limit syscall.Rlimit) {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			t.Fatal(err)
		}
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	network := newTestNetwork(t)
	network.deadTimeout = time.Hour
	setLimit(syscall.Rlimit{Cur: descriptorCount, Max: limit.Max})
	defer setLimit(limit)
	receiver := network.startNode(1)
	var oldest net.Conn
	for range descriptorCount / 8 {
		silent, err := net.Dial("tcp", receiver.options.Address)
		if err != nil {
			t.Fatal(err)
		}
		defer silent.Close()
		if oldest == nil {
			oldest = silent
		}
	}
	_ = oldest.SetDeadline(time.Now().Add(testTimeout))
	if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read of the oldest silent connection: %v, expected EOF", err)
	}
	sendUntilReceived(t, network.startNode(2), receiver)
}
