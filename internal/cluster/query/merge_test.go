package query_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// mergedCluster answers the queries of source.Slots from source, and passes the other calls on.
type mergedCluster struct {
	routing.Cluster
	t      *testing.T
	source query.Source
}

func (c mergedCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		var decoded command.Command
		if decoded.Decode(call.Payload) != nil || decoded.Type != command.TypeQuery || !c.source.Slots.Contains(call.Slot) {
			c.Cluster.Submit([]routing.Call{call})
			continue
		}
		reply, err := query.Execute(c.source, decoded.Payload)
		if err != nil {
			c.t.Error(err)
		}
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, reply)
	}
}

// openMergedHistory stores the parts of records for each of shards, and merges those histories one after another.
func openMergedHistory(t *testing.T, options history.Options, records []*meridianv1.TransactionRecord, shards []command.ShardRange) *history.View {
	var merged history.Export
	var err error
	for index, shard := range shards {
		options.Directory = fmt.Sprint("shard", index)
		log, exported := openHistory(t, options, nil), history.Export{Directory: options.Directory, Slots: shard.Slots}
		for _, record := range records {
			if part := record.CloneVT(); history.TrimToSlots(part, shard.Slots) {
				log.Append(part)
			}
		}
		synced := make(chan error)
		log.Sync(func(state []byte, err error) {
			exported.State = state
			synced <- err
		})
		if err = errors.Join(err, <-synced); index > 0 && err == nil {
			directory := fmt.Sprint("merged", index)
			exported.State, err = history.MergeExports(options.FS, directory, merged, exported)
			exported.Directory, exported.Slots.First = directory, 0
		}
		merged = exported
	}
	if err != nil {
		t.Fatal(err)
	}
	options.Directory = merged.Directory
	view := openHistory(t, options, merged.State).NewView()
	t.Cleanup(view.Close)
	return view
}

func openHistory(t *testing.T, options history.Options, state []byte) *history.Log {
	log, err := history.Open(options, state)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		closed := make(chan struct{})
		log.Close(func() { close(closed) })
		<-closed
	})
	return log
}

func TestQueriesAgreeWithFeedAfterMerges(t *testing.T) {
	cluster := querytest.Start(t, 4)
	load := cluster.StartLoad()
	load.WaitForActions(900)
	load.Stop()
	waitForSettlement(cluster)
	records, shards := readFeed(t, cluster, &meridianv1.FeedRequest{}), cluster.GetSlotMap().Ranges[:3]
	options := history.Options{FS: vfs.NewMem(), Runtime: cluster.GetRuntime(), SegmentBytes: 16 << 10}
	cluster.Queries = query.NewService(mergedCluster{cluster, t, query.Source{
		Slots: command.SlotRange{Last: shards[2].Slots.Last}, Clock: records[len(records)-1].Timestamp, ClosedTimestamp: math.MaxInt64 - 1,
		History: openMergedHistory(t, options, records, shards), Imports: new(query.ImportCache),
	}}, cluster.GetRuntime())
	if after := readFeed(t, cluster, &meridianv1.FeedRequest{}); !slices.EqualFunc(after, records, (*meridianv1.TransactionRecord).EqualVT) {
		t.Errorf("the feed has %d records after the merges, which differ from the %d before", len(after), len(records))
	}
	checkListHistory(t, cluster, records)
	checkGetItem(t, cluster, records)
	checkProvenance(t, cluster, records)
	for _, record := range records {
		if record.Actor != 0 {
			found := runQuery(cluster, &meridianv1.GetTransaction{Actor: record.Actor, RequestId: record.RequestId}).Transaction
			assertRecords(t, "GetTransaction", []*meridianv1.TransactionRecord{found}, []*meridianv1.TransactionRecord{record})
		}
	}
}

// mergingCluster has the slot map of four shards. The first staleCount calls that it gets for the first slot go to unmerged,
// which has them, and all other calls to a cluster of one shard.
type mergingCluster struct {
	routing.Cluster
	unmerged   routing.Cluster
	staleCount atomic.Int64
	// laterCallCount counts the calls for the other slots.
	laterCallCount atomic.Int64
}

func (c *mergingCluster) GetSlotMap() *command.SlotMap { return c.unmerged.GetSlotMap() }

func (c *mergingCluster) Submit(calls []routing.Call) {
	switch {
	case calls[0].Slot != 0:
		c.laterCallCount.Add(1)
	case c.staleCount.Add(-1) >= 0:
		c.unmerged.Submit(calls)
		return
	}
	c.Cluster.Submit(calls)
}

func TestAuditAndExportCoverAMergedShardOnce(t *testing.T) {
	cluster := querytest.Start(t, 1)
	cluster.StartLoad().Stop()
	waitForSettlement(cluster)
	merging := &mergingCluster{Cluster: cluster, unmerged: querytest.Start(t, 4)}
	describe := func(service *query.Service, staleCount int64) string {
		merging.staleCount.Store(staleCount)
		cut, tallyError := service.TallyCut(cluster.NewContext())
		merging.staleCount.Store(staleCount)
		sizeBytes := 0
		scanError := service.ScanState(cluster.NewContext(), func(batch *meridianv1.StateBatch) error {
			batch.Timestamp = 0
			sizeBytes += batch.SizeVT()
			return nil
		})
		if err := errors.Join(tallyError, scanError); err != nil {
			t.Fatal(err)
		}
		encoded, err := cut.Tally.Encode()
		return fmt.Sprint(cut.ShardCount, len(encoded), err, sizeBytes)
	}
	expected := describe(cluster.Queries, 0)
	for staleCount := range int64(3) {
		if actual := describe(query.NewService(merging, cluster.GetRuntime()), staleCount); actual != expected {
			t.Errorf("with a merge after %d attempts, the shard count and the sizes of the tally and the state are %s, expected %s", staleCount, actual, expected)
		}
	}
}

func TestFeedKeepsOneCursorForAMergedShard(t *testing.T) {
	cluster := querytest.Start(t, 1)
	load := cluster.StartLoad()
	merging := &mergingCluster{Cluster: cluster, unmerged: querytest.Start(t, 4)}
	var records []*meridianv1.TransactionRecord
	batchCount, errEnough := 0, errors.New("enough batches")
	err := query.NewService(merging, cluster.GetRuntime()).Feed(cluster.NewContext(), &meridianv1.FeedRequest{}, func(batch *meridianv1.FeedBatch) error {
		if records, batchCount = append(records, batch.CloneVT().Records...), batchCount+1; batchCount == 8 {
			return errEnough
		}
		return nil
	})
	load.Stop()
	// Each later range is asked for its clock, and for its first records.
	if callCount := merging.laterCallCount.Load(); !errors.Is(err, errEnough) || callCount != 6 || len(records) == 0 {
		t.Fatalf("the feed ended with %v after %d records and %d calls for the later ranges, expected 6 calls", err, len(records), callCount)
	}
	assertRecords(t, "the feed", records, readFeed(t, cluster, &meridianv1.FeedRequest{})[:len(records)])
}

// resplitCluster answers its first query without a barrier as a shard with the same slots and another ID.
type resplitCluster struct {
	*querytest.Cluster
	t               *testing.T
	hasAnswered     atomic.Bool
	checkpointCount atomic.Int32
}

func (c *resplitCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		var decoded command.Command
		if err := decoded.Decode(call.Payload); err != nil {
			c.t.Error(err)
		}
		if decoded.Barrier == command.BarrierCheckpoint {
			c.checkpointCount.Add(1)
		}
		if decoded.Barrier != command.BarrierNone || c.hasAnswered.Swap(true) {
			c.Cluster.Submit([]routing.Call{call})
			continue
		}
		source := query.Source{Shard: 99, Slots: command.SlotRange{Last: command.SlotCount - 1}}
		mergedCluster{c.Cluster, c.t, source}.Submit([]routing.Call{call})
	}
}

func TestAuditRepeatsItsCheckpointsAfterAMergeAndASplit(t *testing.T) {
	cluster := &resplitCluster{Cluster: querytest.Start(t, 2), t: t}
	if _, err := query.NewService(cluster, cluster.GetRuntime()).TallyCut(cluster.NewContext()); err != nil || cluster.checkpointCount.Load() != 4 {
		t.Fatalf("TallyCut returned %v after %d checkpoints, expected no error after 4", err, cluster.checkpointCount.Load())
	}
}
