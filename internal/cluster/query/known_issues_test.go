package query_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueProvenanceEffectOrderDependsOnLimit(t *testing.T) {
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

	var violation error
	for _, limit := range []uint32{1, 2, 3, 100} {
		records := readProvenance(t, cluster, &meridianv1.GetProvenance{ItemId: stackIDs[0], Limit: limit})
		effects := listEffects(records, meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED)
		if len(effects) != len(orderIDs) {
			t.Fatalf("limit %d gives %d cancellations, expected %d", limit, len(effects), len(orderIDs))
		}
		if effects[0].OrderId != orderIDs[0] {
			violation = errors.Join(violation, fmt.Errorf("limit %d reverses the cancellations", limit))
		}
	}
	knownissue.ExpectFailure(t, violation)
}
