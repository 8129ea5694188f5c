package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const mintJSON = `{"tag":"3","action":{"actor":"7","transaction":{"kind":"grant","operations":[{"mint_money":{"account":"7","currency":1,"amount":"5"}}]}}}`

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func TestBodyThatArrivesAfterTheRevocationIsRefused(t *testing.T) {
	cluster, registry := gatewaytest.NewCluster(t), memoryRegistry{}
	node := cluster.StartNode(gateway.Options{}, func(g *gateway.Gateway) {
		meridianv1.RegisterCredentialsServer(g.Registrar(meridianv1.Role_ROLE_OPERATOR), auth.NewService(cluster.Verifier, registry))
	})
	for path, body := range map[string]string{
		"/v1/call": mintJSON, meridianv1.Ledger_Call_FullMethodName: mintJSON,
		meridianv1.Credentials_CreateCredential_FullMethodName: `{"name":"successor","role":"ROLE_OPERATOR"}`,
	} {
		credential := &meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR}
		credentials := cluster.IssueCredentials(credential)
		connection := dialTLS(t, credentials, "http/1.1")
		mustSucceed(fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
			path, credentials.Token, idempotencyKey, len(body)))
		reader := bufio.NewReader(connection)
		readStatus := func() int {
			response := mustSucceed(http.ReadResponse(reader, nil))
			defer response.Body.Close()
			return response.StatusCode
		}
		if code := readStatus(); code != http.StatusContinue {
			t.Fatalf("%s: status %d, expected 100", path, code)
		}
		cluster.Verifier.Revoke(credential.Id)
		mustSucceed(io.WriteString(connection, body))
		if code := readStatus(); code != http.StatusUnauthorized || len(node.Calls) > 0 || len(registry) > 0 {
			t.Errorf("%s: status %d, %d calls and %d new credentials, expected 401 and no effect", path, code, len(node.Calls), len(registry))
		}
	}
}

func TestRevocationEndsIdleStreamsAndUnfinishedCalls(t *testing.T) {
	for _, protocols := range [][]string{{"h2"}, {"h2", "http/1.1"}} {
		cluster, node := startCluster(t, gateway.Options{})
		credential := &meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE}
		credentials := cluster.IssueCredentials(credential)
		connection := dialGRPC(t, credentials, credentials.Token, protocols...)
		call := openUnaryCall(t, connection, meridianv1.Ledger_Call_FullMethodName)
		exchange := mustSucceed(meridianv1.NewLedgerClient(connection).Exchange(newTimeoutContext(t)))
		mustSucceed(0, exchange.Send(&meridianv1.RequestBatch{}))
		mustSucceed(exchange.Recv())
		reflection := mustSucceed(grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(newTimeoutContext(t)))
		mustSucceed(0, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
		mustSucceed(reflection.Recv())
		cluster.Verifier.Revoke(credential.Id)
		_, exchangeErr := exchange.Recv()
		_, reflectionErr := reflection.Recv()
		_, _ = call.SendMsg(gatewaytest.NewMint(7, 1)), call.CloseSend() // RecvMsg has the status.
		for name, err := range map[string]error{"Exchange": exchangeErr, "reflection": reflectionErr, "Call": call.RecvMsg(&meridianv1.Response{})} {
			if status.Code(err) != codes.Unauthenticated || len(node.Calls) > 0 {
				t.Errorf("%s with %v: %v and %d calls, expected Unauthenticated and none", name, protocols, err, len(node.Calls))
			}
		}
	}
}
