package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// checkWait covers two checks of the unread responses.
const checkWait = 1100 * time.Millisecond

// newLargeShards returns shards whose response exceeds the buffers of the sockets.
func newLargeShards(sizeBytes int) *inventoryShards {
	record := &meridianv1.TransactionRecord{Metadata: make([]byte, sizeBytes)}
	return &inventoryShards{response: mustSucceed((&meridianv1.Response{Transaction: record}).MarshalVT())}
}

func waitForHeldBytes(t *testing.T, node *gatewaytest.Node, expectedBytes int) {
	t.Helper()
	waitUntil(t, fmt.Sprint(expectedBytes, " bytes are held"), func() bool { return getUsedBytes(node, admission.PoolResponses)>>20 == int64(expectedBytes)>>20 })
}

func TestFrozenJSONClientIsDisconnected(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		shards, clock := newLargeShards(17<<20), &manualClock{}
		cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
		reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
		transport := &http.Transport{TLSClientConfig: mustSucceed(reader.NewTLSConfig()), ForceAttemptHTTP2: isHTTP2}
		request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+node.Address+"/v1/call", strings.NewReader(`{"read":{"accounts":[{"account":"7","wallets":true}]}}`)))
		request.Header.Set("Authorization", "Bearer "+reader.Token)
		response := mustSucceed(transport.RoundTrip(request))
		waitForHeldBytes(t, node, len(shards.response))
		waitUntil(t, "the response budget is free", func() bool {
			clock.time.Add(int64(time.Second))
			return getUsedBytes(node, admission.PoolResponses) == 0
		})
		if _, err := io.Copy(io.Discard, response.Body); err == nil {
			t.Errorf("%s: the response is complete, expected a closed connection", response.Proto)
		}
		_ = response.Body.Close()
	}
}

// newLargestRead returns a read that reserves a quarter of the response budget, and that may wait for a minute.
func newLargestRead() *meridianv1.RequestBatch {
	read := client.NewRead(nil)
	for account := range uint64(20) {
		read.GetRead().Accounts = append(read.GetRead().Accounts, &meridianv1.AccountQuery{Account: 1 + account, ItemLimit: 1000})
	}
	read.Tag, read.TimeoutMs = 1, 60_000
	return &meridianv1.RequestBatch{DeferredRequests: []*meridianv1.Request{read}}
}

func TestFrozenStreamsAreEndedOnceAReadWaitsForTheirMemory(t *testing.T) {
	shards, clock := newLargeShards(15<<20), &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	openStream := func() *wire.FramedStream {
		stream := wire.NewFramedStream(dialTLS(t, reader, wire.FramedProtocol), wire.MaxResponseBatchBytes)
		exchangeFrames(t, stream, []byte(reader.Token))
		return stream
	}
	for count := range 2 {
		batch := &meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}}
		mustSucceed(0, openStream().Send(mustSucceed(batch.MarshalVT())))
		waitForHeldBytes(t, node, (count+1)*len(shards.response))
	}
	clock.time.Add(int64(5 * time.Second))
	time.Sleep(checkWait)
	waitForHeldBytes(t, node, 2*len(shards.response))
	stream := openStream()
	waitUntil(t, "a read has started", func() bool {
		if getUsedBytes(node, admission.PoolDeferred) == 0 && shards.callCount.Load() == 2 {
			mustSucceed(0, stream.Send(mustSucceed(newLargestRead().MarshalVT())))
		}
		time.Sleep(100 * time.Millisecond)
		clock.time.Add(int64(time.Second))
		return shards.callCount.Load() > 2
	})
}

func TestSlowReaderOfManyUnaryResponsesKeepsItsConnection(t *testing.T) {
	shards, clock := newInventoryShards(), &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	connection := dialWithSmallWindow(t, reader)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+reader.Token)
	var readers []func(any) error
	for range 19 {
		call := mustSucceed(connection.NewStream(ctx, &grpc.StreamDesc{}, meridianv1.Ledger_Call_FullMethodName))
		mustSucceed(0, call.SendMsg(newWalletRead(1)))
		mustSucceed(call.Header())
		readers = append(readers, call.RecvMsg)
	}
	for index, readResponse := range readers {
		if err := readResponse(&meridianv1.Response{}); err != nil {
			t.Fatalf("response %d: %v", index, err)
		}
		if index < 2 {
			waitForHeldBytes(t, node, (len(readers)-1-index)*len(shards.response))
			clock.time.Add(int64(3 * time.Second))
			time.Sleep(checkWait)
		}
	}
}

func TestSlowJSONClientKeepsItsConnection(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux limits the unsent bytes of a socket")
	}
	shards, clock := newLargeShards(17<<20), &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	transport := &http.Transport{TLSClientConfig: mustSucceed(reader.NewTLSConfig()), DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		socket := mustSucceed(net.Dial(network, address))
		return socket, socket.(*net.TCPConn).SetReadBuffer(64 << 10)
	}}
	request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+node.Address+"/v1/call", strings.NewReader(`{"read":{"accounts":[{"account":"7","wallets":true}]}}`)))
	request.Header.Set("Authorization", "Bearer "+reader.Token)
	response := mustSucceed(transport.RoundTrip(request))
	defer response.Body.Close()
	// Each part exceeds the receive buffer and the limit on unsent bytes, so its arrival implies a completed write.
	const partBytes = 512 << 10
	for range 3 {
		time.Sleep(checkWait)
		clock.time.Add(int64(4 * time.Second))
		mustSucceed(io.CopyN(io.Discard, response.Body, partBytes))
	}
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		t.Errorf("a client that reads %d bytes every 4 s got %v, expected the whole response", partBytes, err)
	}
}

func TestSlowFramedClientsKeepTheirConnections(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the send queue of a socket")
	}
	shards, clock := newLargeShards(15<<20), &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	sendBatch := func(batch *meridianv1.RequestBatch) io.Reader {
		connection := dialTLS(t, reader, wire.FramedProtocol)
		mustSucceed(0, connection.NetConn().(*net.TCPConn).SetReadBuffer(64<<10))
		mustSucceed(0, connection.SetDeadline(time.Now().Add(5*time.Minute)))
		stream := wire.NewFramedStream(connection, wire.MaxResponseBatchBytes)
		exchangeFrames(t, stream, []byte(reader.Token))
		mustSucceed(0, stream.Send(mustSucceed(batch.MarshalVT())))
		return connection
	}
	// Two streams without progress would exceed the limit on unread responses.
	var slowConnections [2]io.Reader
	for index := range slowConnections {
		slowConnections[index] = sendBatch(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}})
		waitForHeldBytes(t, node, (index+1)*len(shards.response))
	}
	sendBatch(newLargestRead())
	waitUntil(t, "a read lacks memory", func() bool { return getUsedBytes(node, admission.PoolDeferred) > 0 })
	// Each part exceeds the receive buffer, and all are less than a third of the largest send buffer.
	const partCount, partBytes = 3, 256 << 10
	readParts := func(sizeBytes int64) {
		for index, connection := range slowConnections {
			if _, err := io.CopyN(io.Discard, connection, sizeBytes); err != nil {
				t.Fatalf("client %d, which reads %d bytes every 4 s, got %v, expected the whole response", index, partBytes, err)
			}
		}
	}
	for range partCount {
		time.Sleep(2 * checkWait)
		clock.time.Add(int64(4 * time.Second))
		readParts(partBytes)
	}
	readParts(int64(len(shards.response)) - partCount*partBytes)
}
