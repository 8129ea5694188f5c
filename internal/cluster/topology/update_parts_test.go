package topology

import (
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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
