package client

import (
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/slots"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

const (
	// routesTag is the tag of GetRoutes, which is not in the call table. The tag of a call is never that low.
	routesTag = 1
	noSlot    = slots.Count

	// A client asks for routes once it has sent minRoutedCallCount calls, so a short-lived one opens no direct link.
	minRoutedCallCount = 32
	refreshInterval    = 4 * time.Second
	// minRefreshInterval applies after a sign that a leader has changed.
	minRefreshInterval = 250 * time.Millisecond
	// Below minRoundTrip between the nodes, the packets of a split batch cost more than forwarding does.
	minRoundTrip = 300 * time.Microsecond
	// maxLeaderCount bounds the direct links. A cluster with more nodes that lead shards gets none.
	maxLeaderCount = 64
	// busyDelay is how long after a node's is_busy no call is routed.
	busyDelay = 2 * time.Second
)

// router is the part of Client, under its mutex, that sends calls straight to the leaders of their shards.
//
// A call that reaches another node is forwarded, which costs one round trip. But forwarded calls share packets with
// those of all other clients, and each part of a split batch needs packets of its own. So calls are routed only
// while the round trip between the nodes is significant and no node reports that it is busy. Only a first attempt is routed: retries and session calls use the home link, whose
// failover is therefore all that a call depends on. See journal/design/routing.md.
type router struct {
	isDisabled bool
	// callCount counts the calls, up to minRoutedCallCount.
	callCount int
	// refreshTime is when the last GetRoutes was sent. The next is due refreshDelay later.
	refreshTime, refreshDelay time.Duration
	digest                    uint64
	roundTrip                 time.Duration
	// shardLeaders has the leader, or nil, of the shard that ends at each of lastSlots.
	lastSlots    []uint32
	shardLeaders []*leader
	leaders      []*leader
	// homeAddress is what the node of the home link advertises, which may differ from the address that was dialed.
	homeAddress string
	isDialing   bool
	// directCallCount counts the calls that have a directLink.
	directCallCount int
	overdueScanTime time.Duration
	// busyEndTime is when the last is_busy expires.
	busyEndTime time.Duration
}

// findSlot returns the slot of the shard that serves request first, or noSlot.
func findSlot(request *meridianv1.Request) slots.Slot {
	switch body := request.Body.(type) {
	case *meridianv1.Request_Action:
		return slots.ComputeAccountSlot(body.Action.GetActor())
	case *meridianv1.Request_Read:
		if accounts := body.Read.GetAccounts(); len(accounts) > 0 {
			return slots.ComputeAccountSlot(accounts[0].GetAccount())
		}
		return slots.ComputeBookSlot(body.Read.GetBook().GetCommodity())
	case *meridianv1.Request_ListOrders:
		return slots.ComputeAccountSlot(body.ListOrders.GetAccount())
	case *meridianv1.Request_ListHistory:
		return slots.ComputeAccountSlot(body.ListHistory.GetAccount())
	case *meridianv1.Request_GetItem:
		return slots.ComputeItemSlot(body.GetItem.GetItemId())
	}
	return noSlot
}

func (r *router) isRefreshDue(now time.Duration) bool {
	return !r.isDisabled && r.callCount >= minRoutedCallCount && now >= r.refreshTime+r.refreshDelay
}

// invalidateRoutes has the routes refreshed soon.
func (r *router) invalidateRoutes() { r.refreshDelay = minRefreshInterval }

// appendRefresh appends a GetRoutes to a batch of the home link.
func (r *router) appendRefresh(batch []byte, now time.Duration) []byte {
	r.refreshTime, r.refreshDelay = now, addJitter(refreshInterval)
	return r.appendGetRoutes(batch)
}

func (r *router) appendGetRoutes(batch []byte) []byte {
	request := &meridianv1.Request{Tag: routesTag, Body: &meridianv1.Request_GetRoutes{GetRoutes: &meridianv1.GetRoutes{KnownDigest: r.digest}}}
	return wire.AppendElement(batch, codec.AppendProto(nil, request), nil)
}

// applyRoutes takes the response to a GetRoutes. It ignores an error, such as that of a node that has no routes.
func (c *Client) applyRoutes(now time.Duration, encoded []byte) {
	var response meridianv1.Response
	if response.UnmarshalVT(encoded) != nil || response.Routes == nil {
		return
	}
	r, routes := &c.router, response.Routes
	r.homeAddress, r.roundTrip = routes.OwnAddress, time.Duration(routes.RoundTripUs)*time.Microsecond
	if routes.Digest != r.digest && len(routes.LastSlots) == len(routes.LeaderIndexes) {
		r.digest, r.lastSlots, r.shardLeaders = routes.Digest, routes.LastSlots, make([]*leader, len(routes.LastSlots))
		if len(routes.Addresses) > maxLeaderCount {
			routes.Addresses = nil
		}
		c.setLeaders(routes.Addresses)
		for shard, index := range routes.LeaderIndexes {
			if index > 0 && int(index) <= len(r.leaders) {
				r.shardLeaders[shard] = r.leaders[index-1]
			}
		}
	}
	c.dialNextLeader(now)
}

func (r *router) isWorthwhile(now time.Duration) bool {
	return r.roundTrip >= minRoundTrip && now >= r.busyEndTime
}

// findLeader returns the leader to which queued can be sent, or nil if it takes the home link.
func (r *router) findLeader(queued *call, now time.Duration) *leader {
	if queued.attemptCount > 0 || queued.backlog.IsDeferred {
		return nil
	}
	shard, _ := slices.BinarySearch(r.lastSlots, uint32(queued.slot))
	if shard == len(r.shardLeaders) {
		return nil
	}
	if found := r.shardLeaders[shard]; found != nil && found.link != nil && now >= found.resumeTime && found.address != r.homeAddress {
		return found
	}
	return nil
}

// routeCalls moves calls from the home link's queue to those of direct links, which it appends to directLinks.
func (c *Client) routeCalls(now time.Duration, directLinks []*link) []*link {
	r := &c.router
	if r.callCount = min(r.callCount+len(c.sendQueue), minRoutedCallCount); !r.isWorthwhile(now) {
		return directLinks
	}
	c.sendQueue = slices.DeleteFunc(c.sendQueue, func(tag uint64) bool {
		queued := c.table.findCall(tag)
		if queued == nil {
			return true
		}
		found := r.findLeader(queued, now)
		if found == nil {
			return false
		}
		// A link whose queue is not empty has a write pending.
		if len(found.link.sendQueue) == 0 {
			directLinks = append(directLinks, found.link)
		}
		queued.directLink, found.link.sendQueue = found.link, append(found.link.sendQueue, tag)
		r.directCallCount++
		return true
	})
	if len(directLinks) > 0 {
		c.armTimer(now, now+r.getOverdueDelay())
	}
	return directLinks
}
