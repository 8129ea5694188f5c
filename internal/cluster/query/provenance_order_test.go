package query_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
)

func TestProvenanceHasBookEffectsInExecutionOrder(t *testing.T) {
	cluster, seller := querytest.Start(t, 1), client.Party{Account: 1}
	var orderIDs, containerIDs []uint64
	for range 2 {
		container := mintStack(cluster, 1, 1)
		order := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_SELL, Price: 10, Quantity: 1, ItemId: mintStack(cluster, 1, 1), DeliveryContainerId: container}
		orderIDs = append(orderIDs, cluster.Commit(client.NewPlaceOrder(seller, order)).Action.GetOrder().GetOrderId())
		containerIDs = append(containerIDs, container)
	}
	cluster.Commit(client.NewCancelOrders(seller, 1, orderIDs...))
	var stackIDs [2]uint64
	for deadline := time.Now().Add(time.Minute); slices.Contains(stackIDs[:], 0); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the delivered stacks are %v, expected one in each container", stackIDs)
		}
		for _, item := range cluster.ListItems(1) {
			if index := slices.Index(containerIDs, item.ContainerId); index >= 0 {
				stackIDs[index] = item.Id
			}
		}
	}
	cluster.Commit(newTransaction(1, "merge").MergeItems(1, stackIDs[0], stackIDs[1]).Request())

	for _, limit := range []uint32{1, 2, 3, 100} {
		records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: stackIDs[0], Limit: limit})
		effects := listEffects(records, meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED)
		if len(effects) != len(orderIDs) {
			t.Fatalf("limit %d gives %d cancellations, expected %d", limit, len(effects), len(orderIDs))
		}
		if effects[0].OrderId != orderIDs[0] {
			t.Errorf("limit %d reverses the cancellations", limit)
		}
	}
}

// Each trade moves or splits every stack, in random order. The last transaction makes all of them ancestors of one item.
func TestProvenanceHasItemEffectsInExecutionOrderForEveryLimit(t *testing.T) {
	const accountCount = 4
	cluster, random := querytest.Start(t, 2), rand.New(rand.NewPCG(1, 2))
	type ownedStack struct{ owner, itemID uint64 }
	var stacks []ownedStack
	for index := range uint64(2 * accountCount) {
		owner := 1 + index%accountCount
		stacks = append(stacks, ownedStack{owner, mintStack(cluster, owner, 100)})
	}
	craft := newTransaction(1, "craft").MintItem(client.Stack{Type: 2, Quantity: 1}, client.Destination{Account: 1})
	for range 6 {
		trade := newTransaction(1, "trade")
		var splitOwners []uint64
		for _, index := range random.Perm(len(stacks)) {
			stack := &stacks[index]
			recipient := 1 + (stack.owner+random.Uint64N(accountCount-1))%accountCount
			if random.IntN(3) == 0 {
				trade.SplitItem(stack.owner, stack.itemID, 1, client.Destination{Account: recipient})
				splitOwners = append(splitOwners, recipient)
			} else {
				trade.MoveItem(stack.owner, stack.itemID, client.Destination{Account: recipient})
				stack.owner = recipient
			}
		}
		for index, itemID := range cluster.Commit(trade.Request()).Action.CreatedItemIds {
			craft.BurnStack(splitOwners[index], itemID)
		}
	}
	for _, stack := range stacks {
		craft.BurnStack(stack.owner, stack.itemID)
	}
	product := cluster.Commit(craft.Request()).Action.CreatedItemIds[0]

	expected := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: product})
	for _, record := range expected {
		stored := runQuery(cluster, &meridianv1.GetTransaction{Actor: record.Actor, RequestId: record.RequestId}).Transaction
		if !slices.EqualFunc(sortByAccount(record.Effects), sortByAccount(stored.Effects), isEqualMessage) {
			t.Errorf("%s has the effects %v, expected each account's in the order of %v", record.Kind, record.Effects, stored.Effects)
		}
		assertDeparturesPrecedeArrivals(t, record)
	}
	for _, limit := range []uint32{1, 2, 3, 5} {
		if records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: product, Limit: limit}); !slices.EqualFunc(records, expected, isEqualMessage) {
			t.Errorf("the records with limit %d differ from those of a single page", limit)
		}
	}
}

func isEqualMessage[Message proto.Message](left, right Message) bool { return proto.Equal(left, right) }

func sortByAccount(effects []*meridianv1.Effect) []*meridianv1.Effect {
	return slices.SortedStableFunc(slices.Values(effects), func(left, right *meridianv1.Effect) int { return cmp.Compare(left.Account, right.Account) })
}

func assertDeparturesPrecedeArrivals(t *testing.T, record *meridianv1.TransactionRecord) {
	t.Helper()
	hasDeparted := map[uint64]bool{}
	for _, found := range record.Effects {
		switch found.Type {
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT:
			hasDeparted[found.ItemId] = true
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT:
			hasDeparted[found.RelatedItemId] = true
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:
			if !hasDeparted[found.ItemId] {
				t.Errorf("item %d arrives before it departs in transaction %d", found.ItemId, record.TransactionId)
			}
		}
	}
}

func TestProvenanceOfAStackThatIsSplitOffAndMovedInOneTransaction(t *testing.T) {
	const sender = 5
	cluster := querytest.Start(t, 1)
	expected := []meridianv1.EffectType{meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT, meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED}
	for _, recipient := range []uint64{2, 8} {
		trade := newTransaction(sender, "trade").SplitItem(sender, mintStack(cluster, sender, 50), 2, client.Destination{Account: sender})
		trade.MoveItem(sender, trade.ReferToCreatedItem(), client.Destination{Account: recipient})
		itemID := cluster.Commit(trade.Request()).Action.CreatedItemIds[0]
		for _, omitAncestors := range []bool{false, true} {
			var types []meridianv1.EffectType
			for _, found := range readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: itemID, OmitAncestors: omitAncestors})[0].Effects {
				if found.ItemId == itemID {
					types = append(types, found.Type)
				}
			}
			if !slices.Equal(types, expected) {
				t.Errorf("with recipient %d and omit_ancestors %t the effects are %v, expected %v", recipient, omitAncestors, types, expected)
			}
		}
	}
}
