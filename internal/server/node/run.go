package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/base/durable"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/lineage"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/cluster/transport"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
	"github.com/dovetailforge/meridian/internal/storage/diskio/diskwait"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/scrub"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

const (
	lockFileName = "lock"
	// maintenanceCoreFraction is the share of the cores for merges and compactions that have no backlog.
	maintenanceCoreFraction = 1.0 / 32
	// checkpointCoreFraction is the share of the cores for checkpoints for which nothing waits.
	checkpointCoreFraction   = 1.0 / 20
	profileReadHeaderTimeout = 10 * time.Second
)

// process is a running node.
type process struct {
	config         Config
	logger         *slog.Logger
	identity       *meridianv1.NodeIdentity
	location       *meridianv1.NodeLocation
	authority      *auth.Authority
	authorityStore authorityStore
	verifier       *auth.Verifier
	runtime        *platform.System
	cpuMeter       cpuMeter
	tracer         *tracing.Tracer
	transport      *transport.Transport
	lineages       *lineage.Registry
	addresses      *addressBook
	histories      *historyComparer
	addressChecker addressChecker
	// positions is nil on a system without shared memory.
	positions *replica.SharedPositionStore
	// cached is the topology that the node's files held at the start.
	cached topology.State
	// incarnation is that of topology.Options.
	incarnation uint64
	// hasJoined is set if this process has joined or formed the cluster, so that no other can have run as its node.
	hasJoined bool
	// refusedFormations holds the IDs that identifyPeer has logged.
	refusedFormations sync.Map
	// startTime is the MonotonicTime of runtime at which the node began to exchange frames.
	startTime time.Duration
	core      *Core
	archiver  *archive.Archiver
	// openArchiver describes stopArchiver and detachArchiver.
	stopArchiver   func()
	detachArchiver func() bool
	gateway        *gateway.Gateway
	scrubber       scrub.Scrubber
	// files has the old history of a restore, until it is fetched.
	files *deferred.FS
	// served is set once core and gateway are.
	served atomic.Pointer[metricsCollector]
	// failures receives the error that stops the node.
	failures            chan error
	isStopping          atomic.Bool
	diskSpaceRetryCount atomic.Int64
	// replicaError is the latest result of topology.Agent.VerifyReplicas.
	replicaError atomic.Pointer[error]
}

// Run runs a node until ctx ends, and then closes it. If the node cannot continue, as after a failed
// fsync, Run returns the cause at once. The process must exit after any return. Run also configures Go's collector.
func Run(ctx context.Context, config Config) error {
	location, err := config.resolve()
	if err != nil {
		return err
	}
	if err := durable.CreateDirectory(config.DataDirectory); err != nil {
		return err
	}
	lock, err := acquireLock(ctx, func() (io.Closer, error) { return vfs.Default.Lock(filepath.Join(config.DataDirectory, lockFileName)) })
	if err != nil {
		return fmt.Errorf("lock data directory %s, which another node may be using: %w", config.DataDirectory, err)
	}
	defer lock.Close()
	p := &process{config: config, logger: config.Logger, location: location, incarnation: rand.Uint64() | 1, failures: make(chan error, 1)}
	if err := p.openArchiver(ctx); err != nil {
		return err
	}
	if err := p.loadIdentity(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	go p.archiver.AdvanceArchive(ctx, p.logger)
	if err := platform.RaiseTimerSlack(); err != nil {
		p.logger.Info("the timer slack stays at its default, which costs CPU", "cause", err)
	}
	if err := p.start(ctx); err != nil {
		if errors.Is(err, ctx.Err()) {
			return nil
		}
		return err
	}
	// A stopping node still serves, also from the archive, until its handover has finished.
	p.detachArchiver()
	go p.archiver.MeasureGrowth(ctx, p.measureHistorySizes)
	go p.scrubber.Run(ctx, config.Scrub, p.listChecks, p.logger)
	select {
	case err := <-p.failures:
		return err
	case <-ctx.Done():
		return p.stop()
	}
}

func (p *process) loadIdentity(ctx context.Context) (err error) {
	if p.identity, err = readIdentity(p.config.DataDirectory); err == nil && p.identity == nil {
		err = p.join(ctx)
	}
	if err != nil {
		return err
	}
	if p.identity.Topology.GetSettings().GetSandbox() != p.config.isSandbox {
		return errSandboxData
	}
	if err := p.loadAuthority(); err != nil {
		return err
	}
	p.logger, p.verifier = p.logger.With("node", p.identity.Node), auth.NewVerifier(p.authority)
	if p.needsFormation() {
		if err := p.formCluster(ctx); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(filepath.Join(p.config.DataDirectory, joinNonceFileName)); err != nil {
		return err
	}
	p.cached, _ = topology.ReadCache(vfs.Default, filepath.Join(p.config.DataDirectory, topologyCacheFileName), topology.State{Topology: p.identity.Topology}, p.logger)
	p.authority.FormationID = p.cached.GetFormationID()
	return p.config.keepDeclaredLocation(p.location, p.cached.FindNode(p.identity.Node).GetLocation())
}

func (p *process) join(ctx context.Context) error {
	seeds := p.listSeeds()
	token, err := p.config.ReadJoinToken()
	if err != nil {
		return err
	}
	if len(seeds) == 0 || token == "" {
		return fmt.Errorf("data directory %s is empty: give --join and --join-token to join a cluster, or create one with `meridian init`", p.config.DataDirectory)
	}
	if isLoopback(p.location.PeerAddress) && !slices.ContainsFunc(seeds, isLoopback) {
		return fmt.Errorf("the seed %s cannot reach this node at %s: give --listen an address that it can reach", seeds[0], p.location.PeerAddress)
	}
	// A node that cannot listen must not be registered. Until it serves, a refusal suits callers better than silence.
	clientListener, peerListener, err := p.listen()
	if err != nil {
		return err
	}
	if err := errors.Join(clientListener.Close(), peerListener.Close()); err != nil {
		return err
	}
	// These files may remain from an earlier node, even of another cluster.
	for _, name := range []string{topologyCacheFileName, lineagesFileName, supersededFileName} {
		if err := os.RemoveAll(filepath.Join(p.config.DataDirectory, name)); err != nil {
			return err
		}
	}
	if p.identity, err = p.joinCluster(ctx, seeds, token); err != nil {
		return err
	}
	p.hasJoined = true
	if err := p.markNewNode(); err != nil {
		return err
	}
	return writeIdentity(p.config.DataDirectory, p.identity)
}

func (p *process) listen() (clientListener, peerListener net.Listener, err error) {
	if clientListener, err = net.Listen("tcp", p.config.ListenAddress); err != nil {
		return nil, nil, fmt.Errorf("--listen: %w", err)
	}
	if peerListener, err = (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", p.config.PeerListenAddress); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("--peer-listen: %w", err), clientListener.Close())
	}
	return clientListener, peerListener, nil
}

// listCertificateHosts starts with the node's client address.
func (p *process) listCertificateHosts() []string {
	return slices.Concat([]string{p.location.ClientAddress, p.location.PeerAddress}, p.identity.Topology.GetSettings().GetClientAddresses(), p.config.CertificateHosts)
}

func (p *process) start(ctx context.Context) error {
	nodeID := platform.NodeID(p.identity.Node)
	p.authority.JoinDigest = topology.State{Topology: p.identity.Topology}.GetJoinDigest(p.identity.Node)
	p.histories = p.newHistoryComparer(ctx)
	certificate, err := p.authority.IssueNodeIdentity(nodeID, p.listCertificateHosts()...)
	if err != nil {
		return err
	}
	transportOptions := transport.Options{
		NodeID: nodeID, Address: p.location.PeerAddress, ResolveAddress: p.resolvePeerAddress, OnSuperseded: p.handleSupersession,
		GetDialTLS: func() *tls.Config { return certificate.NewPeerClientConfig(0) }, GetAcceptTLS: certificate.NewPeerServerConfig,
		CheckRoot: p.authority.CheckRoot, IdentifyPeer: p.identifyPeer, OnUntrustedPeer: p.histories.offerTopology, Logger: p.logger,
	}
	p.runtime = platform.NewSystem(p.fail)
	p.tracer = tracing.NewTracer(p.runtime.MonotonicTime)
	transportOptions.ClusterVersion, transportOptions.OnOutdated = p.runtime.ClusterVersion(), p.fail
	if err := p.verifyBinary(ctx, transportOptions); err != nil {
		return err
	}
	if err := p.openLineage(ctx, transportOptions); err != nil {
		return err
	}
	clientListener, peerListener, err := p.listen()
	if err != nil {
		return err
	}
	if err := p.serveProfiles(); err != nil {
		return err
	}
	transportOptions.Listener, transportOptions.Lineages = peerListener, p.lineages
	p.transport = transport.New(transportOptions)
	p.lineages.OnChange = p.transport.CloseSuperseded
	if err := p.openCore(); err != nil {
		return err
	}
	p.histories.agent.Store(p.core.Agent())
	p.authority.GetTime, p.verifier.GetTimeBounds, p.verifier.AwaitTime = p.core.getTime, p.core.getTimeBounds, p.awaitTime
	p.addresses = &addressBook{
		self: &meridianv1.PeerAddress{Node: p.identity.Node, Address: p.location.PeerAddress}, agent: p.core.Agent(),
		suggestAddress: p.transport.SuggestAddress, entries: map[uint32]addressEntry{},
	}
	p.startTime, p.verifier.AwaitRevocations = p.runtime.MonotonicTime(), p.awaitRevocations
	p.transport.FollowRounds(p.core.rounds)
	p.transport.Start()
	go p.findPeers(ctx)
	go p.awaitReplicas(ctx)
	p.startAddressChecks(ctx, transportOptions.GetDialTLS)
	p.openGateway(p.config.newGatewayTLS(certificate))
	go func() {
		if err := p.gateway.Serve(clientListener); err != nil {
			p.fail(err)
		}
	}()
	p.logger.Info("node started", "cluster", p.authority.ClusterID(), "address", p.location.ClientAddress,
		"peer_address", p.location.PeerAddress, "machine", p.location.Machine, "rack", p.location.Rack)
	return nil
}

func (p *process) openCore() (err error) {
	budget := newMemoryBudget(p.config.MemoryLimitBytes).withCeiling(p.config.MemoryCeilingBytes)
	budget.configureCollector()
	maintenance := pacing.NewBudget(p.runtime, float64(runtime.GOMAXPROCS(0))*maintenanceCoreFraction)
	historyOptions := history.Options{Maintenance: maintenance, Cache: history.NewCache(budget.historyCacheBytes), Archive: p.archiver.Archive, SegmentBytes: p.config.Archive.SegmentBytes}
	writeback := pacing.NewWritebackFS()
	deletions := pacing.NewDeletionFS(writeback)
	hostDirectory := filepath.Join(p.config.DataDirectory, hostDirectoryName)
	checked := &diskio.CheckedFS{
		FS: deletions, ReplicasDirectory: replica.GetReplicasPath(hostDirectory), ExportsDirectory: replica.GetExportsPath(hostDirectory), OnFailure: p.fail,
	}
	go deletions.ReleaseFiles(checked)
	files := p.startDeferredFS(checked)
	options := CoreOptions{
		NodeID: platform.NodeID(p.identity.Node), Location: p.location, Topology: topology.State{Topology: p.identity.Topology},
		Runtime: p.runtime, Network: p.transport, FS: files, Directory: p.config.DataDirectory, Logger: p.logger,
		MachineFS:      diskwait.NewFS(files, p.waitForDiskSpace),
		ResidentBytes:  budget.residentBytes,
		Shards:         shardserver.Options{Cache: store.NewCache(budget.storeCacheBytes), History: historyOptions, Revocations: p.verifier, Tracer: p.tracer},
		ReplicaTuning:  makeReplicaTuning(runtime.GOMAXPROCS(0)),
		RoundTuning:    round.Tuning{ProcessorCount: runtime.GOMAXPROCS(0), LoadedInterval: p.config.RoundInterval},
		TopologyTuning: topology.Tuning{DeadNodeTimeout: p.config.DeadNodeTimeout}, MeasureLoad: p.extendReport, GetStealFraction: p.cpuMeter.getStealFraction,
		OnTopologyChange: p.handleTopologyChanges, MeasureUsage: p.measureUsage, AcceptsClockSteps: p.config.AcceptsClockSteps, Release: p.config.Release,
		Incarnation: p.incarnation, Fence: p.lineages, WrapNetwork: p.lineages.GuardNetwork,
	}
	options.ReplicaTuning.ReadsLogAhead = true
	options.Shards.LeasedReserveBytes = budget.leasedReserveBytes
	options.Shards.BuildID = digest.ComputeBuildID()
	options.Shards.CheckpointBudget = pacing.NewBudget(p.runtime, float64(runtime.GOMAXPROCS(0))*checkpointCoreFraction)
	maintenance.IsBusy, options.Shards.CheckpointBudget.IsBusy = pacing.AreProcessorsBusy, pacing.AreProcessorsBusy
	maintenance.IsDiskSlow, options.Shards.CheckpointBudget.IsDiskSlow = writeback.IsDiskSlow, writeback.IsDiskSlow
	if p.config.isSandbox {
		options.TopologyTuning.TickInterval = sandboxTickInterval
	}
	if p.positions != nil {
		options.Positions = p.positions
	}
	p.core, err = OpenCore(options)
	return err
}

// resolvePeerAddress is not called before the transport starts.
func (p *process) resolvePeerAddress(node platform.NodeID) string {
	return p.core.Agent().State().FindNode(uint32(node)).GetLocation().GetPeerAddress()
}

func (p *process) serveProfiles() error {
	if p.config.ProfileAddress == "" {
		return nil
	}
	listener, err := net.Listen("tcp", p.config.ProfileAddress)
	if err != nil {
		return fmt.Errorf("--pprof-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go func() {
		p.fail((&http.Server{Handler: mux, ReadHeaderTimeout: profileReadHeaderTimeout}).Serve(listener))
	}()
	return nil
}

func (p *process) fail(err error) {
	select {
	case p.failures <- err:
	default:
	}
}

// stop closes the sockets before the replicas, so that the other nodes at once elect new leaders for any that remain.
func (p *process) stop() error {
	if !p.config.isSandbox {
		p.handOver()
	}
	p.isStopping.Store(true)
	p.stopArchiver()
	p.gateway.Close()
	p.transport.Close()
	p.lineages.SaveChanges()
	closed := make(chan struct{})
	p.core.Close(func() { close(closed) })
	select {
	case err := <-p.failures:
		if !errors.Is(err, errCloseBlocked) {
			return err
		}
		// The log may still store a position, so that file stays open until the exit.
		p.logger.Warn("node stopped; it replays its log at the next start", "cause", err)
		return nil
	case <-closed:
	}
	p.runtime.Stop()
	p.logger.Info("node stopped")
	if p.positions != nil {
		return p.positions.Close()
	}
	return nil
}
