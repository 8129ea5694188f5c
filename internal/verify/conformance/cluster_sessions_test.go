package conformance

import (
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const sessionTimeoutMs = 10_000

func (d *driver) openSession(location client.Party, command message) *driver {
	d.t.Helper()
	command.Name, command.Account = "open_session", location.Account
	d.runCommand(command)
	return d
}

func (c *realCluster) startInstance(t *testing.T, tested sdk, location client.Party) *driver {
	return c.connectDriver(t, tested, "instance").openSession(location, message{TimeoutMs: sessionTimeoutMs})
}

// checkOut takes the account over from the lease of previous, if that has one.
func (d *driver) checkOut(previous client.Party) client.Party {
	d.t.Helper()
	granted := d.submitRequest(client.NewCheckout(previous.Account, &meridianv1.Checkout{ReplaceEpoch: previous.Epoch})).expectCommit()
	return client.Party{Account: previous.Account, Epoch: granted.Action.Epoch}
}

func (c *realCluster) testHandoff(t *testing.T, tested sdk) {
	origin, destination := c.startInstance(t, tested, c.newAccount()), c.startInstance(t, tested, c.newAccount())
	lost := origin.checkOut(c.newAccount())
	origin.submitRequest(newGrant(lost)).expectCommit()
	live := destination.checkOut(lost)
	for _, call := range origin.submitTick(newGrants(lost, 3)...) {
		if call.expectResult(rejected, codeStaleLease); len(origin.events) != 1 {
			t.Fatalf("%d events before the result, expected one for the lost lease", len(origin.events))
		}
	}
	origin.expectLostLease(lost)
	origin.submitRequest(client.NewCheckout(lost.Account, &meridianv1.Checkout{ReplaceEpoch: lost.Epoch})).expectResult(rejected, meridianv1.Code_CODE_LEASE_HELD)
	destination.submitRequest(newGrant(live)).expectCommit()
	c.expectBalance(t, live, 2)

	destination.runCommand(message{Name: "close_session"})
	origin.checkOut(client.Party{Account: live.Account})
	destination.expectNoEvent()
}

func (c *realCluster) testReplacedSession(t *testing.T, tested sdk) {
	location := c.newAccount()
	replaced := c.startInstance(t, tested, location)
	lost := replaced.checkOut(c.newAccount())
	replacement := c.startInstance(t, tested, location)
	replaced.expectRevocation()
	replaced.submitRequest(newGrant(lost)).expectResult(rejected, codeStaleLease)
	replacement.submitRequest(newGrant(replacement.checkOut(client.Party{Account: lost.Account}))).expectCommit()
	c.expectBalance(t, lost, 1)
}

func (c *realCluster) testPausedInstance(t *testing.T, tested sdk) {
	d := c.connectDriver(t, tested, "instance").openSession(c.newAccount(), message{TimeoutMs: 3000})
	lease := d.checkOut(c.newAccount())
	time.Sleep(4 * time.Second)
	d.submitRequest(newGrant(lease)).expectCommit()
	requireNoError(t, d.process.Signal(syscall.SIGSTOP))
	defer func() { _ = d.process.Signal(syscall.SIGCONT) }() // After a failure, the driver must still exit.
	waitUntil(t, "the expiry of the lease", func() bool {
		view, err := c.service.ReadAccount(t.Context(), &meridianv1.AccountQuery{Account: lease.Account, Status: true})
		return err == nil && view.Status.Session == nil
	})
	requireNoError(t, d.process.Signal(syscall.SIGCONT))
	d.expectRevocation()
	d.submitRequest(newGrant(lease)).expectResult(rejected, codeStaleLease)
	c.expectBalance(t, lease, 1)
}

func (c *realCluster) testNotifications(t *testing.T, tested sdk) {
	d, proxies := c.connectThroughProxies(t, tested, "instance", 2)
	lease := d.openSession(c.newAccount(), message{TimeoutMs: sessionTimeoutMs, Subscribes: true}).checkOut(c.newAccount())
	owner := client.Party{Account: lease.Account}
	for _, losesNotification := range []bool{false, true, false} {
		link := proxies[0]
		if d.getAddress() != link.address {
			link = proxies[1]
		}
		link.dropsReplies.Store(losesNotification)
		deposit := c.commitRequest(t, newGrant(owner)).Action.TransactionId
		if losesNotification {
			waitUntil(t, "a dropped notification", func() bool { return link.droppedByteCount.Load() > 0 })
			link.closeConnections()
		}
		if received := d.receiveNotification(); received.TransactionId != deposit || received.Account != lease.Account || received.Effects[0].Amount != 1 {
			t.Fatalf("notification {%v}, expected the deposit %d", received, deposit)
		}
	}
	c.startInstance(t, tested, c.newAccount()).checkOut(lease)
	d.expectLostLease(lease)
}

// loadedInstance is a driver that has a lease and submits actions in each tick.
type loadedInstance struct {
	*driver
	leases []client.Party
	calls  []pendingReply
}

// testNodeFaults takes each node away in turn, in another way, from under the calls and sessions of every SDK.
func (c *realCluster) testNodeFaults(t *testing.T) {
	const leaseCount, ticksPerPhase = 6, 20
	faults := []struct {
		begin, end func(*localcluster.Node) error
	}{
		{(*localcluster.Node).Kill, (*localcluster.Node).Restart},
		{(*localcluster.Node).Pause, (*localcluster.Node).Resume},
		{(*localcluster.Node).Isolate, (*localcluster.Node).Reconnect},
		{(*localcluster.Node).Stop, (*localcluster.Node).Restart},
	}
	for index, fault := range faults {
		node := c.Nodes()[index%len(c.Nodes())]
		var instances []*loadedInstance
		for _, tested := range listSDKs() {
			d := connectToPreferredNode(t, tested, clientOptions{CredentialsPath: c.CredentialPath("instance"), PreferredAddress: node.ClientAddress})
			instance := &loadedInstance{driver: d.openSession(c.newAccount(), message{TimeoutMs: sessionTimeoutMs})}
			for range leaseCount {
				instance.leases = append(instance.leases, d.checkOut(c.newAccount()))
			}
			instances = append(instances, instance)
		}
		runTicks(instances, ticksPerPhase)
		requireNoError(t, fault.begin(node))
		runTicks(instances, ticksPerPhase)
		for _, instance := range instances {
			expectCommits(instance.calls)
			for _, lease := range instance.leases {
				c.expectBalance(t, lease, 2*ticksPerPhase)
			}
			instance.runCommand(message{Name: "close_session"})
			instance.expectNoEvent()
		}
		requireNoError(t, fault.end(node))
		_, err := c.WaitUntilHealthy(t.Context())
		requireNoError(t, err)
	}
}

func runTicks(instances []*loadedInstance, tickCount int) {
	for range tickCount {
		time.Sleep(20 * time.Millisecond)
		for _, instance := range instances {
			var requests []*meridianv1.Request
			for _, lease := range instance.leases {
				requests = append(requests, newGrant(lease))
			}
			instance.calls = append(instance.calls, instance.submitTick(requests...)...)
		}
	}
}
