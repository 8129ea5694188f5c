package admission

import (
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// Pool is a kind of memory with a budget of its own. No pool borrows from another, so other work leaves the memory of session renewals.
type Pool uint8

// The pools. The first four hold the requests in flight of each routing.Class.
const (
	PoolSession     = Pool(routing.ClassSession)
	PoolInteractive = Pool(routing.ClassInteractive)
	PoolCheckout    = Pool(routing.ClassCheckout)
	PoolBulk        = Pool(routing.ClassBulk)
	// PoolResponses holds the expected responses of requests in flight, and the responses that callers have not read.
	PoolResponses = Pool(routing.ClassCount)
	// PoolQueued and PoolDeferred hold the queue's ordinary and deferred requests.
	PoolQueued   = PoolResponses + 1
	PoolDeferred = PoolQueued + 1
	// PoolInput holds the large messages that are being received or decoded.
	PoolInput = PoolDeferred + 1
	PoolCount = PoolInput + 1
)

// Budgets is the size of each pool, in bytes.
type Budgets [PoolCount]int64

// DefaultBudgets are the budgets that docs/limits.md lists.
var DefaultBudgets = Budgets{
	PoolSession: 32 << 20, PoolInteractive: 128 << 20, PoolCheckout: 32 << 20, PoolBulk: 128 << 20,
	PoolResponses: 64 << 20, PoolQueued: 96 << 20, PoolDeferred: 96 << 20, PoolInput: 128 << 20,
}

// usage is what a node, a credential or a connection holds of each pool. It fills one cache line.
type usage [PoolCount]atomic.Int64

// credential is the state that the connections of one credential share.
type credential struct {
	usage          usage
	responseRatios [responseKindCount]responseRatio
	// ageShareBytes is the cost of the requests in flight that were old when they started.
	ageShareBytes atomic.Int64
	waits         waitStats
}

// ResponseKind says what fills a large response. The sizes of each kind are estimated separately.
type ResponseKind uint8

// The kinds.
const (
	ResponseItems ResponseKind = iota
	ResponseOrders
	ResponseRecords
	ResponsePrices
	responseKindCount
)

// responseRatio is the moving average of a response's size over Request.MaxResponseBytes, in units of
// 1/responseRatioScale, or 0 before the first response.
type responseRatio struct{ atomic.Int64 }

const (
	responseRatioScale = 1 << 20
	// responseRatioDivisor is the inverse of the latest response's weight in responseRatio.
	responseRatioDivisor = 8
)

// estimateResponse returns the bytes to reserve for a response. Most are far smaller than their request allows.
func (r *responseRatio) estimateResponse(maxResponseBytes int32) int32 {
	if maxResponseBytes == 0 {
		return 0
	}
	if ratio := r.Load(); ratio != 0 {
		return int32(int64(maxResponseBytes) * ratio / responseRatioScale)
	}
	return maxResponseBytes
}

// observeResponse may lose the update of a concurrent call.
func (r *responseRatio) observeResponse(responseBytes int, maxResponseBytes int32) {
	ratio := min(int64(responseBytes)*responseRatioScale/int64(maxResponseBytes)+1, responseRatioScale)
	if previous := r.Load(); previous != 0 {
		ratio = previous + (ratio-previous)/responseRatioDivisor
	}
	r.Store(ratio)
}

// hasMemory reports whether the connection may take sizeBytes more of pool, beyond unpublishedBytes that the counters lack.
//
// The bytes of a credential count twice, and those of a connection three times. So one credential gets at most half of a
// budget and one connection a third, and whoever holds less than the others always finds memory. sizeBytes counts
// twice for the same reason, but never keeps a request out of an empty pool.
func (c *Connection) hasMemory(pool Pool, unpublishedBytes, sizeBytes int64) bool {
	budgetBytes, nodeBytes := c.controller.options.Budgets[pool], c.controller.usage[pool].Load()
	connectionBytes := c.usage[pool].Load()
	if pool == PoolResponses {
		if c.group != nil {
			connectionBytes = c.group.usedBytes.Load()
		}
		// The excess of other credentials is left out. Their unread streams are ended.
		nodeBytes -= c.controller.excessResponseBytes.Load() - c.controller.computeResponseExcess(c.credential.usage[pool].Load())
	}
	freeBytes := budgetBytes - nodeBytes - 3*unpublishedBytes - min(2*sizeBytes, budgetBytes/2)
	return freeBytes > 2*nodeBytes || freeBytes > c.credential.usage[pool].Load()+connectionBytes
}

// addUsage charges the node, the credential and the connection.
func (c *Connection) addUsage(pool Pool, changeBytes int64) {
	if changeBytes != 0 {
		c.controller.usage[pool].Add(changeBytes)
		credentialBytes := c.credential.usage[pool].Add(changeBytes)
		c.usage[pool].Add(changeBytes)
		if pool != PoolResponses {
			return
		}
		if c.group != nil {
			c.group.usedBytes.Add(changeBytes)
		}
		if excessBytes := c.controller.computeResponseExcess(credentialBytes) - c.controller.computeResponseExcess(credentialBytes-changeBytes); excessBytes != 0 {
			c.controller.excessResponseBytes.Add(excessBytes)
		}
	}
}

// computeResponseExcess returns the part of a credential's use of PoolResponses that is above its share. Small responses
// are never refused, so many unread streams can exceed it.
func (c *Controller) computeResponseExcess(credentialBytes int64) int64 {
	return max(0, credentialBytes-c.options.Budgets[PoolResponses]/2)
}

// GetUnreadLimit returns the use of PoolResponses from which the largest read may find no memory.
func (c *Controller) GetUnreadLimit() int64 { return c.options.Budgets[PoolResponses] / 4 }

// TakeResponseShortage reports whether a request has found no memory in PoolResponses since the last call.
func (c *Controller) TakeResponseShortage() bool { return c.hasResponseShortage.Swap(false) }

const keyIndexBits = 14

// keyUsage is a count-min sketch of the cost in flight for each key. Two keys share both counters once in 2^28 pairs.
type keyUsage [2][1 << keyIndexBits]atomic.Int32

// hashKey returns 0 for no key, and otherwise a value of at least firstKeyLane.
func (c *Controller) hashKey(key uint64) uint32 {
	const multiplier = 0x9E3779B97F4A7C15
	if key == 0 {
		return 0
	}
	hash := (key ^ c.options.Seed) * multiplier
	return uint32((hash^hash>>32)*multiplier>>32) | firstKeyLane
}

func (k *keyUsage) getCounters(hash uint32) (first, second *atomic.Int32) {
	const mask = 1<<keyIndexBits - 1
	return &k[0][hash&mask], &k[1][hash>>keyIndexBits&mask]
}

func (k *keyUsage) getCost(hash uint32) int64 {
	if hash == 0 {
		return 0
	}
	first, second := k.getCounters(hash)
	return int64(min(first.Load(), second.Load()))
}

func (k *keyUsage) addCost(hash uint32, costBytes int32) {
	if hash != 0 {
		first, second := k.getCounters(hash)
		first.Add(costBytes)
		second.Add(costBytes)
	}
}
