package client_test

import (
	"io"
	"net"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestSuccessfulRenewalAbandonsTheDialOfAnotherNode(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		cluster.StartNode(gateway.Options{})
		// This node accepts connections, and never completes a handshake.
		listener, err := cluster.Listen()
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR})
		credentials.Addresses = append(credentials.Addresses, listener.Addr().String())
		ledger := cluster.Dial(client.Options{Credentials: credentials})
		accepted := make(chan net.Conn, 16)
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				accepted <- connection
			}
		}()
		openClientSession(t, cluster, ledger, client.SessionOptions{Location: 9, Timeout: 800 * time.Millisecond})
		dialed := gatewaytest.Receive(t, accepted)
		defer dialed.Close()
		dialTime, isClosed := time.Now(), make(chan struct{})
		go func() {
			_, _ = io.Copy(io.Discard, dialed)
			close(isClosed)
		}()
		for {
			select {
			case call := <-cluster.Nodes[0].Calls:
				call.Answer(&meridianv1.Response{Session: &meridianv1.SessionResult{}})
			case <-isClosed:
				// A handshake times out after 5 s.
				if duration := time.Since(dialTime); duration > 4500*time.Millisecond {
					t.Errorf("the dial lasted %v, expected it to end before its timeout", duration)
				}
				return
			}
		}
	})
}
