package gateway_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

// startUnreadCall sends an inventory read with Ledger/Call, and leaves its response to the test.
func startUnreadCall(t *testing.T, connection *grpc.ClientConn, token string) grpc.ClientStream {
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
	call := mustSucceed(connection.NewStream(ctx, &grpc.StreamDesc{}, meridianv1.Ledger_Call_FullMethodName))
	mustSucceed(0, call.SendMsg(newInventoryRead(1)))
	return call
}

func TestConnectionWithTheMostUnreadUnaryResponsesIsClosed(t *testing.T) {
	for _, protocols := range [][]string{{"h2"}, {"h2", "http/1.1"}} {
		shards, clock := newInventoryShards(), &manualClock{}
		cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: clock})
		reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
		otherCall := startUnreadCall(t, dialWithSmallWindow(t, reader, protocols...), reader.Token)
		mustSucceed(otherCall.Header())
		connection := dialWithSmallWindow(t, reader, protocols...)
		for range 15 {
			mustSucceed(startUnreadCall(t, connection, reader.Token).Header())
		}
		waitUntil(t, "one response is charged", func() bool {
			clock.time.Add(int64(5 * time.Second)) // The last response makes progress until its window is full.
			return getUsedBytes(node, admission.PoolResponses) == int64(len(shards.response))+2
		})
		if err := otherCall.RecvMsg(&meridianv1.Response{}); err != nil {
			t.Errorf("protocols %v: the call of the other connection failed: %v", protocols, err)
		}
	}
}

func TestUnaryCallsOfAConnectionShareAThirdOfTheResponseBudget(t *testing.T) {
	shards := newInventoryShards()
	cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: &manualClock{}})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	connection := dialWithSmallWindow(t, reader)
	isQueued := func() bool { return getUsedBytes(node, admission.PoolQueued) > 0 }
	for callCount := int64(1); !isQueued(); callCount++ {
		startUnreadCall(t, connection, reader.Token)
		waitUntil(t, "the call is answered or queued", func() bool {
			return isQueued() || getUsedBytes(node, admission.PoolResponses) == callCount*int64(len(shards.response)+2)
		})
	}
	if usedBytes, limitBytes := getUsedBytes(node, admission.PoolResponses), admission.DefaultBudgets[admission.PoolResponses]/3; usedBytes > limitBytes {
		t.Fatalf("the connection holds %d bytes, expected at most %d", usedBytes, limitBytes)
	}
	if response := mustSucceed(meridianv1.NewLedgerClient(dialGRPC(t, reader, reader.Token)).Call(newTimeoutContext(t), newInventoryRead(1))); response.Error != nil {
		t.Errorf("read on another connection: %v", response.Error)
	}
}
