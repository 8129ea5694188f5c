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
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueSlowJSONReadersHoldTheResponseBudget(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux limits the unsent bytes of a socket")
	}
	const slowReaderCount = 31
	shards, clock := newInventoryShards(), &manualClock{}
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	transport := &http.Transport{TLSClientConfig: mustSucceed(reader.NewTLSConfig()), DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		socket := mustSucceed(net.Dial(network, address))
		return socket, socket.(*net.TCPConn).SetReadBuffer(64 << 10)
	}}
	defer transport.CloseIdleConnections()
	sendRead := func(query string) (*http.Response, error) {
		request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+node.Address+"/v1/call", strings.NewReader(`{"read":{"accounts":[`+query+`]}}`)))
		request.Header.Set("Authorization", "Bearer "+reader.Token)
		return transport.RoundTrip(request)
	}
	var slowBodies []io.Reader
	for range slowReaderCount {
		body := mustSucceed(sendRead(`{"account":"7","wallets":true}`)).Body
		defer body.Close()
		slowBodies = append(slowBodies, body)
		waitForHeldBytes(t, node, len(slowBodies)*len(shards.response))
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
	} else if response.Read == nil {
		t.Fatalf("the inventory read got %v, expected a result or CODE_OVERLOADED", response)
	}
	for index, body := range slowBodies {
		if _, err := io.Copy(io.Discard, body); err != nil {
			t.Fatalf("slow reader %d got %v, expected the whole response", index, err)
		}
	}
	knownissue.ExpectFailure(t, violation)
}
