package query_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// readProvenance returns the records of all pages, which must be in strictly descending order.
func readProvenance(t testing.TB, cluster *querytest.Cluster, request *meridianv1.GetProvenance) (records []*meridianv1.TransactionRecord) {
	t.Helper()
	for isFirst := true; isFirst || len(request.Cursor) > 0; isFirst = false {
		response := runQuery(cluster, request)
		page := response.History
		if response.Error != nil || (page.Next == nil) != (len(page.Cursor) == 0) || request.Limit != 0 && len(page.Records) > int(request.Limit) {
			t.Fatalf("a page of item %d has error %v, next %v, a cursor of %d bytes and %d records",
				request.ItemId, response.Error, page.GetNext(), len(page.GetCursor()), len(page.GetRecords()))
		}
		records, request.Cursor = append(records, page.Records...), page.Cursor
	}
	for index := 1; index < len(records); index++ {
		if history.GetPosition(records[index]).Compare(history.GetPosition(records[index-1])) >= 0 {
			t.Fatalf("record %v follows %v", records[index], records[index-1])
		}
	}
	return records
}

func mintStack(cluster *querytest.Cluster, account uint64, quantity int64) uint64 {
	mint := newTransaction(account, "mine").MintItem(client.Stack{Type: 1, Quantity: quantity}, client.Destination{Account: account})
	return cluster.Commit(mint.Request()).Action.CreatedItemIds[0]
}

func assertKindCounts(t *testing.T, records []*meridianv1.TransactionRecord, expected map[string]int) {
	t.Helper()
	counts := map[string]int{}
	for _, record := range records {
		counts[record.Kind]++
	}
	if !maps.Equal(counts, expected) {
		t.Fatalf("the provenance has the kinds %v, expected %v", counts, expected)
	}
}

func burnRepeatedly(cluster *querytest.Cluster, burnCount int) uint64 {
	stack := mintStack(cluster, 1, 2000)
	for range burnCount {
		cluster.Commit(newTransaction(1, "burn").BurnItem(1, stack, 1).Request())
	}
	return stack
}

// tradeContainer returns one of the items in a full container that has changed its owner four times.
func tradeContainer(cluster *querytest.Cluster) uint64 {
	const itemCount = command.MaxTransactionItemCount
	items := &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		ContainerIndexes: append([]uint32{0}, slices.Repeat([]uint32{1}, itemCount-1)...),
	}
	body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}
	container := cluster.Commit(client.NewAction(client.Party{Account: 1}, &meridianv1.Action{Body: body})).Action.CreatedItemIds[0]
	for owner := uint64(1); owner <= 4; owner++ {
		cluster.Commit(newTransaction(20+owner, "trade").SetMetadata([]byte("contract")).MoveItem(owner, container, client.Destination{Account: owner + 1}).Request())
	}
	return container + itemCount/2
}

func craftFromStacks(cluster *querytest.Cluster, stackCount uint64) uint64 {
	craft := newTransaction(1, "craft").MintItem(client.Stack{Type: 2, Quantity: 1}, client.Destination{Account: 1})
	for index := range stackCount {
		craft.BurnStack(1+index%7, mintStack(cluster, 1+index%7, 1))
	}
	return cluster.Commit(craft.Request()).Action.CreatedItemIds[0]
}

func mergeStacks(cluster *querytest.Cluster, mergeCount int) uint64 {
	stack := mintStack(cluster, 1, 1)
	for range mergeCount {
		cluster.Commit(newTransaction(1, "merge").MergeItems(1, stack, mintStack(cluster, 1, 1)).Request())
	}
	return stack
}

func TestProvenanceReachesMintBeyondLargestPage(t *testing.T) {
	cluster := querytest.Start(t, 4)
	records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: burnRepeatedly(cluster, 1100), Limit: 1000})
	assertKindCounts(t, records, map[string]int{"burn": 1100, "mine": 1})
}

func TestProvenanceHasOnlyEffectsOnItem(t *testing.T) {
	cluster := querytest.Start(t, 4)
	itemID := tradeContainer(cluster)
	records := runQuery(cluster, &meridianv1.GetProvenance{ItemId: itemID}).History.GetRecords()
	assertKindCounts(t, records, map[string]int{"trade": 4, ".import": 1})
	for _, record := range records[:4] {
		if effects := record.Effects; len(effects) != 2 || effects[0].Type != meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT || effects[0].ItemId != itemID ||
			effects[1].ItemId != itemID || string(record.Metadata) != "contract" {
			t.Fatalf("a trade has %d effects and metadata %q, expected the departure and arrival of item %d", len(effects), record.Metadata, itemID)
		}
	}
}

func TestProvenanceReachesEveryInputOfCraft(t *testing.T) {
	cluster := querytest.Start(t, 4)
	crafted := craftFromStacks(cluster, 100)
	for _, limit := range []uint32{7, 1000} {
		assertKindCounts(t, readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: crafted, Limit: limit}), map[string]int{"craft": 1, "mine": 100})
	}
	assertKindCounts(t, readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: crafted, OmitAncestors: true}), map[string]int{"craft": 1})
}

func TestProvenanceReachesEverySellerOfPurchase(t *testing.T) {
	const sellerCount = 100
	for _, buyerRests := range []bool{false, true} {
		cluster := querytest.Start(t, 4)
		cluster.Commit(newTransaction(1, "fund").MintMoney(1, 1, 10_000).Request())
		placeOrder := func(account uint64, order *meridianv1.PlaceOrder) {
			order.Commodity, order.Price = 1, 10
			cluster.Commit(client.NewPlaceOrder(client.Party{Account: account}, order))
		}
		if buyerRests {
			placeOrder(1, &meridianv1.PlaceOrder{Side: meridianv1.Side_SIDE_BUY, Quantity: sellerCount})
		}
		for seller := uint64(2); seller < 2+sellerCount; seller++ {
			placeOrder(seller, &meridianv1.PlaceOrder{Side: meridianv1.Side_SIDE_SELL, Quantity: 1, ItemId: mintStack(cluster, seller, 1)})
		}
		if !buyerRests {
			placeOrder(1, &meridianv1.PlaceOrder{Side: meridianv1.Side_SIDE_BUY, Quantity: sellerCount})
		}
		waitForSettlement(cluster)
		stacks := cluster.ListItems(1)
		for _, merged := range stacks[1:] {
			cluster.Commit(newTransaction(1, "merge").MergeItems(1, stacks[0].Id, merged.Id).Request())
		}
		records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: stacks[0].Id, Limit: 9})
		assertKindCounts(t, slices.DeleteFunc(records, func(record *meridianv1.TransactionRecord) bool { return record.Kind != "mine" }), map[string]int{"mine": sellerCount})
	}
}

func TestQueriesFollowItemThatMovesTwiceInOneTransaction(t *testing.T) {
	for _, shardCount := range []int{1, 4} {
		cluster := querytest.Start(t, shardCount)
		itemID, owner := mintStack(cluster, 1, 1), uint64(1)
		// The item moves into a container, which then moves.
		for _, route := range [][2]uint64{{2, 3}, {4, 3}, {5, 6}, {11, 6}} {
			container := mintStack(cluster, route[0], 1)
			cluster.Commit(newTransaction(owner, "trade").MoveItem(owner, itemID, client.Destination{Account: route[0], ContainerID: container}).
				MoveItem(route[0], container, client.Destination{Account: route[1]}).Request())
			owner = route[1]
			if response := runQuery(cluster, &meridianv1.GetItem{ItemId: itemID}); response.Item.GetAccount() != owner {
				t.Fatalf("GetItem returned %v, expected account %d", response, owner)
			}
		}
		assertRecords(t, "the provenance", readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: itemID, Limit: 1}),
			selectProvenance(readFeed(t, cluster, &meridianv1.FeedRequest{}), itemID))
	}
}

// selectProvenance is the reference for an item without ancestors from the market. It returns nil for any other.
func selectProvenance(records []*meridianv1.TransactionRecord, itemID uint64) (selected []*meridianv1.TransactionRecord) {
	traced := map[uint64]bool{itemID: true}
	for _, record := range slices.Backward(records) {
		for _, found := range slices.Backward(record.Effects) {
			if traced[found.ItemId] && (found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED || found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED) {
				traced[found.RelatedItemId] = true
			} else if traced[found.ItemId] && found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET {
				return nil
			}
		}
		part := record.CloneVT()
		part.Effects = slices.DeleteFunc(part.Effects, func(found *meridianv1.Effect) bool {
			isKept := traced[found.ItemId]
			for index := range uint64(len(found.Items.GetTypes())) {
				isKept = isKept || traced[found.ItemId+index]
			}
			found.Items = nil
			return !isKept
		})
		if len(part.Effects) > 0 {
			selected = append(selected, part)
		}
	}
	return selected
}

func checkProvenance(t *testing.T, cluster *querytest.Cluster, records []*meridianv1.TransactionRecord) {
	var comparedCount int
	for account := uint64(1); account <= querytest.AccountCount; account++ {
		for _, item := range cluster.ListItems(account) {
			whole := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: item.Id, Limit: 1000})
			assertRecords(t, "short pages", readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: item.Id, Limit: uint32(1 + account%3)}), whole)
			if expected := selectProvenance(records, item.Id); expected != nil {
				assertRecords(t, "GetProvenance", whole, expected)
				comparedCount++
			}
		}
	}
	if comparedCount == 0 {
		t.Fatal("every item has ancestors from the market")
	}
}

func TestProvenanceRefusesForeignCursor(t *testing.T) {
	cluster := querytest.Start(t, 2)
	itemID := mergeStacks(cluster, 3)
	cursor := runQuery(cluster, &meridianv1.GetProvenance{ItemId: itemID, Limit: 1}).History.Cursor
	for _, request := range []*meridianv1.GetProvenance{
		{ItemId: itemID + 1, Cursor: cursor}, {ItemId: itemID, Cursor: cursor, OmitAncestors: true},
		{ItemId: itemID, Cursor: cursor[:len(cursor)-1]}, {ItemId: itemID, Cursor: bytes.Repeat([]byte{1}, 40)},
	} {
		if refusal := runQuery(cluster, request).Error; refusal.GetCode() != meridianv1.Code_CODE_INVALID_ARGUMENT || !strings.Contains(refusal.Message, "cursor") {
			t.Errorf("%v returned %v, expected an error that names the cursor", request, refusal)
		}
	}
}

// BenchmarkProvenancePage times the first page of up to 1,000 records, and a history page of the same length.
func BenchmarkProvenancePage(b *testing.B) {
	cluster := querytest.Start(b, 4)
	for _, query := range []struct {
		name string
		body any
	}{
		{"burns", &meridianv1.GetProvenance{ItemId: burnRepeatedly(cluster, 1100), Limit: 1000}},
		{"merges", &meridianv1.GetProvenance{ItemId: mergeStacks(cluster, 500), Limit: 1000}},
		{"craft", &meridianv1.GetProvenance{ItemId: craftFromStacks(cluster, 999), Limit: 1000}},
		{"history", &meridianv1.ListHistory{Account: 1, Limit: 1000}},
		{"container", &meridianv1.GetProvenance{ItemId: tradeContainer(cluster), Limit: 1000}},
	} {
		b.Run(query.name, func(b *testing.B) {
			var recordCount int
			for b.Loop() {
				recordCount = len(runQuery(cluster, query.body).History.Records)
			}
			b.ReportMetric(float64(recordCount), "records")
		})
	}
}

func TestItemsOfAdjacentLargeImportsHaveTheirOwnImport(t *testing.T) {
	const itemCount = 1000
	cluster := querytest.Start(t, 2)
	items := &meridianv1.ItemColumns{Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount)}
	var imports []*meridianv1.ActionResult
	for range 3 {
		body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}
		imports = append(imports, cluster.Commit(client.NewAction(client.Party{Account: 1}, &meridianv1.Action{Body: body})).Action)
	}
	for _, index := range []int{1, 0, 2, 1} {
		for _, offset := range []uint64{0, itemCount - 1} {
			itemID := imports[index].CreatedItemIds[0] + offset
			records := runQuery(cluster, &meridianv1.GetProvenance{ItemId: itemID}).History.GetRecords()
			if len(records) != 1 || records[0].TransactionId != imports[index].TransactionId {
				t.Fatalf("item %d has the records %v, expected import %d", itemID, records, imports[index].TransactionId)
			}
		}
	}
	if response := runQuery(cluster, &meridianv1.GetItem{ItemId: imports[2].CreatedItemIds[0] + itemCount}); response.Error.GetCode() != meridianv1.Code_CODE_NOT_FOUND {
		t.Fatalf("response %v for the ID after the last import, expected CODE_NOT_FOUND", response)
	}
}

func TestProvenancePageOfLargeRecordsEndsAtSizeLimit(t *testing.T) {
	const itemCount, tradeCount, maxPageBytes = 400, 8, 1 << 20
	cluster := querytest.Start(t, 4)
	container, load := mintStack(cluster, 1, 1), newTransaction(1, "load")
	for range itemCount {
		load.MintItem(client.Stack{Type: 2, Quantity: 1, Attributes: make([]byte, 900)}, client.Destination{Account: 1, ContainerID: container})
	}
	cluster.Commit(load.Request())
	for owner := uint64(1); owner <= tradeCount; owner++ {
		cluster.Commit(newTransaction(owner, "trade").MoveItem(owner, container, client.Destination{Account: owner + 1}).Request())
	}
	kill := newTransaction(tradeCount+1, "kill").MintItem(client.Stack{Type: 3, Quantity: 1}, client.Destination{Account: 99}).BurnWithContents(tradeCount+1, container)
	request := &meridianv1.GetProvenance{ItemId: cluster.Commit(kill.Request()).Action.CreatedItemIds[0]}
	var records []*meridianv1.TransactionRecord
	for isFirst := true; isFirst || len(request.Cursor) > 0; isFirst = false {
		response, pageBytes := runQuery(cluster, request), 0
		if response.Error != nil {
			t.Fatal(response.Error)
		}
		for index, record := range response.History.Records {
			if pageBytes > maxPageBytes {
				t.Fatalf("record %d of %d starts after %d bytes, expected at most %d", index, len(response.History.Records), pageBytes, maxPageBytes)
			}
			if pageBytes += record.SizeVT(); record.Kind == "trade" && len(record.Effects) != 2*(itemCount+1) {
				t.Fatalf("a trade has %d effects, expected %d", len(record.Effects), 2*(itemCount+1))
			}
		}
		records, request.Cursor = append(records, response.History.Records...), response.History.Cursor
	}
	assertKindCounts(t, records, map[string]int{"kill": 1, "trade": tradeCount, "load": 1, "mine": 1})
}
