package node

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// routeCacheLifetime bounds the work of answering GetRoutes, which every client sends.
const routeCacheLifetime = 100 * time.Millisecond

// routeCache answers GetRoutes from the router's knowledge. It is safe for concurrent use.
type routeCache struct {
	core *Core
	// address is this node's client address.
	address string

	mutex     sync.Mutex
	buildTime time.Duration
	digest    uint64
	// changed and unchanged are the encoded responses with and without the lists. They are never modified.
	changed, unchanged []byte
}

func (c *routeCache) getResponse(knownDigest uint64) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.changed == nil || monotonic.GetTime()-c.buildTime >= routeCacheLifetime {
		c.buildResponses()
	}
	if knownDigest == c.digest {
		return c.unchanged
	}
	return c.changed
}

func (c *routeCache) buildResponses() {
	router, state := c.core.Router(), c.core.Agent().State()
	routes, indexes := &meridianv1.Routes{}, map[platform.NodeID]uint32{}
	for _, shardRange := range router.GetSlotMap().Ranges {
		leader := router.GetLeader(shardRange.Shard)
		if address := state.FindNode(uint32(leader)).GetLocation().GetClientAddress(); address != "" && indexes[leader] == 0 {
			routes.Addresses = append(routes.Addresses, address)
			indexes[leader] = uint32(len(routes.Addresses))
		}
		routes.LastSlots = append(routes.LastSlots, uint32(shardRange.Slots.Last))
		routes.LeaderIndexes = append(routes.LeaderIndexes, indexes[leader])
	}
	c.buildTime, c.digest = monotonic.GetTime(), xxh3.Hash(codec.AppendProto(nil, routes))
	header := &meridianv1.Routes{Digest: c.digest, OwnAddress: c.address, RoundTripUs: uint32(c.core.clock.GetRoundTrip().Microseconds())}
	c.unchanged = codec.AppendProto(nil, &meridianv1.Response{Routes: header})
	header.Addresses, header.LastSlots, header.LeaderIndexes = routes.Addresses, routes.LastSlots, routes.LeaderIndexes
	c.changed = codec.AppendProto(nil, &meridianv1.Response{Routes: header})
}
