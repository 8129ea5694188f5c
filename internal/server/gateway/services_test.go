package gateway_test

import (
	"context"
	"crypto/tls"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// endlessQueries finds no item, and has a feed that sends one batch and then waits.
type endlessQueries struct{}

func (endlessQueries) AppendResponse(_ context.Context, buffer []byte, _ *meridianv1.Request, _ time.Duration) []byte {
	return append(buffer, mustSucceed((&meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_NOT_FOUND}}).MarshalVT())...)
}

func (endlessQueries) Feed(ctx context.Context, _ *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	if err := send(&meridianv1.FeedBatch{}); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// memoryRegistry serves one caller at a time.
type memoryRegistry map[uint64]*meridianv1.Credential

func (r memoryRegistry) PutCredential(_ context.Context, credential *meridianv1.Credential) error {
	r[credential.Id] = credential.CloneVT()
	return nil
}

func (r memoryRegistry) ListCredentials(context.Context) ([]*meridianv1.Credential, error) {
	return slices.Collect(maps.Values(r)), nil
}

func startWithCredentialService(t *testing.T) (*gatewaytest.Cluster, *gatewaytest.Node) {
	cluster := gatewaytest.NewCluster(t)
	return cluster, cluster.StartNode(gateway.Options{Cluster: committingShards{}, Queries: endlessQueries{}}, func(g *gateway.Gateway) {
		meridianv1.RegisterCredentialsServer(g.Registrar(meridianv1.Role_ROLE_OPERATOR), auth.NewService(cluster.Verifier, memoryRegistry{}))
		g.SetMethodRole(meridianv1.Credentials_ListCredentials_FullMethodName, meridianv1.Role_ROLE_JOIN)
	})
}

func TestRevokedCredentialLosesItsFeed(t *testing.T) {
	cluster, node := startWithCredentialService(t)
	operator := &meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR}
	credentials := cluster.IssueCredentials(operator)
	connection := mustSucceed(credentials.DialGRPC(node.Address))
	defer connection.Close()
	service := meridianv1.NewCredentialsClient(connection)
	created := mustSucceed(service.CreateCredential(t.Context(), &meridianv1.Credential{Name: "analyst", Role: meridianv1.Role_ROLE_READER}))
	credentials.Token = created.Token
	err := cluster.Dial(client.Options{Credentials: credentials}).Feed(t.Context(), &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error {
		_, err := service.RevokeCredential(t.Context(), &meridianv1.RevokeCredentialRequest{Id: created.Credential.Id})
		return err
	})
	if client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
		t.Errorf("Feed: %v, expected CODE_UNAUTHENTICATED", err)
	}
	if list := mustSucceed(service.ListCredentials(t.Context(), &meridianv1.ListCredentialsRequest{})); len(list.Credentials) != 1 || !list.Credentials[0].Revoked {
		t.Errorf("list %v, expected one revoked credential", list)
	}
	for id, expected := range map[uint64]codes.Code{operator.Id: codes.FailedPrecondition, 0: codes.NotFound} {
		if _, err := service.RevokeCredential(t.Context(), &meridianv1.RevokeCredentialRequest{Id: id}); status.Code(err) != expected {
			t.Errorf("revoke ID %d: %v, expected %v", id, err, expected)
		}
	}
}

func TestJoinTokenPinsTheClusterAndGrantsOnlyTheJoinRole(t *testing.T) {
	cluster, node := startWithCredentialService(t)
	_, foreignNode := startWithCredentialService(t)
	token := mustSucceed(cluster.Authority.IssueJoinToken(time.Hour))
	seed, foreignSeed := mustSucceed(auth.DialSeed(node.Address, token+"\r\n")), mustSucceed(auth.DialSeed(foreignNode.Address, token))
	defer seed.Close()
	defer foreignSeed.Close()
	if _, err := meridianv1.NewCredentialsClient(seed).ListCredentials(t.Context(), &meridianv1.ListCredentialsRequest{}); err != nil {
		t.Errorf("method with the join role: %v", err)
	}
	if _, err := meridianv1.NewCredentialsClient(seed).CreateCredential(t.Context(), &meridianv1.Credential{}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("method with the operator role: %v, expected PermissionDenied", err)
	}
	_, err := meridianv1.NewCredentialsClient(foreignSeed).ListCredentials(t.Context(), &meridianv1.ListCredentialsRequest{})
	if !strings.Contains(status.Convert(err).Message(), "does not belong to the cluster") {
		t.Errorf("seed of another cluster: %v, expected a failed handshake", err)
	}
}

func TestGRPCServesCallHealthAndReflection(t *testing.T) {
	cluster, node := startWithCredentialService(t)
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	connection := mustSucceed(credentials.DialGRPC(node.Address))
	defer connection.Close()
	if response := mustSucceed(meridianv1.NewLedgerClient(connection).Call(t.Context(), newWalletRead(5))); response.Tag != 5 || response.Error != nil {
		t.Errorf("response %v, expected success with tag 5", response)
	}
	stream := mustSucceed(grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context()))
	if err := stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}); err != nil {
		t.Fatal(err)
	}
	if services := mustSucceed(stream.Recv()).String(); !strings.Contains(services, "meridian.v1.Ledger") {
		t.Errorf("services %s, expected meridian.v1.Ledger", services)
	}
	credentials.Token = ""
	anonymous := mustSucceed(credentials.DialGRPC(node.Address))
	defer anonymous.Close()
	health := mustSucceed(grpc_health_v1.NewHealthClient(anonymous).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}))
	if health.Status != grpc_health_v1.HealthCheckResponse_SERVING {
		t.Errorf("health %v, expected SERVING", health)
	}
	if _, err := meridianv1.NewLedgerClient(anonymous).Call(t.Context(), newWalletRead(0)); status.Code(err) != codes.Unauthenticated {
		t.Errorf("Call without a token: %v, expected Unauthenticated", err)
	}
}

func TestHTTPStatusAndBody(t *testing.T) {
	const (
		key  = "0194f6a2-7c3e-7b10-8a55-3f1f6d2c9e01"
		mint = `{"action":{"actor":"7","transaction":{"kind":"grant","operations":[{"mint_money":{"account":"7","currency":1,"amount":"5"}}]}}}`
	)
	cluster, node := startWithCredentialService(t)
	service, operator := issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE), issueCredentials(cluster, meridianv1.Role_ROLE_OPERATOR).Token
	// Like curl, the client offers both HTTP versions and verifies the IP address.
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: mustSucceed(service.NewTLSConfig()).RootCAs}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	for _, test := range []struct {
		path, token, key, body string
		expectedStatus         int
		expectedText           string
	}{
		{path: "/v1/call", token: service.Token, key: key, body: "\ufeff" + mint + "\r\n", expectedStatus: 200, expectedText: "{}"},
		{path: "/v1/call", token: service.Token, body: mint, expectedStatus: 400, expectedText: "request_id"},
		{path: "/v1/call", token: service.Token, key: "42", body: mint, expectedStatus: 400, expectedText: "expected a UUID"},
		{path: "/v1/call", token: service.Token, body: `{"acton":{}}`, expectedStatus: 400, expectedText: "acton"},
		{path: "/v1/call", token: service.Token, body: strings.Repeat(" ", 8<<20+1), expectedStatus: 400, expectedText: "CODE_LIMIT_EXCEEDED"},
		{path: "/v1/call", token: service.Token, body: `{"get_item":{"item_id":"1"}}`, expectedStatus: 404, expectedText: "CODE_NOT_FOUND"},
		{path: "/v1/call", key: key, body: mint, expectedStatus: 401, expectedText: "CODE_UNAUTHENTICATED"},
		{path: "/meridian.v1.Credentials/CreateCredential", token: service.Token, expectedStatus: 403, expectedText: "operator role"},
		{path: "/meridian.v1.Credentials/CreateCredential", token: operator, body: `{"name":"web","role":"ROLE_SERVICE"}`, expectedStatus: 200, expectedText: "token"},
		{path: "/meridian.v1.Credentials/CreateCredential", token: operator, expectedStatus: 400, expectedText: "name"},
	} {
		request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+node.Address+test.path, strings.NewReader(test.body)))
		request.Header.Set("Authorization", "bearer "+test.token)
		request.Header.Set("Idempotency-Key", test.key)
		response := mustSucceed(transport.RoundTrip(request))
		body := string(mustSucceed(io.ReadAll(response.Body)))
		_ = response.Body.Close()
		if response.StatusCode != test.expectedStatus || !strings.Contains(body, test.expectedText) {
			t.Errorf("POST %s %.80q: %d %s, expected %d with %q", test.path, test.body, response.StatusCode, body, test.expectedStatus, test.expectedText)
		}
	}
}

func (memoryRegistry) CatchUp(context.Context) error { return nil }

func (memoryRegistry) EnforceRevocation(context.Context, uint64) error { return nil }
