package query_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func readFeed(t *testing.T, cluster *querytest.Cluster, request *meridianv1.FeedRequest) (records []*meridianv1.TransactionRecord) {
	t.Helper()
	request.StopAtPresent = true
	err := cluster.Queries.Feed(cluster.NewContext(), request, func(batch *meridianv1.FeedBatch) error {
		records = append(records, batch.CloneVT().Records...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return records
}

// formatRecord ignores the order of effects, which between accounts depends on the shards.
func formatRecord(record *meridianv1.TransactionRecord) string {
	record = record.CloneVT()
	var effects []string
	for _, effect := range record.Effects {
		effects = append(effects, prototext.Format(effect))
	}
	record.Effects = nil
	slices.Sort(effects)
	return prototext.Format(record) + strings.Join(effects, "")
}

func assertRecords(t *testing.T, description string, actual, expected []*meridianv1.TransactionRecord) {
	t.Helper()
	for index := range min(len(actual), len(expected)) {
		if !actual[index].EqualVT(expected[index]) && formatRecord(actual[index]) != formatRecord(expected[index]) {
			t.Fatalf("%s: record %d is %v, expected %v", description, index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("%s: %d records, expected %d", description, len(actual), len(expected))
	}
}

// assertCompleteHistory checks that records is in serial order, has each of actions, and has both sides
// of every transfer.
func assertCompleteHistory(t *testing.T, records []*meridianv1.TransactionRecord, actions []querytest.Action) {
	t.Helper()
	results := map[history.Position]*meridianv1.ActionResult{}
	for index, record := range records {
		if index > 0 && history.GetPosition(records[index-1]).Compare(history.GetPosition(record)) >= 0 {
			t.Fatalf("record %v follows %v", record, records[index-1])
		}
		results[history.GetPosition(record)] = record.Result
		counts := map[meridianv1.EffectType]int{}
		for _, effect := range record.Effects {
			counts[effect.Type]++
		}
		if counts[meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT] != counts[meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED] ||
			counts[meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT] != counts[meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED] ||
			record.Kind == ".place_order" && counts[meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED] > 1 {
			t.Fatalf("record %v lacks a part or has one twice", record)
		}
	}
	for _, action := range actions {
		position := history.Position{Timestamp: action.Response.Timestamp, TransactionID: action.Response.Action.TransactionId}
		if !results[position].EqualVT(action.Response.Action) {
			t.Fatalf("the feed has result %v, expected %v", results[position], action.Response)
		}
	}
}

var errStopFeed = errors.New("stop the feed")

func TestFeedIsCompleteAcrossSplitsFailuresAndResumption(t *testing.T) {
	cluster := querytest.Start(t, 3)
	cluster.PacketDelay.Store(int64(time.Millisecond))
	cluster.FailurePeriod.Store(13)
	load := cluster.StartLoad()
	var endTimestamp atomic.Int64
	endTimestamp.Store(math.MaxInt64)
	var followed []*meridianv1.TransactionRecord
	var follower errgroup.Group
	follower.Go(func() error {
		// Each stream ends after a few batches, and the next resumes from its position.
		for request := new(meridianv1.FeedRequest); request.After.GetTimestamp() <= endTimestamp.Load(); {
			batchCount := 0
			err := cluster.Queries.Feed(cluster.NewContext(), request.CloneVT(), func(batch *meridianv1.FeedBatch) error {
				followed, request.After = append(followed, batch.CloneVT().Records...), batch.Position
				if batchCount++; batchCount == 6 {
					return errStopFeed
				}
				return nil
			})
			if !errors.Is(err, errStopFeed) {
				return err
			}
		}
		return nil
	})
	for _, slot := range []command.Slot{0, command.SlotCount - 1, 0} {
		load.WaitForActions(200)
		cluster.Split(slot)
		acknowledged := load.ListActions()
		assertCompleteHistory(t, readFeed(t, cluster, &meridianv1.FeedRequest{}), acknowledged)
	}
	load.Stop()
	records := readFeed(t, cluster, &meridianv1.FeedRequest{})
	assertCompleteHistory(t, records, load.ListActions())
	endTimestamp.Store(records[len(records)-1].Timestamp)
	if err := follower.Wait(); err != nil {
		t.Fatal(err)
	}
	assertRecords(t, "the followed feed", followed[:min(len(followed), len(records))], records)

	middle := records[len(records)/2]
	resumed := readFeed(t, cluster, &meridianv1.FeedRequest{After: &meridianv1.Position{Timestamp: middle.Timestamp, TransactionId: middle.TransactionId}})
	assertRecords(t, "the resumed feed", resumed[:len(records)-len(records)/2-1], records[len(records)/2+1:])
	withoutImports := readFeed(t, cluster, &meridianv1.FeedRequest{SkipImports: true})
	assertRecords(t, "the feed without imports", withoutImports[:len(records)-querytest.AccountCount], records[querytest.AccountCount:])
}

func TestFeedSplitsLargeHistoryIntoBoundedBatches(t *testing.T) {
	cluster := querytest.Start(t, 2)
	random, metadata := rand.NewChaCha8([32]byte{}), make([]byte, command.MaxMetadataBytes)
	var actions []querytest.Action
	for index := range uint64(1500) {
		_, _ = random.Read(metadata)
		request := client.NewTransaction(client.Party{Account: 1 + index%5}, "test").SetMetadata(metadata).MintMoney(1+index%7, 1, 1).Request()
		actions = append(actions, querytest.Action{Response: cluster.Commit(request)})
	}
	var records []*meridianv1.TransactionRecord
	err := cluster.Queries.Feed(cluster.NewContext(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		if records = append(records, batch.CloneVT().Records...); batch.SizeVT() > 1<<20 {
			t.Errorf("a batch has %d bytes", batch.SizeVT())
		}
		return nil
	})
	if err != nil || len(records) != len(actions) {
		t.Fatalf("the feed returned %d records and error %v, expected %d", len(records), err, len(actions))
	}
	assertCompleteHistory(t, records, actions)
	if page := runQuery(cluster, &meridianv1.ListHistory{Account: 1, Limit: 1000}).History; page.Next == nil || page.SizeVT() > 1<<20 {
		t.Fatalf("a history page has %d bytes and next %v, expected a short page", page.SizeVT(), page.Next)
	}
}
