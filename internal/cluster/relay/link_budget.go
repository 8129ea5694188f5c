package relay

import "github.com/dovetailforge/meridian/internal/base/platform"

// Every path but the best may need a new connection. When the whole cluster is slow, all paths time out, and the handshakes
// of a thousand nodes with each other would keep it slow for good. A node therefore has a budget for such links: maxSpareLinkCount
// at once, and one more in each spareLinkTickCount. See journal/design/connection-storm.md.
const (
	maxSpareLinkCount  = 16
	spareLinkTickCount = 25
	// A link that was admitted or heard within openLinkTickCount still has its connection.
	openLinkTickCount = 3000
)

// admitLink reports whether the link to node is open, or the budget allows it to be opened now.
func (n *Network) admitLink(node platform.NodeID, tick int64) bool {
	if found, exists := n.links.Load(node); exists && tick < found.(*link).openEndTick.Load() {
		return true
	}
	n.mutex.Lock()
	repaidTick := max(n.budgetRepaidTick, tick) + spareLinkTickCount
	isAdmitted := repaidTick <= tick+maxSpareLinkCount*spareLinkTickCount
	if isAdmitted {
		n.budgetRepaidTick = repaidTick
	}
	n.mutex.Unlock()
	if isAdmitted {
		n.getLink(node).markOpen(tick)
	}
	return isAdmitted
}

func (l *link) markOpen(tick int64) { l.openEndTick.Store(tick + openLinkTickCount) }
