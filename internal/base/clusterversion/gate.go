package clusterversion

import "sync/atomic"

// Gate holds the versions that a node knows of its cluster. Any package gets it from platform.Runtime.ClusterVersion,
// and a call costs one atomic load. The zero value is at Oldest, whose formats every node can read.
type Gate struct{ active, required atomic.Uint32 }

// Active returns the version whose formats the node may write. Every node of the cluster can read them, and has stored
// that it must. Other nodes may already write those of the next version.
func (g *Gate) Active() Version { return max(Oldest, Version(g.active.Load())) }

// Required returns the version that every node's binary must support. It exceeds Active while an upgrade is finalized.
func (g *Gate) Required() Version { return max(Oldest, Version(g.required.Load())) }

// Raise raises the versions to active and required, which must not exceed Latest. It never lowers one.
func (g *Gate) Raise(active, required Version) {
	raiseValue(&g.required, uint32(max(active, required)))
	raiseValue(&g.active, uint32(active))
}

func raiseValue(stored *atomic.Uint32, value uint32) {
	for current := stored.Load(); current < value && !stored.CompareAndSwap(current, value); {
		current = stored.Load()
	}
}
