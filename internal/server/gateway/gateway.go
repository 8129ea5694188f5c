// Package gateway serves the public API on one TLS port: the framed protocol, gRPC and HTTP/JSON. It
// authenticates callers, enforces roles, limits and budgets, compiles requests and hands them to the router.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/base/handshakes"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/quota"
)

// The ALPN names beside those of the framed protocol.
const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"
)

// Queries answers the requests that are not commands. Its methods may block.
type Queries interface {
	// AppendResponse appends the encoded Response to a ListOrders, GetItem, ListHistory, GetTransaction or GetProvenance.
	AppendResponse(ctx context.Context, buffer []byte, request *meridianv1.Request, timeout time.Duration) []byte
	// Feed passes batches to send until the feed ends, ctx ends or send fails.
	Feed(ctx context.Context, request *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error
}

// Options configures a Gateway.
type Options struct {
	Cluster routing.Submitter
	Runtime platform.Runtime
	Queries Queries
	// GetSlotMap returns the latest slot map. The default is one with a single shard.
	GetSlotMap func() *command.SlotMap
	// GetTimeBounds, if set, returns the bounds of the cluster's time, from which mints under a quota get their deadlines.
	GetTimeBounds func() (earliestTime, latestTime int64)
	// Notifications, if set, serves the subscriptions. The gateway closes it.
	Notifications *notification.Hub
	// GetRoutes, if set, returns the encoded Response to a GetRoutes. It must not block.
	GetRoutes func(knownDigest uint64) []byte
	// Adviser, if set, answers FollowCluster.
	Adviser  Adviser
	Verifier *auth.Verifier
	TLS      *tls.Config
	// IsReady, if set, is false while the node cannot reach the cluster. Health checks then fail and new
	// streams are refused, so that callers choose another node.
	IsReady func() bool
	// VerifyReplicas, if set, returns an error until the node's replicas vote and have caught up. Health checks fail with it.
	VerifyReplicas func() error
	// GetPeerSilence, if set, returns how long ago any other node was heard. It reveals much sooner than
	// IsReady that the node is cut off, and is used where a false alarm is harmless.
	GetPeerSilence func() time.Duration
	// IsCatchingUp, if set, is true while the node applies the entries that it missed. It then answers no pings.
	IsCatchingUp func() bool
	Logger       *slog.Logger
	// Tracer may be nil. Its clock is Runtime.MonotonicTime.
	Tracer *tracing.Tracer
	// Budgets bounds the memory of requests and responses. The zero value means admission.DefaultBudgets.
	Budgets admission.Budgets
	// FeedMemoryBytes bounds the large transactions that feeds hold. The default is 1 GiB.
	FeedMemoryBytes int
	// ProcessorCount scales the minimum of the limit on requests in flight, and the least failover timeout. The default is GOMAXPROCS.
	ProcessorCount int
	// RecoveryTime is that of admission.Options.
	RecoveryTime time.Duration
	// GetNodeCount returns the number of nodes that share the cluster's clients. The default is 1.
	GetNodeCount func() int
	// GetBatchLimit returns the batches a second at which the node is busy. Only tests set it.
	GetBatchLimit func() float64
	// MinLinger is the least time that a response waits for the rest of its batch. Only tests set it.
	MinLinger time.Duration
	// TokenTimeout is how long a connection may stay without a valid token. Only tests set it.
	TokenTimeout time.Duration
	// NewEventLoop replaces eventloop.New. Only tests set it.
	NewEventLoop func(pollInterval time.Duration, afterReads func()) (*eventloop.Loop, error)
}

// Gateway is a node's client port. Register services and handlers before Serve.
type Gateway struct {
	messageRate messageRate
	options     Options
	// lifetime ends the calls and streams, and socketLifetime then ends their connections.
	lifetime, socketLifetime context.Context
	cancel                   context.CancelCauseFunc
	closeSockets             context.CancelFunc
	// reportingCount is the number of streams that tell their callers why they end.
	reportingCount atomic.Int64
	lastExchangeID atomic.Uint64

	tokenlessConnections  handshakes.Limiter
	sharedPublicCallCount atomic.Int64
	routingPermits        routingPermits

	grpcServer *grpc.Server
	// methodRoles holds the role that each gRPC method requires, by full method name.
	methodRoles map[string]meridianv1.Role
	httpRoutes  *http.ServeMux

	loops   []*eventLoop
	queries queryPool

	admission *admission.Controller
	releaser  releaser
	classes   reservationClasses
	quotas    *quota.Table
	unsent    unsentTable
	stop      stopSequence
	counters  counters
}

// New returns a gateway that serves the Ledger service, health checks and reflection.
func New(options Options) *Gateway {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.TokenTimeout = cmp.Or(options.TokenTimeout, handshakeTimeout)
	options.FeedMemoryBytes = cmp.Or(options.FeedMemoryBytes, defaultFeedMemoryBytes)
	options.ProcessorCount = cmp.Or(options.ProcessorCount, runtime.GOMAXPROCS(0))
	options.TLS = configureProtocols(options.TLS)
	if options.GetSlotMap == nil {
		options.GetSlotMap = func() *command.SlotMap { return command.NewSlotMap(1) }
	}
	if options.GetNodeCount == nil {
		options.GetNodeCount = func() int { return 1 }
	}
	if options.NewEventLoop == nil {
		options.NewEventLoop = eventloop.New
	}
	if options.GetBatchLimit == nil {
		options.GetBatchLimit = func() float64 { return computeBatchLimit(options.GetNodeCount()) }
	}
	g := &Gateway{options: options, methodRoles: map[string]meridianv1.Role{}, httpRoutes: http.NewServeMux()}
	// The shards tell the exchanges of all nodes apart by the lowest bits of their IDs.
	g.lastExchangeID.Store(uint64(rand.Uint32()))
	g.lifetime, g.cancel = context.WithCancelCause(context.Background())
	g.socketLifetime, g.closeSockets = context.WithCancel(context.Background())
	g.tokenlessConnections = handshakes.Limiter{
		MinAge: minTokenlessConnectionAge, MinSilence: minClientHelloWait, MaxActiveCount: maxActiveTokenlessCount, GetMaxCount: computeTokenlessConnectionLimit,
	}
	g.admission = admission.NewController(admission.Options{
		GetTime: options.Runtime.MonotonicTime, ProcessorCount: options.ProcessorCount,
		Budgets: options.Budgets, Seed: rand.Uint64(), RecoveryTime: options.RecoveryTime,
	})
	g.classes = newReservationClasses(&options)
	g.unsent = unsentTable{gateway: g, messages: map[*unsentMessage]time.Duration{}, streams: map[*exchange]struct{}{}}
	g.quotas = quota.NewTable(options.Runtime, options.Cluster)
	context.AfterFunc(g.lifetime, g.quotas.Close)
	g.releaser.wakeup = make(chan struct{}, 1)
	go g.runReleaser()
	g.messageRate.getLimit = options.GetBatchLimit
	g.initializeGRPC()
	g.initializeHTTP()
	growDescriptorTable()
	g.startEventLoops()
	context.AfterFunc(g.lifetime, g.queries.close)
	if options.Notifications != nil {
		context.AfterFunc(g.lifetime, options.Notifications.Close)
	}
	return g
}

func (g *Gateway) isReady() bool { return g.options.IsReady == nil || g.options.IsReady() }

// Close closes the listener and every connection. Calls in flight get no response, so a node first calls
// SendClientsAway and FinishCalls. Framed connections and JSON feeds
// have closeWriteTimeout to send the reason.
func (g *Gateway) Close() {
	g.cancel(errStopping)
	for deadline := time.Now().Add(closeWriteTimeout); g.reportingCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	g.closeSockets()
	g.grpcServer.Stop()
}
