package node

import (
	"cmp"
	"slices"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/steering"
)

// gatewayCache lists the nodes that clients can use. It is safe for concurrent use.
type gatewayCache struct {
	core   *Core
	latest atomic.Pointer[gatewayList]
}

type gatewayList struct {
	topologyVersion uint64
	slowNodes       []platform.NodeID
	gateways        []steering.Gateway
}

func (c *gatewayCache) listGateways() []steering.Gateway {
	state, slowNodes, list := c.core.Agent().State(), c.core.Health().ListSlowNodes(), c.latest.Load()
	if list == nil || list.topologyVersion != state.Version || !slices.Equal(list.slowNodes, slowNodes) {
		list = &gatewayList{topologyVersion: state.Version, slowNodes: slowNodes, gateways: describeGateways(state, slowNodes)}
		c.latest.Store(list)
	}
	return list.gateways
}

func describeGateways(state topology.State, slowNodes []platform.NodeID) (gateways []steering.Gateway) {
	leaderSites := state.Policy.GetLeaderSites()
	for _, record := range state.Nodes {
		location := record.GetLocation()
		if record.State == meridianv1.NodeState_NODE_STATE_REMOVED || location.GetClientAddress() == "" {
			continue
		}
		distance := slices.Index(leaderSites, location.Site)
		if distance < 0 {
			distance = len(leaderSites)
		}
		gateways = append(gateways, steering.Gateway{
			Address: location.ClientAddress, FailureDomain: cmp.Or(location.Site, location.Rack), Distance: distance,
			IsAvoided: record.State != meridianv1.NodeState_NODE_STATE_ACTIVE || record.SilenceMs > 0 || slices.Contains(slowNodes, platform.NodeID(record.Id)),
		})
	}
	return gateways
}
