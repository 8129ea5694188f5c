package audit

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

func runAudit(t *testing.T, cluster *querytest.Cluster) *meridianv1.AuditReport {
	t.Helper()
	report, err := NewServer(cluster.Queries).Audit(cluster.NewContext(), &meridianv1.AuditRequest{})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// quantitySigns has the effects that change the units of an item type that accounts hold.
var quantitySigns = map[meridianv1.EffectType]int64{
	meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED: 1, meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED: -1,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED: 1, meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT: -1,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED: 1, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT: -1,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET: 1, meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET: -1,
}

// replayFeed returns the money in wallets, the number of items and the units of each item type after the
// transactions up to timestamp.
func replayFeed(t *testing.T, cluster *querytest.Cluster, timestamp int64) (money *big.Int, itemCount uint64, quantities map[uint32]int64) {
	money, items, quantities := new(big.Int), map[uint64]bool{}, map[uint32]int64{}
	err := cluster.Queries.Feed(cluster.NewContext(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range slices.DeleteFunc(batch.Records, func(record *meridianv1.TransactionRecord) bool { return record.Timestamp > timestamp }) {
			for _, effect := range record.Effects {
				// The effect types that credit a wallet are 1, 4 and 6.
				if effect.Currency == 1 {
					money.Add(money, big.NewInt(effect.Amount*[]int64{1: 1, -1, -1, 1, -1, 1}[effect.Type]))
				}
				for index, itemType := range effect.Items.GetTypes() {
					quantities[itemType] += effect.Items.Quantities[index]
					items[effect.ItemId+uint64(index)] = true
				}
				if effect.ItemType != 0 {
					quantities[effect.ItemType] += quantitySigns[effect.Type] * effect.Quantity
					if items[effect.ItemId] = true; effect.Version == 0 {
						delete(items, effect.ItemId)
					}
				}
				if effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED {
					delete(items, effect.RelatedItemId)
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return money, uint64(len(items)), quantities
}

func TestAuditUnderLoadAndSplitsEqualsReplayedFeed(t *testing.T) {
	cluster := querytest.Start(t, 3)
	cluster.PacketDelay.Store(int64(time.Millisecond))
	// A failed call delays one shard's snapshot, so the snapshots are far apart.
	cluster.FailurePeriod.Store(11)
	load, splitDone := cluster.StartLoad(), make(chan struct{})
	go func() {
		defer close(splitDone)
		for _, slot := range []command.Slot{0, command.SlotCount - 1, 0} {
			load.WaitForActions(200)
			cluster.Split(slot)
		}
	}()
	var reports []*meridianv1.AuditReport
	for len(reports) < 8 || reports[len(reports)-1].ShardCount < 6 {
		load.WaitForActions(20)
		acknowledged := load.ListActions()
		report := runAudit(t, cluster)
		if last := acknowledged[len(acknowledged)-1].Response.Timestamp; !report.Passed || report.Timestamp < last {
			t.Errorf("the audit at %d, after an action at %d, found %q", report.Timestamp, last, report.Violations)
		}
		reports = append(reports, report)
	}
	<-splitDone
	load.Stop()
	for _, report := range reports {
		money, itemCount, quantities := replayFeed(t, cluster, report.Timestamp)
		if len(report.ItemTypes) != len(quantities) {
			t.Errorf("the audit counted %d item types, expected %d", len(report.ItemTypes), len(quantities))
		}
		for _, itemType := range report.ItemTypes {
			if expected := fmt.Sprint(quantities[itemType.Id]); itemType.Held != expected {
				t.Errorf("the audit counted %s units of type %d, expected %s", itemType.Held, itemType.Id, expected)
			}
		}
		if report.Currencies[0].Held != money.String() || report.ItemCount != itemCount {
			t.Errorf("the audit counted %d items and money %s, expected %d and %s", report.ItemCount, report.Currencies[0].Held, itemCount, money)
		}
	}
	expectedImports := new(big.Int).Mul(big.NewInt(querytest.ImportedBalance), big.NewInt(querytest.AccountCount))
	if last := reports[len(reports)-1]; last.Currencies[0].Reasons[0].Minted != expectedImports.String() ||
		last.Currencies[0].MarketFees == "0" || last.AccountCount != querytest.AccountCount {
		t.Errorf("the audit counted %d accounts and %v, expected %d, imports of %s and fees", last.AccountCount, last.Currencies[0], querytest.AccountCount, expectedImports)
	}
}

func makeAccountKey(account uint64) []byte {
	return binary.BigEndian.AppendUint64(rows.AppendPrefix(nil, command.AccountSlot(account), rows.FirstEconomyTable), account)
}

// The accounts of TestAuditFailsOnDamagedRows.
const seller, miner, idleAccount, secondMiner = 1, 2, 3, 4

func TestAuditFailsOnDamagedRows(t *testing.T) {
	deletePrefix := func(prefix []byte) func(rows.Reader, rows.Writer) {
		return func(reader rows.Reader, writer rows.Writer) {
			reader.Scan(prefix, append(prefix[:2:2], prefix[2]+16), func(key, _ []byte) bool {
				writer.Delete(key)
				return true
			})
		}
	}
	copyRow := func(source, destination uint64, change func([]byte) []byte) func(rows.Reader, rows.Writer) {
		return func(reader rows.Reader, writer rows.Writer) {
			value, _ := reader.Get(makeAccountKey(source), nil)
			writer.Set(makeAccountKey(destination), change(value))
		}
	}
	for _, test := range []struct {
		name     string
		damage   func(rows.Reader, rows.Writer)
		expected []string
	}{
		{"lost account", deletePrefix(makeAccountKey(seller)[:3]), []string{"no holder or several", "currency 1 is not", "item type 7 is not"}},
		{"duplicated account", copyRow(seller, idleAccount, slices.Clone), []string{"no holder or several", "currency 1 is not"}},
		{"same goods with other IDs", copyRow(miner, secondMiner, slices.Clone), []string{"no holder or several"}},
		{"truncated row", copyRow(seller, seller, func(value []byte) []byte { return value[:len(value)/2] }), []string{"malformed"}},
		{"lost book", deletePrefix(rows.AppendPrefix(nil, command.BookSlot(7), rows.FirstMarketTable)), []string{"item type 7 is not"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := querytest.Start(t, 1)
			commitInitialState(cluster)
			if report := runAudit(t, cluster); !report.Passed || report.ItemCount != 3 || report.OpenOrderCount != 1 || report.ItemTypes[0].Escrow != "4" {
				t.Fatalf("before the damage, the report is %v", report)
			}
			cluster.Restart(func(stored *store.Store) {
				batch := store.NewBatch()
				test.damage(stored, batch)
				if err := stored.Commit(batch); err != nil {
					t.Fatal(err)
				}
			})
			report := runAudit(t, cluster)
			for _, expected := range test.expected {
				if report.Passed || !strings.Contains(fmt.Sprint(report.Violations), expected) {
					t.Errorf("the violations are %q, expected %q", report.Violations, expected)
				}
			}
		})
	}
}

func commitInitialState(cluster *querytest.Cluster) {
	mint := client.NewTransaction(client.Party{Account: seller}, "test").MintMoney(seller, 1, 500)
	for _, account := range []uint64{seller, miner, secondMiner} {
		mint.MintItem(client.Stack{Type: 7, Quantity: 10}, client.Destination{Account: account})
	}
	itemID := cluster.Commit(mint.Request()).Action.CreatedItemIds[0]
	cluster.Commit(client.NewPlaceOrder(client.Party{Account: seller}, &meridianv1.PlaceOrder{Commodity: 7, Side: meridianv1.Side_SIDE_SELL, Price: 5, Quantity: 4, ItemId: itemID}))
}
