package economy

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// The benchmarks choose uniformly among enough accounts that almost none is in the CPU cache.
const (
	benchmarkAccountCount = 200_000
	benchmarkItemCount    = 60
	benchmarkTypeCount    = 10_000
)

// makeRealisticColumns returns items of many types, a fifth of them at the top level, and a tenth with
// 16 to 64 random bytes of attributes. The first three are containers and the fourth is a large stack.
func makeRealisticColumns(random *rand.Rand, itemCount int) *meridianv1.ItemColumns {
	columns := makeColumns(itemCount, 3)
	for index := range itemCount {
		columns.Types[index], columns.Quantities[index] = 1+random.Uint32N(benchmarkTypeCount), 1+random.Int64N(1000)
		if random.IntN(5) == 0 {
			columns.ContainerIndexes[index] = 0
		}
		length := 0
		if random.IntN(10) == 0 {
			length = 16 + random.IntN(49)
		}
		for range length {
			columns.Attributes = append(columns.Attributes, byte(random.Int()))
		}
		columns.AttributeLengths = append(columns.AttributeLengths, uint32(length))
	}
	columns.Quantities[3] = 1 << 40
	return columns
}

type discardingWriter struct{}

func (discardingWriter) Set(_, _ []byte) {}
func (discardingWriter) Delete([]byte)   {}

func (discardingWriter) Patch(_, _ []byte, _ rows.Merge) {}

// benchmarkWorld is a shard of checked-out players.
type benchmarkWorld struct {
	*testShard
	random *rand.Rand
	// firstItemIDs holds, for each account, the first of its imported items.
	firstItemIDs []uint64
	command      command.Command
}

func newBenchmarkWorld(b *testing.B) *benchmarkWorld {
	w := &benchmarkWorld{testShard: newTestShard(b, allSlots), random: rand.New(rand.NewPCG(1, 2)), firstItemIDs: []uint64{0}}
	for account := uint64(1); account <= benchmarkAccountCount; account++ {
		imported := newImport(account, makeRealisticColumns(w.random, benchmarkItemCount))
		imported.Operations = []operation{makeMintMoney(account, 1<<40)}
		w.firstItemIDs = append(w.firstItemIDs, w.mustRun(imported))
		w.mustRun(newCheckout(account, firstSession, 0))
	}
	w.TakeDigest()
	w.Trim()
	return w
}

// begin starts a transaction of a random player, and returns the player and the first item ID.
func (w *benchmarkWorld) begin() (account, firstItemID uint64) {
	account = 1 + w.random.Uint64N(benchmarkAccountCount)
	c := &w.command
	c.Reset()
	c.Type, c.Actor, c.Session = command.TypeTransaction, account, firstSession
	c.Legs = append(c.Legs, command.Leg{Account: account, Epoch: 1})
	return account, w.firstItemIDs[account]
}

func (w *benchmarkWorld) add(added operation) {
	w.command.Operations = append(w.command.Operations, added)
}

func (w *benchmarkWorld) addCounterparty() uint64 {
	account := 1 + (w.command.Actor+w.random.Uint64N(benchmarkAccountCount-1))%benchmarkAccountCount
	addLeg(&w.command, account, true)
	return account
}

// execute commits the command, through a reservation if isReserved, and returns the IDs that it created.
func (w *benchmarkWorld) execute(isReserved bool) []uint64 {
	c := &w.command
	if verdict, err := w.Evaluate(c, &w.plan); verdict != VerdictYes {
		w.t.Fatalf("verdict %d: %v", verdict, err)
	}
	if isReserved {
		w.Reserve(c, &w.plan)
		w.Release(c, &w.plan)
	}
	w.Decide(c, &w.plan, nil, &w.result)
	w.effects.Reset()
	w.Commit(c, &w.plan, nil, nil, &w.effects)
	return w.result.CreatedItemIds
}

// benchmarkEntryActionCount is the number of actions in a log entry of a busy shard.
const benchmarkEntryActionCount = 32

func BenchmarkActions(b *testing.B) {
	w := newBenchmarkWorld(b)
	var readResult meridianv1.ReadResult
	read := func(readOperation operation) {
		readOperation.Account, _ = w.begin()
		w.add(readOperation)
		w.command.Type = command.TypeRead
		w.TryRead(&w.command, &readResult)
	}
	// looted is a queue of the items that one player minted, for a later action of that player to burn.
	var looted [1 << 16][4]uint64
	lootCount := 0
	for _, action := range []struct {
		name string
		run  func()
	}{
		{"payment", func() {
			account, _ := w.begin()
			w.add(makePayment(account, w.addCounterparty(), 1))
			w.execute(false)
		}},
		{"reserved payment", func() {
			account, _ := w.begin()
			w.add(makePayment(account, w.addCounterparty(), 1))
			w.execute(true)
		}},
		{"consume", func() {
			account, firstItemID := w.begin()
			w.add(makeBurn(account, firstItemID+3, 1))
			w.execute(false)
		}},
		{"mint 3 then burn 3", func() {
			entry := &looted[lootCount%len(looted)]
			if lootCount++; entry[0] != 0 {
				w.begin()
				w.command.Actor, w.command.Legs[0].Account = entry[0], entry[0]
				for _, itemID := range entry[1:] {
					w.add(makeBurn(entry[0], itemID, 0))
				}
				w.execute(false)
			}
			account, firstItemID := w.begin()
			for range 3 {
				minted := makeMint(account, 1, firstItemID)
				minted.Asset = 1 + w.random.Uint32N(benchmarkTypeCount)
				w.add(minted)
			}
			entry[0] = account
			copy(entry[1:], w.execute(false))
		}},
		{"reserved trade and its reversal", func() {
			account, firstItemID := w.begin()
			buyer := w.addCounterparty()
			for range 2 {
				for index := range uint64(3) {
					w.add(makeMove(account, firstItemID+10+15*index, buyer, 0))
				}
				w.add(makePayment(account, buyer, 1))
				w.execute(true)
				account, buyer, w.command.Operations = buyer, account, w.command.Operations[:0]
				w.command.Actor, w.command.Legs[0].Account, w.command.Legs[1].Account = account, account, buyer
			}
		}},
		{"read wallets", func() { read(operation{Type: command.OperationReadWallets}) }},
		{"read 50 items", func() { read(operation{Type: command.OperationReadInventory, Amount: 50}) }},
		{"handoff of all items", func() {
			account, _ := w.begin()
			w.command.Type, w.command.Flag, w.command.Legs[0].Epoch, w.command.Number = command.TypeCheckout, true, 0, w.getAccount(account).epoch
			w.execute(false)
		}},
		{"handoff of 3 containers", func() {
			account, firstItemID := w.begin()
			w.command.Type, w.command.Legs[0].Epoch, w.command.Number = command.TypeCheckout, 0, w.getAccount(account).epoch
			w.command.IDs = append(w.command.IDs, firstItemID, firstItemID+1, firstItemID+2)
			w.execute(false)
		}},
	} {
		b.Run(action.name, func(b *testing.B) {
			b.ReportAllocs()
			for count := 1; b.Loop(); count++ {
				if action.run(); count%benchmarkEntryActionCount == 0 {
					w.TakeDigest()
				}
			}
		})
	}
}

// BenchmarkCheckpoint measures the write-back of one dirty account, and a collection of the whole heap.
func BenchmarkCheckpoint(b *testing.B) {
	w := newBenchmarkWorld(b)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			for _, index := range w.random.Perm(benchmarkAccountCount) {
				w.getAccount(uint64(index) + 1).modify()
			}
			w.BeginCheckpoint(discardingWriter{})
			writeRemainingRows(w.Economy)
			w.EndCheckpoint()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/benchmarkAccountCount, "ns/account")
		b.ReportMetric(float64(w.Usage().ResidentBytes)/benchmarkAccountCount/benchmarkItemCount, "resident-B/item")
	})
	b.Run("garbage collection", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	runtime.KeepAlive(w)
}

func commitCheckpoint(b *testing.B, e *Economy, stored *store.Store) {
	batch := store.NewBatch()
	e.BeginCheckpoint(batch)
	writeRemainingRows(e)
	if err := stored.Commit(batch); err != nil {
		b.Fatal(err)
	}
	e.EndCheckpoint()
}

// BenchmarkImport imports accounts of 50 items into Pebble under a memory limit, with checkpoints.
func BenchmarkImport(b *testing.B) {
	const itemCount, limitBytes = 50, 256 << 20
	cache := store.NewCache(64 << 20)
	defer cache.Close()
	stored, err := store.Open(store.Options{FS: vfs.Default, Directory: b.TempDir(), Cache: cache, Fatal: func(err error) { b.Error(err) }})
	if err != nil {
		b.Fatal(err)
	}
	defer stored.Close()
	random := rand.New(rand.NewPCG(1, 2))
	imports := make([]*command.Command, 100_003)
	for index := range imports {
		imports[index] = newImport(alice, makeRealisticColumns(random, itemCount))
	}
	s := &testShard{t: b, Economy: openEconomy(b, stored, allSlots, limitBytes)}
	var account uint64
	var maxResidentBytes int64
	for b.Loop() {
		account++
		c := imports[account%uint64(len(imports))]
		c.Actor, c.Legs[0].Account, c.Operations = account, account, append(c.Operations[:0], makeMintMoney(account, 1<<30))
		s.run(c)
		if s.Trim(); s.Usage().DirtyBytes > limitBytes/2 {
			commitCheckpoint(b, s.Economy, stored)
		}
		maxResidentBytes = max(maxResidentBytes, s.Usage().ResidentBytes)
	}
	commitCheckpoint(b, s.Economy, stored)
	b.ReportMetric(float64(stored.DiskBytes())/float64(account*itemCount), "disk-B/item")
	b.ReportMetric(float64(maxResidentBytes)/limitBytes, "peak/limit")
}

// BenchmarkLargeAccount moves random containers of 3 items inside an account of a million items.
func BenchmarkLargeAccount(b *testing.B) {
	const itemCount, containerCount = 1_000_000, 250_000
	s, random := newTestShard(b, allSlots), rand.New(rand.NewPCG(1, 2))
	firstID := s.mustRun(newImport(alice, makeColumns(itemCount, containerCount)))
	s.checkpoint()
	move := newTransaction(makeMove(alice, 0, alice, firstID))
	for name, reader := range map[string]rows.Reader{"resident": nil, "cold": s.memory} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if reader != nil {
					s.Economy = openEconomy(b, reader, command.SlotRange{First: command.AccountSlot(alice), Last: command.AccountSlot(alice)}, 0)
				}
				move.Operations[0].Item = firstID + 1 + random.Uint64N(containerCount-1)
				s.run(move)
			}
		})
	}
}

// BenchmarkScatteredItems evaluates the commands that use the most pages: each of their items is on another one.
func BenchmarkScatteredItems(b *testing.B) {
	for _, size := range []struct{ itemCount, attributeBytes int }{{command.MaxTransactionItemCount - 1, 0}, {1000, command.MaxAttributeBytes}} {
		s := newTestShard(b, allSlots)
		containerID := s.mint(alice, 0)
		checkout := newCheckout(alice, firstSession, 0)
		checkout.Flag = false
		for range size.itemCount {
			columns := makeColumns(paged.PageCapacity, 0)
			columns.Attributes, columns.AttributeLengths = make([]byte, paged.PageCapacity*size.attributeBytes), make([]uint32, paged.PageCapacity)
			for index := range columns.AttributeLengths {
				columns.AttributeLengths[index] = uint32(size.attributeBytes)
			}
			itemID := s.mustRun(newImport(alice, columns))
			s.mustRun(newTransaction(makeMove(alice, itemID, alice, containerID)))
			checkout.IDs = append(checkout.IDs, itemID)
		}
		for name, c := range map[string]*command.Command{"move": newTransaction(makeMove(alice, containerID, bob, 0)), "checkout": checkout} {
			b.Run(fmt.Sprintf("%s of %d with %d bytes", name, size.itemCount, size.attributeBytes), func(b *testing.B) {
				for b.Loop() {
					if verdict, err := s.Evaluate(c, &s.plan); verdict != VerdictYes {
						b.Fatalf("verdict %d: %v", verdict, err)
					}
				}
			})
		}
	}
}

// BenchmarkContainerScans evaluates the checkout that scans a page most often: all its items may be containers.
func BenchmarkContainerScans(b *testing.B) {
	s := newTestShard(b, allSlots)
	firstID := s.mustRun(newImport(alice, makeColumns(paged.PageCapacity-1, 64)))
	checkout := newCheckout(alice, firstSession, 0)
	checkout.Flag = false
	for index := range uint64(64) {
		checkout.IDs = append(checkout.IDs, firstID+index)
	}
	for b.Loop() {
		if verdict, err := s.Evaluate(checkout, &s.plan); verdict != VerdictYes {
			b.Fatalf("verdict %d: %v", verdict, err)
		}
	}
}
