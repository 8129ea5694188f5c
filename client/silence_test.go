package client_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestCallsWithShortDeadlinesLeaveASilentNode(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		var peerSilence atomic.Int64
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
	})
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
	// isPaused delays what all connections pass back.
	isPaused atomic.Bool
}

// start returns the address at which the proxy forwards to address.
func (p *slowProxy) start(t *testing.T, cluster *gatewaytest.Cluster, address string) string {
	listener, err := cluster.Listen()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	forward := func(downstream net.Conn, number int64) {
		defer downstream.Close()
		if p.released != nil {
			<-p.released
		}
		upstream, err := cluster.Connect(t.Context(), address)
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
			if p.isPaused.Load() && t.Context().Err() == nil {
				continue
			}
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
	simulateEachProtocol(t, 1, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		var proxy slowProxy
		cluster.Nodes[0].Address, options.FailoverTimeout = proxy.start(t, cluster, cluster.Nodes[0].Address), 3*time.Second
		results := gatewaytest.Submit(t, cluster.Dial(options), newLargeRead())
		sendLargeResponse(cluster.Nodes[0].ReceiveCall())
		if results.Expect(t, client.OutcomeCommitted, codeOK); proxy.connectionCount.Load() != 1 {
			t.Errorf("%d connections, expected 1", proxy.connectionCount.Load())
		}
	})
}

func TestLargeResponseThatBeginsDuringTheDialEndsTheFailover(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		released, release := context.WithCancel(t.Context())
		defer release()
		homeProxy, otherProxy := slowProxy{}, slowProxy{released: released.Done()}
		cluster.Nodes[0].Address = homeProxy.start(t, cluster, cluster.Nodes[0].Address)
		cluster.Nodes[1].Address = otherProxy.start(t, cluster, cluster.Nodes[1].Address)
		options.FailoverTimeout = time.Second
		results := gatewaytest.Submit(t, cluster.Dial(options), newLargeRead())
		sendLargeResponse(cluster.Nodes[0].ReceiveCall())
		// The answers to pings wait behind the response.
		waitForCount(t, "downloadedBytes", &homeProxy.downloadedBytes, 32<<10)
		homeProxy.isPaused.Store(true)
		waitForCount(t, "connectionCount", &otherProxy.connectionCount, otherProxy.connectionCount.Load()+1)
		homeProxy.isPaused.Store(false)
		waitForCount(t, "downloadedBytes", &homeProxy.downloadedBytes, 128<<10)
		release()
		if attemptCount := results.Expect(t, client.OutcomeCommitted, codeOK).AttemptCount; attemptCount != 1 {
			t.Errorf("attempt count %d, expected 1", attemptCount)
		}
	})
}
