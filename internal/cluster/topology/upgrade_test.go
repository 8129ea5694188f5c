package topology

import (
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/protocol"
)

const nextVersion = protocol.Version + 1

func newBinary(version uint32) *meridianv1.NodeBinary {
	return &meridianv1.NodeBinary{ProtocolVersion: version, MinProtocolVersion: version - 1}
}

func (c *testCluster) restartNode(id, version uint32) {
	if node := c.nodes[id]; node.Process() != nil {
		node.Kill()
	}
	c.nodes[id].binary = newBinary(version)
	c.startNode(id)
	c.RunFor(2 * time.Second)
}

func startUpgradedCluster(t *testing.T) *testCluster {
	c := startTestCluster(t, 4, 2, 3)
	for id := range uint32(4) {
		c.restartNode(id+1, nextVersion)
	}
	return c
}

func newFinalizeRequest() *meridianv1.TopologyRequest {
	return &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_FinalizeUpgrade{FinalizeUpgrade: nextVersion}}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error %v, expected one with %q", err, expected)
	}
}

func hasNextVersion(status *meridianv1.ClusterStatus) bool {
	return status.ActiveProtocolVersion == nextVersion
}

func TestRemovedNodeDoesNotPreventFinalization(t *testing.T) {
	c := startUpgradedCluster(t)
	c.restartNode(4, protocol.Version)
	_, err := c.sendRequest(0, newFinalizeRequest())
	requireErrorText(t, err, "nodes [4] do not support")
	c.nodes[4].Kill()
	c.RunFor(time.Second)
	_, err = c.sendRequest(0, newFinalizeRequest())
	requireErrorText(t, err, "nodes [4] are down")
	if err := c.setNodeState(4, meridianv1.NodeState_NODE_STATE_REMOVING); err != nil {
		t.Fatal(err)
	}
	c.waitUntil(time.Minute, func(status *meridianv1.ClusterStatus) bool { return len(status.Nodes) == 3 })
	if _, err := c.sendRequest(0, newFinalizeRequest()); err != nil {
		t.Fatal(err)
	}
	c.waitUntil(5*time.Second, hasNextVersion)
}

// The leader accepts the request on the last report of a node that then returns with the old binary.
func TestSwitchWaitsForNodeThatIsRolledBackDuringFinalization(t *testing.T) {
	c := startUpgradedCluster(t)
	c.waitUntilSettled(time.Minute)
	leader := c.nodes[c.getStatus().TopologyGroup.Leader].agent
	leader.SendRequest(0, newFinalizeRequest(), time.Second, func(*meridianv1.TopologyResponse, error) {})
	c.RunUntil(func() bool { return leader.controller.isProposing }, time.Second)
	c.nodes[4].Kill()
	var exitError error
	c.nodes[4].OnExit = func(err error) { exitError = err }
	c.restartNode(4, protocol.Version)
	requireErrorText(t, exitError, "but the cluster requires version")

	c.RunFor(3 * testDeadNodeTimeout)
	status := c.getStatus()
	isNodeNamed := slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "waits for nodes [4] to store it") })
	if hasNextVersion(status) || status.RequiredProtocolVersion != nextVersion || !isNodeNamed {
		t.Fatalf("status %v, expected a switch that waits for node 4", status)
	}
	c.restartNode(4, nextVersion)
	c.waitUntil(5*time.Second, hasNextVersion)
}

func TestJoinNeedsBinaryThatSupportsClusterVersion(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	for _, testCase := range []struct {
		binary        *meridianv1.NodeBinary
		expectedError string
	}{
		{nil, "this binary has protocol version 2"},
		{newBinary(nextVersion + 1), "first upgrade all nodes"},
	} {
		request := newJoinRequest(newLocation(3, 3), 7)
		request.GetJoin().Binary = testCase.binary
		_, err := c.sendRequest(0, request)
		requireErrorText(t, err, testCase.expectedError)
	}
	if nodeCount := len(c.getStatus().Nodes); nodeCount != 3 {
		t.Fatalf("%d nodes, expected 3", nodeCount)
	}
}
