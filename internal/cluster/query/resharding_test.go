package query_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/cluster/query/statescan"
	"github.com/dovetailforge/meridian/internal/cluster/query/tally"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

var reshardingSeedCount = flag.Uint64("resharding-seeds", 3, "the number of seeds of TestReadersSeeEachSlotOnceAcrossRandomResharding")

// interceptedCluster calls beforeQuery before each query, which may change it. It is for a sequential service.
type interceptedCluster struct {
	*querytest.Cluster
	beforeQuery func(*command.Command)
	// queries has the calls that have been passed on.
	queries []routing.Call
}

func (c *interceptedCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		var decoded command.Command
		if decoded.Decode(call.Payload) == nil && decoded.Type == command.TypeQuery {
			c.beforeQuery(&decoded)
			call.Payload = decoded.Append(nil)
			c.queries = append(c.queries, call)
		}
		c.Cluster.Submit([]routing.Call{call})
	}
}

func (c *interceptedCluster) newService() *query.Service {
	return query.NewSequentialService(c, c.GetRuntime(), monotonic.Sleep)
}

// replySignal is closed by its reply.
type replySignal chan struct{}

func (s replySignal) DeliverReply(uint64, routing.Status, []byte) { close(s) }

// deliverLateCopies has the shards execute calls again, and discards the replies.
func (c *interceptedCluster) deliverLateCopies(calls ...routing.Call) {
	for _, call := range calls {
		replied := make(replySignal)
		call.Sink, call.Deadline = replied, c.GetRuntime().MonotonicTime()+time.Minute
		c.Cluster.Submit([]routing.Call{call})
		<-replied
	}
}

// toggleBoundary merges the two shards that meet at slot, or else splits its shard there.
func (c *interceptedCluster) toggleBoundary(slot command.Slot) {
	if slices.ContainsFunc(c.ListShards(), func(shard command.ShardRange) bool { return shard.Slots.First == slot }) {
		c.MergeAt(slot)
	} else {
		c.SplitAt(slot)
	}
}

func startSettledCluster(t *testing.T, shardCount, actionCount int) *interceptedCluster {
	cluster := &interceptedCluster{Cluster: querytest.Start(t, shardCount), beforeQuery: func(*command.Command) {}}
	cluster.addActions(actionCount)
	return cluster
}

func (c *interceptedCluster) addActions(count int) {
	load := c.StartLoad()
	load.WaitForActions(count)
	load.Stop()
	waitForSettlement(c.Cluster)
}

// addStateRows appends the rows of batch to rows, which it keeps sorted.
func addStateRows(rows []string, batch *meridianv1.StateBatch) []string {
	for _, row := range batch.Wallets {
		rows = append(rows, row.String())
	}
	for _, row := range batch.Items {
		rows = append(rows, row.String())
	}
	for _, row := range batch.Orders {
		rows = append(rows, row.String())
	}
	slices.Sort(rows)
	return rows
}

type ledgerReader struct {
	name string
	// read returns a value that depends only on the committed transactions.
	read func(context.Context, *query.Service) (any, error)
}

var ledgerReaders = []ledgerReader{
	{"feed", func(ctx context.Context, service *query.Service) (any, error) {
		var records []string
		err := service.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
			for _, record := range batch.Records {
				records = append(records, formatRecord(record))
			}
			return nil
		})
		return records, err
	}},
	{"audit", readTally},
	{"state", readState},
	{"supply", func(ctx context.Context, service *query.Service) (any, error) {
		changes := tally.SupplyChanges{}
		_, err := service.AddSupplyChanges(ctx, changes, 0, math.MaxInt64)
		return changes, err
	}},
	{"related history", func(ctx context.Context, service *query.Service) (any, error) {
		var records []string
		request := &meridianv1.ListHistory{RelatedAccount: 1, Limit: 7}
		for isFirst := true; isFirst || request.Before != nil; isFirst = false {
			response := service.Handle(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: request}})
			if response.Error != nil {
				return nil, errors.New(response.Error.String())
			}
			for _, record := range response.History.Records {
				records = append(records, formatRecord(record))
			}
			request.Before = response.History.Next
		}
		return records, nil
	}},
}

func readTally(ctx context.Context, service *query.Service) (any, error) {
	cut, err := service.TallyCut(ctx)
	return cut.Tally, err
}

func readState(ctx context.Context, service *query.Service) (any, error) {
	var rows []string
	err := service.ScanState(ctx, func(batch *meridianv1.StateBatch) error {
		rows = addStateRows(rows, batch)
		return nil
	})
	return rows, err
}

// expectSameResult runs read without an interception, and then with beforeQuery. Like the command, it repeats a lost export.
func (c *interceptedCluster) expectSameResult(t *testing.T, reader ledgerReader, beforeQuery func(*command.Command)) {
	t.Helper()
	expected, err := reader.read(t.Context(), c.Queries)
	if err != nil {
		t.Fatal(err)
	}
	c.beforeQuery, c.queries = beforeQuery, nil
	actual, err := reader.read(t.Context(), c.newService())
	for errors.Is(err, statescan.ErrScanLost) {
		actual, err = reader.read(t.Context(), c.newService())
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the %s differs from that without resharding (error %v)", reader.name, err)
	}
}

// Three shards split at once, in a random order, while the reader goes on.
func TestReadersSeeEachSlotOnceDuringConcurrentSplits(t *testing.T) {
	for seed := range *reshardingSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, cluster := rand.New(rand.NewPCG(seed, 0)), startSettledCluster(t, 3, 300)
			slots := []command.Slot{command.SlotCount / 6, command.SlotCount / 2, command.SlotCount * 5 / 6}
			for _, reader := range ledgerReaders {
				random.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
				var splits sync.WaitGroup
				startSplits, startIndex := sync.OnceFunc(func() { splits.Go(func() { cluster.SplitAt(slots...) }) }), random.IntN(3)
				cluster.expectSameResult(t, reader, func(c *command.Command) {
					c.Payload = query.LimitScan(c.Payload, 100+int(c.Slot)*4000/command.SlotCount)
					if len(cluster.queries) >= startIndex {
						startSplits()
					}
				})
				startSplits()
				splits.Wait()
				for _, slot := range slots {
					cluster.MergeAt(slot)
				}
			}
		})
	}
}

func TestReadersSeeEachSlotOnceAcrossRandomResharding(t *testing.T) {
	for seed := range *reshardingSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, cluster := rand.New(rand.NewPCG(seed, 0)), startSettledCluster(t, 2, 300)
			for _, reader := range ledgerReaders {
				// An audit makes five attempts, so it outlasts four changes.
				remainingCount := 4
				cluster.expectSameResult(t, reader, func(c *command.Command) {
					// The lower a slot, the further its reader lags.
					c.Payload = query.LimitScan(c.Payload, 100+int(c.Slot)*4000/command.SlotCount)
					for ; remainingCount > 0 && len(cluster.queries) > 2 && random.IntN(3) == 0; remainingCount-- {
						cluster.toggleBoundary(command.Slot(1+random.IntN(3)) * (command.SlotCount / 4))
					}
					if len(cluster.queries) > 0 && random.IntN(4) == 0 {
						cluster.deliverLateCopies(cluster.queries[random.IntN(len(cluster.queries))])
					}
				})
			}
		})
	}
}

// The middle shard's cursor has unsent parts when that shard splits, and one half then merges with a shard whose cursor lags.
func TestFeedKeepsUnsentPartsAcrossASplitAndAMerge(t *testing.T) {
	for name, boundaryIndex := range map[string]int{"lower half": 1, "upper half": 2} {
		t.Run(name, func(t *testing.T) {
			cluster := startSettledCluster(t, 3, 400)
			shards, scanCount := cluster.ListShards(), 0
			cluster.expectSameResult(t, ledgerReaders[0], func(c *command.Command) {
				if c.Slot != shards[1].Slots.First {
					c.Payload = query.LimitScan(c.Payload, 100)
					return
				}
				c.Payload = query.LimitScan(c.Payload, 1500)
				// The first call is for the clock.
				switch scanCount++; scanCount {
				case 3:
					cluster.Split(c.Slot)
				case 4:
					cluster.MergeAt(shards[boundaryIndex].Slots.First)
				}
			})
			if scanCount < 4 {
				t.Errorf("the feed has called the middle shard %d times, expected at least 4", scanCount)
			}
		})
	}
}

// Each case changes its boundaries between the tallies of two shards, and leaves the upper one's supply counters in lower slots.
func TestAuditCountsEachShardsSupplyOnce(t *testing.T) {
	const middle = command.SlotCount / 2
	for name, boundaries := range map[string][]command.Slot{"merge and split": {middle, middle}, "split, merge and split": {middle / 2, middle, middle}} {
		t.Run(name, func(t *testing.T) {
			cluster := startSettledCluster(t, 2, 100)
			cluster.expectSameResult(t, ledgerReader{"audit", readTally}, func(*command.Command) {
				if len(cluster.queries) == 1 {
					for _, slot := range boundaries {
						cluster.toggleBoundary(slot)
					}
				}
			})
		})
	}
}

// legacyCluster has leaders that do not identify their shards. Like a router, it learns a slot map when it routes a call by that.
type legacyCluster struct {
	*interceptedCluster
	slotMap *command.SlotMap
}

func (c *legacyCluster) GetSlotMap() *command.SlotMap { return c.slotMap }

func (c *legacyCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		call.Sink = legacySink{call.Sink}
		c.interceptedCluster.Submit([]routing.Call{call})
	}
}

type legacySink struct{ routing.Sink }

func (s legacySink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	s.Sink.DeliverReply(token, status, query.OmitShardIdentity(payload))
}

func TestAuditOfLegacyLeadersIsRepeatedOnlyAfterAMerge(t *testing.T) {
	const middle = command.SlotCount / 2
	for name, test := range map[string]struct {
		boundaries      []command.Slot
		checkpointCount int
	}{"split": {[]command.Slot{middle / 2}, 2}, "merge and split": {[]command.Slot{middle, middle}, 4}, "split, merge and split": {[]command.Slot{middle / 2, middle, middle}, 5}} {
		t.Run(name, func(t *testing.T) {
			cluster, checkpointCount := &legacyCluster{startSettledCluster(t, 2, 100), command.NewSlotMap(2)}, 0
			expected, expectedError := readTally(t.Context(), cluster.Queries)
			cluster.beforeQuery = func(c *command.Command) {
				if c.Barrier == command.BarrierCheckpoint {
					checkpointCount++
				}
				if len(cluster.queries) == 1 {
					for _, slot := range test.boundaries {
						cluster.toggleBoundary(slot)
					}
					cluster.slotMap = &command.SlotMap{Version: cluster.slotMap.Version + uint64(len(test.boundaries)), Ranges: cluster.ListShards()}
				}
			}
			actual, err := readTally(t.Context(), query.NewSequentialService(cluster, cluster.GetRuntime(), monotonic.Sleep))
			if err = errors.Join(err, expectedError); err != nil || !reflect.DeepEqual(actual, expected) || checkpointCount != test.checkpointCount {
				t.Errorf("the audit took %d checkpoints (error %v), expected %d and the tally without resharding", checkpointCount, err, test.checkpointCount)
			}
		})
	}
}

func TestAuditIsNotRepeatedAfterASplit(t *testing.T) {
	cluster, checkpointCount := startSettledCluster(t, 2, 100), 0
	cluster.expectSameResult(t, ledgerReader{"audit", readTally}, func(c *command.Command) {
		if c.Barrier == command.BarrierCheckpoint {
			checkpointCount++
		}
		if len(cluster.queries) == 1 {
			cluster.Split(0)
		}
	})
	if checkpointCount != 2 {
		t.Errorf("the audit has taken %d checkpoints, expected 2", checkpointCount)
	}
}
