package detour

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// watchInterval is the time between the probes of an idle link that is watched. A cut shows after three.
const watchInterval = idleTimeout / 5

// WatchLinks replaces the nodes whose links are measured even while idle. Two followers of a group exchange nothing
// until their leader fails, and by then it is too late to report that they cannot.
func (n *Network) WatchLinks(nodes []platform.NodeID) {
	watched := make([]*peer, len(nodes))
	for index, node := range nodes {
		watched[index] = n.getPeer(node)
	}
	n.queue.Post(func() {
		if n.watchedPeers == nil {
			n.queue.PostAfter(watchInterval, n.probeWatchedLinks)
		}
		n.watchedPeers = watched
	})
}

func (n *Network) probeWatchedLinks() {
	now := n.getTime()
	for _, p := range n.watchedPeers {
		if p.probeIfIdle(now); p.getRelay() != 0 {
			n.probeRelays(p, now)
		}
	}
	n.queue.PostAfter(watchInterval, n.probeWatchedLinks)
}

func (p *peer) probeIfIdle(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now-p.useTime < watchInterval/2 {
		return
	}
	if p.useTime = now; !p.isMonitored {
		p.sendStamp(platform.ServiceDetour, kindDirectProbe, now)
		p.awaitEcho(now)
	}
}
