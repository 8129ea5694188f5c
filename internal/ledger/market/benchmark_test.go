package market

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const (
	middlePrice      = 10_000
	priceLevelCount  = 1000
	benchmarkTraders = 100_000
	// The intervals, in orders, correspond to 1 s and 4 ms at 500,000 orders/s.
	checkpointInterval = 500_000
	settlementInterval = 2000
)

// copyingWriter does what a store's batch does on the apply queue: it copies rows into a buffer.
type copyingWriter struct {
	buffer   [1 << 20]byte
	offset   int
	rowCount int
}

func (w *copyingWriter) Set(key, value []byte) {
	w.offset %= len(w.buffer) - 1024
	w.offset += copy(w.buffer[w.offset:], key)
	w.offset += copy(w.buffer[w.offset:], value)
	w.rowCount++
}

func (w *copyingWriter) Patch(key, patch []byte, _ rows.Merge) { w.Set(key, patch) }

func (w *copyingWriter) Delete(key []byte) { w.Set(key, nil) }

// load generates orders, and runs settlement and checkpoints between them as a shard does.
type load struct {
	*fixture
	random               *rand.Rand
	bookCount            uint32
	current, settlement  command.Command
	outcome              command.BookOutcome
	accepted             []int64
	destinations         []command.ShardID
	writer               copyingWriter
	isWritingCheckpoint  bool
	longestCheckpointRun time.Duration
}

// newLoad rests orderCount orders, spread over both sides of bookCount books.
func newLoad(b *testing.B, bookCount uint32, orderCount int) *load {
	l := &load{fixture: newFixture(b), random: rand.New(rand.NewPCG(1, 2)), bookCount: bookCount}
	l.SetSlotMap(command.NewSlotMap(12))
	for range orderCount {
		l.restOrder(l.pickSide(), priceLevelCount)
	}
	l.BeginCheckpoint(&l.writer)
	finishCheckpoint(l.Market, l.rows)
	l.writer.rowCount, l.longestCheckpointRun = 0, 0
	return l
}

func (l *load) pickSide() meridianv1.Side { return buy + meridianv1.Side(l.random.IntN(2)) }

// sendOrder places an order whose price is offset worse than the middle price.
func (l *load) sendOrder(side meridianv1.Side, offset int64, isImmediate bool) {
	c := &l.current
	c.Type, c.Actor, c.Flag, c.IDs = command.TypePlaceOrder, 1+l.random.Uint64N(benchmarkTraders), isImmediate, c.IDs[:0]
	c.Order = command.Order{Commodity: 1 + l.random.Uint32N(l.bookCount), Side: side, Price: middlePrice + getPriceRank(side, offset), Quantity: 1 + l.random.Int64N(10)}
	l.executeCurrent()
}

func (l *load) restOrder(side meridianv1.Side, levelCount int64) {
	l.sendOrder(side, 1+l.random.Int64N(levelCount), false)
}

func (l *load) executeCurrent() {
	l.transactionID++
	l.effects.Reset()
	if rejection := l.Execute(&l.current, l.transactionID, int64(l.transactionID)*2000, l.creditLimit, &l.outcome, &l.effects); rejection != nil {
		l.t.Fatal(rejection)
	}
}

func (l *load) runBackgroundWork(orderNumber int) {
	if orderNumber%settlementInterval != 0 {
		return
	}
	l.settlePayables()
	start := time.Now()
	if orderNumber%checkpointInterval == 0 && !l.isWritingCheckpoint {
		l.BeginCheckpoint(&l.writer)
		l.isWritingCheckpoint = true
	}
	if l.isWritingCheckpoint && l.WriteCheckpoint() {
		l.EndCheckpoint()
		l.isWritingCheckpoint = false
	}
	l.longestCheckpointRun = max(l.longestCheckpointRun, time.Since(start))
}

func (l *load) settlePayables() {
	l.destinations = l.AppendDestinations(l.destinations[:0])
	for _, destination := range l.destinations {
		l.BuildSettlement(destination, &l.settlement)
		l.accepted = appendAcceptedMoney(l.accepted[:0], &l.settlement, math.MaxInt64)
		l.effects.Reset()
		l.CommitSettlement(&l.settlement, l.accepted, &l.effects)
	}
}

func (l *load) reportMetrics(b *testing.B) {
	b.ReportMetric(float64(l.writer.rowCount)/float64(b.N), "rows/op")
	b.ReportMetric(float64(l.longestCheckpointRun.Microseconds()), "max-checkpoint-step-µs")
	b.ReportMetric(float64(l.Usage().ResidentBytes>>20), "resident-MiB")
}

// BenchmarkOrders alternates resting and crossing orders over a million resting ones, with settlement
// and checkpoints. In DeepBook the resting orders spread over all levels, so the crossing ones fill
// orders that have long left the cache.
func BenchmarkOrders(b *testing.B) {
	for _, variant := range []struct {
		name       string
		bookCount  uint32
		levelCount int64
	}{{"HotBook", 1, 10}, {"DeepBook", 1, priceLevelCount}, {"1000Books", 1000, 10}} {
		b.Run(variant.name, func(b *testing.B) {
			l := newLoad(b, variant.bookCount, 1_000_000)
			b.ReportAllocs()
			for orderNumber := 1; b.Loop(); orderNumber++ {
				if orderNumber%2 == 0 {
					l.restOrder(l.pickSide(), variant.levelCount)
				} else {
					l.sendOrder(l.pickSide(), -priceLevelCount, true)
				}
				l.runBackgroundWork(orderNumber)
			}
			l.reportMetrics(b)
		})
	}
}

// BenchmarkCancelAndReplace cancels a random one of a million orders and places another: two actions.
func BenchmarkCancelAndReplace(b *testing.B) {
	l := newLoad(b, 1, 0)
	placed := make([]struct{ actor, orderID uint64 }, 1_000_000)
	replaceOrder := func(index int) {
		l.restOrder(l.pickSide(), priceLevelCount)
		placed[index].actor, placed[index].orderID = l.current.Actor, l.transactionID
	}
	for index := range placed {
		replaceOrder(index)
	}
	b.ReportAllocs()
	for orderNumber := 2; b.Loop(); orderNumber += 2 {
		index := l.random.IntN(len(placed))
		c := &l.current
		c.Type, c.Actor, c.IDs = command.TypeCancelOrders, placed[index].actor, append(c.IDs, placed[index].orderID)
		l.executeCurrent()
		replaceOrder(index)
		l.runBackgroundWork(orderNumber)
	}
	l.reportMetrics(b)
}

// BenchmarkSweep times one order with the maximum number of fills.
func BenchmarkSweep(b *testing.B) {
	l := newLoad(b, 1, 1_000_000)
	for b.Loop() {
		b.StopTimer()
		for range command.MaxFillCount {
			l.restOrder(sell, priceLevelCount)
		}
		for l.settlePayables(); len(l.destinations) > 0; {
			l.settlePayables()
		}
		l.current.Actor, l.current.Order = benchmarkTraders+1, command.Order{Commodity: 1, Side: buy, Price: 2 * middlePrice, Quantity: 1 << 30}
		b.StartTimer()
		l.executeCurrent()
	}
}

func BenchmarkReadDepth(b *testing.B) {
	l := newLoad(b, 1, 1_000_000)
	read := &command.Command{Order: command.Order{Commodity: 1}, BookQuery: command.BookQuery{Depth: 10}}
	var view meridianv1.BookView
	b.ReportAllocs()
	for b.Loop() {
		l.Read(read, &view)
	}
}

// BenchmarkOpen loads a book of a million orders from rows in memory.
func BenchmarkOpen(b *testing.B) {
	l := newLoad(b, 1, 0)
	for range 1_000_000 {
		l.restOrder(l.pickSide(), priceLevelCount)
	}
	l.takeCheckpoint()
	for b.Loop() {
		openMarket(b, l.config)
	}
}
