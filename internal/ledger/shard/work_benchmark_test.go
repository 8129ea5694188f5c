package shard

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// encodingOutput is a History and an Observer that encodes its input, as those of a replica do, and keeps nothing.
type encodingOutput struct {
	*testShard
	buffer       []byte
	refusedCount int
}

func (o *encodingOutput) Append(record *meridianv1.TransactionRecord) {
	o.buffer = codec.AppendProto(o.buffer[:0], record)
}

func (*encodingOutput) FindRequest(uint64, command.RequestID) []*meridianv1.TransactionRecord {
	return nil
}
func (*encodingOutput) KeepView(ViewKey, []byte)                                            {}
func (*encodingOutput) CompleteRead(Waiter, uint64, *command.Command, *meridianv1.Response) {}

func (o *encodingOutput) Respond(_ Waiter, response *meridianv1.Response) {
	if o.buffer = codec.AppendProto(o.buffer[:0], response); response.Error.GetCode() == meridianv1.Code_CODE_OVERLOADED {
		o.refusedCount++
	}
}

// sizedRequests are the kinds whose work is in proportion to their bytes, or is constant.
var sizedRequests = []largeRequest{
	{name: "1,000 payments to 256 accounts", prepare: func(c *testCluster, _, _ int) requestMaker {
		accounts, operations := c.newLocalAccounts(command.MaxAccountCount), make([]*meridianv1.Operation, command.MaxOperationCount)
		for index := range operations {
			operations[index] = pay(accounts[0], accounts[1+index%(len(accounts)-1)], 1)
		}
		return func(int) *meridianv1.Request { return c.newTransaction(accounts[0], operations...) }
	}},
	{name: "1,000 mints", prepare: func(c *testCluster, _, _ int) requestMaker {
		owner := c.newAccount(1, 0)
		mint := &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{Account: owner, Type: 1, Quantity: 1}}}
		return func(int) *meridianv1.Request {
			return c.newTransaction(owner, slices.Repeat([]*meridianv1.Operation{mint}, command.MaxOperationCount)...)
		}
	}},
	{name: "import of 20,000 items", prepare: func(c *testCluster, _, _ int) requestMaker {
		body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: newContainerColumns(command.MaxTransactionItemCount)}}
		return func(int) *meridianv1.Request { return c.newAction(c.newAccount(1, 0), &meridianv1.Action{Body: body}) }
	}},
	{name: "checkout of all 100,000 items", prepare: func(c *testCluster, _, _ int) requestMaker {
		player, session := c.newAccount(1, 0), c.execute(c.newOpenSession(c.newAccount(1, 0))).Session.Session
		c.importContainers(player, command.MaxLeaseItemCount)
		return func(index int) *meridianv1.Request { return c.newCheckout(player, session, uint64(index)) }
	}},
	{name: "freeze with 20,000 orders", maxRowCount: command.MaxFillCount, unitsPerRow: work.ChangedOrder, prepare: func(c *testCluster, rowCount, requestCount int) requestMaker {
		bidders := c.newLocalAccounts(requestCount)
		for _, bidder := range bidders {
			c.placeBids(bidder, c.findCommodity(1), 1, rowCount, 0)
		}
		return func(index int) *meridianv1.Request { return c.newFreeze(bidders[index%requestCount], true) }
	}},
	{name: "order that fills 20,000 makers", maxRowCount: command.MaxFillCount, unitsPerRow: work.ChangedOrder, prepare: func(c *testCluster, rowCount, requestCount int) requestMaker {
		for range rowCount * requestCount {
			c.shards[1].records = nil
			c.execute(c.newBuy(c.newAccount(1, 1), c.findCommodity(1), 1, 1))
		}
		return prepareSales(c, 0, rowCount, false)
	}},
	{name: "read of 1,000 absent item IDs", prepare: func(c *testCluster, _, _ int) requestMaker {
		query := &meridianv1.AccountQuery{Account: c.newAccount(1, 0)}
		c.importItems(query.Account, newItemColumns(250, 1000))
		for itemID := range uint64(command.MaxOperationCount) {
			query.ItemIds = append(query.ItemIds, itemID+1)
		}
		return repeatRequest(newAccountRead(query))
	}},
	{name: "open of a session", prepare: func(c *testCluster, _, _ int) requestMaker {
		return func(int) *meridianv1.Request { return c.newOpenSession(c.newAccount(1, 0)) }
	}},
}

func (c *testCluster) newLocalAccounts(count int) (accounts []uint64) {
	for range count {
		accounts = append(accounts, c.newAccount(1, 1e12))
	}
	return accounts
}

// measureBatch returns the longest time for which commands, their messages or the two ticks after them hold shard 1 without a pause.
func (c *testCluster) measureBatch(commands []*command.Command) (longest time.Duration, refusedCount int) {
	s, output, encoded := c.shards[1], &encodingOutput{testShard: c.shards[1]}, make([][]byte, len(commands))
	for index, compiled := range commands {
		encoded[index] = compiled.Append(nil)
	}
	for _, each := range c.shards {
		each.history, each.observer = output, output
	}
	measure := func(run func()) {
		startTime := time.Now()
		run()
		longest = max(longest, time.Since(startTime))
	}
	runtime.GC()
	coordinator, response := c.shards[c.slotMap.FindShard(commands[0].Slot)], &meridianv1.Response{}
	measure(func() {
		coordinator.applyEntry(func() {
			for index, compiled := range commands {
				if !command.PeekHeader(encoded[index]).IsUnlogged() {
					coordinator.ApplyCommand(encoded[index], 1)
				} else if s.TryRead(compiled, response) {
					output.Respond(1, response)
				}
			}
		})
	})
	measure(func() { c.deliver(2, 1) })
	for range 2 {
		c.deliverAmong()
		measure(func() { c.tick(1, 50) })
	}
	return longest, output.refusedCount
}

// BenchmarkLargestRequests reports how long one request of each kind holds a shard at its largest size, and how long a batch
// does, before and with the work budget. A batch has 1,000 requests or the 512 KiB of one log entry. Run it with -benchtime 1x.
func BenchmarkLargestRequests(b *testing.B) {
	const maxBatchCount, maxBatchBytes, maxOrderCount = 1000, 512 << 10, 1_000_000
	for _, kind := range slices.Concat(largeRequests, sizedRequests) {
		for _, version := range []byte{command.EntryVersion7, EntryVersion} {
			b.Run(fmt.Sprintf("%s/version %d", kind.name, version), func(b *testing.B) {
				c, batchCount := openTestCluster(b), maxBatchCount
				if kind.unitsPerRow == work.ChangedOrder {
					batchCount = maxOrderCount / kind.maxRowCount
				}
				c.entryVersion = version
				for _, s := range c.shards {
					s.SetMemoryLimit(0)
				}
				makeRequest := kind.prepare(c, kind.maxRowCount, batchCount+1)
				var commands []*command.Command
				for sizeBytes := 0; len(commands) <= batchCount && sizeBytes < maxBatchBytes; {
					commands = append(commands, c.compileWithMoveLimit(makeRequest(len(commands))))
					sizeBytes += len(commands[len(commands)-1].Append(nil))
				}
				commands[0].HasMoveLimit = false
				singleTime, _ := c.measureBatch(commands[:1])
				batchTime, refusedCount := c.measureBatch(commands[1:])
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(singleTime.Seconds()*1000, "ms/request")
				b.ReportMetric(batchTime.Seconds()*1000, "ms/batch")
				b.ReportMetric(float64(len(commands)-1), "requests")
				b.ReportMetric(float64(refusedCount), "refused")
			})
		}
	}
}
