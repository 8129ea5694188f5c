package query_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// testLink is a routing.Cluster that counts the calls of a Service, and can replace the status of their replies.
type testLink struct {
	*querytest.Cluster
	runtime                  platform.Runtime
	getStatus                func(timeout time.Duration, replyBytes int) routing.Status
	callCount, receivedBytes atomic.Int64
}

// newLinkedService returns a Service whose pauses are short. getStatus may be nil.
func newLinkedService(t *testing.T, cluster *querytest.Cluster, getStatus func(time.Duration, int) routing.Status) (*query.Service, *testLink) {
	link := &testLink{Cluster: cluster, runtime: cluster.GetRuntime(), getStatus: getStatus}
	return query.NewSequentialService(link, link.runtime, func(ctx context.Context, _ time.Duration) error { return errors.Join(ctx.Err(), t.Context().Err()) }), link
}

func (l *testLink) Submit(calls []routing.Call) {
	for _, call := range calls {
		l.callCount.Add(1)
		call.Sink = linkedSink{l, call.Sink, call.Deadline - l.runtime.MonotonicTime()}
		l.Cluster.Submit([]routing.Call{call})
	}
}

type linkedSink struct {
	link    *testLink
	sink    routing.Sink
	timeout time.Duration
}

func (s linkedSink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	s.link.receivedBytes.Add(int64(len(payload)))
	if status == routing.StatusAnswered && s.link.getStatus != nil {
		status = s.link.getStatus(s.timeout, len(payload))
	}
	s.sink.DeliverReply(token, status, payload)
}

// mintCompressibleItems commits a record of about itemCount KiB, which takes little space in the history.
func mintCompressibleItems(cluster *querytest.Cluster, account, container uint64, itemCount int) querytest.Action {
	mint := newTransaction(account, "fill")
	for range itemCount {
		mint.MintItem(client.Stack{Type: 1, Quantity: 1, Attributes: make([]byte, command.MaxAttributeBytes)}, client.Destination{Account: account, ContainerID: container})
	}
	return querytest.Action{Response: cluster.Commit(mint.Request())}
}

func assertFeedHasActions(t *testing.T, service *query.Service, cluster *querytest.Cluster, actions []querytest.Action) {
	t.Helper()
	var records []*meridianv1.TransactionRecord
	err := service.Feed(cluster.NewContext(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		records = append(records, batch.CloneVT().Records...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	assertCompleteHistory(t, records, actions)
}

func TestFeedPassesCompressibleRecordsInBoundedReplies(t *testing.T) {
	cluster := querytest.Start(t, 3)
	var actions []querytest.Action
	for index := range uint64(60) {
		actions = append(actions, mintCompressibleItems(cluster, 1+index%3, 0, 500))
	}
	service, _ := newLinkedService(t, cluster, func(_ time.Duration, replyBytes int) routing.Status {
		if replyBytes > 4<<20 {
			t.Errorf("a reply has %d bytes", replyBytes)
		}
		return routing.StatusAnswered
	})
	assertFeedHasActions(t, service, cluster, actions)
}

func TestUnreadFeedHoldsFewRecords(t *testing.T) {
	const shardCount, maxHeldBytes = 16, 8 << 20
	cluster := querytest.Start(t, shardCount)
	for account := range uint64(2 * shardCount) {
		mintCompressibleItems(cluster, 1+account, 0, command.MaxOperationCount)
	}
	service, link := newLinkedService(t, cluster, nil)
	err := service.Feed(cluster.NewContext(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		if len(batch.Records) == 0 {
			return nil
		}
		for callCount := int64(0); callCount != link.callCount.Load(); time.Sleep(300 * time.Millisecond) {
			callCount = link.callCount.Load()
		}
		return errStopFeed
	})
	if !errors.Is(err, errStopFeed) || link.receivedBytes.Load() > maxHeldBytes {
		t.Fatalf("error %v after reading %d bytes ahead, expected at most %d", err, link.receivedBytes.Load(), maxHeldBytes)
	}
}

func TestFeedPassesASlowLink(t *testing.T) {
	const latency, byteTime = 2 * time.Second, 7 * time.Microsecond
	cluster := querytest.Start(t, 2)
	container := mintStack(cluster, 1, 1)
	var actions []querytest.Action
	for range 5 {
		actions = append(actions, mintCompressibleItems(cluster, 1, container, command.MaxOperationCount))
	}
	move := newTransaction(1, "move").MoveItem(1, container, client.Destination{Account: 2})
	actions = append(actions, querytest.Action{Response: cluster.Commit(move.Request())})
	service, _ := newLinkedService(t, cluster, func(timeout time.Duration, replyBytes int) routing.Status {
		if timeout < latency+time.Duration(replyBytes)*byteTime {
			return routing.StatusDeadlineExceeded
		}
		return routing.StatusAnswered
	})
	assertFeedHasActions(t, service, cluster, actions)
}

func TestFeedThatCannotAdvanceEndsWithAnError(t *testing.T) {
	cluster := querytest.Start(t, 2)
	cluster.PacketDelay.Store(int64(time.Hour))
	mint := newTransaction(1, "test")
	for account := range uint64(10) {
		mint.MintMoney(1+account, 1, 1)
	}
	request := mint.Request()
	request.GetAction().RequestId = client.NewRequestID()
	compiled, _ := new(command.Compiler).Compile(request, "")
	service, link := newLinkedService(t, cluster, nil)
	cluster.Submit([]routing.Call{{Slot: compiled.Slot, Deadline: link.runtime.MonotonicTime() + time.Hour, Payload: compiled.Append(nil), Sink: ignoredSink{}}})
	batchCount := 0
	err := service.Feed(cluster.NewContext(), &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error {
		// Each batch stands for a pause of 50 ms.
		if batchCount++; batchCount == 2000 {
			return errStopFeed
		}
		return nil
	})
	if failure := getDetails(err); failure.GetCode() != meridianv1.Code_CODE_UNAVAILABLE || failure.RetryAfterMs == 0 {
		t.Fatalf("error %v after %d batches, expected CODE_UNAVAILABLE with retry_after_ms", err, batchCount)
	}
}

type ignoredSink struct{}

func (ignoredSink) DeliverReply(uint64, routing.Status, []byte) {}

func getDetails(err error) *meridianv1.Error {
	var coded interface{ GetDetails() *meridianv1.Error }
	if !errors.As(err, &coded) {
		return nil
	}
	return coded.GetDetails()
}

func TestTemporaryFailureOfAQueryHasARetryDelay(t *testing.T) {
	cluster := querytest.Start(t, 2)
	for _, status := range []routing.Status{routing.StatusUnavailable, routing.StatusOverloaded, routing.StatusNoQuorum, routing.StatusDeadlineExceeded} {
		service, _ := newLinkedService(t, cluster, func(time.Duration, int) routing.Status { return status })
		for _, request := range []*meridianv1.Request{
			{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: 1}}},
			{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: 1}}},
			{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: 1}}},
		} {
			if failure := service.Handle(cluster.NewContext(), request).Error; failure.GetCode()/100 != 2 || failure.RetryAfterMs == 0 {
				t.Errorf("%v failed with %v, expected a 2xx code with retry_after_ms", request, failure)
			}
		}
	}
}

func TestSplitRecordsBoundAPageOfSeveralRecords(t *testing.T) {
	const itemCount, first, second = 17_000, 1 << 62, 1<<62 + 1
	cluster := querytest.Start(t, 1)
	heavy := mintStack(cluster, first, 1)
	for range 2 {
		mintCompressibleItems(cluster, first, heavy, command.MaxOperationCount)
	}
	items := &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		ContainerIndexes: append([]uint32{0}, slices.Repeat([]uint32{1}, itemCount-1)...),
	}
	body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}
	plain := cluster.Commit(client.NewAction(client.Party{Account: first}, &meridianv1.Action{Body: body})).Action.CreatedItemIds[0]
	cluster.Commit(newTransaction(first, "move").MoveItem(first, heavy, client.Destination{Account: second}).Request())
	for _, owners := range [][2]uint64{{first, second}, {second, first}, {first, second}, {second, first}} {
		cluster.Commit(newTransaction(owners[0], "move").MoveItem(owners[0], plain, client.Destination{Account: owners[1]}).Request())
	}
	expected, _ := listJoinedRecords(t, cluster, &meridianv1.ListHistory{Account: second})
	records, pageBytes := listJoinedRecords(t, cluster, &meridianv1.ListHistory{Account: second, SplitRecords: true})
	if assertRecords(t, "the joined parts", records, expected); pageBytes >= 4<<20 {
		t.Fatalf("a page has %d bytes, expected under 4 MiB", pageBytes)
	}
}
