package node

import (
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/health"
)

// Health returns the node's table of slow nodes.
func (c *Core) Health() *health.Table { return c.health }

// healthSource is the health.Source of a Core.
type healthSource struct{ core *Core }

func (s healthSource) GetSyncTime() time.Duration { return s.core.host.Status().SyncLatency }

func (s healthSource) IsCatchingUp() bool { return s.core.agent.IsCatchingUp() }

func (s healthSource) ListApplyQueues() (queues []platform.Queue) {
	s.core.mutex.Lock()
	defer s.core.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.core.machines)) {
		queues = append(queues, s.core.machines[id].group.ApplyQueue())
	}
	return queues
}
