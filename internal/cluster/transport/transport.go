// Package transport implements platform.Network over TCP with mutual TLS.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
)

const (
	defaultDeadTimeout = 3 * time.Second
	defaultIdleTimeout = 2 * time.Minute
	// deadTickCount is the number of monitor ticks in Options.DeadTimeout. Timeouts count ticks, not
	// time, so that a process that was itself paused does not declare its peers dead.
	deadTickCount        = 12
	acknowledgeTickCount = 2
	// adoptionTickCount consecutive ticks with frames show that the peer still writes to a connection: see link.adoptConnection.
	adoptionTickCount = 4
)

// Options configures a Transport.
type Options struct {
	NodeID platform.NodeID
	// Listener accepts the connections of other nodes. The Transport closes it.
	Listener net.Listener
	// Address is where other nodes reach Listener.
	Address string
	// GetDialTLS and GetAcceptTLS are called for each connection. Each result must present this node's certificate and verify the peer's.
	GetDialTLS, GetAcceptTLS func() *tls.Config
	// CheckRoot, if set, is called periodically with the root of each peer's certificate. The connection is closed unless
	// that isTrusted, and is replaced without a lost frame unless it isCurrent.
	CheckRoot func(root *x509.Certificate) (isTrusted, isCurrent bool)
	// IdentifyPeer returns the node that the verified certificate names, or an error to refuse it.
	IdentifyPeer func(tls.ConnectionState) (platform.NodeID, error)
	// OnUntrustedPeer, if set, receives each dialled peer whose handshake fails for a certificate of either side. It must not block.
	OnUntrustedPeer func(peer platform.NodeID)
	// Lineages and OnSuperseded are both set, or both nil to admit every process. OnSuperseded receives the peer
	// that has refused this process.
	Lineages     Lineages
	OnSuperseded func(peer platform.NodeID)
	// ClusterVersion selects the protocol of new connections. With nil that is the oldest.
	ClusterVersion *clusterversion.Gate
	// OnOutdated, if set, receives the error when a peer knows the cluster to require a later version than this binary has.
	OnOutdated func(error)
	// ResolveAddress returns a node's address, or "" if it is unknown.
	ResolveAddress func(platform.NodeID) string
	// DeadTimeout limits a handshake, and the wait for any byte after sending data. The default is 3 s.
	DeadTimeout time.Duration
	// IdleTimeout closes a connection without traffic. The default is 2 min.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

// Stats counts a Transport's connections and traffic.
type Stats struct {
	ConnectionCount                      int
	FramesSent, BytesSent, FramesDropped uint64
	// WriteCount counts the system calls that sent the frames.
	WriteCount uint64
}

// Transport is a platform.Network.
//
// Two nodes have no connection until one sends to the other. Both then use that connection, and close
// it when it has been idle; nothing is sent on an idle connection. Snapshots and catch-ups have a second one,
// and large replies a third. Snapshots and large replies use the first while theirs cannot be dialled.
//
// Send copies a frame into a bounded queue for its service. The connection's writer takes all that has
// accumulated, Raft first, and passes it to the kernel in one call, at once or in the node's next round:
// see FollowRounds.
//
// A node that receives data sends something back within half a second. A sender that hears nothing for
// DeadTimeout therefore closes the connection and dials again, instead of waiting for TCP's backoff.
type Transport struct {
	options            Options
	handlers           [serviceCount]func(platform.NodeID, []byte)
	disconnectHandlers []func(platform.NodeID)
	lossHandlers       []func(platform.NodeID)
	// peers is copied on write, under mutex.
	peers atomic.Pointer[map[platform.NodeID]*peer]

	framesSent, bytesSent, framesDropped, writeCount atomic.Uint64
	// rounds is nil until FollowRounds.
	rounds atomic.Pointer[round.Scheduler]
	// hasBeenAccepted is set once any peer has accepted the lineage of this process.
	hasBeenAccepted atomic.Bool
	// hasReceived is set when a frame arrives, and cleared by the monitor, which then resets silentTickCount.
	hasReceived     atomic.Bool
	silentTickCount atomic.Int64
	// frameTime is the time from startTime to the latest frame, within frameTimeResolution.
	frameTime atomic.Int64
	startTime time.Duration
	// versionErrorTime is the time from startTime at which logVersionError logs again.
	versionErrorTime atomic.Int64

	ctx       context.Context
	cancel    context.CancelFunc
	started   chan struct{}
	dialSlots chan struct{}
	running   sync.WaitGroup

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// peer is another node.
type peer struct {
	id    platform.NodeID
	links [laneCount]link
	// declaredAddress is from the peer's latest preamble, or from SuggestAddress. It lets this node reach a peer that the
	// topology does not list yet, or lists with its previous address.
	declaredAddress atomic.Pointer[string]
	// isProbing is set while detectConflict probes the peer.
	isProbing atomic.Bool
}

// New returns a Transport that accepts no connection until Start.
func New(options Options) *Transport {
	options.DeadTimeout = cmp.Or(options.DeadTimeout, defaultDeadTimeout)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, defaultIdleTimeout)
	t := &Transport{options: options, startTime: monotonic.GetTime(), started: make(chan struct{}), dialSlots: make(chan struct{}, dialSlotCount), connections: map[*connection]struct{}{}}
	t.peers.Store(&map[platform.NodeID]*peer{})
	t.silentTickCount.Store(deadTickCount)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Handle implements platform.Network.
func (t *Transport) Handle(service platform.Service, handler func(platform.NodeID, []byte)) {
	t.handlers[service] = handler
}

// HandleDisconnect implements platform.Network.
func (t *Transport) HandleDisconnect(handler func(platform.NodeID)) {
	t.disconnectHandlers = append(t.disconnectHandlers, handler)
}

// HandleConnectionLoss implements platform.Network.
func (t *Transport) HandleConnectionLoss(handler func(platform.NodeID)) {
	t.lossHandlers = append(t.lossHandlers, handler)
}

// Start begins to accept and to dial. Frames that were sent before wait for it.
func (t *Transport) Start() {
	close(t.started)
	t.startGoroutine(t.acceptConnections)
	t.startGoroutine(t.monitorConnections)
}

// Close closes the listener and all connections, and waits until no handler is running.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.options.Listener.Close()
	t.running.Wait()
}

// Send implements platform.Network. A frame for this node is delivered before Send returns.
func (t *Transport) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	if destination == t.options.NodeID {
		t.deliverFrame(destination, service, slices.Concat(parts...))
		return true
	}
	selected := laneMain
	if service == platform.ServiceSnapshot || service == platform.ServiceCatchUp {
		selected = laneSnapshot
	}
	if service == platform.ServiceLargeReply {
		selected = laneLargeReply
	}
	queued := t.getPeer(destination).links[selected].enqueue(service, parts)
	if !queued {
		t.framesDropped.Add(1)
	}
	return queued
}

// SuggestAddress makes the next dial of node try address, which ResolveAddress may not know yet.
func (t *Transport) SuggestAddress(node platform.NodeID, address string) {
	t.getPeer(node).declaredAddress.Store(&address)
}

// IsConnected reports whether any node has been heard from within about DeadTimeout.
func (t *Transport) IsConnected() bool {
	return t.hasReceived.Load() || t.silentTickCount.Load() < deadTickCount
}

// GetSilence returns how long ago the latest frame from any node arrived.
func (t *Transport) GetSilence() time.Duration {
	return t.getElapsedTime() - time.Duration(t.frameTime.Load())
}

// GetLinkSilence implements platform.Network.
func (t *Transport) GetLinkSilence(source platform.NodeID) time.Duration {
	return t.getElapsedTime() - time.Duration(t.getPeer(source).links[laneMain].readTime.Load())
}

// IsLinkLossy implements platform.Network.
func (t *Transport) IsLinkLossy(destination platform.NodeID) bool {
	main := &t.getPeer(destination).links[laneMain]
	main.mutex.Lock()
	defer main.mutex.Unlock()
	return main.connection != nil && main.connection.loss.isLossy()
}

func (t *Transport) recordFrameTime() {
	if now := int64(t.getElapsedTime()); now-t.frameTime.Load() > int64(frameTimeResolution) {
		t.frameTime.Store(now)
	}
}

// Stats returns the current counts.
func (t *Transport) Stats() Stats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return Stats{len(t.connections), t.framesSent.Load(), t.bytesSent.Load(), t.framesDropped.Load(), t.writeCount.Load()}
}

func (t *Transport) deliverFrame(source platform.NodeID, service platform.Service, frame []byte) {
	if handler := t.handlers[service]; handler != nil {
		handler(source, frame)
	}
}

func (t *Transport) getPeer(id platform.NodeID) *peer {
	if found := (*t.peers.Load())[id]; found != nil {
		return found
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := maps.Clone(*t.peers.Load())
	if peers[id] == nil {
		created := &peer{id: id}
		for index := range created.links {
			created.links[index] = link{transport: t, peer: created, lane: lane(index)}
			created.links[index].schedule.deferredTask = created.links[index].writeDeferredFrames
		}
		peers[id] = created
		t.peers.Store(&peers)
	}
	return peers[id]
}

func (t *Transport) reportLoss(lost *link) {
	if lost.lane != laneSnapshot && t.ctx.Err() == nil {
		for _, handler := range t.lossHandlers {
			handler(lost.peer.id)
		}
	}
}

// startGoroutine runs task unless the Transport is closed, and reports whether it does.
func (t *Transport) startGoroutine(task func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Go(task)
	return true
}

func (t *Transport) monitorConnections() {
	interval := t.options.DeadTimeout / deadTickCount
	for t.sleep(interval) {
		if t.silentTickCount.Add(1); t.hasReceived.Load() {
			t.silentTickCount.Store(0)
			t.hasReceived.Store(false)
		}
		for _, connection := range t.listConnections() {
			connection.tick(int(t.options.IdleTimeout / interval))
		}
	}
}

func (t *Transport) listConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.connections))
}

// trackConnection lists connection until the returned function is called.
func (t *Transport) trackConnection(connection *connection) (untrack func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections[connection] = struct{}{}
	stop := context.AfterFunc(t.ctx, func() { connection.close(net.ErrClosed) })
	return func() {
		stop()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.connections, connection)
	}
}

// sleep waits for duration, and returns false at once if the Transport is closed.
func (t *Transport) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.ctx.Done():
		return false
	}
}

func (t *Transport) getElapsedTime() time.Duration { return monotonic.GetTime() - t.startTime }
