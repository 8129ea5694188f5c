package node

import (
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// growthTime is how long after a join the placement has to spread the load.
const growthTime = 2 * time.Minute

// growthTracker tells a node that is saturated while its cluster grows from one that is slow. Beside idle new nodes, all saturated
// ones are slower than their peers. If their leaders and clients left, the new nodes would saturate and count as slow in turn.
// At other times a saturated node can count as slow, since its processors may be. It is safe for concurrent use.
type growthTracker struct {
	mutex       sync.Mutex
	nodeCount   int
	endTime     time.Duration
	isSaturated bool
}

// recordNodeCount takes the number of nodes in each topology. hasReplicas is false for a node that has just joined.
func (g *growthTracker) recordNodeCount(nodeCount int, hasReplicas bool, now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if nodeCount > g.nodeCount && (g.nodeCount > 0 || !hasReplicas) {
		g.endTime = now + growthTime
	}
	g.nodeCount = nodeCount
}

func (g *growthTracker) recordUsage(usage *meridianv1.NodeUsage) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isSaturated = isBusy(usage)
}

func (g *growthTracker) isSaturatedDuringGrowth(now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isSaturated && now < g.endTime
}
