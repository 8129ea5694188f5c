package steering

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const clientCount = 6000

func newGateways(count int) (gateways []Gateway) {
	for index := range count {
		gateways = append(gateways, Gateway{Address: fmt.Sprintf("10.0.0.%d:7000", index), FailureDomain: fmt.Sprint(index % 3)})
	}
	return gateways
}

func assignClients(gateways []Gateway) (addresses []string, counts map[string]int) {
	counts = map[string]int{}
	for key := range uint64(clientCount) {
		address := computeAdvice(gateways, "", key, 0).Addresses[0]
		addresses = append(addresses, address)
		counts[address]++
	}
	return addresses, counts
}

func TestJoinMovesOnlyTheNewNodesShareOfClients(t *testing.T) {
	gateways := newGateways(6)
	before, _ := assignClients(gateways[:5])
	after, counts := assignClients(gateways)
	for key := range before {
		if before[key] != after[key] && after[key] != gateways[5].Address {
			t.Fatalf("client %d moved from %s to %s, expected a move only to the new node", key, before[key], after[key])
		}
	}
	for _, gateway := range gateways {
		if count := counts[gateway.Address]; count < 900 || count > 1100 {
			t.Errorf("%s has %d clients, expected about 1000", gateway.Address, count)
		}
	}
}

func TestOnlyAnAvoidedNodeWithAnAlternativeAsksToBeLeft(t *testing.T) {
	gateways := newGateways(2)
	gateways[0].IsAvoided, gateways[1].Distance = true, 1
	if advice := computeAdvice(gateways, gateways[0].Address, 1, 10000); !advice.ShouldLeave || advice.MoveWithinMs != 2000 || advice.Addresses[0] != gateways[1].Address {
		t.Errorf("the advice of the avoided node is %v, expected a move to the other within 2 s", advice)
	}
	gateways[1].IsAvoided = true
	for _, ownAddress := range []string{gateways[0].Address, gateways[1].Address, "unlisted"} {
		if advice := computeAdvice(gateways, ownAddress, 1, 0); advice.ShouldLeave {
			t.Errorf("with all nodes avoided, the advice of %s is %v, expected no should_leave", ownAddress, advice)
		}
	}
}

func TestMoveBetweenEqualNodesIsSpreadOut(t *testing.T) {
	gateways := newGateways(2)
	second := computeAdvice(gateways, "", 1, 0).Addresses[1]
	if advice := computeAdvice(gateways, second, 1, 0); advice.ShouldLeave || time.Duration(advice.MoveWithinMs)*time.Millisecond < balanceWindow {
		t.Errorf("the advice is %v, expected a move within at least %v", advice, balanceWindow)
	}
}

func TestAdviceStartsInTheNearestSiteAndSoonReachesTheOthers(t *testing.T) {
	gateways := newGateways(48)
	for index := range gateways {
		gateways[index].Distance = index % 3
	}
	for key := range uint64(100) {
		var distances []int
		for _, address := range computeAdvice(gateways, "", key, 0).Addresses {
			distances = append(distances, slices.IndexFunc(gateways, func(gateway Gateway) bool { return gateway.Address == address })%3)
		}
		if expected := []int{0, 0, 1, 2, 0, 0, 0, 0}; !slices.Equal(distances, expected) {
			t.Fatalf("the advice for key %d has the distances %v, expected %v", key, distances, expected)
		}
	}
}
