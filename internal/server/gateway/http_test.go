package gateway_test

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

const idempotencyKey = "0194f6a2-7c3e-7b10-8a55-3f1f6d2c9e01"

type httpAnswer struct {
	status int
	header http.Header
	body   string
}

// postJSON sends a POST, or the method that headers has under ":method".
func postJSON(t *testing.T, credentials *client.Credentials, path, body string, headers map[string]string) httpAnswer {
	transport := &http.Transport{TLSClientConfig: mustSucceed(credentials.NewTLSConfig()), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request := mustSucceed(http.NewRequestWithContext(t.Context(), cmp.Or(headers[":method"], http.MethodPost), "https://"+credentials.Addresses[0]+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+credentials.Token)
	for name, value := range headers {
		if name != ":method" {
			request.Header.Set(name, value)
		}
	}
	response := mustSucceed(transport.RoundTrip(request))
	defer response.Body.Close()
	return httpAnswer{response.StatusCode, response.Header, string(mustSucceed(io.ReadAll(response.Body)))}
}

// unavailableQueries answers with a code of unknown outcome and no retry_after_ms.
type unavailableQueries struct{ endlessQueries }

func (unavailableQueries) AppendResponse(_ context.Context, buffer []byte, _ *meridianv1.Request, _ time.Duration) []byte {
	return append(buffer, mustSucceed((&meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_NO_QUORUM}}).MarshalVT())...)
}

func TestFailedQueryHasRetryAfter(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Queries: unavailableQueries{}})
	answer := postJSON(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), "/v1/call", `{"get_item":{"item_id":"1"}}`, nil)
	if answer.status != http.StatusServiceUnavailable || answer.header.Get("Retry-After") != "1" {
		t.Errorf("response %+v, expected status 503 with Retry-After 1", answer)
	}
}

func TestIdempotencyKeyWorksOnBothPathsAndFromAWebPage(t *testing.T) {
	cluster, _ := startWithCredentialService(t)
	service := issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE)
	for _, path := range []string{"/v1/call", meridianv1.Ledger_Call_FullMethodName} {
		preflight := postJSON(t, service, path, "", map[string]string{":method": http.MethodOptions, "Origin": "https://shop.example"})
		if allowed := preflight.header.Get("Access-Control-Allow-Headers"); !strings.Contains(allowed, "Idempotency-Key") || !strings.Contains(allowed, "Content-Type") {
			t.Errorf("%s allows the headers %q, expected Idempotency-Key and Content-Type", path, allowed)
		}
		for key, expectedStatus := range map[string]int{idempotencyKey: http.StatusOK, "42": http.StatusBadRequest} {
			answer := postJSON(t, service, path, mintJSON, map[string]string{"Idempotency-Key": key, "Origin": "https://shop.example"})
			if answer.status != expectedStatus || !strings.Contains(answer.body, `"3"`) || answer.header.Get("Access-Control-Expose-Headers") != "Retry-After" {
				t.Errorf("%s with key %s: %+v, expected status %d, tag 3 and an exposed Retry-After", path, key, answer, expectedStatus)
			}
		}
	}
}

func TestCloseTellsFeedsAndFramedConnectionsTheReason(t *testing.T) {
	const expectedText = "the node is stopping"
	cluster, node := startWithCredentialService(t)
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	var streams []*wire.FramedStream
	var feeds []*bufio.Reader
	for range 4 {
		stream, _ := openFramedStream(t, cluster)
		connection := dialTLS(t, reader, "http/1.1")
		mustSucceed(fmt.Fprintf(connection, "POST /v1/feed HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", reader.Token))
		feed := bufio.NewReader(connection)
		mustSucceed(feed.Peek(1))
		streams, feeds = append(streams, stream), append(feeds, feed)
	}
	node.Gateway.Close()
	for index, stream := range streams {
		if frame, err := stream.Receive(); !strings.Contains(string(frame), expectedText) {
			t.Errorf("last frame %q, error %v, expected %q", frame, err, expectedText)
		}
		if text, _ := io.ReadAll(feeds[index]); !strings.Contains(string(text), expectedText) {
			t.Errorf("feed %q, expected %q", text, expectedText)
		}
	}
}
