package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

func runQuery(cluster *querytest.Cluster, body any) *meridianv1.Response {
	request := new(meridianv1.Request)
	switch body := body.(type) {
	case *meridianv1.ListHistory:
		request.Body = &meridianv1.Request_ListHistory{ListHistory: body}
	case *meridianv1.ListOrders:
		request.Body = &meridianv1.Request_ListOrders{ListOrders: body}
	case *meridianv1.GetItem:
		request.Body = &meridianv1.Request_GetItem{GetItem: body}
	case *meridianv1.GetTransaction:
		request.Body = &meridianv1.Request_GetTransaction{GetTransaction: body}
	case *meridianv1.GetProvenance:
		request.Body = &meridianv1.Request_GetProvenance{GetProvenance: body}
	}
	response := new(meridianv1.Response)
	if err := response.UnmarshalVT(cluster.Queries.AppendResponse(cluster.NewContext(), nil, request, time.Minute)); err != nil {
		panic(err)
	}
	return response
}

// waitForSettlement returns once no book has a payable.
func waitForSettlement(cluster *querytest.Cluster) {
	for account := uint64(1); account <= querytest.AccountCount; account++ {
		for slices.ContainsFunc(runQuery(cluster, &meridianv1.ListOrders{Account: account}).Orders.GetBooks(), func(orders *meridianv1.BookOrders) bool {
			return orders.Book.PayableMoney != 0 || orders.Book.PayableQuantity != 0
		}) {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestQueriesAgreeWithFeedAfterSplit(t *testing.T) {
	cluster := querytest.Start(t, 3)
	load := cluster.StartLoad()
	load.WaitForActions(600)
	cluster.Split(0)
	load.WaitForActions(300)
	load.Stop()
	waitForSettlement(cluster)
	records := readFeed(t, cluster, &meridianv1.FeedRequest{})
	t.Run("ListHistory", func(t *testing.T) { checkListHistory(t, cluster, records) })
	t.Run("GetItem", func(t *testing.T) { checkGetItem(t, cluster, records) })
	t.Run("ListOrders", func(t *testing.T) { checkListOrders(t, cluster) })
	t.Run("GetProvenance", func(t *testing.T) { checkProvenance(t, cluster, records) })
	t.Run("GetTransaction", func(t *testing.T) {
		for _, record := range records {
			if record.Actor != 0 {
				found := runQuery(cluster, &meridianv1.GetTransaction{Actor: record.Actor, RequestId: record.RequestId}).Transaction
				assertRecords(t, "GetTransaction", []*meridianv1.TransactionRecord{found}, []*meridianv1.TransactionRecord{record})
			}
		}
	})
}

// selectHistory is the reference for ListHistory.
func selectHistory(records []*meridianv1.TransactionRecord, request *meridianv1.ListHistory) (selected []*meridianv1.TransactionRecord) {
	for _, record := range slices.Backward(records) {
		account := request.Account
		if slices.Contains(record.RelatedAccounts, request.RelatedAccount) {
			account = record.Actor
		}
		part, isActor := record.CloneVT(), account != 0 && account == record.Actor
		if !isActor {
			part = &meridianv1.TransactionRecord{Timestamp: part.Timestamp, TransactionId: part.TransactionId, Actor: part.Actor,
				RequestId: part.RequestId, Kind: part.Kind, Reason: part.Reason, Effects: part.Effects}
		}
		part.Effects = slices.DeleteFunc(part.Effects, func(found *meridianv1.Effect) bool {
			if effect.IsOnBook(found.Type) {
				return found.Commodity != request.Commodity
			}
			return found.Account != account
		})
		if (isActor || len(part.Effects) > 0) && part.Timestamp >= request.MinTimestamp && (request.Kind == "" || request.Kind == part.Kind) {
			selected = append(selected, part)
		}
	}
	return selected
}

func checkListHistory(t *testing.T, cluster *querytest.Cluster, records []*meridianv1.TransactionRecord) {
	requests := []*meridianv1.ListHistory{
		{Commodity: 1}, {Commodity: 2, Kind: ".settlement", Limit: 3}, {RelatedAccount: 1, Limit: 7}, {RelatedAccount: 2, Limit: 1},
		{Account: 1, Kind: "test", MinTimestamp: records[len(records)/2].Timestamp, Limit: 2},
	}
	for account := range uint64(querytest.AccountCount) {
		requests = append(requests, &meridianv1.ListHistory{Account: account + 1, Limit: uint32(account)})
	}
	for _, request := range requests {
		var listed []*meridianv1.TransactionRecord
		for isFirst := true; isFirst || request.Before != nil; isFirst = false {
			page := runQuery(cluster, request).History
			listed, request.Before = append(listed, page.Records...), page.Next
		}
		if assertRecords(t, request.String(), listed, selectHistory(records, request)); len(listed) == 0 {
			t.Fatalf("%v selects nothing", request)
		}
	}
}

func checkGetItem(t *testing.T, cluster *querytest.Cluster, records []*meridianv1.TransactionRecord) {
	expected := map[uint64]*meridianv1.ItemLocation{}
	for _, record := range records {
		for _, found := range record.Effects {
			if found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED {
				expected[found.RelatedItemId] = &meridianv1.ItemLocation{Account: found.Account}
			} else if found.ItemType != 0 && found.Version == 0 {
				expected[found.ItemId] = &meridianv1.ItemLocation{Account: found.Account}
			}
		}
	}
	if len(expected) == 0 {
		t.Fatal("the load deleted no item")
	}
	for account := uint64(1); account <= querytest.AccountCount; account++ {
		for _, item := range cluster.ListItems(account) {
			expected[item.Id] = &meridianv1.ItemLocation{Item: item, Account: account}
		}
	}
	for itemID, location := range expected {
		if response := runQuery(cluster, &meridianv1.GetItem{ItemId: itemID}); !response.Item.EqualVT(location) {
			t.Fatalf("GetItem of %d returned %v, expected %v", itemID, response, location)
		}
	}
}

func checkListOrders(t *testing.T, cluster *querytest.Cluster) {
	for account := uint64(1); account <= querytest.AccountCount; account++ {
		var expected []*meridianv1.BookView
		for commodity := uint32(1); commodity <= querytest.CommodityCount; commodity++ {
			if book := cluster.Call(client.NewRead(&meridianv1.BookQuery{Commodity: commodity, Account: account})).Read.Book; len(book.Orders) > 0 {
				expected = append(expected, book)
			}
		}
		books := runQuery(cluster, &meridianv1.ListOrders{Account: account}).Orders.Books
		if !slices.EqualFunc(books, expected, func(actual *meridianv1.BookOrders, expected *meridianv1.BookView) bool {
			return actual.Book.EqualVT(expected)
		}) {
			t.Fatalf("ListOrders of account %d returned %v, expected %v", account, books, expected)
		}
	}
}

func newTransaction(account uint64, kind string) *client.Transaction {
	return client.NewTransaction(client.Party{Account: account}, kind)
}

// The coordinator acknowledges each action long before the other shard learns the decision.
func TestQueriesSeeAcknowledgedActionsBeforeParticipantsDo(t *testing.T) {
	cluster := querytest.Start(t, 4)
	cluster.PacketDelay.Store(int64(20 * time.Millisecond))
	mint := newTransaction(1, "test").MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 2})
	itemID, owner := cluster.Commit(mint.Request()).Action.CreatedItemIds[0], uint64(2)
	for step, next := range []uint64{3, 4, 2, 5, 3, 1, 2} {
		if response := runQuery(cluster, &meridianv1.GetItem{ItemId: itemID}); response.Item.GetAccount() != owner || response.Item.Item.GetVersion() != uint64(step+1) {
			t.Fatalf("GetItem returned %v, expected version %d in account %d", response, step+1, owner)
		}
		move := newTransaction(owner, "test").MoveItem(owner, itemID, client.Destination{Account: next}).Request()
		timestamp := cluster.Commit(move).Timestamp
		switch step % 3 {
		case 0:
			if page := runQuery(cluster, &meridianv1.ListHistory{Account: next}).History; len(page.Records) == 0 || page.Records[0].Timestamp != timestamp {
				t.Fatalf("the history of account %d is %v, expected timestamp %d first", next, page, timestamp)
			}
		case 1:
			if record := runQuery(cluster, &meridianv1.GetTransaction{Actor: owner, RequestId: move.GetAction().RequestId}).Transaction; len(record.GetEffects()) != 2 {
				t.Fatalf("GetTransaction returned %v, expected a departure and an arrival", record)
			}
		}
		owner = next
	}
}

func TestGetTransactionReturnsStoredRejection(t *testing.T) {
	cluster := querytest.Start(t, 2)
	payment := newTransaction(1, "test").Pay(1, 2, 1, 5).Request()
	rejection := cluster.Call(payment).Error
	response := runQuery(cluster, &meridianv1.GetTransaction{Actor: 1, RequestId: payment.GetAction().RequestId})
	if rejection == nil || !response.Transaction.GetError().EqualVT(rejection) {
		t.Fatalf("GetTransaction returned %v, expected the rejection %v", response, rejection)
	}
	if records := append(readFeed(t, cluster, &meridianv1.FeedRequest{}), runQuery(cluster, &meridianv1.ListHistory{Account: 1}).History.Records...); len(records) != 0 {
		t.Fatalf("the history has %v, expected no rejection", records)
	}
}

func TestProvenanceFollowsSplitsMergesCraftsAndFills(t *testing.T) {
	cluster := querytest.Start(t, 4)
	const ore, ingot = 1, 2
	commit := func(transaction *client.Transaction) []uint64 {
		return cluster.Commit(transaction.Request()).Action.CreatedItemIds
	}
	placeOrder := func(account uint64, side meridianv1.Side, itemID uint64) []uint64 {
		order := &meridianv1.PlaceOrder{Commodity: ingot, Side: side, Price: 10, Quantity: 2, ItemId: itemID}
		return cluster.Commit(client.NewPlaceOrder(client.Party{Account: account}, order)).Action.CreatedItemIds
	}
	commit(newTransaction(4, "fund").MintMoney(4, 1, 100).MintMoney(5, 1, 100))
	first := commit(newTransaction(1, "mine").MintItem(client.Stack{Type: ore, Quantity: 10}, client.Destination{Account: 1}))[0]
	second := commit(newTransaction(2, "salvage").MintItem(client.Stack{Type: ore, Quantity: 3}, client.Destination{Account: 2}))[0]
	part := commit(newTransaction(1, "split").SplitItem(1, first, 4, client.Destination{Account: 2}))[0]
	commit(newTransaction(1, "unrelated").BurnItem(1, first, 1))
	commit(newTransaction(2, "merge").MergeItems(2, second, part))
	commit(newTransaction(2, "trade").MoveItem(2, second, client.Destination{Account: 3}))
	crafted := commit(newTransaction(3, "craft").BurnStack(3, second).MintItem(client.Stack{Type: ingot, Quantity: 2}, client.Destination{Account: 3}))[0]
	placeOrder(3, meridianv1.Side_SIDE_SELL, crafted)
	bought := placeOrder(4, meridianv1.Side_SIDE_BUY, 0)[0]
	placeOrder(5, meridianv1.Side_SIDE_BUY, 0)
	placeOrder(4, meridianv1.Side_SIDE_SELL, bought)
	waitForSettlement(cluster)

	expected := strings.Fields(".settlement .place_order .place_order .place_order craft trade merge split salvage mine")
	for _, limit := range []int{len(expected), 4} {
		response := runQuery(cluster, &meridianv1.GetProvenance{ItemId: cluster.ListItems(5)[0].Id, Limit: uint32(limit)})
		var kinds []string
		for _, record := range response.History.GetRecords() {
			kinds = append(kinds, record.Kind)
		}
		if !slices.Equal(kinds, expected[:limit]) || (response.History.Next == nil) != (limit == len(expected)) {
			t.Fatalf("the provenance has kinds %v, next %v and error %v, expected %v", kinds, response.History.GetNext(), response.Error, expected[:limit])
		}
	}
}

func TestProvenanceFollowsExpiredSellOrder(t *testing.T) {
	cluster := querytest.Start(t, 4)
	mint := newTransaction(1, "mine").MintItem(client.Stack{Type: 1, Quantity: 5}, client.Destination{Account: 1})
	stack := cluster.Commit(mint.Request()).Action.CreatedItemIds[0]
	order := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_SELL, Price: 10, Quantity: 5, ItemId: stack}
	// An order that has expired before it commits does not rest.
	for lifetime, hasRested := 50*time.Millisecond, false; !hasRested; lifetime *= 2 {
		order.ExpireTime = time.Now().Add(lifetime).UnixNano()
		hasRested = cluster.Commit(client.NewPlaceOrder(client.Party{Account: 1}, order)).Action.Order.RestingQuantity > 0
	}
	for ctx := cluster.NewContext(); len(cluster.ListItems(1)) == 0 && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	var kinds []string
	for _, record := range runQuery(cluster, &meridianv1.GetProvenance{ItemId: cluster.ListItems(1)[0].Id}).History.GetRecords() {
		kinds = append(kinds, record.Kind)
	}
	if expected := strings.Fields(".settlement .expiry .place_order mine"); !slices.Equal(kinds, expected) {
		t.Fatalf("the provenance has kinds %v, expected %v", kinds, expected)
	}
}

func TestBadQueriesNameTheCause(t *testing.T) {
	cluster := querytest.Start(t, 2)
	for _, test := range []struct {
		body    any
		code    meridianv1.Code
		message string
	}{
		{&meridianv1.ListHistory{}, meridianv1.Code_CODE_INVALID_ARGUMENT, "exactly one"},
		{&meridianv1.ListHistory{Account: 1, Commodity: 2}, meridianv1.Code_CODE_INVALID_ARGUMENT, "commodity (2)"},
		{&meridianv1.ListHistory{Account: 1, Limit: command.MaxHistoryPageSize + 1}, meridianv1.Code_CODE_LIMIT_EXCEEDED, "1001"},
		{&meridianv1.ListHistory{Account: 1, Kind: strings.Repeat("k", 33)}, meridianv1.Code_CODE_LIMIT_EXCEEDED, "33 bytes"},
		{&meridianv1.ListOrders{}, meridianv1.Code_CODE_INVALID_ARGUMENT, "account is 0"},
		{&meridianv1.GetItem{}, meridianv1.Code_CODE_INVALID_ARGUMENT, "item_id is 0"},
		{&meridianv1.GetItem{ItemId: 1<<64 - 1}, meridianv1.Code_CODE_NOT_FOUND, "18446744073709551615"},
		{&meridianv1.GetProvenance{ItemId: 7}, meridianv1.Code_CODE_NOT_FOUND, "item_id 7"},
		{&meridianv1.GetProvenance{ItemId: 7, Limit: 5000}, meridianv1.Code_CODE_LIMIT_EXCEEDED, "5000"},
		{&meridianv1.GetTransaction{RequestId: make([]byte, 16)}, meridianv1.Code_CODE_INVALID_ARGUMENT, "actor is 0"},
		{&meridianv1.GetTransaction{Actor: 1, RequestId: []byte("short")}, meridianv1.Code_CODE_INVALID_ARGUMENT, "5 bytes"},
		{&meridianv1.GetTransaction{Actor: 9, RequestId: client.NewRequestID()}, meridianv1.Code_CODE_NOT_FOUND, "actor 9"},
		{nil, meridianv1.Code_CODE_INVALID_ARGUMENT, "not a query"},
	} {
		if refusal := runQuery(cluster, test.body).Error; refusal.GetCode() != test.code || !strings.Contains(refusal.Message, test.message) {
			t.Errorf("%T %v returned %v, expected %v with %q", test.body, test.body, refusal, test.code, test.message)
		}
	}
}
