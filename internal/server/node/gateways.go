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
	leadingSite     string
	gateways        []steering.Gateway
}

func (c *gatewayCache) listGateways() []steering.Gateway {
	state, slowNodes, list := c.core.Agent().State(), c.core.Health().ListSlowNodes(), c.latest.Load()
	leadingSite := c.findLeadingSite(state)
	if list == nil || list.topologyVersion != state.Version || !slices.Equal(list.slowNodes, slowNodes) || list.leadingSite != leadingSite {
		list = &gatewayList{state.Version, slowNodes, leadingSite, describeGateways(state, slowNodes, leadingSite)}
		c.latest.Store(list)
	}
	return list.gateways
}

// findLeadingSite returns the one of the policy's leader sites that has the most leaders, or "". After the loss of a site, the
// router knows that seconds before the topology records a silence.
func (c *gatewayCache) findLeadingSite(state topology.State) string {
	sites, router := state.Policy.GetLeaderSites(), c.core.Router()
	if len(sites) == 0 {
		return ""
	}
	leaderCounts := make([]int, len(sites))
	for _, shardRange := range router.GetSlotMap().Ranges {
		if index := slices.Index(sites, state.FindNode(uint32(router.GetLeader(shardRange.Shard))).GetLocation().GetSite()); index >= 0 {
			leaderCounts[index]++
		}
	}
	return sites[slices.Index(leaderCounts, slices.Max(leaderCounts))]
}

func describeGateways(state topology.State, slowNodes []platform.NodeID, leadingSite string) (gateways []steering.Gateway) {
	leaderSites := state.Policy.GetLeaderSites()
	if leadingSite != "" {
		leaderSites = append([]string{leadingSite}, leaderSites...)
	}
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
