package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// routedCluster has a home node, and a leader of its only shard.
type routedCluster struct {
	*gatewaytest.Cluster
	t            *testing.T
	home, leader *gatewaytest.Node
	ledger       *client.Client
	routes       atomic.Pointer[meridianv1.Routes]
	// refreshCount counts the GetRoutes that the home node has answered.
	refreshCount atomic.Int64
}

// slowRoundTrip makes a call overdue only after the test's timeout.
const slowRoundTrip = time.Minute

func startRoutedCluster(t *testing.T, cluster *gatewaytest.Cluster, options client.Options, roundTrip time.Duration, leaderOptions gateway.Options) *routedCluster {
	c := &routedCluster{Cluster: cluster, t: t}
	leaderOptions.GetRoutes = func(uint64) []byte { return codec.AppendProto(nil, &meridianv1.Response{Routes: c.routes.Load()}) }
	c.home = c.StartNode(gateway.Options{GetRoutes: func(digest uint64) []byte {
		c.refreshCount.Add(1)
		return leaderOptions.GetRoutes(digest)
	}})
	c.leader = c.StartNode(leaderOptions)
	c.setLeader(c.leader.Address, roundTrip)
	c.ledger = c.Dial(options)
	return c
}

func (c *routedCluster) setLeader(address string, roundTrip time.Duration) {
	c.routes.Store(&meridianv1.Routes{
		Digest: c.routes.Load().GetDigest() + 1, Addresses: []string{address}, LastSlots: []uint32{command.SlotCount - 1},
		LeaderIndexes: []uint32{1}, OwnAddress: c.home.Address, RoundTripUs: uint32(roundTrip.Microseconds()),
	})
}

// sendAction returns the node that gets a new action, and its unanswered call there.
func (c *routedCluster) sendAction() (*gatewaytest.Node, gatewaytest.Call, gatewaytest.Results) {
	results := gatewaytest.Submit(c.t, c.ledger, gatewaytest.NewMint(7, 1))
	select {
	case call := <-c.home.Calls:
		return c.home, call, results
	case call := <-c.leader.Calls:
		return c.leader, call, results
	case <-time.After(gatewaytest.Timeout):
		c.t.Fatal("no node got the action")
		return nil, gatewaytest.Call{}, nil
	}
}

// commitUntil commits actions until isLast accepts the node of one, which stays unanswered.
func (c *routedCluster) commitUntil(isLast func(*gatewaytest.Node) bool) (gatewaytest.Call, gatewaytest.Results) {
	for deadline := time.Now().Add(gatewaytest.Timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		node, call, results := c.sendAction()
		if isLast(node) {
			return call, results
		}
		commitCall(c.t, &call, results)
	}
	c.t.Fatal("no action reached the expected node")
	return gatewaytest.Call{}, nil
}

func (c *routedCluster) commitUntilOn(expected *gatewaytest.Node) (gatewaytest.Call, gatewaytest.Results) {
	return c.commitUntil(func(node *gatewaytest.Node) bool { return node == expected })
}

func commitCall(t *testing.T, call *gatewaytest.Call, results gatewaytest.Results) client.Result {
	t.Helper()
	call.Answer(&meridianv1.Response{Action: &meridianv1.ActionResult{}})
	return results.Expect(t, client.OutcomeCommitted, codeOK)
}

func TestFailedDirectCallIsRepeatedOnTheHomeLink(t *testing.T) {
	t.Parallel()
	for name, failCall := range map[string]func(*routedCluster, *gatewaytest.Call){
		"refusal":           func(_ *routedCluster, call *gatewaytest.Call) { call.Fail(routing.StatusUnavailable) },
		"closed connection": func(c *routedCluster, _ *gatewaytest.Call) { c.leader.Gateway.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			simulateEachProtocol(t, 0, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
				c := startRoutedCluster(t, cluster, options, slowRoundTrip, gateway.Options{})
				first, results := c.commitUntilOn(c.leader)
				if result := commitCall(t, &first, results); result.AttemptCount != 1 {
					t.Errorf("a direct call had %d attempts, expected 1", result.AttemptCount)
				}
				direct, results := c.commitUntilOn(c.leader)
				failCall(c, &direct)
				repeated := c.home.ReceiveCall()
				if repeated.Command.RequestID != direct.Command.RequestID {
					t.Errorf("the home node got request ID %x, expected %x", repeated.Command.RequestID, direct.Command.RequestID)
				}
				commitCall(t, repeated, results)
			})
		})
	}
}

func TestOverdueDirectCallIsRepeatedAndItsLateRefusalIsIgnored(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		c := startRoutedCluster(t, cluster, client.Options{}, 200*time.Millisecond, gateway.Options{})
		direct, results := c.commitUntilOn(c.leader)
		repeated := c.home.ReceiveCall()
		direct.Reject(meridianv1.Code_CODE_QUOTA_EXCEEDED)
		// The leader is used again, and the response to this call follows the refusal on the same connection.
		next, nextResults := c.commitUntilOn(c.leader)
		commitCall(t, &next, nextResults)
		if result := commitCall(t, repeated, results); result.AttemptCount != 2 {
			t.Errorf("%d attempts, expected 2", result.AttemptCount)
		}
	})
}

func TestCallsFollowAChangeOfLeader(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		c := startRoutedCluster(t, cluster, client.Options{}, slowRoundTrip, gateway.Options{})
		call, results := c.commitUntilOn(c.leader)
		commitCall(t, &call, results)
		// With all calls on a direct link, the refresh is all that the home link carries.
		c.setLeader(c.home.Address, slowRoundTrip)
		for deadline := time.Now().Add(gatewaytest.Timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			node, call, _ := c.sendAction()
			if node == c.home {
				return
			}
			call.Answer(&meridianv1.Response{Action: &meridianv1.ActionResult{}})
		}
		t.Error("every action went to the former leader")
	})
}

func TestBusyLeaderSendsCallsBackToTheHomeLink(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		c := startRoutedCluster(t, cluster, client.Options{}, slowRoundTrip, gateway.Options{GetBatchLimit: func() float64 { return 1 }})
		call, results := c.commitUntilOn(c.leader)
		commitCall(t, &call, results)
		call, results = c.commitUntilOn(c.home)
		if result := commitCall(t, &call, results); result.AttemptCount != 1 {
			t.Errorf("%d attempts, expected 1", result.AttemptCount)
		}
	})
}

func TestCallsStayOnTheHomeLinkWhereRoutingCannotHelp(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*routedCluster){
		"short round trip":   func(c *routedCluster) { c.setLeader(c.leader.Address, 50*time.Microsecond) },
		"unreachable leader": func(c *routedCluster) { c.leader.Gateway.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
				c := startRoutedCluster(t, cluster, client.Options{}, slowRoundTrip, gateway.Options{})
				prepare(c)
				c.commitUntil(func(node *gatewaytest.Node) bool {
					if node != c.home {
						t.Fatal("an action bypassed the home node")
					}
					return c.refreshCount.Load() >= 2
				})
			})
		})
	}
}

func TestDisabledRoutingAsksForNoRoutes(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		c, actionCount := startRoutedCluster(t, cluster, client.Options{DisableRouting: true}, slowRoundTrip, gateway.Options{}), 0
		c.commitUntil(func(*gatewaytest.Node) bool { actionCount++; return actionCount == 200 })
		if count := c.refreshCount.Load(); count != 0 {
			t.Errorf("%d requests for routes, expected 0", count)
		}
	})
}
