package conformance

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

const allowTLS12Argument = "--allow-tls12"

// realCluster is three node processes. service is a client that no fault is aimed at.
type realCluster struct {
	*localcluster.Cluster
	service      *client.Client
	accountCount atomic.Uint64
}

func TestCluster(t *testing.T) {
	t.Parallel()
	// With this round trip between the nodes, the SDKs route their calls.
	c := &realCluster{Cluster: clustertest.Start(t, localcluster.Options{RoundTrip: time.Millisecond, EnableProxies: true, NodeArguments: []string{allowTLS12Argument}})}
	credentials, err := c.LoadCredentials("service")
	requireNoError(t, err)
	c.service, err = client.Dial(t.Context(), client.Options{Credentials: credentials})
	requireNoError(t, err)
	defer c.service.Close()
	c.publishTestCatalog(t)
	// The other tests abandon sessions, and while many are overdue, a shard postpones each expiry by five timeouts.
	t.Run("paused instance", func(t *testing.T) {
		runInSequence(t, func(t *testing.T, tested sdk) {
			t.Parallel()
			c.testPausedInstance(t, tested)
		})
	})
	t.Run("healthy", func(t *testing.T) {
		t.Run("programs", c.testPrograms)
		for name, test := range map[string]func(*testing.T, sdk){
			"dropped replies":  c.testDroppedReplies,
			"unknown outcomes": c.testUnknownOutcomes,
			"handoff":          c.testHandoff,
			"replaced session": c.testReplacedSession,
			"regional markets": c.testRegionalMarkets,
			"catalog rules":    c.testCatalogRules,
			"contracts":        c.testContracts,
			"pages":            c.testPages,
			"notifications":    c.testNotifications,
		} {
			t.Run(name, func(t *testing.T) { runInParallel(t, test) })
		}
	})
	t.Run("faults of nodes", c.testNodeFaults)
}

func (c *realCluster) newAccount() client.Party {
	return client.Party{Account: 1_000_000 + c.accountCount.Add(1)}
}

func (c *realCluster) connectDriver(t *testing.T, tested sdk, role string) *driver {
	return connectDriver(t, tested, clientOptions{CredentialsPath: c.CredentialPath(role)})
}

// connectThroughProxies returns a driver that is connected through the first of proxyCount proxies, each to another node.
func (c *realCluster) connectThroughProxies(t *testing.T, tested sdk, role string, proxyCount int) (*driver, []*proxy) {
	credentials, err := c.LoadCredentials(role)
	requireNoError(t, err)
	var proxies []*proxy
	credentials.Addresses = nil
	for _, address := range c.Addresses()[:proxyCount] {
		added := startProxy(t, address)
		proxies, credentials.Addresses = append(proxies, added), append(credentials.Addresses, added.address)
	}
	options := clientOptions{CredentialsPath: saveCredentials(t, credentials), PreferredAddress: proxies[0].address, DisableRouting: true}
	return connectToPreferredNode(t, tested, options), proxies
}

func (c *realCluster) commitRequest(t *testing.T, request *meridianv1.Request) *meridianv1.Response {
	t.Helper()
	response, err := c.service.Call(t.Context(), request)
	requireNoError(t, err)
	return response
}

func (c *realCluster) getBalance(t *testing.T, owner client.Party) int64 {
	t.Helper()
	balance, err := c.service.GetBalance(t.Context(), owner.Account, 1)
	requireNoError(t, err)
	return balance
}

func (c *realCluster) expectBalance(t *testing.T, owner client.Party, expected int) {
	t.Helper()
	if balance := c.getBalance(t, owner); balance != int64(expected) {
		t.Fatalf("account %d has the balance %d, expected %d", owner.Account, balance, expected)
	}
}

func (c *realCluster) testDroppedReplies(t *testing.T, tested sdk) {
	const callCount = 50
	d, proxies := c.connectThroughProxies(t, tested, "service", 3)
	owner := c.newAccount()
	proxies[0].dropsReplies.Store(true)
	for _, call := range d.submitTick(newGrants(owner, callCount)...) {
		if count := call.expectCommit().attemptCount; count < 2 {
			t.Fatalf("%d attempts, expected a retry", count)
		}
	}
	c.expectBalance(t, owner, callCount)
}

func (c *realCluster) testUnknownOutcomes(t *testing.T, tested sdk) {
	const timeout = 3 * time.Second
	d, proxies := c.connectThroughProxies(t, tested, "service", 1)
	owner, link := c.newAccount(), proxies[0]

	link.dropsReplies.Store(true)
	lostReply := d.submitRequest(setTimeout(newGrant(owner), timeout)).expectResult(unknown, codeTimeout)
	waitUntil(t, "the commit whose reply was lost", func() bool { return c.getBalance(t, owner) == 1 })
	link.closeConnections()
	resolved := d.resolveAction(lostReply).expectCommit()
	if retried := d.submitRequest(setTimeout(lostReply.retry, 0)).expectCommit(); !retried.Action.EqualVT(resolved.Action) {
		t.Fatalf("the retry has the result {%v}, and the resolve {%v}", retried.Action, resolved.Action)
	}

	link.dropsRequests.Store(true)
	lostRequest := d.submitRequest(setTimeout(newGrant(owner), timeout)).expectResult(unknown, codeTimeout)
	link.closeConnections()
	d.resolveAction(lostRequest).expectResult(rejected, codeClosed)
	d.submitRequest(setTimeout(lostRequest.retry, 0)).expectResult(rejected, codeClosed)
	c.expectBalance(t, owner, 1)
}

func (c *realCluster) testPages(t *testing.T, tested sdk) {
	d, owner := c.connectDriver(t, tested, "service"), c.newAccount()
	var itemIDs []uint64
	for _, itemType := range []uint32{1, 1, 2} {
		stacks := slices.Repeat([]client.Stack{{Type: itemType, Quantity: 1}}, 900)
		itemIDs = append(itemIDs, d.submitRequest(client.NewLoot(owner, stacks...).Request()).expectCommit().Action.CreatedItemIds...)
	}
	for itemType, expected := range [][]uint64{itemIDs, itemIDs[:1800], itemIDs[1800:], nil} {
		if listed := d.runCommand(message{Name: "list_items", Account: owner.Account, ItemType: uint32(itemType)}).IDs; !slices.Equal(listed, expected) {
			t.Errorf("listed %d items of type %d, expected %d in order", len(listed), itemType, len(expected))
		}
	}
	var transactionIDs []uint64
	for range 5 {
		change := client.NewTransaction(owner, "rename").SetAttributes(owner.Account, itemIDs[0], []byte("name"))
		transactionIDs = slices.Insert(transactionIDs, 0, d.submitRequest(change.Request()).expectCommit().Action.TransactionId)
	}
	listed := d.runCommand(message{Name: "list_provenance", Request: encodeProto(&meridianv1.GetProvenance{ItemId: itemIDs[0], Limit: 2})}).IDs
	if len(listed) != 6 || !slices.Equal(listed[:5], transactionIDs) {
		t.Errorf("provenance %v, expected %v and the mint", listed, transactionIDs)
	}
	d.sendCommand(message{Name: "list_items"}).expectError()
}
