package pathcost

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const floodDuration = 3 * time.Second

// dialOperator returns a new gRPC connection to a node, which ends with ctx.
func (f *fixture) dialOperator(ctx context.Context, b *testing.B, nodeIndex int) meridianv1.LedgerClient {
	addresses := f.cluster.Addresses()
	connection, err := f.operatorCredentials.DialGRPC(addresses[nodeIndex%len(addresses)])
	requireNoError(b, err)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return meridianv1.NewLedgerClient(connection)
}

// measureFlood runs flood with a context that ends after floodDuration.
func (f *fixture) measureFlood(b *testing.B, flood func(ctx context.Context)) {
	f.measurePathAndUsage(b, func() sample {
		return sample{run: func() {
			ctx, cancel := context.WithTimeout(b.Context(), floodDuration)
			defer cancel()
			flood(ctx)
			<-ctx.Done()
		}}
	})
}

// BenchmarkUnreadResponses opens 60 streams that each request 200 pages of 1 MiB and read none.
func BenchmarkUnreadResponses(b *testing.B) {
	const streamCount, readCount = 60, 200
	f := startFixture(b, smallMemoryLimit)
	query := &meridianv1.AccountQuery{Account: f.importAccounts(b, 1, makeHeavyContent(command.MaxInventoryPageSize)), ItemLimit: command.MaxInventoryPageSize}
	batch := &meridianv1.RequestBatch{Requests: slices.Repeat([]*meridianv1.Request{client.NewRead(nil, query)}, readCount)}
	f.measureFlood(b, func(ctx context.Context) {
		for index := range streamCount {
			stream, err := f.dialOperator(ctx, b, index).Exchange(ctx)
			requireNoError(b, err)
			requireNoError(b, stream.Send(batch))
		}
	})
}

// BenchmarkUnreadFeeds opens 32 feeds on each node and reads none, and then follows one with another credential.
func BenchmarkUnreadFeeds(b *testing.B) {
	const feedsPerNode = 32
	f := startFixture(b, smallMemoryLimit)
	f.importAccounts(b, 20, makeHeavyContent(command.MaxInventoryPageSize))
	var feedTime time.Duration
	f.measureFlood(b, func(context.Context) {
		ctx, cancel := context.WithCancel(b.Context())
		defer cancel()
		for index := range feedsPerNode * len(f.cluster.Addresses()) {
			_, err := f.dialOperator(ctx, b, index).Feed(ctx, &meridianv1.FeedRequest{})
			requireNoError(b, err)
		}
		time.Sleep(floodDuration)
		startTime := time.Now()
		requireNoError(b, f.service.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true, SkipImports: true}, func(*meridianv1.FeedBatch) error { return nil }))
		feedTime = time.Since(startTime)
	})
	b.ReportMetric(feedTime.Seconds()*1000, "other-feed-ms")
}

// BenchmarkSaturatedBook keeps 8,000 orders of one book in flight. The same connection places orders on an idle book.
func BenchmarkSaturatedBook(b *testing.B) {
	const saturatedBook, idleBook, bidderCount = 34, 1055, 8000
	f := startFixture(b, smallMemoryLimit)
	firstBidder := f.importAccounts(b, bidderCount+1, makeContent(0, false))
	placeOrder := func(account uint64, commodity uint32) {
		order := &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ImmediateOrCancel: true}
		if _, err := f.operator.Call(b.Context(), client.NewPlaceOrder(client.Party{Account: account}, order)); err != nil {
			b.Error(err)
		}
	}
	var latencies []time.Duration
	f.measureFlood(b, func(ctx context.Context) {
		var group sync.WaitGroup
		defer group.Wait()
		for index := range uint64(bidderCount) {
			group.Go(func() {
				for ctx.Err() == nil {
					placeOrder(firstBidder+index, saturatedBook)
				}
			})
		}
		for ; ctx.Err() == nil; time.Sleep(backgroundInterval) {
			startTime := time.Now()
			placeOrder(firstBidder+bidderCount, idleBook)
			latencies = append(latencies, time.Since(startTime))
		}
	})
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "idle-book-p99-ms")
}
