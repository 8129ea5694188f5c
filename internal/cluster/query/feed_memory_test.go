package query_test

import (
	"fmt"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// The trade has 280 KB as stored, so it needs no permit of a query.LargeRecordLimiter.
func TestKnownIssueEachFeedHoldsACopyOfALargeRecord(t *testing.T) {
	const itemCount, feedCount = 20_000, 32
	cluster := querytest.Start(t, 2)
	items := &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		ContainerIndexes: append([]uint32{0}, slices.Repeat([]uint32{1}, itemCount-1)...),
	}
	body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}
	containerID := cluster.Commit(client.NewAction(client.Party{Account: 1}, &meridianv1.Action{Body: body})).Action.CreatedItemIds[0]
	cluster.Commit(newTransaction(1, "trade").MoveItem(1, containerID, client.Destination{Account: 2}).Request())
	// copies has the first effect of each decoded trade.
	copies := map[*meridianv1.Effect]bool{}
	// Each feed runs the next inside its send of the trade, so all hold it at once.
	var runFeeds func(count int) error
	runFeeds = func(count int) error {
		if count == 0 {
			return nil
		}
		return cluster.Queries.Feed(t.Context(), &meridianv1.FeedRequest{StopAtPresent: true, SkipImports: true}, func(batch *meridianv1.FeedBatch) error {
			if len(batch.Records) == 0 {
				return nil
			}
			copies[batch.Records[0].Effects[0]] = true
			return runFeeds(count - 1)
		})
	}
	if err := runFeeds(feedCount); err != nil {
		t.Fatal(err)
	}
	var violation error
	if len(copies) == feedCount {
		violation = fmt.Errorf("%d unread feeds each hold a decoded copy of a trade of %d items", feedCount, itemCount)
	}
	knownissue.ExpectFailure(t, violation)
}
