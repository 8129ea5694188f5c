package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// requestMaker returns the request at index of a batch.
type requestMaker func(index int) *meridianv1.Request

// largeRequest is a kind of request whose work grows with the state that it names.
type largeRequest struct {
	name string
	// maxRowCount is the largest number of rows that the limits allow, and unitsPerRow the least that one row costs.
	maxRowCount, unitsPerRow int
	// code is the result within the budget.
	code meridianv1.Code
	// prepare creates the state for requestCount requests that each visit rowCount rows on shard 1.
	prepare func(c *testCluster, rowCount, requestCount int) requestMaker
}

func (c *testCluster) importItems(account uint64, items *meridianv1.ItemColumns) (firstItemID uint64) {
	action := &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}}
	return c.execute(c.newAction(account, action)).Action.CreatedItemIds[0]
}

func newItemColumns(itemCount, attributeBytes int) *meridianv1.ItemColumns {
	return &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		AttributeLengths: slices.Repeat([]uint32{uint32(attributeBytes)}, itemCount), Attributes: make([]byte, itemCount*attributeBytes),
	}
}

// importContainers gives owner itemCount items, and returns the IDs of the containers among them that hold all the others.
func (c *testCluster) importContainers(owner uint64, itemCount int) (containerIDs []uint64) {
	for ; itemCount > 0; itemCount -= command.MaxTransactionItemCount {
		count := min(itemCount, command.MaxTransactionItemCount)
		containerIDs = append(containerIDs, c.importItems(owner, newContainerColumns(count)))
	}
	return containerIDs
}

func newContainerColumns(itemCount int) *meridianv1.ItemColumns {
	items := newItemColumns(itemCount, 0)
	items.ContainerIndexes = append([]uint32{0}, slices.Repeat([]uint32{1}, itemCount-1)...)
	return items
}

func formatList[Element any](elements []Element) string {
	return strings.ReplaceAll(fmt.Sprint(elements), " ", ",")
}

func prepareCheckouts(c *testCluster, itemCount, _ int) requestMaker {
	player, session := c.newAccount(1, 0), c.execute(c.newOpenSession(c.newAccount(1, 0))).Session.Session
	containerIDs := formatList(c.importContainers(player, itemCount))
	return func(index int) *meridianv1.Request {
		// Each checkout replaces the lease of the previous one.
		return c.parseAction(player, "session {%v} checkout {item_ids: %s replace_epoch: %d}", session, containerIDs, index)
	}
}

func (c *testCluster) newBookQuery(format string, arguments ...any) *meridianv1.Request {
	query := &meridianv1.BookQuery{}
	if err := prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), query); err != nil {
		c.t.Fatal(err)
	}
	query.Commodity = c.findCommodity(1)
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Book: query}}}
}

func newAccountRead(queries ...*meridianv1.AccountQuery) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: queries}}}
}

func repeatRequest(request *meridianv1.Request) requestMaker {
	return func(int) *meridianv1.Request { return request }
}

// prepareSales returns sales to rowCount bids. Their seller is on shard 2, so they are handed off to the book.
func prepareSales(c *testCluster, bidCount, quantity int, isFillOrKill bool) requestMaker {
	commodity, seller := c.findCommodity(1), c.newAccount(2, 0)
	c.placeBids(c.newAccount(1, 1e12), commodity, 1, bidCount, 0)
	return func(int) *meridianv1.Request {
		return c.newOrder(seller, &meridianv1.PlaceOrder{
			Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: int64(quantity), FillOrKill: isFillOrKill,
			ItemId: c.mintItem(seller, commodity, int64(quantity)),
		})
	}
}

// placeRegionalBids leaves marketCount regional books, each with one bid unless isImmediate is set.
func (c *testCluster) placeRegionalBids(marketCount int, isImmediate bool) {
	bidder, commodity := c.newAccount(1, 1e12), c.findCommodity(1)
	for market := range uint32(marketCount) {
		c.shards[1].records = nil // FindRequest scans them.
		c.execute(c.newOrder(bidder, &meridianv1.PlaceOrder{
			Commodity: commodity, Market: market + 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ImmediateOrCancel: isImmediate,
		}))
	}
}

// attributePageUnits is the cost of verifying a page whose items have attributes of pageAttributeBytes.
const pageAttributeBytes, attributePageUnits = 64, paged.PageCapacity * (work.VerifiedRecord + pageAttributeBytes/work.VerifiedBytesPerUnit)

var largeRequests = []largeRequest{
	{"extension and return", command.MaxLeaseItemCount, work.LeasedItem, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		player, session := c.newAccount(1, 0), c.execute(c.newOpenSession(c.newAccount(1, 0))).Session.Session
		containerIDs := formatList(c.importContainers(player, rowCount))
		c.execute(c.newCheckout(player, session, 0))
		return func(index int) *meridianv1.Request {
			return withLease(c.parseAction(player, "%s {item_ids: %s}", []string{"return", "extend_lease"}[index%2], containerIDs), session, 1)
		}
	}},
	{"checkout", command.MaxLeaseItemCount, work.LeasedItem, meridianv1.Code_CODE_OK, prepareCheckouts},
	{"rejected checkout", command.MaxLeaseItemCount, work.LeasedItem, meridianv1.Code_CODE_CAPACITY_EXCEEDED, func(c *testCluster, _, _ int) requestMaker {
		return prepareCheckouts(c, command.MaxLeaseItemCount+1, 0)
	}},
	{"move of a container", command.MaxTransactionItemCount, work.MovedItem, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		owners := []uint64{c.newAccount(1, 0), c.newAccount(1, 0)}
		containerID := c.importContainers(owners[0], rowCount)[0]
		return func(index int) *meridianv1.Request {
			return c.newTransaction(owners[0], moveItem(owners[index%2], owners[1-index%2], containerID))
		}
	}},
	{"rejected move", command.MaxTransactionItemCount, work.MovedItem, meridianv1.Code_CODE_INSUFFICIENT_FUNDS, func(c *testCluster, rowCount, _ int) requestMaker {
		owner, receiver := c.newAccount(1, 0), c.newAccount(1, 0)
		containerID := c.importContainers(owner, rowCount)[0]
		return func(int) *meridianv1.Request {
			return c.newTransaction(owner, moveItem(owner, receiver, containerID), burnMoney(owner, 1))
		}
	}},
	{"order that fills", command.MaxFillCount, work.ChangedOrder, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, requestCount int) requestMaker {
		return prepareSales(c, rowCount*requestCount, rowCount, false)
	}},
	{"rejected fill_or_kill", command.MaxFillCount, work.ExaminedRow, meridianv1.Code_CODE_ORDER_NOT_FILLED, func(c *testCluster, rowCount, _ int) requestMaker {
		return prepareSales(c, rowCount, rowCount+1, true)
	}},
	{"cancellation of all", command.MaxFillCount, work.ChangedOrder, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, requestCount int) requestMaker {
		commodity, bidders := c.findCommodity(1), make([]uint64, requestCount)
		for index := range bidders {
			bidders[index] = c.newAccount(1, 1e12)
			c.placeBids(bidders[index], commodity, 1, rowCount, 0)
		}
		return func(index int) *meridianv1.Request {
			return c.parseAction(bidders[index%requestCount], "cancel_orders {commodity: %d all: true}", commodity)
		}
	}},
	{"read of items", command.MaxInventoryPageSize, work.ViewElement, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		owner := c.newAccount(1, 0)
		c.importContainers(owner, rowCount)
		return repeatRequest(newAccountRead(&meridianv1.AccountQuery{Account: owner, ItemLimit: uint32(rowCount)}))
	}},
	{"filtered read without a match", 8 * command.MaxInventoryPageSize, work.ExaminedRow, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		owner := c.newAccount(1, 0)
		c.importContainers(owner, rowCount)
		return repeatRequest(newAccountRead(&meridianv1.AccountQuery{Account: owner, ItemLimit: command.MaxInventoryPageSize, ItemType: 2}))
	}},
	{"read of one item ID in each page", 100, attributePageUnits, meridianv1.Code_CODE_OK, func(c *testCluster, pageCount, _ int) requestMaker {
		query := &meridianv1.AccountQuery{Account: c.newAccount(1, 0)}
		for range pageCount {
			query.ItemIds = append(query.ItemIds, c.importItems(query.Account, newItemColumns(paged.PageCapacity, pageAttributeBytes)))
		}
		return repeatRequest(newAccountRead(query))
	}},
	{"logged read of items", command.MaxTransactionItemCount, work.ViewElement, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		queries := make([]*meridianv1.AccountQuery, 20)
		for index := range queries {
			queries[index] = &meridianv1.AccountQuery{Account: c.newAccount(1, 0), ItemLimit: uint32(rowCount / len(queries))}
			c.importContainers(queries[index].Account, rowCount/len(queries))
		}
		return repeatRequest(newAccountRead(queries...))
	}},
	{"logged read of accounts", command.MaxAccountCount, work.ReadAccount, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		return repeatRequest(newRead(c.newLocalAccounts(rowCount)...))
	}},
	{"read of wallets", 100_000, work.ViewElement, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		owner, operations := c.newAccount(1, 0), make([]*meridianv1.Operation, rowCount)
		for index := range operations {
			operations[index] = mintMoney(owner, 1)
			operations[index].GetMintMoney().Currency = uint32(index + 1)
		}
		for part := range slices.Chunk(operations, command.MaxOperationCount) {
			c.execute(c.newTransaction(owner, part...))
		}
		return repeatRequest(newAccountRead(&meridianv1.AccountQuery{Account: owner, Wallets: true}))
	}},
	{"read of the order index", command.MaxOrderPageSize, work.ViewElement, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		bidder := c.newAccount(1, 1e12)
		c.placeBids(bidder, c.findCommodity(1), 1, rowCount, 0)
		return repeatRequest(newAccountRead(&meridianv1.AccountQuery{Account: bidder, Orders: true}))
	}},
	{"read of orders in a book", command.MaxOrderPageSize, work.ViewElement, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		bidder := c.newAccount(1, 1e12)
		c.placeBids(bidder, c.findCommodity(1), 1, rowCount, 0)
		return repeatRequest(c.newBookQuery("account: %d", bidder))
	}},
	{"read of best prices", command.MaxMarketPageSize, work.ViewElement, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		c.placeRegionalBids(rowCount, false)
		return repeatRequest(c.newBookQuery("market_limit: %d", command.MaxMarketPageSize))
	}},
	{"read of best prices of empty books", 100_000, work.ExaminedRow, meridianv1.Code_CODE_OK, func(c *testCluster, rowCount, _ int) requestMaker {
		c.placeRegionalBids(rowCount, true)
		return repeatRequest(c.newBookQuery("market_limit: 1"))
	}},
}

// executeWithLimit runs request as its gateway and its leader do, with a reservation of reservedBytes unless that is 0.
func (c *testCluster) executeWithLimit(request *meridianv1.Request, reservedBytes uint32) *meridianv1.Error {
	compiled := c.compileWithMoveLimit(request)
	if compiled.ReservedMoveBytes = reservedBytes; !command.PeekHeader(compiled.Append(nil)).IsUnlogged() {
		waiter := c.submitCommand(compiled)
		c.deliverAmong()
		return c.responses[waiter].Error
	}
	response := &meridianv1.Response{}
	if !c.shards[1].TryRead(compiled, response) {
		c.t.Fatalf("the read %v waits, expected a response", request)
	}
	return response.Error
}

func TestLargeRequestsBetweenTwoTicksHaveABudget(t *testing.T) {
	const requestUnits = 4 * freeWorkUnits
	for _, kind := range largeRequests {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			makeRequest := kind.prepare(c, min(kind.maxRowCount, requestUnits/kind.unitsPerRow/100*100+100), 4)
			requireCode := func(request *meridianv1.Request, reservedBytes uint32) {
				t.Helper()
				if refusal := c.executeWithLimit(request, reservedBytes); refusal.GetCode() != kind.code {
					t.Fatalf("error %v, expected %v", refusal, kind.code)
				}
			}
			s := c.shards[1]
			requireCode(makeRequest(0), 0)
			if s.loggedWork.usedUnits+s.readWork.usedUnits < requestUnits/2 || !s.IsBusy() {
				t.Fatalf("the budgets have %v and %v after one request, expected at least %d units and frequent ticks", s.loggedWork, s.readWork, requestUnits/2)
			}
			s.loggedWork.usedUnits, s.readWork.usedUnits = maxTickWorkUnits, maxTickWorkUnits
			request := makeRequest(1)
			if refusal := c.executeWithLimit(request, 0); economy.GetRefusedMoveBytes(refusal) <= freeWorkUnits {
				t.Fatalf("error %v with no budget left, expected a refusal above %d units", refusal, freeWorkUnits)
			}
			requireCode(request, maxTickWorkUnits)
			c.tick(1, 1)
			requireCode(makeRequest(2), 0)
		})
	}
}

func TestReadOfItemIDsVerifiesTheirPageOnce(t *testing.T) {
	for version, pageUnits := range map[byte]int{command.EntryVersion8: 0, command.EntryVersion9: attributePageUnits} {
		c := newTestCluster(t)
		c.entryVersion = version
		query := &meridianv1.AccountQuery{Account: c.newAccount(1, 0)}
		c.importItems(query.Account, newItemColumns(paged.PageCapacity, pageAttributeBytes))
		for itemID := range uint64(command.MaxOperationCount) {
			query.ItemIds = append(query.ItemIds, itemID+1)
		}
		if refusal := c.executeWithLimit(newAccountRead(query), 0); refusal != nil {
			t.Fatal(refusal)
		}
		if actual, expected := c.shards[1].readWork.usedUnits, max(0, len(query.ItemIds)*work.ExaminedRow+pageUnits-freeWorkUnits); actual != expected {
			t.Errorf("entry version %d: the read used %d units of the budget, expected %d", version, actual, expected)
		}
	}
}

func TestLeaseCommandsBetweenTwoTicksVisitBoundedItems(t *testing.T) {
	const itemCount, commandCount, maxVisitedCount = 5000, 100, 2 * command.MaxLeaseItemCount
	c := newTestCluster(t)
	makeRequest, visitedCount := largeRequests[0].prepare(c, itemCount, commandCount), 0
	for index := range commandCount {
		if c.executeWithLimit(makeRequest(index), 0) == nil {
			visitedCount += itemCount
		}
		c.shards[1].restart()
	}
	if visitedCount == 0 || visitedCount > maxVisitedCount {
		t.Errorf("the commands visited %d items, expected 1 to %d", visitedCount, maxVisitedCount)
	}
	owner := c.newAccount(1, 0)
	if refusal := c.executeWithLimit(c.newTransaction(owner, moveItem(owner, c.newAccount(1, 0), c.importContainers(owner, 50)[0])), 0); refusal != nil {
		t.Errorf("a move of 50 items got %v with no budget left, expected success", refusal)
	}
}

func TestEntriesBeforeVersion8HaveNoWorkBudget(t *testing.T) {
	c := newTestCluster(t)
	c.entryVersion = command.EntryVersion7
	makeRequest := largeRequests[0].prepare(c, 5000, 0)
	for index := range 100 {
		if refusal := c.executeWithLimit(makeRequest(index), 0); refusal != nil || c.shards[1].loggedWork.usedUnits != 0 {
			t.Fatalf("command %d got %v and left %v, expected success and no stored budget", index, refusal, c.shards[1].loggedWork)
		}
	}
}

func TestOneEntrySettlesBoundedLocalPayables(t *testing.T) {
	const makerCount = (maxLocalSettlementCount + 1) * command.MaxAccountCount
	c := newTestCluster(t)
	s, commodity := c.shards[1], c.findCommodity(1)
	for range makerCount {
		s.records = nil // FindRequest scans them.
		c.execute(c.newBuy(c.newAccount(1, 1), commodity, 1, 1))
	}
	c.execute(prepareSales(c, 0, makerCount, false)(0))
	for _, expectedCount := range []int{maxLocalSettlementCount, 1} {
		s.records = nil
		if c.tick(1, 50); len(s.records) != expectedCount {
			t.Fatalf("a tick made %d settlements, expected %d", len(s.records), expectedCount)
		}
	}
}
