package client_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestCallsWithShortDeadlinesLeaveASilentNode(t *testing.T) {
	t.Parallel()
	var peerSilence atomic.Int64
	cluster := gatewaytest.NewCluster(t)
	cluster.StartNode(gateway.Options{GetPeerSilence: func() time.Duration { return time.Duration(peerSilence.Load()) }})
	healthy := cluster.StartNode(gateway.Options{})
	ledger := cluster.Dial(client.Options{FailoverTimeout: 3 * time.Second})
	peerSilence.Store(int64(time.Second))
	for deadline := time.Now().Add(gatewaytest.Timeout); ledger.Address() != healthy.Address; {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := ledger.Call(ctx, gatewaytest.NewMint(7, 1))
		if cancel(); time.Now().After(deadline) {
			t.Fatalf("the client is still connected to the silent node, and its last call returned %v", err)
		}
	}
}

// slowProxy passes back 16 KiB every 20 ms, and nothing on its first stalledCount connections.
type slowProxy struct {
	connectionCount, stalledCount atomic.Int64
	// uploadDelay follows each 16 KiB that the client sends.
	uploadDelay time.Duration
	// downloadLimitBytes, unless 0, is the size after which a connection passes back nothing more.
	downloadLimitBytes int
	// downloadedBytes counts what all connections have passed back.
	downloadedBytes atomic.Int64
	// released, unless nil, delays each connection until it is closed.
	released <-chan struct{}
}

// start returns the address at which the proxy forwards to address.
func (p *slowProxy) start(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	forward := func(downstream net.Conn, number int64) {
		defer downstream.Close()
		if p.released != nil {
			<-p.released
		}
		upstream, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			for copyErr := error(nil); copyErr == nil; time.Sleep(p.uploadDelay) {
				_, copyErr = io.CopyN(upstream, downstream, 16<<10)
			}
			upstream.Close()
		}()
		buffer := make([]byte, 16<<10)
		for byteCount, totalBytes := 0, 0; err == nil; time.Sleep(20 * time.Millisecond) {
			if byteCount, err = upstream.Read(buffer); err == nil && number > p.stalledCount.Load() {
				if totalBytes += byteCount; p.downloadLimitBytes == 0 || totalBytes <= p.downloadLimitBytes {
					_, err = downstream.Write(buffer[:byteCount])
					p.downloadedBytes.Add(int64(byteCount))
				}
			}
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go forward(downstream, p.connectionCount.Add(1))
		}
	}()
	return listener.Addr().String()
}

func TestLargeResponseThatArrivesSlowlyCausesNoFailover(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		var proxy slowProxy
		cluster := startCluster(t, 1)
		credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_READER})
		credentials.Addresses = []string{proxy.start(t, cluster.Nodes[0].Address)}
		ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials, Protocol: protocol, EventLoop: loop, FailoverTimeout: 3 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer ledger.Close()
		results := gatewaytest.Submit(t, ledger, client.NewRead(nil, &meridianv1.AccountQuery{Account: 7, ItemLimit: 1000}))
		view := &meridianv1.AccountView{Items: []*meridianv1.Item{{Attributes: make([]byte, 5<<20)}}}
		cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{Read: &meridianv1.ReadResult{Accounts: []*meridianv1.AccountView{view}}})
		if results.Expect(t, client.OutcomeCommitted, codeOK); proxy.connectionCount.Load() != 1 {
			t.Errorf("%d connections, expected 1", proxy.connectionCount.Load())
		}
	})
}
