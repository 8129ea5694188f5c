package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
	"github.com/dovetailforge/meridian/internal/server/steering"
)

// advisingNode is a node whose list of gateways the test sets.
type advisingNode struct {
	*gatewaytest.Node
	gateways atomic.Pointer[[]steering.Gateway]
}

func startAdvisingNode(cluster *gatewaytest.Cluster, queries gateway.Queries) *advisingNode {
	node := &advisingNode{}
	node.gateways.Store(&[]steering.Gateway{})
	node.Node = cluster.StartAdvisingNode(gateway.Options{Queries: queries}, func() []steering.Gateway { return *node.gateways.Load() })
	return node
}

func setGateways(nodes []*advisingNode, gateways ...steering.Gateway) {
	for _, node := range nodes {
		node.gateways.Store(&gateways)
	}
}

// dialOnly returns a client whose credentials have only address.
func dialOnly(t *testing.T, cluster *gatewaytest.Cluster, address string, options client.Options) *client.Client {
	options.Credentials, options.FailoverTimeout = cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR}), time.Hour
	options.Credentials.Addresses = []string{address}
	cluster.ConfigureClient(&options)
	ledger, err := client.Dial(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledger.Close)
	return ledger
}

// commitThrough submits an action, and requires that node gets it. The client then also has the node's first advice.
func commitThrough(t *testing.T, ledger *client.Client, node *advisingNode) {
	t.Helper()
	results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
	node.ReceiveCall().Answer(&meridianv1.Response{})
	results.Expect(t, client.OutcomeCommitted, codeOK)
}

func TestClientLeavesAvoidedNodeForUnknownOneWithoutInterruptingACall(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		cluster := gatewaytest.NewCluster(t)
		first, second := startAdvisingNode(cluster, nil), startAdvisingNode(cluster, nil)
		ledger := dialOnly(t, cluster, first.Address, client.Options{Protocol: protocol, EventLoop: loop})
		results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		accepted := first.ReceiveCall()
		setGateways([]*advisingNode{first, second}, steering.Gateway{Address: first.Address, IsAvoided: true}, steering.Gateway{Address: second.Address})
		waitForAddress(t, ledger, second.Address)
		accepted.Answer(&meridianv1.Response{})
		if attemptCount := results.Expect(t, client.OutcomeCommitted, codeOK).AttemptCount; attemptCount != 1 {
			t.Errorf("the call took %d attempts, expected 1", attemptCount)
		}
		commitThrough(t, ledger, second)

		// The link that the client has dialed by itself gets advice too.
		setGateways([]*advisingNode{first, second}, steering.Gateway{Address: first.Address}, steering.Gateway{Address: second.Address, Distance: 1})
		waitForAddress(t, ledger, first.Address)
	})
}

func TestClientFailsOverToAdvisedNode(t *testing.T) {
	cluster := gatewaytest.NewCluster(t)
	first, second := startAdvisingNode(cluster, nil), startAdvisingNode(cluster, nil)
	setGateways([]*advisingNode{first, second}, steering.Gateway{Address: first.Address}, steering.Gateway{Address: second.Address, Distance: 1})
	ledger := dialOnly(t, cluster, first.Address, client.Options{})
	commitThrough(t, ledger, first)
	first.Gateway.Close()
	commitThrough(t, ledger, second)
}

func TestClientStaysUnlessTheAdviceApplies(t *testing.T) {
	for name, test := range map[string]struct {
		isAvoided, secondAgrees, hasPreference, disablesRouting bool
	}{
		"each node advises the other":      {},
		"each node asks to be left":        {isAvoided: true},
		"the distant node is preferred":    {secondAgrees: true, hasPreference: true},
		"advertised addresses are ignored": {isAvoided: true, secondAgrees: true, disablesRouting: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := gatewaytest.NewCluster(t)
			first, second := startAdvisingNode(cluster, nil), startAdvisingNode(cluster, nil)
			nodes := []*advisingNode{first, second}
			setGateways(nodes, steering.Gateway{Address: first.Address, Distance: 1, IsAvoided: test.isAvoided}, steering.Gateway{Address: second.Address})
			if !test.secondAgrees {
				setGateways(nodes[1:], steering.Gateway{Address: first.Address}, steering.Gateway{Address: second.Address, Distance: 1, IsAvoided: test.isAvoided})
			}
			options := client.Options{DisableRouting: test.disablesRouting}
			if test.hasPreference {
				options.PreferredAddress = first.Address
			}
			ledger := dialOnly(t, cluster, first.Address, options)
			for end := time.Now().Add(1500 * time.Millisecond); time.Now().Before(end); time.Sleep(time.Millisecond) {
				if address := ledger.Address(); address != first.Address {
					t.Fatalf("the client has moved to %q, expected it to stay at %s", address, first.Address)
				}
			}
		})
	}
}

func TestClientLeavesItsPreferredNodeIfThatIsAvoided(t *testing.T) {
	cluster := gatewaytest.NewCluster(t)
	first, second := startAdvisingNode(cluster, nil), startAdvisingNode(cluster, nil)
	ledger := dialOnly(t, cluster, first.Address, client.Options{PreferredAddress: first.Address})
	setGateways([]*advisingNode{first, second}, steering.Gateway{Address: first.Address, IsAvoided: true}, steering.Gateway{Address: second.Address})
	waitForAddress(t, ledger, second.Address)
}

func TestFeedLeavesAvoidedNodeWithoutAFailure(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		first, second := startAdvisingNode(cluster, idleFeed{}), startAdvisingNode(cluster, interruptedFeed{failureCount: new(atomic.Int64)})
		setGateways([]*advisingNode{first, second}, steering.Gateway{Address: first.Address, IsAvoided: true}, steering.Gateway{Address: second.Address})
		ledger := dialOnly(t, cluster, first.Address, client.Options{OnFeedRetry: func(err error) { t.Errorf("the feed reported the failure %v", err) }})
		ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
		defer cancel()
		if err := ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil }); err != nil {
			t.Fatalf("Feed returned %v, expected the end of the second node's feed", err)
		}
	})
}
