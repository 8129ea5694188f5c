package relay_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/relay"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// clusterShape is the size of a cluster. Node i is on machine i modulo machineCount, and machine j in rack j modulo 3.
type clusterShape struct{ nodeCount, machineCount, maxDirectCount int }

func (s clusterShape) String() string {
	return fmt.Sprintf("nodes=%d,machines=%d,direct=%d", s.nodeCount, s.machineCount, s.maxDirectCount)
}

func (s clusterShape) getMachine(node platform.NodeID) int { return int(node) % s.machineCount }

func (s clusterShape) listMembers() (members []relay.Member) {
	for id := platform.NodeID(1); int(id) <= s.nodeCount; id++ {
		members = append(members, relay.Member{ID: id, Machine: fmt.Sprint(s.getMachine(id)), Rack: fmt.Sprint(s.getMachine(id) % 3)})
	}
	return members
}

type nodePair struct{ source, destination platform.NodeID }

// observedNetwork reports each frame that is passed to the simulated network.
type observedNetwork struct {
	platform.Network
	onSend func(destination platform.NodeID, service platform.Service)
}

func (n observedNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	n.onSend(destination, service)
	return n.Network.Send(destination, service, parts...)
}

// sentFrame is a frame of the test and what became of it.
type sentFrame struct {
	nodePair
	sendTime, delay time.Duration
	deliveryCount   int
}

type testCluster struct {
	*environment.Environment
	clusterShape
	t        testing.TB
	layout   *relay.Layout
	nodes    map[platform.NodeID]*environment.Node
	networks map[platform.NodeID]*relay.Network
	frames   []sentFrame
	// connections has both directions of each pair that has exchanged a frame.
	connections map[nodePair]bool
	// exitHints and lossHints have the receiver and the subject of each hint.
	exitHints, lossHints map[nodePair]bool
	// onSend, if not nil, observes the frames of the simulated network.
	onSend func(nodePair, platform.Service)
}

func newTestCluster(t testing.TB, seed uint64, shape clusterShape) *testCluster {
	c := &testCluster{
		Environment: environment.New(seed), clusterShape: shape, t: t, layout: relay.NewLayout(shape.listMembers(), shape.maxDirectCount),
		nodes: map[platform.NodeID]*environment.Node{}, networks: map[platform.NodeID]*relay.Network{},
		connections: map[nodePair]bool{}, exitHints: map[nodePair]bool{}, lossHints: map[nodePair]bool{},
	}
	for _, member := range shape.listMembers() {
		c.nodes[member.ID] = c.AddNode(member.ID)
		c.startNode(member.ID)
	}
	return c
}

func (c *testCluster) startNode(id platform.NodeID) {
	process := c.nodes[id].Start()
	network := relay.NewNetwork(id, process, observedNetwork{process, func(destination platform.NodeID, service platform.Service) {
		c.connections[nodePair{id, destination}], c.connections[nodePair{destination, id}] = true, true
		if c.onSend != nil {
			c.onSend(nodePair{id, destination}, service)
		}
	}})
	network.SetLayout(c.layout)
	network.HandleDisconnect(func(node platform.NodeID) { c.exitHints[nodePair{id, node}] = true })
	network.HandleConnectionLoss(func(node platform.NodeID) { c.lossHints[nodePair{id, node}] = true })
	network.Handle(platform.ServiceCall, func(source platform.NodeID, payload []byte) {
		frame := &c.frames[binary.LittleEndian.Uint32(payload)]
		if frame.nodePair != (nodePair{source, id}) || frame.deliveryCount > 0 {
			c.t.Fatalf("node %d received %+v from node %d", id, *frame, source)
		}
		frame.deliveryCount, frame.delay = 1, c.Now()-frame.sendTime
	})
	c.networks[id] = network
}

func (c *testCluster) sendFrame(source, destination platform.NodeID) {
	payload := binary.LittleEndian.AppendUint32(nil, uint32(len(c.frames)))
	c.frames = append(c.frames, sentFrame{nodePair: nodePair{source, destination}, sendTime: c.Now()})
	c.networks[source].Send(destination, platform.ServiceCall, payload[:1], payload[1:])
}

func (c *testCluster) drawNode() platform.NodeID {
	return platform.NodeID(1 + c.Random().IntN(c.nodeCount))
}

// runTraffic sends 4 frames a millisecond between random nodes that are not excluded.
func (c *testCluster) runTraffic(duration time.Duration, excluded map[platform.NodeID]bool) {
	for endTime := c.Now() + duration; c.Now() < endTime; c.RunFor(250 * time.Microsecond) {
		if source, destination := c.drawNode(), c.drawNode(); source != destination && !excluded[source] && !excluded[destination] {
			c.sendFrame(source, destination)
		}
	}
}

// expectDelivery checks that every frame so far arrives within maxDelay.
func (c *testCluster) expectDelivery(maxDelay time.Duration) {
	c.t.Helper()
	c.RunFor(2 * time.Second)
	for _, frame := range c.frames {
		if frame.deliveryCount != 1 || frame.delay > maxDelay {
			c.t.Fatalf("frame %+v, expected 1 delivery within %v", frame, maxDelay)
		}
	}
}

func (c *testCluster) getMaxConnectionCount() (maxCount int) {
	counts := map[platform.NodeID]int{}
	for pair := range c.connections {
		counts[pair.source]++
		maxCount = max(maxCount, counts[pair.source])
	}
	return maxCount
}
