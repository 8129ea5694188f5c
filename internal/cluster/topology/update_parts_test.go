package topology

import (
	"fmt"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// expectedMaxFrameBytes is far below the limit of the transport, which the simulated network lacks.
const expectedMaxFrameBytes = 8 << 20

var largeCredentialName = strings.Repeat("n", 1<<20)

func newLargeCredential(id uint64) *meridianv1.Credential {
	return &meridianv1.Credential{Id: id, Name: largeCredentialName}
}

func (c *testCluster) storeCredential(credential *meridianv1.Credential) {
	c.t.Helper()
	var isDone bool
	c.nodes[1].agent.SendRequest(0, newPutRequest(credential), 5*time.Second, func(_ *meridianv1.TopologyResponse, err error) {
		c.check(err)
		isDone = true
	})
	c.RunUntil(func() bool { return isDone }, time.Minute)
}

func (c *testCluster) requireSmallFrames() {
	c.t.Helper()
	for id, node := range c.nodes {
		if node.traffic.maxFrameBytes > expectedMaxFrameBytes {
			c.t.Errorf("node %d has sent a frame of %d bytes, expected at most %d", id, node.traffic.maxFrameBytes, expectedMaxFrameBytes)
		}
	}
}

func TestNodeReceivesMissedCredentialsInPartsWhileTheyChange(t *testing.T) {
	const restarted, credentialCount = 4, 20
	c := startTestCluster(t, 4, 1, 3)
	c.nodes[restarted].Kill()
	for id := range uint64(credentialCount) {
		c.storeCredential(newLargeCredential(10 + id))
	}
	c.startNode(restarted)
	agent := c.nodes[restarted].agent
	// The node has the first of the credentials, and pauses before it has the others.
	c.RunUntil(func() bool { return agent.updateCount > 0 }, time.Minute)
	c.nodes[restarted].Pause()
	c.storeCredential(&meridianv1.Credential{Id: 10, Revoked: true})
	c.storeCredential(&meridianv1.Credential{Id: 5})
	c.nodes[restarted].Resume()

	c.RunUntil(func() bool { return agent.State().Version >= c.nodes[1].agent.State().Version }, 5*time.Second)
	if actual, expected := agent.State(), c.nodes[1].agent.State(); !actual.EqualVT(expected.Topology) {
		t.Errorf("the node has version %d with %d credentials, and %v as the revoked one; expected the State of version %d with %d",
			actual.Version, len(actual.Credentials), actual.FindCredential(10).GetRevoked(), expected.Version, len(expected.Credentials))
	}
	c.requireSmallFrames()
}

// slowLink is one queue for the topology frames that all nodes send to destination.
type slowLink struct {
	destination               platform.NodeID
	bytesPerSecond, byteCount int
	idleTime                  time.Duration
}

type slowLinkNetwork struct {
	platform.Network
	cluster *testCluster
}

func (n slowLinkNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	link, now := &n.cluster.slowLink, n.cluster.Now()
	if link.bytesPerSecond == 0 || destination != link.destination || service != platform.ServiceTopology {
		return n.Network.Send(destination, service, parts...)
	}
	link.byteCount += len(parts[0])
	link.idleTime = max(link.idleTime, now) + time.Duration(len(parts[0]))*time.Second/time.Duration(link.bytesPerSecond)
	n.cluster.Schedule(link.idleTime-now, func() { n.Network.Send(destination, service, parts...) })
	return true
}

// startLaggingCluster returns a cluster whose node 4 is down, and has missed credentialCount large credentials.
func startLaggingCluster(t *testing.T, credentialCount int) *testCluster {
	c := startTestCluster(t, 4, 1, 3)
	c.nodes[4].Kill()
	for id := range uint64(credentialCount) {
		c.storeCredential(newLargeCredential(10 + id))
	}
	// Like the transport, the network keeps the order of a link's frames.
	c.SetConditions(environment.Conditions{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
	return c
}

func (c *testCluster) requireCredentials(node uint32, expectedCount int, timeout time.Duration) {
	c.t.Helper()
	countCredentials := func() int { return len(c.nodes[node].agent.State().Credentials) }
	if c.RunUntil(func() bool { return countCredentials() == expectedCount }, timeout); countCredentials() != expectedCount {
		c.t.Fatalf("node %d has %d credentials after %v, expected %d", node, countCredentials(), timeout, expectedCount)
	}
}

func TestNodeBehindASlowLinkReceivesMissedCredentials(t *testing.T) {
	const credentialCount = 12
	// At the lower rate, a part takes several times the first timeout.
	for _, link := range []struct{ bytesPerSecond, maxBytes int }{{1_250_000, 13 << 20}, {125_000, 24 << 20}} {
		t.Run(fmt.Sprint(link.bytesPerSecond), func(t *testing.T) {
			c := startLaggingCluster(t, credentialCount)
			c.slowLink = slowLink{destination: 4, bytesPerSecond: link.bytesPerSecond}
			c.startNode(4)
			c.requireCredentials(4, credentialCount, time.Duration(link.maxBytes/link.bytesPerSecond+1)*time.Second)
			if c.slowLink.byteCount > link.maxBytes {
				t.Errorf("the node was sent %d bytes, expected at most %d", c.slowLink.byteCount, link.maxBytes)
			}
		})
	}
}

func TestTransferOfPartsContinuesAfterAFault(t *testing.T) {
	const credentialCount = 12
	for name, injectFault := range map[string]func(*testCluster, *testNode){
		"killed supplier": func(_ *testCluster, supplier *testNode) { supplier.Kill() },
		"paused supplier": func(_ *testCluster, supplier *testNode) { supplier.Pause() },
		"lost part": func(c *testCluster, supplier *testNode) {
			c.BlockLink(supplier.ID(), 4)
			c.Schedule(10*time.Millisecond, c.Heal)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLaggingCluster(t, credentialCount)
			c.startNode(4)
			agent := c.nodes[4].agent
			c.RunUntil(func() bool { return len(agent.transfer.received) > 0 }, time.Minute)
			injectFault(c, c.nodes[uint32(agent.transfer.supplier)])
			timeout := time.Second
			if name == "paused supplier" {
				timeout += agent.options.Tuning.convertTicks(partTimeoutTickCount)
			}
			c.requireCredentials(4, credentialCount, timeout)
			if maxBytes := uint64(credentialCount+1) << 20; agent.updateBytes > maxBytes {
				t.Errorf("the node has received %d bytes, expected at most %d", agent.updateBytes, maxBytes)
			}
		})
	}
}

// A small update of another lagging node may advance the State while the first part is on its way.
func TestTransferOfPartsRestartsIfItsBaseIsOutdated(t *testing.T) {
	const credentialCount = 12
	c := startLaggingCluster(t, credentialCount)
	c.startNode(4)
	transfer := &c.nodes[4].agent.transfer
	c.RunUntil(func() bool { return len(transfer.received) > 0 }, time.Minute)
	transfer.cursor.BaseVersion--
	c.requireCredentials(4, credentialCount, time.Second)
}

func TestFirstVersionWithLargeCredentialsIsLoggedInParts(t *testing.T) {
	var credentials []*meridianv1.Credential
	for id := range uint64(65) {
		credentials = append(credentials, newLargeCredential(1+id))
	}
	c := startFormingCluster(t, 3, 1, 3, credentials...)
	c.waitUntilSettled(time.Minute)
	for id, node := range c.nodes {
		if state := node.agent.State(); state.Version < 2 || len(state.Credentials) != len(credentials) {
			t.Errorf("node %d has version %d with %d credentials, expected a later one than 1 with %d", id, state.Version, len(state.Credentials), len(credentials))
		}
	}
	c.requireSmallFrames()
}
