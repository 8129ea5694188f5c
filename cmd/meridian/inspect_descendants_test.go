package main

import (
	"fmt"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// itemFixture changes items as a service.
type itemFixture struct {
	commandRunner
	service *client.Client
}

func startItemFixture(t *testing.T) itemFixture {
	r := startCommandRunner(t)
	return itemFixture{r, r.dialRole("service")}
}

func beginTransaction(account uint64) *client.Transaction {
	return client.NewTransaction(client.Party{Account: account}, "test")
}

func (f itemFixture) commitTransaction(transaction *client.Transaction) []uint64 {
	f.t.Helper()
	return f.expectCode(f.service, transaction.Request(), meridianv1.Code_CODE_OK).Action.CreatedItemIds
}

func (f itemFixture) mintStack(account uint64, quantity int64) uint64 {
	return f.commitTransaction(beginTransaction(account).MintItem(client.Stack{Type: 3, Quantity: quantity}, client.Destination{Account: account}))[0]
}

func (f itemFixture) splitStack(account, itemID uint64, quantity int64, toAccount uint64) uint64 {
	return f.commitTransaction(beginTransaction(account).SplitItem(account, itemID, quantity, client.Destination{Account: toAccount}))[0]
}

// expectDescendants requires that the table of itemID has exactly rows.
func (f itemFixture) expectDescendants(itemID uint64, rows ...string) {
	f.t.Helper()
	f.expectOutput("^ITEM ORIGIN OWNER QUANTITY TRACED OUTFLOWS\n"+strings.Join(rows, "\n")+"\n$",
		fmt.Sprintf("inspect descendants %d --credentials %s", itemID, f.cluster.CredentialPath("reader")))
}

func TestDescendantsFollowSplitsMergesAndCrafts(t *testing.T) {
	f := startItemFixture(t)
	root, pile := f.mintStack(1, 100), f.mintStack(3, 1000)
	f.splitStack(3, pile, 7, 9) // This split precedes the merge, so it is no descendant.
	first := f.splitStack(1, root, 40, 2)
	f.commitTransaction(beginTransaction(2).MoveItem(2, first, client.Destination{Account: 3}))
	f.commitTransaction(beginTransaction(3).MergeItems(3, pile, first))
	second := f.splitStack(3, pile, 10, 4)
	// The input is on another shard than the actor and the product.
	product := f.commitTransaction(beginTransaction(5).BurnItem(4, second, 10).MintItem(client.Stack{Type: 8, Quantity: 1}, client.Destination{Account: 5}))[0]
	sell := &meridianv1.PlaceOrder{Commodity: 3, Side: meridianv1.Side_SIDE_SELL, Price: 5, Quantity: 25, ItemId: root}
	orderID := f.expectCode(f.service, client.NewPlaceOrder(client.Party{Account: 1}, sell), meridianv1.Code_CODE_OK).Action.Order.OrderId

	f.expectDescendants(root,
		fmt.Sprintf("%d - 1 35 35 25 to order %d of account 1", root, orderID),
		fmt.Sprintf("%d 40 split from %d 3 0 0 40 merged into %d", first, root, pile),
		fmt.Sprintf("%d 40 merged from %d 3 1023 40 -", pile, first),
		fmt.Sprintf("%d 10 split from %d 4 0 0 10 burned", second, pile),
		fmt.Sprintf("%d 1 minted from %d 5 1 0 -", product, second))
	f.expectDescendants(product, fmt.Sprintf("%d - 5 1 1 -", product))
	f.expectOutput(fmt.Sprintf(`after these 2 items.*"item_id": "%d", "parent_id": "%d", "origin": "split"[^{]*"has_more": true[^{]*$`, first, root),
		fmt.Sprintf("inspect descendants %d --limit 2 --json", root))
	f.expectOutput(fmt.Sprintf("^ITEM.*%d 1 minted", product), fmt.Sprintf("inspect descendants %d --limit 2 --all", root))
	f.expectOutput("error: .*NOT_FOUND", "inspect descendants 123456789")
}

func TestDescendantsStartAtEarliestMergeAcrossPages(t *testing.T) {
	f := startItemFixture(t)
	root, pile := f.mintStack(1, 100), f.mintStack(1, 1000)
	f.splitStack(1, pile, 1, 9)
	late := f.splitStack(1, root, 10, 1)
	early := f.splitStack(1, root, 20, 1)
	f.commitTransaction(beginTransaction(1).MergeItems(1, pile, early))
	between := f.splitStack(1, pile, 5, 2)
	// The records of pile since the first merge exceed one page of a provenance.
	for range 110 {
		f.commitTransaction(beginTransaction(1).MoveItem(1, pile, client.Destination{Account: 1}))
	}
	f.commitTransaction(beginTransaction(1).MergeItems(1, pile, late))
	f.commitTransaction(beginTransaction(1).MergeItems(1, root, pile))
	f.expectDescendants(root,
		fmt.Sprintf("%d - 1 1094 1094 -", root),
		fmt.Sprintf("%d 10 split from %d 1 0 0 10 merged into %d", late, root, pile),
		fmt.Sprintf("%d 20 split from %d 1 0 0 20 merged into %d", early, root, pile),
		fmt.Sprintf("%d 20 merged from %d 1 0 0 1024 merged into %d", pile, early, root),
		fmt.Sprintf("%d 5 split from %d 2 5 0 -", between, pile))
}

func TestDescendantsFollowOperationsOfOneTransaction(t *testing.T) {
	f := startItemFixture(t)
	root := f.mintStack(1, 100)
	composed := beginTransaction(1).SplitItem(1, root, 30, client.Destination{Account: 1}).SplitItem(1, 0, 10, client.Destination{Account: 2})
	composed.Request().GetAction().GetTransaction().Operations[1].GetSplitItem().ItemOperation = 1
	itemIDs := f.commitTransaction(composed)
	f.expectDescendants(root,
		fmt.Sprintf("%d - 1 70 70 -", root),
		fmt.Sprintf("%d 30 split from %d 1 20 20 -", itemIDs[0], root),
		fmt.Sprintf("%d 10 split from %d 2 10 10 -", itemIDs[1], itemIDs[0]))
}

func TestTracedQuantitiesAddUpToTheItem(t *testing.T) {
	f := startItemFixture(t)
	root, pile := f.mintStack(1, 100), f.mintStack(1, 50)
	f.commitTransaction(beginTransaction(1).MergeItems(1, pile, root))
	clean, mixed := f.splitStack(1, pile, 30, 2), f.splitStack(1, pile, 45, 3)
	// The first burn takes only other units.
	craft := beginTransaction(3).BurnItem(3, mixed, 15).BurnItem(3, mixed, 10).MintItem(client.Stack{Type: 8, Quantity: 2}, client.Destination{Account: 3})
	product := f.commitTransaction(craft)[0]
	f.expectDescendants(root,
		fmt.Sprintf("%d - 1 0 0 100 merged into %d", root, pile),
		fmt.Sprintf("%d 100 merged from %d 1 75 75 -", pile, root),
		fmt.Sprintf("%d 30 split from %d 2 30 0 -", clean, pile),
		fmt.Sprintf("%d 45 split from %d 3 20 20 15 burned, 10 burned", mixed, pile),
		fmt.Sprintf("%d 2 minted from %d 3 2 2 -", product, mixed))
}
