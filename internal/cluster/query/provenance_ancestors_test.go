package query_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func listEffects(records []*meridianv1.TransactionRecord, effectType meridianv1.EffectType) (effects []*meridianv1.Effect) {
	for _, record := range records {
		for _, found := range record.Effects {
			if found.Type == effectType {
				effects = append(effects, found)
			}
		}
	}
	return effects
}

// findAccounts returns count accounts that are, or are not, on the shard of book 1 in a cluster of two shards.
func findAccounts(count int, isWithBook bool) (accounts []uint64) {
	slotMap := command.NewSlotMap(2)
	for account := uint64(1); len(accounts) < count; account++ {
		if (slotMap.FindShard(command.AccountSlot(account)) == slotMap.FindShard(command.BookSlot(1))) == isWithBook {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// Each fill has its own quantity, a power of two, so the quantity of a stack says which fills it holds. They go on while
// settlements are in flight, for three destinations, of which one container no longer exists.
func TestProvenanceOfADeliveredStackHasExactlyItsSellers(t *testing.T) {
	const fillCount = 30
	cluster := querytest.Start(t, 2)
	buyer, seller := findAccounts(1, false)[0], findAccounts(1, true)[0]
	cluster.Commit(newTransaction(buyer, "fund").MintMoney(buyer, 1, 1<<50).Request())
	bags := newTransaction(buyer, "bags").MintItem(client.Stack{Type: 9, Quantity: 1}, client.Destination{Account: buyer}).
		MintItem(client.Stack{Type: 9, Quantity: 1}, client.Destination{Account: buyer})
	containers := slices.Concat(cluster.Commit(bags.Request()).Action.CreatedItemIds, []uint64{0})
	for index := range fillCount {
		order := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 10, Quantity: 1 << index, DeliveryContainerId: containers[index%3]}
		cluster.Commit(client.NewPlaceOrder(client.Party{Account: buyer}, order))
	}
	cluster.Commit(newTransaction(buyer, "burn").BurnStack(buyer, containers[0]).Request())
	cluster.PacketDelay.Store(int64(20 * time.Millisecond))
	for index := range fillCount {
		order := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_SELL, Price: 10, Quantity: 1 << index, ItemId: mintStack(cluster, seller, 1<<index)}
		cluster.Commit(client.NewPlaceOrder(client.Party{Account: seller}, order))
		time.Sleep(7 * time.Millisecond)
	}
	waitForSettlement(cluster)
	stacks := slices.DeleteFunc(cluster.ListItems(buyer), func(item *meridianv1.Item) bool { return item.Type != 1 })
	assertSoldQuantity := func(itemID uint64, expected int64) {
		var quantity int64
		for _, sold := range listEffects(readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: itemID, Limit: 2}), meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET) {
			quantity += sold.Quantity
		}
		if quantity != expected {
			t.Fatalf("item %d is traced to the fills %b, expected %b", itemID, quantity, expected)
		}
	}
	for _, stack := range stacks {
		assertSoldQuantity(stack.Id, stack.Quantity)
	}
	first, last := stacks[0], stacks[len(stacks)-1]
	cluster.Commit(newTransaction(buyer, "merge").MergeItems(buyer, first.Id, last.Id).Request())
	assertSoldQuantity(first.Id, first.Quantity+last.Quantity)
}

func TestProvenanceHasAMergeIntoAnAncestorOnce(t *testing.T) {
	cluster := querytest.Start(t, 2)
	stack := mintStack(cluster, 1, 10)
	craft := newTransaction(1, "craft").BurnItem(1, stack, 2).MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 1}).Request()
	transaction := craft.GetAction().GetTransaction()
	merge := &meridianv1.MergeItems{Account: 1, ItemId: stack, SourceOperation: 2}
	transaction.Operations = append(transaction.Operations, &meridianv1.Operation{Body: &meridianv1.Operation_MergeItems{MergeItems: merge}})
	crafted := cluster.Commit(craft).Action.CreatedItemIds[0]
	records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: crafted})
	if effects := records[0].Effects; len(effects) != 3 || effects[2].Type != meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED {
		t.Fatalf("the craft has the effects %v, expected a burn, a mint and a merge", effects)
	}
}

func TestProvenanceOfALargeKillTakesFewCalls(t *testing.T) {
	const importedCount, mintedCount, maxCallCount = 1000, 1000, 100
	cluster := querytest.Start(t, 4)
	items := &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, importedCount), Quantities: slices.Repeat([]int64{1}, importedCount),
		ContainerIndexes: append([]uint32{0}, slices.Repeat([]uint32{1}, importedCount-1)...),
	}
	body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}
	hull := cluster.Commit(client.NewAction(client.Party{Account: 1}, &meridianv1.Action{Body: body})).Action.CreatedItemIds[0]
	mintCompressibleItems(cluster, 1, hull, mintedCount)
	for _, owners := range [][2]uint64{{1, 2}, {2, 3}} {
		cluster.Commit(newTransaction(owners[0], "trade").MoveItem(owners[0], hull, client.Destination{Account: owners[1]}).Request())
	}
	kill := newTransaction(3, "kill").BurnStack(3, hull).MintItem(client.Stack{Type: 3, Quantity: 1}, client.Destination{Account: 4}).Request()
	kill.GetAction().GetTransaction().Operations[0].GetBurnItem().WithContents = true
	wreck := cluster.Commit(kill).Action.CreatedItemIds[0]
	service, link := newLinkedService(t, cluster, nil)
	cluster.Queries = service
	for _, limit := range []uint32{1, 100} {
		link.callCount.Store(0)
		records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: wreck, Limit: limit})
		assertKindCounts(t, records, map[string]int{"kill": 1, "trade": 2, "fill": 1, ".import": 1})
		for index, expected := range []int{importedCount + mintedCount + 1, 2 * (importedCount + mintedCount), 2 * (importedCount + mintedCount), mintedCount, 1} {
			if record := records[index]; len(record.Effects) != expected || record.Result == nil {
				t.Fatalf("%s has %d effects and the result %v, expected %d effects", record.Kind, len(record.Effects), record.Result, expected)
			}
		}
		if callCount := link.callCount.Load(); callCount > maxCallCount {
			t.Fatalf("the provenance took %d calls, expected at most %d", callCount, maxCallCount)
		}
	}
}

func TestInputsOfATransactionAreLinkedOnceForAllItsOutputs(t *testing.T) {
	const inputCount, outputCount = 2000, 900
	cluster := querytest.Start(t, 1)
	stack := client.Stack{Type: 3, Quantity: 1}
	mintItem := func(transaction *client.Transaction) uint64 {
		return cluster.Commit(transaction.MintItem(stack, client.Destination{Account: 1}).Request()).Action.CreatedItemIds[0]
	}
	crate, hull := mintItem(newTransaction(1, "loot")), mintItem(newTransaction(1, "loot"))
	mintCompressibleItems(cluster, 1, crate, inputCount/2)
	mintCompressibleItems(cluster, 1, crate, inputCount/2)
	craft := newTransaction(1, "craft").BurnWithContents(1, crate)
	for range outputCount {
		craft.MintItem(stack, client.Destination{Account: 1, ContainerID: hull})
	}
	cluster.Commit(craft.Request())
	wreck := mintItem(newTransaction(1, "kill").BurnWithContents(1, hull))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: wreck})
	runtime.ReadMemStats(&after)
	assertKindCounts(t, records, map[string]int{"kill": 1, "craft": 1, "fill": 2, "loot": 2})
	if count := after.Mallocs - before.Mallocs; count >= inputCount*outputCount {
		t.Fatalf("%d allocations, expected fewer than the %d pairs of an input and an output", count, inputCount*outputCount)
	}
}

func TestPlacementsOfOnePurchaseShareAScanOfTheSellersHistory(t *testing.T) {
	const orderCount, maxCallCount = 300, 60
	cluster := querytest.Start(t, 2)
	cluster.Commit(newTransaction(3, "fund").MintMoney(3, 1, 1<<20).Request())
	stacks := []uint64{mintStack(cluster, 1, orderCount), mintStack(cluster, 2, orderCount)}
	for index := range orderCount {
		seller := uint64(1 + index%2)
		order := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_SELL, Price: 10, Quantity: 1, ItemId: stacks[index%2]}
		if index%101 == 0 {
			// Only its own placement leads to this stack.
			order.ItemId = mintStack(cluster, seller, 1)
		}
		cluster.Commit(client.NewPlaceOrder(client.Party{Account: seller}, order))
		cluster.Commit(newTransaction(seller, "bounty").MintMoney(seller, 1, 1).Request())
	}
	purchase := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 10, Quantity: orderCount}
	bought := cluster.Commit(client.NewPlaceOrder(client.Party{Account: 3}, purchase)).Action.CreatedItemIds[0]
	service, link := newLinkedService(t, cluster, nil)
	cluster.Queries = service
	for _, limit := range []uint32{1, 7, 1000} {
		link.callCount.Store(0)
		records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: bought, Limit: limit})
		assertKindCounts(t, records, map[string]int{records[0].Kind: orderCount + 1, "mine": 5})
	}
	if callCount := link.callCount.Load(); callCount > maxCallCount {
		t.Fatalf("a single page took %d calls, expected at most %d", callCount, maxCallCount)
	}
}
