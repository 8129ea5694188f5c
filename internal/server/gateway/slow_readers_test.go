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

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestSlowJSONReadersLeaveTheResponseBudget(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs the send buffer of Linux, which holds a response of 1 MiB")
	}
	if err := readBesideSlowReaders(t, newInventoryShards(), 100); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueDownloadsAboveTheSendBufferHoldTheResponseBudget(t *testing.T) {
	knownissue.ExpectFailure(t, readBesideSlowReaders(t, newLargeShards(15<<20), 2))
}

// readBesideSlowReaders returns an error if an inventory read is refused while slowReaderCount responses of its credential are unread.
func readBesideSlowReaders(t *testing.T, shards *inventoryShards, slowReaderCount int) error {
	clock := &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	sendRead := newJSONReader(t, reader)
	var slowBodies []io.Reader
	for index := range slowReaderCount {
		response := mustSucceed(sendRead(`{"account":"7","wallets":true}`))
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Fatalf("slow reader %d got status %d, expected 200", index, response.StatusCode)
		}
		slowBodies = append(slowBodies, response.Body)
	}
	responses := make(chan *meridianv1.Response, 1)
	go func() {
		response := &meridianv1.Response{}
		if httpResponse, err := sendRead(`{"account":"8","item_limit":1000}`); err == nil {
			body, _ := io.ReadAll(httpResponse.Body)
			_ = httpResponse.Body.Close()
			_ = protojson.Unmarshal(body, response)
		}
		responses <- response
	}()
	waitUntil(t, "the inventory read is queued or answered", func() bool { return getUsedBytes(node, admission.PoolQueued) > 0 || len(responses) > 0 })
	// The clock advances by less than the 5 s after which a reader counts as frozen.
	clock.time.Add(int64(4 * time.Second))
	var violation error
	if response := gatewaytest.Receive(t, responses); response.GetError().GetCode() == meridianv1.Code_CODE_OVERLOADED {
		violation = fmt.Errorf("beside %d slow readers, an inventory read got %v", slowReaderCount, response.Error)
	} else if response.Read == nil && response.Transaction == nil {
		t.Fatalf("the inventory read got %v, expected a result or CODE_OVERLOADED", response)
	}
	for index, body := range slowBodies {
		if _, err := io.Copy(io.Discard, body); err != nil {
			t.Fatalf("slow reader %d got %v, expected the whole response", index, err)
		}
	}
	return violation
}

// newJSONReader returns a function that sends the read of one AccountQuery, on a connection with a small receive buffer.
func newJSONReader(t *testing.T, reader *client.Credentials) func(query string) (*http.Response, error) {
	transport := &http.Transport{TLSClientConfig: mustSucceed(reader.NewTLSConfig()), DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		socket := mustSucceed(net.Dial(network, address))
		return socket, socket.(*net.TCPConn).SetReadBuffer(64 << 10)
	}}
	t.Cleanup(transport.CloseIdleConnections)
	return func(query string) (*http.Response, error) {
		request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+reader.Addresses[0]+"/v1/call", strings.NewReader(`{"read":{"accounts":[`+query+`]}}`)))
		request.Header.Set("Authorization", "Bearer "+reader.Token)
		return transport.RoundTrip(request)
	}
}

func TestKernelTakesTheResponsesOfALimitedNumberOfConnections(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux limits the unsent bytes of a socket")
	}
	const sendBufferCount = 128
	shards := newInventoryShards()
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: &manualClock{}})
	sendRead := newJSONReader(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER))
	// The second round shows that connections leave the table.
	for range 2 {
		var bodies []io.Closer
		for range sendBufferCount + 2 {
			bodies = append(bodies, mustSucceed(sendRead(`{"account":"7","wallets":true}`)).Body)
		}
		time.Sleep(checkWait)
		waitForHeldBytes(t, node, 2*len(shards.response))
		for _, body := range bodies {
			_ = body.Close()
		}
		waitUntil(t, "all connections are closed", func() bool { return node.Gateway.Stats().ConnectionCount == 0 })
		time.Sleep(checkWait)
	}
}
