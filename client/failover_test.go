package client_test

import (
	"net"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// The test asserts only a lower bound on a delay, so a slow machine cannot fail it.
func TestClientDoesNotMultiplyHandshakesAfterOutage(t *testing.T) {
	t.Parallel()
	const nodeCount, minStagger = 2, 2 * time.Second
	credentials := gatewaytest.NewCluster(t).IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_READER})
	connections := make(chan net.Conn, 1024)
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		credentials.Addresses = append(credentials.Addresses, listener.Addr().String())
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				connections <- connection
			}
		}()
	}
	startTime := time.Now()
	ledger, err := client.New(client.Options{Credentials: credentials})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	for range nodeCount { // Every node fails the first round of dials.
		_ = gatewaytest.Receive(t, connections).Close()
	}
	for range nodeCount { // In the second round they are too busy to answer.
		defer gatewaytest.Receive(t, connections).Close()
	}
	if delay := time.Since(startTime); delay < minStagger {
		t.Errorf("the handshakes overlapped after %v, expected at least %v", delay, minStagger)
	}
}
