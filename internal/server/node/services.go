package node

import (
	"crypto/tls"
	"net/http"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/audit"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/console"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/steering"
)

// openGateway creates the gateway and registers every service of the client port with its role.
func (p *process) openGateway(config *tls.Config) {
	cluster := gatedCluster{p.core.Router(), p.core.Agent()}
	queries := query.NewService(cluster, p.runtime)
	queries.SetClusterIDs(p.core.Agent().State().Settings)
	hub := notification.NewHub(cluster, p.runtime)
	p.gateway = gateway.New(gateway.Options{
		GetSlotMap: cluster.GetSlotMap, Tracer: p.tracer, RecoveryTime: admission.NodeRecoveryTime, GetTimeBounds: p.core.Clock().GetTimeBounds,
		Adviser: steering.NewAdviser(p.location.ClientAddress, (&gatewayCache{core: p.core}).listGateways),
		Cluster: cluster, Runtime: p.runtime, Queries: queries, Notifications: hub, FeedMemoryBytes: newMemoryBudget(p.config.MemoryLimitBytes).feedBytes,
		Verifier: p.verifier, TLS: config, IsReady: p.isReady, VerifyReplicas: p.verifyReplicas, GetPeerSilence: p.getPeerSilence, Logger: p.logger,
		IsCatchingUp: p.core.Agent().IsCatchingUp, GetRoutes: (&routeCache{core: p.core, address: p.location.ClientAddress}).getResponse,
		GetNodeCount: func() int { return len(p.core.Agent().State().Nodes) },
	})
	admin := &adminService{
		queries: queries, agent: p.core.Agent(), authority: p.authority, clock: p.core.Clock(),
		awaitTime: p.awaitTime, addresses: p.addresses, histories: p.histories,
	}
	operators := p.gateway.Registrar(meridianv1.Role_ROLE_OPERATOR)
	meridianv1.RegisterClusterServer(p.gateway.Registrar(meridianv1.Role_ROLE_READER), admin)
	meridianv1.RegisterMembershipServer(p.gateway.Registrar(meridianv1.Role_ROLE_JOIN), admin)
	meridianv1.RegisterAuditorServer(p.gateway.Registrar(meridianv1.Role_ROLE_READER), audit.NewServer(queries))
	meridianv1.RegisterAdminServer(operators, admin)
	if p.config.isSandbox {
		meridianv1.RegisterSandboxServer(operators, &sandboxService{system: p.runtime, clock: p.core.Clock()})
	}
	meridianv1.RegisterBackupsServer(operators, newGatedBackups(p.core))
	meridianv1.RegisterCredentialsServer(operators, auth.NewService(p.verifier, admin))
	metrics := &metricsCollector{scrubber: &p.scrubber, archiver: p.archiver, nodeID: platform.NodeID(p.identity.Node), core: p.core, gateway: p.gateway, hub: hub, tracer: p.tracer}
	p.served.Store(metrics)
	p.gateway.Handle("GET /metrics", meridianv1.Role_ROLE_READER, metrics.newHandler())
	p.gateway.Handle("GET "+tracing.Path, meridianv1.Role_ROLE_OPERATOR, p.tracer)
	// The console's files hold no data. Its pages call the API with the viewer's own token.
	p.gateway.Handle("GET "+console.Path, gateway.RolePublic, console.NewHandler(func() console.NodeInfo {
		return console.NodeInfo{
			ClusterID: p.authority.ClusterID(), NodeID: p.identity.Node, IsReady: p.isReady(), TimeMs: p.core.Clock().WallTime() / 1e6,
		}
	}))
	codes := console.NewSignInCodes()
	p.gateway.Handle("POST "+console.CreateCodePath, meridianv1.Role_ROLE_READER, http.HandlerFunc(codes.HandleCreate))
	p.gateway.Handle("POST "+console.RedeemCodePath, gateway.RolePublic, http.HandlerFunc(codes.HandleRedeem))
}

// isReady is false until the node has caught up with the topology, while it is isolated or hears from no other node, and once it has been removed.
func (p *process) isReady() bool {
	return p.core.Agent().GetFreshness() == topology.FreshnessCurrent && (p.config.isSandbox || p.transport.IsConnected()) && !p.core.IsIsolated() &&
		p.core.Agent().State().FindNode(p.identity.Node).GetState() != meridianv1.NodeState_NODE_STATE_REMOVED
}

func (p *process) getPeerSilence() time.Duration {
	if p.config.isSandbox {
		return 0
	}
	return p.transport.GetSilence()
}
