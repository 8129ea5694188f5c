package gateway_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestRequestOfEmptyElementsIsRefusedBeforeItIsDecoded(t *testing.T) {
	const expectedText = "the decoded request exceeds the limit"
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}})
	stream, _ := openFramedStream(t, cluster)
	request := newWalletRead(1)
	request.GetRead().ProtoReflect().SetUnknown(bytes.Repeat([]byte{1<<3 | 2, 0}, 1_000_000))
	if responses := exchangeFrames(t, stream, wire.AppendElement(nil, mustSucceed(request.MarshalVT()), nil)); !strings.Contains(responses[0].Error.GetMessage(), expectedText) {
		t.Errorf("responses %v, expected %q", responses, expectedText)
	}
	body := `{"read":{"accounts":[` + strings.Repeat("{},", 1_000_000) + `{}]}}`
	if answer := postJSON(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), "/v1/call", body, nil); !strings.Contains(answer.body, expectedText) {
		t.Errorf("JSON response %s, expected %q", answer.body, expectedText)
	}
}

func TestInputIsChargedAsItArrives(t *testing.T) {
	budgets := admission.DefaultBudgets
	budgets[admission.PoolInput] = 2 << 20
	cluster, node := startCluster(t, gateway.Options{Cluster: committingShards{}, Budgets: budgets})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	const partBytes = 200_000
	_, framed := openFramedStream(t, cluster)
	mustSucceed(framed.Write(append(binary.BigEndian.AppendUint32(nil, 1<<20), make([]byte, partBytes)...)))
	http1 := dialTLS(t, reader, "http/1.1")
	mustSucceed(fmt.Fprintf(http1, "POST /v1/call HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 1000000\r\n\r\n%*s", reader.Token, partBytes, ""))
	waitUntil(t, "both parts are charged", func() bool { return getUsedBytes(node, admission.PoolInput) >= 2*partBytes })

	large := newWalletRead(1)
	large.GetRead().Accounts[0].ItemIds = make([]uint64, 1<<20)
	if _, err := meridianv1.NewLedgerClient(dialGRPC(t, reader, reader.Token)).Call(t.Context(), large); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("Call above the share of the input budget: %v, expected ResourceExhausted", err)
	}
	if answer := postJSON(t, reader, "/v1/call", strings.Repeat(" ", 700_000), nil); answer.status != http.StatusServiceUnavailable {
		t.Errorf("JSON body above the share of the input budget: %+v, expected status 503", answer)
	}
	_, _ = framed.Close(), http1.Close()
	waitUntil(t, "the input budget is free", func() bool { return getUsedBytes(node, admission.PoolInput) == 0 })
}

// dialWithSmallWindow returns a connection whose streams each receive 64 KiB that the test has not read.
func dialWithSmallWindow(t *testing.T, caller *client.Credentials, protocols ...string) *grpc.ClientConn {
	config := mustSucceed(caller.NewTLSConfig())
	config.NextProtos = protocols
	connection := mustSucceed(grpc.NewClient("passthrough:///"+caller.Addresses[0], grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{}))))
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestUnreadUnaryResponsesAreCharged(t *testing.T) {
	for _, protocols := range [][]string{{"h2"}, {"h2", "http/1.1"}} {
		shards := newInventoryShards()
		cluster, node := startCluster(t, gateway.Options{Cluster: shards})
		reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
		connection := dialWithSmallWindow(t, reader, protocols...)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+reader.Token)
		var calls []grpc.ClientStream
		for count := range int64(4) {
			calls = append(calls, mustSucceed(connection.NewStream(ctx, &grpc.StreamDesc{}, meridianv1.Ledger_Call_FullMethodName)))
			mustSucceed(0, calls[count].SendMsg(newInventoryRead(1)))
			mustSucceed(calls[count].Header())
		}
		responseBytes := int64(len(shards.response)) + 2
		waitUntil(t, "four responses are charged", func() bool { return getUsedBytes(node, admission.PoolResponses) == 4*responseBytes })
		mustSucceed(0, calls[0].RecvMsg(&meridianv1.Response{}))
		waitUntil(t, "three responses are charged", func() bool { return getUsedBytes(node, admission.PoolResponses) == 3*responseBytes })
		_ = connection.Close()
		waitUntil(t, "the response budget is free", func() bool { return getUsedBytes(node, admission.PoolResponses) == 0 })
	}
}

func TestUnreadStreamsAboveTheirShareBlockNobodyAndAreEnded(t *testing.T) {
	const budgetBytes = 1 << 20
	budgets, clock := admission.DefaultBudgets, &manualClock{}
	budgets[admission.PoolResponses] = budgetBytes
	cluster, node := startCluster(t, gateway.Options{Cluster: sizedAnswers{}, Budgets: budgets, Runtime: clock})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	ledger := meridianv1.NewLedgerClient(dialWithSmallWindow(t, reader))
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+reader.Token)
	var streams []meridianv1.Ledger_ExchangeClient
	for range 100 {
		streams = append(streams, mustSucceed(ledger.Exchange(ctx)))
	}
	for range 10 {
		for _, stream := range streams {
			mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}}))
		}
		time.Sleep(20 * time.Millisecond)
	}
	waitUntil(t, "the reader exceeds the budget", func() bool {
		for _, stream := range streams {
			mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}}))
		}
		return getUsedBytes(node, admission.PoolResponses) > 2*budgetBytes
	})
	read := client.NewRead(nil, &meridianv1.AccountQuery{Account: 8, ItemLimit: 40})
	if _, err := cluster.Dial(client.Options{Retry: singleAttempt}).Call(newTimeoutContext(t), read); err != nil {
		t.Errorf("read with another credential: %v", err)
	}
	waitUntil(t, "the reader is within its share", func() bool {
		clock.time.Add(int64(time.Second))
		return getUsedBytes(node, admission.PoolResponses) <= budgetBytes/2
	})
}

func TestClientThatNamesItsCodecKeepsItsStream(t *testing.T) {
	ctx, ledger, _ := dialDefaultClient(t)
	responses := exchangeRequests(t, mustSucceed(ledger.Exchange(ctx, grpc.CallContentSubtype("proto"))), newOversizedQuery(1))
	if code := responses[1].Error.GetCode(); code != meridianv1.Code_CODE_LIMIT_EXCEEDED {
		t.Errorf("code %v, expected CODE_LIMIT_EXCEEDED", code)
	}
}

func TestUnreadStreamsOfAProxiedClientBlockNoOtherClient(t *testing.T) {
	shards := newInventoryShards()
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: &manualClock{}})
	reader, other := issueCredentials(cluster, meridianv1.Role_ROLE_READER), issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+reader.Token)
	stream := mustSucceed(meridianv1.NewLedgerClient(dialWithSmallWindow(t, reader, "h2", "http/1.1")).Exchange(ctx))
	for count := range int64(2) {
		mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newInventoryRead(1)}}))
		waitUntil(t, "the read has been answered", func() bool { return shards.callCount.Load() == count+1 && node.Gateway.Stats().ResponseBatchCount > 0 })
	}
	for range 20 {
		mustSucceed(meridianv1.NewLedgerClient(dialGRPC(t, other, other.Token, "h2", "http/1.1")).Call(newTimeoutContext(t), newInventoryRead(1)))
	}
	if heldBytes := getUsedBytes(node, admission.PoolResponses); heldBytes < int64(len(shards.response)) {
		t.Errorf("%d bytes are charged, expected the unread response to stay in the budget instead of the proxy", heldBytes)
	}
}

func TestLastUnreadBatchOfAGRPCStreamIsChargedUntilItIsFreed(t *testing.T) {
	shards := newInventoryShards()
	cluster, node := startCluster(t, gateway.Options{Cluster: shards})
	credential := &meridianv1.Credential{Role: meridianv1.Role_ROLE_READER}
	reader := cluster.IssueCredentials(credential)
	connection := dialWithSmallWindow(t, reader)
	stream := mustSucceed(meridianv1.NewLedgerClient(connection).Exchange(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+reader.Token)))
	mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newInventoryRead(1)}}))
	mustSucceed(stream.Header())
	for _, state := range []string{"open", "ended"} {
		time.Sleep(100 * time.Millisecond) // A charge that is wrongly returned would be gone by now.
		waitUntil(t, "the batch of the "+state+" stream is charged", func() bool { return getUsedBytes(node, admission.PoolResponses) >= int64(len(shards.response)) })
		cluster.Verifier.Revoke(credential.Id)
	}
	_ = connection.Close()
	waitUntil(t, "the response budget is free", func() bool { return getUsedBytes(node, admission.PoolResponses) == 0 })
}
