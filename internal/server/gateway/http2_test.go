package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestClientThatOffersBothHTTPVersionsCanUseGRPC(t *testing.T) {
	cluster, node := startWithCredentialService(t)
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	dialLedger := func(token string) meridianv1.LedgerClient {
		config := mustSucceed(credentials.NewTLSConfig())
		config.NextProtos = []string{"h2", "http/1.1"}
		connection := mustSucceed(client.DialGRPC(node.Address, config, token))
		t.Cleanup(func() { _ = connection.Close() })
		return meridianv1.NewLedgerClient(connection)
	}
	ledger, anonymous := dialLedger(credentials.Token), dialLedger("")
	stream := mustSucceed(ledger.Exchange(t.Context()))
	for tag := uint64(1); tag <= 100; tag++ {
		if response, err := ledger.Call(t.Context(), newWalletRead(tag)); err != nil || response.Tag != tag || response.Error != nil {
			t.Fatalf("Call: response %v, error %v, expected success with tag %d", response, err, tag)
		}
		if _, err := anonymous.Call(t.Context(), newWalletRead(tag)); status.Code(err) != codes.Unauthenticated {
			t.Fatalf("Call without a token: %v, expected Unauthenticated", err)
		}
		if err := stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(tag)}}); err != nil {
			t.Fatal(err)
		}
		batch := &meridianv1.ResponseBatch{}
		for len(batch.Responses) == 0 {
			batch = mustSucceed(stream.Recv())
		}
		if batch.Responses[0].Tag != tag {
			t.Fatalf("Exchange: batch %v, expected tag %d", batch, tag)
		}
	}
}

func TestBodyThatIsNotUTF8GetsAMessage(t *testing.T) {
	cluster, node := startWithCredentialService(t)
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	transport := &http.Transport{TLSClientConfig: mustSucceed(credentials.NewTLSConfig())}
	defer transport.CloseIdleConnections()
	for _, body := range []string{"\xff\xfe{\x00}\x00", "{\"caf\xe9\":1}", "\xe9"} {
		request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+node.Address+"/v1/call", strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+credentials.Token)
		response := mustSucceed(transport.RoundTrip(request))
		text := string(mustSucceed(io.ReadAll(response.Body)))
		_ = response.Body.Close()
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(text, "not valid UTF-8") {
			t.Errorf("body %q: %d %q, expected 400 with a message about UTF-8", body, response.StatusCode, text)
		}
	}
}
