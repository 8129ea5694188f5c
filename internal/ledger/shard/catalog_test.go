package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The item types of strictRules. Currency 2 is not transferable.
const (
	oreType       = 1
	shipType      = 2
	boundType     = 3
	undefinedType = 4

	strictRules = `item_types {type: 3 transferable: false} item_types {type: 2 max_stack: 1 container: true} item_types {type: 1 max_stack: 100}
		currencies {currency: 1} currencies {currency: 2 transferable: false}`
)

func (c *testCluster) parseAction(actor uint64, format string, arguments ...any) *meridianv1.Request {
	c.t.Helper()
	action := &meridianv1.Action{}
	if err := prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), action); err != nil {
		c.t.Fatal(err)
	}
	return c.newAction(actor, action)
}

// parseTransaction returns a transaction with the operations in format, which semicolons separate.
func (c *testCluster) parseTransaction(actor uint64, format string, arguments ...any) *meridianv1.Request {
	c.t.Helper()
	return c.parseAction(actor, `transaction {kind: "test" operations {`+strings.ReplaceAll(format, ";", "} operations {")+"}}", arguments...)
}

func (c *testCluster) newPublication(version uint64, rules string) *meridianv1.Request {
	return c.parseAction(command.ReservedAccount, "publish_catalog {catalog {version: %d %s}}", version, rules)
}

func (c *testCluster) requireResult(request *meridianv1.Request, expected meridianv1.Code) *meridianv1.Response {
	c.t.Helper()
	waiter := c.submit(request)
	c.deliverAmong()
	return c.requireCode(waiter, expected)
}

func TestCatalogRejectsWhatItsRulesForbid(t *testing.T) {
	c := newTestCluster(t)
	owner, other := c.newAccount(1, 1000), c.newAccount(3, 0)
	ore, ship, secondShip, bound := c.mintItem(owner, oreType, 60), c.mintItem(owner, shipType, 1), c.mintItem(owner, shipType, 1), c.mintItem(owner, boundType, 5)
	otherOre := c.mintItem(other, oreType, 1)
	c.execute(c.parseTransaction(owner, "mint_money {account: %d currency: 2 amount: 5}; mint_item {account: %[1]d type: 3 quantity: 1 container_id: %d}", owner, ship))
	c.execute(c.newPublication(1, strictRules))
	for _, s := range c.shards {
		s.restart()
	}
	for expected, requests := range map[meridianv1.Code][]*meridianv1.Request{
		meridianv1.Code_CODE_UNDEFINED_TYPE: {
			c.parseTransaction(owner, "mint_item {account: %d type: 4 quantity: 1}", other),
			c.parseTransaction(owner, "mint_money {account: %d currency: 3 amount: 1}", owner),
			c.parseAction(owner, "import_account {items {types: [1, 4] quantities: [1, 1]}}"),
			c.parseAction(owner, "import_account {wallets {currency: 3 balance: 1}}"),
		},
		meridianv1.Code_CODE_NOT_TRANSFERABLE: {
			c.newTransaction(owner, moveItem(owner, other, bound)),
			c.newTransaction(other, moveItem(owner, other, ship)),
			c.parseTransaction(owner, "split_item {account: %d item_id: %d quantity: 1 to_account: %d}", owner, bound, other),
			c.parseTransaction(owner, "pay {account: %d to_account: %d currency: 2 amount: 1}", owner, other),
			c.parseAction(owner, "place_order {commodity: 3 side: SIDE_SELL price: 1 quantity: 1 item_id: %d}", bound),
			c.parseAction(owner, "place_order {commodity: 3 side: SIDE_BUY price: 1 quantity: 1}"),
		},
		meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED: {
			c.parseTransaction(owner, "merge_items {account: %d item_id: %d source_item_id: %d}", owner, ship, secondShip),
			c.parseTransaction(owner, "mint_item {account: %d type: 1 quantity: 101}", owner),
			c.parseTransaction(owner, "mint_item {account: %d type: 1 quantity: 41}; merge_items {account: %[1]d item_id: %d source_operation: 1}", owner, ore),
			c.parseAction(owner, "place_order {commodity: 2 side: SIDE_BUY price: 1 quantity: 2}"),
			c.parseAction(owner, "import_account {items {types: 2 quantities: 2}}"),
		},
		meridianv1.Code_CODE_NOT_A_CONTAINER: {
			c.parseTransaction(owner, "move_item {account: %d item_id: %d container_id: %d}", owner, secondShip, ore),
			c.parseTransaction(owner, "move_item {account: %d item_id: %d to_account: %d container_id: %d}", owner, secondShip, other, otherOre),
			c.parseTransaction(owner, "split_item {account: %d item_id: %d quantity: 1 container_id: %[2]d}", owner, ore),
			c.parseTransaction(owner, "mint_item {account: %d type: 1 quantity: 1}; mint_item {account: %[1]d type: 2 quantity: 1 container_operation: 1}", owner),
			c.parseAction(owner, "place_order {commodity: 1 side: SIDE_BUY price: 1 quantity: 1 delivery_container_id: %d}", ore),
			c.parseAction(owner, "import_account {items {types: [1, 2] quantities: [1, 1] container_indexes: [0, 1]}}"),
		},
		meridianv1.Code_CODE_OK: {
			c.parseTransaction(owner, "mint_item {account: %d type: 3 quantity: 1}; mint_money {account: %[1]d currency: 2 amount: 1}", other),
			c.parseTransaction(owner, "mint_item {account: %d type: 1 quantity: 100 container_id: %d}", owner, ship),
			c.parseTransaction(owner, "split_item {account: %d item_id: %d quantity: 1 container_id: %d}", owner, bound, ship),
		},
	} {
		for _, request := range requests {
			if failure := c.requireResult(request, expected).Error; failure != nil && (failure.Account == 0 || failure.ItemType|failure.Currency == 0) {
				t.Errorf("error %v of %v names no account, or neither an item type nor a currency", failure, request)
			}
		}
	}
}

func TestStricterCatalogLeavesAWayOutOfEveryState(t *testing.T) {
	c := newTestCluster(t)
	owner, buyer, shared, mailbox := c.newAccount(1, 100), c.newAccount(2, 100), c.newAccount(3, 0), c.newAccount(3, 0)
	ships, ore, retired, bound := c.mintItem(owner, shipType, 5), c.mintItem(owner, oreType, 500), c.mintItem(owner, undefinedType, 2), c.mintItem(owner, boundType, 9)
	inShared, inMailbox := c.mintItem(shared, boundType, 1), c.mintItem(mailbox, boundType, 1)
	c.execute(c.parseTransaction(shared, "set_draw_locations {account: %d locations {first: 1 last: 1}}; mint_money {account: %[1]d currency: 2 amount: 5}", shared))
	c.execute(c.parseTransaction(owner, "move_item {account: %d item_id: %d container_id: %d}", owner, ships, ore))
	c.execute(c.parseAction(buyer, "place_order {commodity: 3 side: SIDE_BUY price: 1 quantity: 2}"))
	orderID := c.execute(c.parseAction(owner, "place_order {commodity: 3 side: SIDE_SELL price: 1 quantity: 5 item_id: %d}", bound)).Action.Order.OrderId

	c.execute(c.newPublication(1, fmt.Sprintf("%s escrow_accounts {first: %d last: %[2]d}", strictRules, mailbox)))
	c.tick(c.slotMap.FindShard(command.BookSlot(boundType)), 50)
	if c.deliverAmong(); c.tryRead(buyer).Read.Accounts[0].ItemCount != 1 {
		t.Fatalf("the buyer has %v, expected the goods that were payable", c.tryRead(buyer))
	}
	c.requireResult(c.parseAction(owner, "amend_order {commodity: 3 order_id: %d price: 2 quantity: 3}", orderID), meridianv1.Code_CODE_NOT_TRANSFERABLE)
	if result := c.execute(c.parseAction(owner, "cancel_orders {commodity: 3 all: true}")).Action.Order; result.QuantityDelivered != 3 {
		t.Fatalf("cancellation %v, expected 3 units", result)
	}
	c.execute(c.parseTransaction(shared, "move_item {account: %d item_id: %d to_account: %d}; pay {account: %[1]d to_account: %[3]d currency: 2 amount: 5}", shared, inShared, owner))
	c.execute(c.newTransaction(mailbox, moveItem(mailbox, owner, inMailbox)))
	c.execute(c.parseTransaction(owner, "move_item {account: %d item_id: %d}; split_item {account: %[1]d item_id: %[2]d quantity: 3 to_account: %d}", owner, ships, buyer))
	c.execute(c.parseAction(owner, "place_order {commodity: 1 side: SIDE_SELL price: 1 quantity: 400 item_id: %d}", ore))
	c.execute(c.newTransaction(owner, moveItem(owner, buyer, retired)))

	confiscation := c.compile(c.newTransaction(owner, moveItem(owner, buyer, bound)))
	confiscation.Operator = []byte("support")
	waiter := c.submitCommand(confiscation)
	c.deliverAmong()
	c.requireCode(waiter, meridianv1.Code_CODE_OK)
}

func TestBookDeliversNoStackAboveTheLimit(t *testing.T) {
	c := newTestCluster(t)
	seller, buyer, earlierBuyer := c.newAccount(1, 0), c.newAccount(2, 100), c.newAccount(3, 10_000)
	ships := c.mintItem(seller, shipType, 2000)
	c.execute(c.parseAction(earlierBuyer, "place_order {commodity: 2 side: SIDE_BUY price: 2 quantity: 1001}"))
	c.execute(c.newPublication(1, strictRules))
	for range 3 {
		c.execute(c.parseAction(buyer, "place_order {commodity: 2 side: SIDE_BUY price: 1 quantity: 1}"))
	}
	c.execute(c.parseAction(seller, "place_order {commodity: 2 side: SIDE_SELL price: 1 quantity: 1998 item_id: %d}", ships))
	c.execute(c.parseAction(seller, "amend_order {commodity: 2 order_id: %d price: 1 quantity: 993}", c.shards[1].records[len(c.shards[1].records)-1].TransactionId))
	c.execute(c.parseAction(seller, "amend_order {commodity: 2 order_id: %d price: 1 quantity: 990}", c.shards[1].records[len(c.shards[1].records)-2].TransactionId))
	for _, s := range c.shards {
		s.restart()
	}
	c.tick(c.slotMap.FindShard(command.BookSlot(shipType)), 50)
	c.deliverAmong()
	for account, expected := range map[uint64][]int64{seller: {2, 1, 1, 1, 1}, buyer: {1, 1, 1}, earlierBuyer: {1001}} {
		var quantities []int64
		for _, item := range c.tryRead(account).Read.Accounts[0].Items {
			quantities = append(quantities, item.Quantity)
		}
		if !slices.Equal(quantities, expected) {
			t.Errorf("account %d has stacks of %v, expected %v", account, quantities, expected)
		}
	}
}

func TestPublicationSucceedsOnlyOnceEveryShardHasConfirmed(t *testing.T) {
	c := newTestCluster(t)
	publisher := c.slotMap.FindShard(CatalogSlot)
	reachable := slices.DeleteFunc(slices.Clone(testShardIDs), func(id command.ShardID) bool { return id == publisher%3+1 })
	publication := c.newPublication(7, strictRules)
	first := c.submit(publication)
	c.deliverAmong(reachable...)
	resolution := c.submit(newResolve(publication))
	c.requirePending(first)
	c.tick(publisher, confirmationTimeoutMs)
	for _, waiter := range []Waiter{first, resolution} {
		if message := c.requireCode(waiter, meridianv1.Code_CODE_UNAVAILABLE).Error.Message; !strings.Contains(message, fmt.Sprintf("[%d]", publisher%3+1)) {
			t.Fatalf("message %q does not name the shard that has not confirmed", message)
		}
	}
	compiled, s := c.compile(publication), c.shards[publisher]
	if response := s.CaptureRepeatState(compiled).MakeResponse(compiled, s.FindRequest(compiled.Actor, compiled.RequestID)); response != nil {
		t.Fatalf("the leader answers a repeat with %v", response)
	}
	s.restart()
	c.deliverAmong()
	if _, enforcedVersion := s.GetCatalog(); enforcedVersion != 7 {
		t.Fatalf("enforced version %d without a retry of the caller, expected 7", enforcedVersion)
	}
	c.execute(publication)
	c.requireResult(c.newPublication(7, ""), meridianv1.Code_CODE_PRECONDITION_FAILED)
	c.execute(c.newPublication(8, ""))
	c.mintItem(c.newAccount(1, 0), undefinedType, 1)
}

func TestPublicationWaitsForAVoteUnderTheEarlierVersion(t *testing.T) {
	c := newOrderedTestCluster(t)
	publisher := c.slotMap.FindShard(CatalogSlot)
	coordinator, participant := publisher%3+1, (publisher+1)%3+1
	receiver, owner := c.newAccount(coordinator, 0), c.newAccount(participant, 0)
	gift := c.submit(c.newTransaction(receiver, moveItem(owner, receiver, c.mintItem(owner, boundType, 1))))
	c.deliver(coordinator, participant)
	publication := c.submit(c.newPublication(1, strictRules))
	c.deliverAmong(publisher, coordinator)
	c.deliverAmong(publisher, participant)
	c.requirePending(publication)
	c.shards[coordinator].clockSkew = 1e9
	c.deliverAmong()
	c.requireCode(publication, meridianv1.Code_CODE_OK)
	records := c.shards[publisher].records
	if last := records[len(records)-1]; last.Kind != kindCatalogEnforcement || last.Timestamp <= c.requireCode(gift, meridianv1.Code_CODE_OK).Timestamp {
		t.Fatalf("the last record is %v, expected the enforcement after %v", last, c.responses[gift])
	}
}

func TestPublicationReachesAShardThatSplitsOffMeanwhile(t *testing.T) {
	c := newTestCluster(t)
	publisher := c.slotMap.FindShard(CatalogSlot)
	publication := c.submit(c.newPublication(1, strictRules))
	c.splitLastShard()
	c.deliverAmong(1, 2, 3, 4)
	c.requirePending(publication)
	c.tick(publisher, 50)
	c.deliverAmong(1, 2, 3, 4)
	c.requireCode(publication, meridianv1.Code_CODE_OK)
	account := c.newAccount(4, 0)
	c.requireResult(c.parseTransaction(account, "mint_item {account: %d type: 4 quantity: 1}", account), meridianv1.Code_CODE_UNDEFINED_TYPE)
}

func TestEntriesBeforeVersion7HaveNoCatalogAndNoCredential(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(1, 0)
	for version, expectedID := range map[byte]uint64{command.EntryVersion6: 0, command.EntryVersion7: 99} {
		compiled := c.compile(c.newTransaction(account, mintMoney(account, 1)))
		c.entryVersion, compiled.CredentialID = version, 99
		c.submitCommand(compiled)
		if records := c.shards[1].records; records[len(records)-1].CredentialId != expectedID {
			t.Errorf("entry version %d stores %v, expected credential_id %d", version, records[len(records)-1], expectedID)
		}
	}
	c.entryVersion = command.EntryVersion6
	publication := c.newPublication(1, strictRules)
	c.requireResult(publication, meridianv1.Code_CODE_UNAVAILABLE)
	c.entryVersion = command.EntryVersion7
	waiter := c.submit(publication)
	c.entryVersion = command.EntryVersion6
	c.deliverAmong()
	if encoded, _ := c.shards[c.slotMap.FindShard(CatalogSlot)%3+1].GetCatalog(); encoded != nil {
		t.Fatal("a shard stores a catalog in an entry of version 6")
	}
	c.requirePending(waiter)
	c.entryVersion = command.EntryVersion7
	c.tick(c.slotMap.FindShard(CatalogSlot), 0)
	for range 2 * payableRetryIntervalMs / MaxTickMs {
		for _, s := range c.shards {
			s.transmitter.Tick(1 << 40)
		}
		c.deliverAmong()
		c.tick(c.slotMap.FindShard(CatalogSlot), MaxTickMs)
	}
	c.execute(publication)
}
