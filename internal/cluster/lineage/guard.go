package lineage

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxHeldBytes bounds the frames that wait for a write of the file. Further ones are dropped, and Raft repeats them.
const maxHeldBytes = 16 << 20

// frameGate holds back the frames of the node's replicas while the file lacks a lineage of a peer.
//
// A copy recovers and votes on the word of its peers. A peer that had given that word, and then restarted without its
// record of the copy, would accept the original again. So no vote, acknowledgement or probe reply may leave before that
// record is durable. The frames wait instead of being dropped, because every reboot of a node closes the gate on all others.
type frameGate struct {
	// isClosed changes under the mutex of the Registry. Whoever clears it then calls sendHeldFrames.
	isClosed atomic.Bool

	// mutex is held during a send, which may acquire that of the Registry.
	mutex sync.Mutex
	sends []func()
	// heldBytes changes under mutex. While it is not 0, later frames wait too, so that they stay in order.
	heldBytes atomic.Int64
}

func (g *frameGate) holdFrame(frameBytes int, send func()) (isHeld bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isHeld = g.heldBytes.Load() < maxHeldBytes; isHeld {
		g.sends = append(g.sends, send)
		g.heldBytes.Add(int64(frameBytes))
	}
	return isHeld
}

// sendHeldFrames does nothing while the gate is closed.
func (g *frameGate) sendHeldFrames() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed.Load() {
		for _, send := range g.sends {
			send()
		}
		g.sends = nil
		g.heldBytes.Store(0)
	}
}

// guardedNetwork is the result of GuardNetwork.
type guardedNetwork struct {
	platform.Network
	gate *frameGate
}

// GuardNetwork returns network, except that the frames of replicas wait while a peer's lineage is not saved.
func (r *Registry) GuardNetwork(network platform.Network) platform.Network {
	return guardedNetwork{network, &r.gate}
}

// Send implements platform.Network.
func (n guardedNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	g := n.gate
	if service != platform.ServiceRaft && service != platform.ServiceCatchUp || !g.isClosed.Load() && g.heldBytes.Load() == 0 {
		return n.Network.Send(destination, service, parts...)
	}
	// The gate may have opened meanwhile.
	defer g.sendHeldFrames()
	frame := slices.Concat(parts...)
	return g.holdFrame(len(frame), func() { n.Network.Send(destination, service, frame) })
}
