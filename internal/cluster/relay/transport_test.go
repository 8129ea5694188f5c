package relay_test

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/relay"
	"github.com/dovetailforge/meridian/internal/cluster/transport"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// The other tests run on one goroutine. This one gives the race detector real connections and timers.
func TestConcurrentFramesArriveOnceWhileARelayStops(t *testing.T) {
	const nodeCount, frameCount, stoppedID = 9, 200, 9
	shape, authority := clusterShape{nodeCount: nodeCount, machineCount: 3, maxDirectCount: 2}, mustSucceed(auth.NewAuthority())
	addresses, transports, networks := map[platform.NodeID]string{}, map[platform.NodeID]*transport.Transport{}, map[platform.NodeID]*relay.Network{}
	var delivered [nodeCount][nodeCount][frameCount]atomic.Bool
	var deliveredCount atomic.Int64
	var hasReportedLoss atomic.Bool
	system := platform.NewSystem(nil)
	defer system.Stop()
	for id := platform.NodeID(1); id <= nodeCount; id++ {
		identity, listener := mustSucceed(authority.IssueNodeIdentity(id)), mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
		addresses[id] = listener.Addr().String()
		transports[id] = transport.New(transport.Options{
			NodeID: id, Listener: listener, Address: addresses[id], ResolveAddress: func(id platform.NodeID) string { return addresses[id] },
			GetDialTLS: func() *tls.Config { return identity.NewPeerClientConfig(0) }, GetAcceptTLS: identity.NewPeerServerConfig, IdentifyPeer: auth.GetPeerNodeID,
			DeadTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(transports[id].Close)
		networks[id] = relay.NewNetwork(id, system, transports[id])
		networks[id].SetLayout(relay.NewLayout(shape.listMembers(), shape.maxDirectCount))
		networks[id].Handle(platform.ServiceReply, func(source platform.NodeID, frame []byte) {
			if deliveredCount.Add(1); delivered[source][id][frame[0]].Swap(true) {
				t.Errorf("node %d received frame %d of node %d twice", id, frame[0], source)
			}
		})
		// On a starved machine a relay can miss all its timeouts, and may then drop frames if it says so.
		networks[id].HandleConnectionLoss(func(node platform.NodeID) { hasReportedLoss.CompareAndSwap(false, node != stoppedID) })
	}
	var senders sync.WaitGroup
	for source, network := range networks {
		transports[source].Start()
		senders.Go(func() {
			for index := 0; index < frameCount && source != stoppedID; index++ {
				for destination := platform.NodeID(1); destination < stoppedID; destination++ {
					if destination != source {
						network.Send(destination, platform.ServiceReply, []byte{byte(index)})
					}
				}
				if time.Sleep(time.Millisecond); source == 1 && index == frameCount/2 {
					transports[stoppedID].Close()
				}
			}
		})
	}
	senders.Wait()
	const expectedCount = (nodeCount - 1) * (nodeCount - 2) * frameCount
	for deadline := time.Now().Add(time.Minute); deliveredCount.Load() < expectedCount && !hasReportedLoss.Load(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d frames arrived, expected %d", deliveredCount.Load(), expectedCount)
		}
	}
}
