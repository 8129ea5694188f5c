package gateway_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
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
