package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// stationRules puts market 7 at location 70. Market 8 has no location.
const stationRules = "markets {market: 8} markets {market: 7 location: 70}"

func (c *testCluster) mintInside(owner, containerID uint64, attributes string) uint64 {
	mint := c.parseTransaction(owner, "mint_item {account: %d type: 1 quantity: 50 container_id: %d attributes: %q}", owner, containerID, attributes)
	return c.execute(mint).Action.CreatedItemIds[0]
}

func (c *testCluster) newBid(owner uint64, fields string, arguments ...any) *meridianv1.Request {
	return c.parseAction(owner, "place_order {commodity: 1 side: SIDE_BUY price: 1 quantity: 1 "+fields+"}", arguments...)
}

func (c *testCluster) newAsk(owner uint64, fields string, arguments ...any) *meridianv1.Request {
	return c.parseAction(owner, "place_order {commodity: 1 side: SIDE_SELL price: 2 quantity: 1 "+fields+"}", arguments...)
}

func TestMarketWithLocationAcceptsOnlyGoodsInItsHangars(t *testing.T) {
	c := newTestCluster(t)
	owner := c.newAccount(1, 1000)
	hangar, farHangar := c.mintInside(owner, 0, "location=70;name"), c.mintInside(owner, 0, "location=700")
	ship, packedHangar := c.mintInside(owner, hangar, ""), c.mintInside(owner, farHangar, "location=70")
	cargo, farOre, looseOre := c.mintInside(owner, ship, ""), c.mintInside(owner, packedHangar, ""), c.mintInside(owner, 0, "")
	earlierID := c.execute(c.newBid(owner, "market: 9")).Action.Order.OrderId
	c.execute(c.newPublication(1, stationRules))
	for expected, requests := range map[meridianv1.Code][]*meridianv1.Request{
		meridianv1.Code_CODE_WRONG_LOCATION: {
			c.newBid(owner, "market: 7"), c.newBid(owner, "market: 7 immediate_or_cancel: true"),
			c.newBid(owner, "market: 7 delivery_container_id: %d", farHangar),
			c.newBid(owner, "market: 7 delivery_container_id: %d", ship),
			c.newBid(owner, "market: 7 delivery_container_id: %d", packedHangar),
			c.newAsk(owner, "market: 7 item_id: %d", cargo),
			c.newAsk(owner, "market: 7 item_id: %d delivery_container_id: %d", farOre, hangar),
			c.newAsk(owner, "market: 7 item_id: %d delivery_container_id: %d", looseOre, hangar),
			c.newAsk(owner, "market: 7 item_id: %d delivery_container_id: %d immediate_or_cancel: true", cargo, farHangar),
		},
		meridianv1.Code_CODE_UNDEFINED_TYPE: {
			c.newBid(owner, "market: 9"), c.parseAction(owner, "amend_order {market: 9 commodity: 1 order_id: %d price: 1 quantity: 1}", earlierID),
		},
		meridianv1.Code_CODE_OK: {
			c.newBid(owner, ""), c.newBid(owner, "market: 8"), c.newAsk(owner, "market: 8 item_id: %d", farOre),
			c.newBid(owner, "market: 7 delivery_container_id: %d", hangar),
			c.newAsk(owner, "market: 7 item_id: %d delivery_container_id: %d", cargo, hangar),
			c.newAsk(owner, "market: 7 item_id: %d immediate_or_cancel: true", cargo),
			c.parseAction(owner, "cancel_orders {market: 9 commodity: 1 order_ids: %d}", earlierID),
		},
	} {
		for _, request := range requests {
			c.requireResult(request, expected)
		}
	}
}

func TestPriceReadFirstClosesExpiredOrdersOfEveryMarket(t *testing.T) {
	const marketCount = 200 // More books than one entry may load.
	c := newTestCluster(t)
	owner, expireTime := c.newAccount(1, 1000), c.wallTime+1e9
	for market := range marketCount {
		c.execute(c.newBid(owner, "market: %d expire_time: %d", market+1, expireTime))
	}
	c.execute(c.newBid(owner, "market: %d", marketCount))
	c.wallTime = expireTime
	read := newBookRead(1, 0)
	read.GetRead().Book.MarketLimit = command.MaxMarketPageSize
	if !c.shards[c.slotMap.FindShard(command.BookSlot(1))].MustLogRead(c.compile(read), c.wallTime) {
		t.Fatal("the read is served without the log, expected it to close the expired orders")
	}
	c.requireResult(read, meridianv1.Code_CODE_UNAVAILABLE)
	if prices := c.execute(read).Read.Book.BestPrices; len(prices) != 1 || prices[0].Market != marketCount || prices[0].Bid.OrderCount != 1 {
		t.Fatalf("prices %v, expected one order in market %d", prices, marketCount)
	}
}

func TestOrderIndexPagesThroughGlobalAndRegionalBooks(t *testing.T) {
	c := newTestCluster(t)
	owner := c.newAccount(1, 1000)
	// The contents version and the draw locations are stored between the two ranges of the index.
	c.mintInside(owner, c.mintInside(owner, 0, ""), "")
	c.execute(c.parseTransaction(owner, "set_draw_locations {account: %d locations {first: 1 last: 2}}", owner))
	markets := []uint32{0, 0, 1, 1, command.MaxMarket}
	for index := range markets {
		c.execute(c.newBid(owner, "market: %d", markets[len(markets)-1-index]))
	}
	query := &meridianv1.AccountQuery{Account: owner, Orders: true}
	read := &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{query}}}}
	for index, market := range markets {
		orders := c.execute(read).Read.Accounts[0].Orders
		if len(orders) != len(markets)-index || orders[0].Market != market || orders[0].Commodity != 1 {
			t.Fatalf("orders %v after {%v}, expected the markets %v", orders, query.AfterOrder, markets[index:])
		}
		query.AfterOrder = orders[0]
	}
}

func TestShardRefusesRegionalOrdersBeforeEntryVersion7(t *testing.T) {
	c := newTestCluster(t)
	c.entryVersion = command.EntryVersion6
	bid := c.newBid(c.newAccount(1, 1000), "market: 7")
	c.requireResult(bid, meridianv1.Code_CODE_UNAVAILABLE)
	c.entryVersion = command.EntryVersion7
	c.execute(bid)
}
