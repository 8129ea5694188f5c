package transport

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const manualIdleTickCount = 100

// startCrossedPair returns nodes 1 and 2 after both have dialled, and the connection that each has dialled. Each writes to the other's.
// Only the test advances their monitors.
func startCrossedPair(t *testing.T) (nodes [2]*testNode, dialled [2]*connection) {
	network := newTestNetwork(t)
	network.deadTimeout = time.Hour
	nodes = [2]*testNode{network.startNode(1), network.startNode(2)}
	for index, node := range nodes {
		peer := nodes[1-index].options
		connection, err := node.dialConnection(&node.getPeer(peer.NodeID).links[laneMain], peer.Address)
		if err != nil {
			t.Fatal(err)
		}
		connection.isDialled, dialled[index] = true, connection
	}
	for index, node := range nodes {
		waitUntil(t, "the accepted connection is current", func() bool { return getCurrentConnection(dialled[index].link) != nil })
		node.startGoroutine(dialled[index].run)
	}
	return nodes, dialled
}

func getCurrentConnection(l *link) *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection
}

// exchangeFrames sends a frame in each direction, and then advances both monitors by a tick.
func exchangeFrames(t *testing.T, nodes [2]*testNode) {
	for index, node := range nodes {
		node.Send(nodes[1-index].options.NodeID, platform.ServiceCall, []byte("call"))
		receive(t, nodes[1-index].frames)
	}
	for _, node := range nodes {
		for _, connection := range node.listConnections() {
			connection.tick(manualIdleTickCount)
		}
	}
}

func TestCrossedDialsEndOnOneConnection(t *testing.T) {
	nodes, dialled := startCrossedPair(t)
	for range 2 * adoptionTickCount {
		exchangeFrames(t, nodes)
	}
	local, remote := getCurrentConnection(dialled[0].link).socket.LocalAddr(), getCurrentConnection(dialled[1].link).socket.RemoteAddr()
	if local.String() != remote.String() {
		t.Errorf("node 1 writes from %v and node 2 to %v, expected one connection", local, remote)
	}
	if lossCount := nodes[0].lossCount.Load() + nodes[1].lossCount.Load(); lossCount != 0 {
		t.Errorf("%d losses of a connection, expected 0", lossCount)
	}
}

func TestSilentOrClosingConnectionIsNotAdopted(t *testing.T) {
	nodes, dialled := startCrossedPair(t)
	exchangeFrames(t, nodes)
	for range 2 * adoptionTickCount {
		dialled[0].tick(manualIdleTickCount)
	}
	if getCurrentConnection(dialled[0].link) == dialled[0] {
		t.Fatal("node 1 has adopted a connection on which no frame arrives")
	}
	dialled[0].link.detach(dialled[0], false)
	for range 2 * adoptionTickCount {
		exchangeFrames(t, nodes)
	}
	if getCurrentConnection(dialled[0].link) == dialled[0] {
		t.Fatal("node 1 has adopted a connection that it is closing")
	}
}
