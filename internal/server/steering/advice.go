// Package steering tells clients which nodes to use. The choice is made here and not in each SDK, and needs no
// state that nodes share: all nodes with the same list of gateways give a client the same advice. See journal/design/client-steering.md.
package steering

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

const (
	maxAddressCount = 8
	// leadingAddressCount addresses are the best ones. The next are in other failure domains, so that a client soon
	// finds a live node after the loss of a site.
	leadingAddressCount = 2
	// handshakeInterval spaces the handshakes that the clients of one node cause when all of them move.
	handshakeInterval = 200 * time.Microsecond
	// balanceWindow spreads the moves between equally suitable nodes, which nothing waits for.
	balanceWindow = 10 * time.Second
)

// Gateway is a node as its clients see it.
type Gateway struct {
	Address string
	// FailureDomain is its site, or its rack if it has none.
	FailureDomain string
	// IsAvoided is set for a node that is draining, slow or silent.
	IsAvoided bool
	// Distance is lowest for the nodes in the site of the leaders.
	Distance int
}

func compareSuitability(left, right Gateway) int {
	switch {
	case left.IsAvoided == right.IsAvoided:
		return cmp.Compare(left.Distance, right.Distance)
	case left.IsAvoided:
		return 1
	}
	return -1
}

// computeAdvice returns the advice of the node at ownAddress, which has clientCount clients, for clientKey.
func computeAdvice(gateways []Gateway, ownAddress string, clientKey uint64, clientCount int) *meridianv1.NodeAdvice {
	advice := &meridianv1.NodeAdvice{OwnAddress: ownAddress}
	ranked := rankGateways(gateways, clientKey)
	advice.Addresses = selectAddresses(ranked)
	// A node that is missing from its own list has not yet learned of its join or its address, and has no reason to send clients away.
	ownIndex := slices.IndexFunc(ranked, func(gateway Gateway) bool { return gateway.Address == ownAddress })
	if ownIndex == 0 || len(ranked) == 0 {
		return advice
	}
	window := max(wire.MaxDepartureDelay, time.Duration(clientCount)*handshakeInterval)
	if ownIndex < 0 || compareSuitability(ranked[ownIndex], ranked[0]) == 0 {
		window += balanceWindow
	}
	advice.ShouldLeave = ownIndex > 0 && ranked[ownIndex].IsAvoided && !ranked[0].IsAvoided
	advice.MoveWithinMs = uint32(window.Milliseconds())
	return advice
}

// rankGateways returns gateways in the order in which the client with clientKey prefers them.
func rankGateways(gateways []Gateway, clientKey uint64) []Gateway {
	return slices.SortedFunc(slices.Values(gateways), func(left, right Gateway) int {
		if order := compareSuitability(left, right); order != 0 {
			return order
		}
		return cmp.Compare(wire.RankAddress(clientKey, left.Address), wire.RankAddress(clientKey, right.Address))
	})
}

func selectAddresses(ranked []Gateway) []string {
	var selected, rest, domains []string
	for index, gateway := range ranked {
		if index < leadingAddressCount || !gateway.IsAvoided && !slices.Contains(domains, gateway.FailureDomain) {
			selected, domains = append(selected, gateway.Address), append(domains, gateway.FailureDomain)
		} else if len(rest) < maxAddressCount {
			rest = append(rest, gateway.Address)
		}
		if len(selected) == maxAddressCount {
			break
		}
	}
	return append(selected, rest[:min(len(rest), maxAddressCount-len(selected))]...)
}
