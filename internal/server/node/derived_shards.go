package node

import (
	"slices"
	"sync"

	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// maxDerivedShardCount bounds the memory of the shards that this node derives and then does not host.
const maxDerivedShardCount = 8

// derivedShards holds the results of the last splits and merges until they are opened. It is safe for concurrent use.
type derivedShards struct {
	mutex    sync.Mutex
	children []shardserver.Child
}

func (d *derivedShards) addChild(child shardserver.Child) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.children = append(d.children, child)
	d.children = slices.Delete(d.children, 0, max(0, len(d.children)-maxDerivedShardCount))
}

// takeChild returns shardserver.Child.RecentRequests, and whether the node has just derived the shard id.
func (d *derivedShards) takeChild(id command.ShardID) (requests *history.RecentRequests, isDerived bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.children = slices.DeleteFunc(d.children, func(child shardserver.Child) bool {
		if child.Child == id {
			requests, isDerived = child.RecentRequests, true
		}
		return child.Child == id
	})
	return requests, isDerived
}
