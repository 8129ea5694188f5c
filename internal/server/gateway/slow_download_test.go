package gateway_test

import (
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

const walletReadJSON = `{"read":{"accounts":[{"account":"7","wallets":true}]}}`

// throttledClient opens sockets that have a small receive buffer, and that are read only while remainingBytes is positive.
type throttledClient struct {
	t              *testing.T
	credentials    *client.Credentials
	remainingBytes atomic.Int64
}

func newThrottledClient(t *testing.T, caller *client.Credentials, initialBytes int64) *throttledClient {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux limits the unsent bytes of a socket")
	}
	c := &throttledClient{t: t, credentials: caller}
	c.remainingBytes.Store(initialBytes)
	return c
}

type throttledSocket struct {
	net.Conn
	client *throttledClient
}

func (s throttledSocket) Read(buffer []byte) (int, error) {
	for s.client.remainingBytes.Load() <= 0 && s.client.t.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
	byteCount, err := s.Conn.Read(buffer)
	s.client.remainingBytes.Add(-int64(byteCount))
	return byteCount, err
}

func (c *throttledClient) dialSocket(_ context.Context, network, address string) (net.Conn, error) {
	socket, err := net.Dial(network, address)
	if err != nil {
		return nil, err
	}
	return throttledSocket{socket, c}, socket.(*net.TCPConn).SetReadBuffer(64 << 10)
}

func (c *throttledClient) dialLedger(connectionWindowBytes, streamWindowBytes int32) (context.Context, meridianv1.LedgerClient) {
	connection := mustSucceed(grpc.NewClient("passthrough:///"+c.credentials.Addresses[0],
		grpc.WithTransportCredentials(credentials.NewTLS(mustSucceed(c.credentials.NewTLSConfig()))),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return c.dialSocket(ctx, "tcp", address) }),
		grpc.WithStaticConnWindowSize(connectionWindowBytes), grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{}))))
	c.t.Cleanup(func() { _ = connection.Close() })
	return metadata.AppendToOutgoingContext(c.t.Context(), "authorization", "Bearer "+c.credentials.Token), meridianv1.NewLedgerClient(connection)
}

func (c *throttledClient) newJSONSender(isHTTP2 bool) func(path, body string) (*http.Response, error) {
	transport := &http.Transport{TLSClientConfig: mustSucceed(c.credentials.NewTLSConfig()), DialContext: c.dialSocket, ForceAttemptHTTP2: isHTTP2}
	c.t.Cleanup(transport.CloseIdleConnections)
	return func(path, body string) (*http.Response, error) {
		request := mustSucceed(http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+c.credentials.Addresses[0]+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+c.credentials.Token)
		return transport.RoundTrip(request)
	}
}

func TestSlowGRPCClientKeepsItsConnectionBetweenWindowUpdates(t *testing.T) {
	// The client updates its window after a quarter of windowBytes, which exceeds partBytes.
	const callCount, windowBytes, partBytes = 22, 3 << 20, 600 << 10
	shards, clock := newInventoryShards(), &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
	reader := newThrottledClient(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), 32<<10)
	ctx, ledger := reader.dialLedger(windowBytes, windowBytes)
	results := make(chan error, callCount)
	for index := range int64(callCount) {
		go func() {
			_, err := ledger.Call(ctx, newWalletRead(1))
			results <- err
		}()
		waitUntil(t, "the call has started", func() bool { return shards.callCount.Load() > index })
	}
	waitUntil(t, "the limit on unread responses is exceeded", func() bool { return getUsedBytes(node, admission.PoolResponses) > 18<<20 })
	time.Sleep(checkWait)
	clock.time.Add(int64(4 * time.Second))
	reader.remainingBytes.Add(partBytes)
	waitUntil(t, "the part is read", func() bool { return reader.remainingBytes.Load() <= 0 })
	clock.time.Add(int64(4 * time.Second))
	time.Sleep(checkWait)
	reader.remainingBytes.Store(math.MaxInt64)
	for range callCount {
		if err := <-results; err != nil {
			t.Fatalf("a client that reads %d bytes in 4 s got %v, expected every response", partBytes, err)
		}
	}
}

func TestUnreadStreamsAreEndedBesideADownloadOnTheirConnection(t *testing.T) {
	const streamCount = 7
	shards, clock := newLargeShards(3<<20), &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Queries: &floodingFeed{}, Runtime: clock})
	reader := newThrottledClient(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), 1<<20)
	ctx, ledger := reader.dialLedger(1<<30, 64<<10)
	for count := range streamCount {
		mustSucceed(0, mustSucceed(ledger.Exchange(ctx)).Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}}))
		waitForHeldBytes(t, node, (count+1)*len(shards.response))
	}
	// The windows of all feeds exceed the send buffer, so the node's writes block.
	for range gateway.MaxFeedCount {
		feed := mustSucceed(ledger.Feed(ctx, &meridianv1.FeedRequest{}))
		go func() { _, _ = receiveFeed(feed, nil) }()
	}
	stream := mustSucceed(meridianv1.NewLedgerClient(dialGRPC(t, reader.credentials, reader.credentials.Token)).Exchange(t.Context()))
	waitUntil(t, "an unread stream has ended", func() bool {
		if getUsedBytes(node, admission.PoolDeferred) == 0 && shards.callCount.Load() == streamCount {
			mustSucceed(0, stream.Send(newLargestRead()))
		}
		time.Sleep(100 * time.Millisecond)
		reader.remainingBytes.Add(64 << 10)
		clock.time.Add(int64(200 * time.Millisecond))
		return shards.callCount.Load() > streamCount
	})
}

// The charge ends when the handler returns, which starts the idle timeout of the connection.
func TestHTTP2HandlerRunsUntilItsResponseIsNearlyRead(t *testing.T) {
	shards := newInventoryShards()
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: &manualClock{}})
	reader := newThrottledClient(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), 64<<10)
	response := mustSucceed(reader.newJSONSender(true)("/v1/call", walletReadJSON))
	defer response.Body.Close()
	time.Sleep(checkWait)
	waitForHeldBytes(t, node, len(shards.response))
	reader.remainingBytes.Store(math.MaxInt64)
	mustSucceed(io.Copy(io.Discard, response.Body))
	waitForHeldBytes(t, node, 0)
}

// historyFeed sends batches without end to a request with StopAtPresent, and one empty batch to any other.
type historyFeed struct{ floodingFeed }

func (f *historyFeed) Feed(ctx context.Context, request *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	if request.StopAtPresent {
		return f.floodingFeed.Feed(ctx, request, send)
	}
	return f.endlessQueries.Feed(ctx, request, send)
}

func TestSlowFeedAfterALargeResponseIsNotReplaced(t *testing.T) {
	// A part exceeds a batch, the receive buffer and the limit on unsent bytes together, so its arrival implies a new send.
	const partBytes = 900 << 10
	clock := &manualClock{}
	cluster, _ := startCluster(t, gateway.Options{Cluster: newLargeShards(50 << 10), Queries: &historyFeed{}, Runtime: clock})
	reader := newThrottledClient(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), math.MaxInt64)
	ledger := meridianv1.NewLedgerClient(dialGRPC(t, reader.credentials, reader.credentials.Token))
	for range gateway.MaxFeedCount - 1 {
		mustSucceed(mustSucceed(ledger.Feed(t.Context(), &meridianv1.FeedRequest{})).Recv())
	}
	sendJSON := reader.newJSONSender(false)
	page := mustSucceed(sendJSON("/v1/call", walletReadJSON))
	defer page.Body.Close()
	mustSucceed(io.Copy(io.Discard, page.Body))
	slowFeed := mustSucceed(sendJSON("/v1/feed", `{"stop_at_present":true}`))
	defer slowFeed.Body.Close()
	time.Sleep(checkWait)
	clock.time.Add(int64(6 * time.Second))
	mustSucceed(io.CopyN(io.Discard, slowFeed.Body, partBytes))
	clock.time.Add(int64(6 * time.Second))
	extraFeed := mustSucceed(sendJSON("/v1/feed", "{}"))
	defer extraFeed.Body.Close()
	if extraFeed.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a feed above the limit got status %d, expected 503, because no feed was unread for 10 s", extraFeed.StatusCode)
	}
}
