package conformance

import (
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// slowRoundTrip makes a direct call overdue only after the test's timeout.
const slowRoundTrip = time.Minute

// routedCluster has a driver on its first node, and two more nodes.
type routedCluster struct {
	*scriptedCluster
	driver       *driver
	home, leader *scriptedNode
}

func startRoutedCluster(t *testing.T, tested sdk, options clientOptions, roundTrip time.Duration) *routedCluster {
	if !tested.hasRouting {
		t.Skip("the SDK does not route its calls")
	}
	scripted := startScriptedCluster(t, 3)
	c := &routedCluster{scripted, scripted.connectDriver(tested, options), scripted.nodes[0], scripted.nodes[1]}
	c.setLeaders(roundTrip, c.leader)
	return c
}

// setLeaders gives each of leaders an equal range of the slots.
func (c *routedCluster) setLeaders(roundTrip time.Duration, leaders ...*scriptedNode) {
	routes := &meridianv1.Routes{Digest: c.routes.Load().GetDigest() + 1, OwnAddress: c.home.address, RoundTripUs: uint32(roundTrip.Microseconds())}
	for index, leader := range leaders {
		routes.Addresses, routes.LeaderIndexes = append(routes.Addresses, leader.address), append(routes.LeaderIndexes, uint32(index+1))
		routes.LastSlots = append(routes.LastSlots, uint32((index+1)*command.SlotCount/len(leaders)-1))
	}
	c.routes.Store(routes)
}

// commitUntil commits actions of actor until isLast accepts the attempt of one, which stays unanswered.
func (c *routedCluster) commitUntil(actor client.Party, isLast func(*attempt) bool) (call pendingReply, received *attempt) {
	c.t.Helper()
	waitUntil(c.t, "an action on the expected node", func() bool {
		if call, received = c.driver.submitRequest(newGrant(actor)), c.receiveAttempt(); isLast(received) {
			return true
		}
		received.sendSuccess()
		call.expectCommit()
		return false
	})
	return call, received
}

func (c *routedCluster) commitUntilOn(node *scriptedNode) (pendingReply, *attempt) {
	c.t.Helper()
	return c.commitUntil(player, func(received *attempt) bool { return received.node == node })
}

func TestCallGoesToTheLeaderOfItsSlot(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startRoutedCluster(t, tested, clientOptions{}, slowRoundTrip)
		c.setLeaders(slowRoundTrip, c.nodes[1], c.nodes[2])
		getLeader := func(slot command.Slot) *scriptedNode { return c.nodes[1+slot/(command.SlotCount/2)] }
		for _, account := range []uint64{1, 2} { // These are in different halves.
			c.commitUntil(client.Party{Account: account}, func(received *attempt) bool { return received.node == getLeader(command.AccountSlot(account)) })
		}
		for key := uint64(1); key <= 20; key++ {
			slot, itemID := command.AccountSlot(key), command.MakeItemID(command.AccountSlot(key), 1)
			for request, expected := range map[*meridianv1.Request]*scriptedNode{
				newGrant(client.Party{Account: key}):                                                     getLeader(slot),
				client.NewRead(nil, &meridianv1.AccountQuery{Account: key}):                              getLeader(slot),
				client.NewRead(&meridianv1.BookQuery{Commodity: uint32(key)}):                            getLeader(command.BookSlot(uint32(key))),
				client.NewReadBestPrices(uint32(key), 7):                                                 getLeader(command.MakeBookID(7, uint32(key)).Slot()),
				{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: itemID}}}:        getLeader(slot),
				{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: key}}}: getLeader(slot),
				{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{}}}:       c.home,
			} {
				c.driver.submitRequest(request)
				if received := c.receiveAttempt(); received.node != expected {
					t.Fatalf("node %s got {%v}, expected node %s", received.node.address, request, expected.address)
				}
			}
		}
	})
}

func TestFailedDirectCallIsRepeatedOnTheFirstConnection(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startRoutedCluster(t, tested, clientOptions{}, slowRoundTrip)
		for _, injectFault := range []func(*attempt){
			func(direct *attempt) { direct.sendError(codeUnavailable) },
			func(direct *attempt) { direct.node.closeConnections() },
		} {
			call, direct := c.commitUntilOn(c.leader)
			faultTime := time.Now()
			injectFault(direct)
			c.receiveRetry(direct, c.home).sendSuccess()
			call.expectCommit()
			_, next := c.commitUntilOn(c.leader)
			if next.sendSuccess(); next.receiveTime.Sub(faultTime) < time.Second {
				t.Fatalf("the leader was avoided for %v, expected at least 1 s", next.receiveTime.Sub(faultTime))
			}
		}
	})
}

func TestOverdueDirectCallIsRepeatedAndItsLateRefusalIsIgnored(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startRoutedCluster(t, tested, clientOptions{}, 200*time.Millisecond)
		call, direct := c.commitUntilOn(c.leader)
		retry := c.receiveRetry(direct, c.home)
		direct.sendError(meridianv1.Code_CODE_QUOTA_EXCEEDED)
		// The response to this call follows the refusal on the same connection.
		nextCall, next := c.commitUntilOn(c.leader)
		next.sendSuccess()
		nextCall.expectCommit()
		retry.sendSuccess()
		call.expectCommit()
	})
}

func TestCallsLeaveALeaderThatIsBusyOrReplaced(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startRoutedCluster(t, tested, clientOptions{}, slowRoundTrip)
		call, direct := c.commitUntilOn(c.leader)
		sendBatch(direct.stream, &meridianv1.ResponseBatch{IsBusy: true, Responses: []*meridianv1.Response{{Tag: direct.Tag}}})
		call.expectCommit()
		_, forwarded := c.commitUntilOn(c.home)
		forwarded.sendSuccess()

		// The call that is pending on the former leader commits through its retry.
		call, _ = c.commitUntilOn(c.leader)
		c.setLeaders(slowRoundTrip, c.nodes[2])
		waitUntil(t, "a call on the new leader", func() bool {
			c.driver.submitRequest(newGrant(player))
			isFollowed := false
			for _, received := range c.collectAttempts(20 * time.Millisecond) {
				received.sendSuccess()
				isFollowed = isFollowed || received.node == c.nodes[2]
			}
			return isFollowed
		})
		call.expectCommit()
	})
}

func TestCallsStayOnTheFirstConnectionWhereRoutingCannotHelp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options       clientOptions
		roundTrip     time.Duration
		isUnreachable bool
	}{
		"short round trip":   {roundTrip: 50 * time.Microsecond},
		"unreachable leader": {roundTrip: slowRoundTrip, isUnreachable: true},
		"disabled":           {roundTrip: slowRoundTrip, options: clientOptions{DisableRouting: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				c, callCount := startRoutedCluster(t, tested, test.options, test.roundTrip), 0
				c.leader.refusesToken.Store(test.isUnreachable)
				c.commitUntil(player, func(received *attempt) bool {
					if callCount++; received.node != c.home {
						t.Fatal("an action bypassed the first connection")
					}
					return callCount == 100
				})
				if count := c.routeRequestCount.Load(); (count == 0) != test.options.DisableRouting {
					t.Errorf("%d requests for routes, expected none only if routing is disabled", count)
				}
			})
		})
	}
}

func TestRoutesAreRequestedAfter32CallsAndEmptyOnesEndTheRouting(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startRoutedCluster(t, tested, clientOptions{}, slowRoundTrip)
		for range 31 {
			c.commitOn(c.driver, c.home)
		}
		if count := c.routeRequestCount.Load(); count > 0 {
			t.Fatalf("%d requests for routes after 31 calls, expected none", count)
		}
		call, routed := c.commitUntilOn(c.leader)
		if request := routed.batch.Requests[slices.IndexFunc(routed.batch.Requests, isGetRoutes)]; request.GetGetRoutes().KnownDigest != c.routes.Load().Digest {
			t.Errorf("the leader got {%v}, expected the digest %d", request, c.routes.Load().Digest)
		}
		routed.sendSuccess()
		call.expectCommit()
		emptyTime := time.Now()
		c.setLeaders(slowRoundTrip)
		waitUntil(t, "the end of the connection to the leader", func() bool {
			c.answerUntilResult(c.driver.submitRequest(newGrant(player)))
			return !c.leader.closeTimes.findEventAfter(emptyTime).IsZero()
		})
	})
}

func isGetRoutes(request *meridianv1.Request) bool { return request.GetGetRoutes() != nil }

func TestClientDialsLeadersOnlyIfThereAreAtMost64(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c, leaders := startRoutedCluster(t, tested, clientOptions{}, slowRoundTrip), startPausedNodes(t, 1, math.MaxInt)
		leader := &scriptedNode{address: leaders.addresses[0]}
		c.setLeaders(slowRoundTrip, slices.Repeat([]*scriptedNode{leader}, 65)...)
		// The second request follows the first by seconds.
		c.commitUntil(player, func(*attempt) bool { return c.routeRequestCount.Load() >= 2 })
		if count := leaders.dialTimes.countEvents(); count > 0 {
			t.Fatalf("%d dials of 65 leaders, expected none", count)
		}
		c.setLeaders(slowRoundTrip, slices.Repeat([]*scriptedNode{leader}, 64)...)
		c.commitUntil(player, func(*attempt) bool { return leaders.dialTimes.countEvents() > 0 })
	})
}
