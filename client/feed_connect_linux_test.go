package client

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// listenWithFullBacklog returns an address at which Linux drops each SYN, as a machine without power does.
func listenWithFullBacklog(t *testing.T, address *net.TCPAddr) string {
	t.Helper()
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	raw, err := listener.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	if controlError := raw.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), 0) }); controlError != nil || err != nil {
		t.Fatalf("set the backlog to 0: %v, %v", controlError, err)
	}
	// A backlog of 0 holds one connection.
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return listener.Addr().String()
}

func TestFeedConnectTimeoutDoesNotGrowWithRetries(t *testing.T) {
	t.Parallel()
	// Without connectTimeout, the attempt lasts for gRPC's own timeout of 20 s.
	const timeout = 19 * time.Second
	address := listenWithFullBacklog(t, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	ledger := &Client{book: addressBook{configured: []string{address}}, tlsConfig: &tls.Config{MinVersion: tls.VersionTLS13}}
	ledger.options.Credentials = &Credentials{}
	reader := feedReader{client: ledger, request: &meridianv1.FeedRequest{}, failureCount: 10}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(timeout, cancel).Stop()
	if err := reader.readFromNode(ctx, address); err == nil || ctx.Err() != nil {
		t.Errorf("readFromNode returned %v with context error %v, expected a dial error within %v", err, ctx.Err(), timeout)
	}
}
