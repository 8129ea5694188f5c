package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/cluster/transport"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	firstNodeID = 1
	// initLineage in a position file says that no node has run from the directory since Init. Real lineages are odd.
	initLineage = 2
	// formationDelay is the time that a running cluster has to contact its first node. Its leader tries twice a second.
	formationDelay = 6 * rendezvousInterval
	// maxSearchCount bounds the addresses at which one search looks for a formed cluster.
	maxSearchCount = 8 * maxContactCount
	// awaitingFormationMessage begins like the message of a complete start. A script that waits for that before it starts the next node
	// would otherwise wait for ever.
	awaitingFormationMessage = "node started; it waits for the nodes that form the cluster"
)

// markInitialized lets the first node in dataDirectory form the cluster without a search. The mark is in shared memory, so no
// image of the disk has it.
func markInitialized(dataDirectory, clusterID string) {
	if positions, err := replica.OpenSharedPositionStore(dataDirectory, clusterID, firstNodeID); err == nil {
		positions.StartLineage(initLineage)
		_ = positions.Close()
	}
}

func (p *process) hasInitMark() bool {
	positions, err := replica.OpenSharedPositionStore(p.config.DataDirectory, p.authority.ClusterID(), firstNodeID)
	if err != nil {
		return false
	}
	defer positions.Close()
	return positions.GetLineage() == initLineage
}

// hasCoreFiles reports whether a Core has run from the data directory.
func (p *process) hasCoreFiles() bool {
	return slices.ContainsFunc([]string{hostDirectoryName, topologyCacheFileName}, func(name string) bool {
		_, err := os.Stat(filepath.Join(p.config.DataDirectory, name))
		return err == nil
	})
}

// needsFormation reports whether the data directory has nothing but the identity from `meridian init`. An earlier release kept that for ever.
func (p *process) needsFormation() bool {
	state := topology.State{Topology: p.identity.Topology}
	return state.IsUnformed() || p.identity.Node == firstNodeID && state.IsFromEarlierInit() && !p.hasCoreFiles()
}

// unformedNode is the first node before the cluster has formed. It runs no replica and writes no file. Its directory may be an
// image of a cluster that has formed long ago, so it also searches for that one, and takes its topology if it finds it.
type unformedNode struct {
	*process
	// joinArrivals is signalled after each join, and foundStates receives the topology of a formed cluster.
	joinArrivals chan struct{}
	foundStates  chan topology.State
	lookup       *seedLookup
	// hasFoundCluster is set as soon as a formed cluster answers, which may be long before its topology has arrived.
	hasFoundCluster atomic.Bool

	mutex     sync.Mutex
	formation *topology.Formation
}

// formCluster returns once the node's identity, which it stores, has the topology of a formed cluster.
func (p *process) formCluster(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The goroutines that serve may outlive this call, so they get copies of what the process is about to change.
	authority, identity := *p.authority, p.identity.CloneVT()
	n := &unformedNode{
		process:      &process{config: p.config, logger: p.logger, location: p.location.CloneVT(), authority: &authority, identity: identity},
		joinArrivals: make(chan struct{}, 1), foundStates: make(chan topology.State, 1),
		formation: topology.NewFormation(topology.State{Topology: identity.Topology}, fmt.Sprintf("%016x", rand.Uint64()), p.newJoinRequest(0, nil).CloneVT()),
	}
	n.lookup = n.newSeedLookup()
	certificate, err := authority.IssueNodeIdentity(firstNodeID, p.listCertificateHosts()...)
	if err != nil {
		return err
	}
	clientListener, peerListener, err := p.listen()
	if err != nil {
		return err
	}
	defer peerListener.Close()
	defer n.serveClients(clientListener, p.config.newGatewayTLS(certificate))()
	go n.acceptPeers(ctx, peerListener, certificate.NewPeerServerConfig())
	p.logger.Info(awaitingFormationMessage, "cluster", authority.ClusterID(), "address", p.location.ClientAddress)
	state, err := n.awaitState(ctx)
	p.hasJoined = n.hasJoined
	if err != nil {
		return err
	}
	// A cluster that the node has only found has its archive, and so has one whose backup needs that of its original.
	if err := p.archiver.RecordFormation(n.hasJoined && !state.Settings.GetRestore().GetNeedsArchive()); err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	p.identity.Topology = state.Topology
	return writeIdentity(p.config.DataDirectory, p.identity)
}

// awaitState returns the topology of a cluster that it finds, or else that of a new one.
func (n *unformedNode) awaitState(ctx context.Context) (topology.State, error) {
	if state, isComplete := n.buildState(); isComplete && n.config.isSandbox {
		n.hasJoined = true
		return state, nil
	}
	hasInitMark, hasCoreFiles, startTime := n.hasInitMark(), n.hasCoreFiles(), monotonic.GetTime()
	if hasCoreFiles {
		n.logger.Warn("the identity file is older than the node's other files, so the node forms no cluster and waits for its own")
	}
	ticker := time.NewTicker(rendezvousInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return topology.State{}, ctx.Err()
		case state := <-n.foundStates:
			n.logger.Warn("the data directory is from before the cluster formed; the node takes that cluster's topology", "formation", state.GetFormationID())
			return state, nil
		case <-ticker.C:
			go n.searchCluster(ctx, n.listSearchAddresses())
		case <-n.joinArrivals:
		}
		if _, isComplete := n.buildState(); !isComplete || hasCoreFiles {
			continue
		}
		if !hasInitMark && (monotonic.GetTime()-startTime < formationDelay || !n.searchAllAddresses(ctx)) {
			continue
		}
		if state, isComplete := n.buildState(); isComplete && ctx.Err() == nil {
			n.logger.Info("forming the cluster", "formation", state.GetFormationID(), "node_count", len(state.Nodes))
			n.hasJoined = true
			return state, nil
		}
	}
}

func (n *unformedNode) buildState() (_ topology.State, isComplete bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.formation.BuildState()
}

// listSearchAddresses returns the node's own seeds, those that were given to Init, and those of the nodes that wait to join.
func (n *unformedNode) listSearchAddresses() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	addresses := n.listContacts(topology.State{Topology: n.identity.Topology})
	for _, seed := range n.formation.ListSeeds() {
		if len(addresses) < maxSearchCount && seed != n.location.ClientAddress && !slices.Contains(addresses, seed) {
			addresses = append(addresses, seed)
		}
	}
	return addresses
}

// searchAllAddresses reports whether no formed cluster answers at any address, those of joins that arrive meanwhile included.
func (n *unformedNode) searchAllAddresses(ctx context.Context) (isAbsent bool) {
	addresses := n.listSearchAddresses()
	n.searchCluster(ctx, addresses)
	return !n.hasFoundCluster.Load() && slices.Equal(addresses, n.listSearchAddresses())
}

// searchCluster asks the nodes at the client addresses for their topology.
func (n *unformedNode) searchCluster(ctx context.Context, addresses []string) {
	n.lookup.fetchChanges(ctx, addresses, &meridianv1.PeerAddresses{}, func(response *meridianv1.PeerAddresses) {
		if response.TopologyChanges.GetSettings() != nil {
			n.hasFoundCluster.Store(true)
		}
	}, func(changes *meridianv1.Topology) {
		if changes.GetSettings() == nil {
			return
		}
		select {
		case n.foundStates <- topology.State{Topology: changes}:
		default:
		}
	})
}

// acceptPeers asks each node that dials the peer port for its topology. Only a node of a formed cluster does so, and this node
// may know no address of that.
func (n *unformedNode) acceptPeers(ctx context.Context, listener net.Listener, config *tls.Config) {
	slots := make(chan struct{}, maxSearchCount)
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(minJoinRetryDelay)
			continue
		}
		slots <- struct{}{}
		go func() {
			defer func() { <-slots }()
			if address := readClientAddress(socket, config); address != "" {
				n.searchCluster(ctx, []string{address})
			}
		}()
	}
}

// readClientAddress returns the client address of the node at the other end of socket, or "". It closes socket.
func readClientAddress(socket net.Conn, config *tls.Config) string {
	defer socket.Close()
	secured := tls.Server(socket, config)
	if socket.SetDeadline(time.Now().Add(rendezvousTimeout)) != nil {
		return ""
	}
	if _, err := transport.ReadPreamble(socket); err != nil || secured.Handshake() != nil {
		return ""
	}
	return auth.GetPeerClientAddress(secured.ConnectionState())
}

// identifyPeer is that of transport.Options. A node of another formation has its own history, and may have any node's ID.
func (p *process) identifyPeer(state tls.ConnectionState) (platform.NodeID, error) {
	node, err := p.authority.IdentifyPeer(state)
	// A first node that has not formed its cluster is about to find this one.
	if formationID := wire.GetFormationID(state); errors.Is(err, wire.ErrOtherFormation) && formationID != "" {
		if _, isKnown := p.refusedFormations.LoadOrStore(formationID, true); !isKnown {
			p.logger.Error("refused a node of a second cluster, which a copy of the data directory of `meridian init` has formed",
				"address", auth.GetPeerClientAddress(state), "error", err)
		}
	}
	if err != nil {
		return node, err
	}
	return node, p.histories.checkPeer(node, state)
}
