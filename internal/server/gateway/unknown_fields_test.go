package gateway_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func addUnknownField(message proto.Message) {
	message.ProtoReflect().SetUnknown(wire.AppendVarintField(nil, 99, 1))
}

func TestActionWithAnUnknownFieldIsRefused(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}})
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE)
	ledger := meridianv1.NewLedgerClient(dialGRPC(t, credentials, credentials.Token))
	stream := mustSucceed(ledger.Exchange(t.Context()))
	for depth := range 5 {
		request := gatewaytest.NewMint(7, 1)
		request.Tag, request.GetAction().RequestId = 1, client.NewRequestID()
		transaction := request.GetAction().GetTransaction()
		owner := []proto.Message{request, request.GetAction(), transaction, transaction.Operations[0], transaction.Operations[0].GetMintMoney()}[depth]
		addUnknownField(owner)
		mustSucceed(0, stream.Send(&meridianv1.RequestBatch{DeferredRequests: []*meridianv1.Request{request}}))
		expectedText := string(proto.MessageName(owner).Name()) + " has field number 99"
		for _, response := range []*meridianv1.Response{
			mustSucceed(stream.Recv()).Responses[0], exchangeRequests(t, stream, request)[1], mustSucceed(ledger.Call(t.Context(), request)),
		} {
			if response.Tag != 1 || response.Error.GetCode() != meridianv1.Code_CODE_INVALID_ARGUMENT || !strings.Contains(response.Error.Message, expectedText) {
				t.Errorf("response %v, expected CODE_INVALID_ARGUMENT with %q", response, expectedText)
			}
		}
	}
}

func TestUnknownFieldsOfABatchAndOfAReadAreIgnored(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}})
	stream, _ := openFramedStream(t, cluster)
	batch := &meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}}
	addUnknownField(batch)
	addUnknownField(batch.Requests[0].GetRead())
	for range 2 {
		if responses := exchangeFrames(t, stream, mustSucceed(batch.MarshalVT())); len(responses) != 1 || responses[0].Error != nil {
			t.Fatalf("responses %v, expected one success", responses)
		}
	}
}

func TestOtherChangesWithAnUnknownFieldAreRefused(t *testing.T) {
	cluster, registry := gatewaytest.NewCluster(t), memoryRegistry{}
	cluster.StartNode(gateway.Options{Cluster: committingShards{}}, func(g *gateway.Gateway) {
		meridianv1.RegisterCredentialsServer(g.Registrar(meridianv1.Role_ROLE_OPERATOR), auth.NewService(cluster.Verifier, registry))
	})
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_OPERATOR)
	connection, session := dialGRPC(t, credentials, credentials.Token), &meridianv1.Session{Location: 1, Incarnation: 1}
	for _, request := range []*meridianv1.Request{
		client.NewResolve(7, client.NewRequestID()),
		{Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: 1, RequestId: client.NewRequestID()}}},
		{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session}}},
		{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: session}}},
	} {
		fields := request.ProtoReflect()
		addUnknownField(fields.Get(fields.WhichOneof(fields.Descriptor().Oneofs().ByName("body"))).Message().Interface())
		if response := mustSucceed(meridianv1.NewLedgerClient(connection).Call(t.Context(), request)); !strings.Contains(response.Error.GetMessage(), "has field number 99") {
			t.Errorf("%T: response %v, expected a refusal of field 99", request.Body, response)
		}
	}
	credential := &meridianv1.Credential{Name: "restricted", Role: meridianv1.Role_ROLE_SERVICE}
	addUnknownField(credential)
	if _, err := meridianv1.NewCredentialsClient(connection).CreateCredential(t.Context(), credential); err == nil || len(registry) > 0 {
		t.Errorf("CreateCredential: error %v and %d credentials, expected a refusal of field 99", err, len(registry))
	}
}
