package detour

import (
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// lossAssessmentInterval is the least time between two passes over the peers.
	lossAssessmentInterval = 50 * time.Millisecond
	// lossConfirmationCount consecutive assessments must agree, so that the peers have time to report losses of their own.
	lossConfirmationCount = 3
	// lossReportTimeout is how long a peer's lossReport counts, and lossyLinkReportTimeout one of a lossy link that is
	// monitored, which may deliver no further report for many seconds.
	lossReportTimeout      = 3 * time.Second
	lossyLinkReportTimeout = 15 * time.Second
	// lossyHoldTime is how long the node counts as lossy after the last such assessment. Without clients and leaders it sends
	// few packets, which show the loss less often. The time ends early if most peers are no better.
	lossyHoldTime = 5 * time.Second
	// muteTime is how long a node that has become lossy drops the frames of its shards. It exceeds an election timeout, so
	// other replicas take over. A transfer of leadership would have to pass the backlog on the lossy links.
	muteTime = 1500 * time.Millisecond
)

// lossReport is part of each stamp: the number of the sender's lossy links, shifted left by lossFlagCount, and the flags.
type lossReport uint64

const (
	// flagLossyLink is set if the sender loses packets to the destination.
	flagLossyLink lossReport = 1 << iota
	// flagLacksMajority is set if some shard has no majority without the nodes behind the sender's lossy links.
	flagLacksMajority
	// flagMuted is set during the sender's muteTime.
	flagMuted
	lossFlagCount = iota
)

func (r lossReport) getLossyLinkCount() uint64 { return uint64(r >> lossFlagCount) }

func (r lossReport) isLinkLossy() bool { return r&flagLossyLink != 0 }

// peerLoss is the part of a peer that assessLoss reads, without its mutex.
type peerLoss struct {
	receivedReport atomic.Uint64
	reportTime     atomic.Int64
	// isOutboundLossy and isLinkLossy, which covers both directions, are from the last assessment.
	isOutboundLossy, isLinkLossy atomic.Bool
}

func (p *peer) hasReport(now time.Duration) bool {
	age := now - time.Duration(p.loss.reportTime.Load())
	return age < lossReportTimeout || age < lossyLinkReportTimeout && lossReport(p.loss.receivedReport.Load()).isLinkLossy() && p.isLinkMonitored()
}

// isLinkMonitored tells a link that delivers no report because it stalls from one that is idle.
func (p *peer) isLinkMonitored() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isMonitored
}

// nodeLoss is the result of the last assessment.
type nodeLoss struct {
	nextAssessmentTime, lossyEndTime, muteEndTime atomic.Int64
	lossyLinkCount, confirmationCount             atomic.Uint64
	lacksMajority                                 atomic.Bool
}

// IsLinkLossy implements platform.Network.
func (n *Network) IsLinkLossy(destination platform.NodeID) bool {
	return n.underlying.IsLinkLossy(destination)
}

// IsLossy reports whether most links of this node lose packets, so that no detour helps, while most of its peers have at
// most half as many such links. It is also true if the node's other links reach the majority of no shard, while its peers
// can serve all shards without lossy links. It is false on every node of a network that loses packets everywhere.
func (n *Network) IsLossy() bool { return int64(n.getTime()) < n.loss.lossyEndTime.Load() }

func (n *Network) isMuted(service platform.Service, now time.Duration) bool {
	return int64(now) < n.loss.muteEndTime.Load() && service != platform.ServiceTopology && service != platform.ServiceClock
}

// startMute tells the peers, which then need no election timeout. It also fails the calls in flight. Their replies would
// arrive one by one over the lossy links, and a client takes each as a proof that this node works.
func (n *Network) startMute(now time.Duration) {
	n.loss.muteEndTime.Store(int64(now + muteTime))
	for _, p := range n.peers.Load().ordered {
		if p.hasReport(now) {
			p.announceMute(now)
		}
		n.reportLoss(p.id)
	}
}

func (p *peer) announceMute(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lossTime = now
	p.sendStamp(platform.ServiceDetour, kindStamp, now)
}

// assessLoss does nothing if it has run within lossAssessmentInterval.
func (n *Network) assessLoss(now time.Duration) {
	dueTime := n.loss.nextAssessmentTime.Load()
	if int64(now) < dueTime || !n.loss.nextAssessmentTime.CompareAndSwap(dueTime, int64(now+lossAssessmentInterval)) {
		return
	}
	var linkCount, lossyLinkCount, betterPeerCount, worsePeerCount uint64
	previousCount, hasPeerWithMajorities := n.loss.lossyLinkCount.Load(), false
	for _, p := range n.peers.Load().ordered {
		if !p.hasReport(now) {
			p.loss.isLinkLossy.Store(false)
			p.loss.isOutboundLossy.Store(false)
			continue
		}
		report, isOutboundLossy := lossReport(p.loss.receivedReport.Load()), n.underlying.IsLinkLossy(p.id)
		hasPeerWithMajorities = hasPeerWithMajorities || report&flagLacksMajority == 0
		p.loss.isOutboundLossy.Store(isOutboundLossy)
		p.loss.isLinkLossy.Store(isOutboundLossy || report.isLinkLossy())
		if linkCount++; p.loss.isLinkLossy.Load() {
			lossyLinkCount++
		}
		if peerCount := report.getLossyLinkCount(); 2*max(1, peerCount) <= previousCount {
			betterPeerCount++
		} else if peerCount >= max(2, previousCount) {
			worsePeerCount++
		}
	}
	n.loss.lossyLinkCount.Store(lossyLinkCount)
	hasEveryMajority, isReplaceable := n.assessMajorities(now)
	n.loss.lacksMajority.Store(!hasEveryMajority)
	switch {
	case n.IsLossy() && !hasEveryMajority && hasPeerWithMajorities && n.hasShardBehindFaultyLinks(now):
		// A lossy link can outlast its report, so that the counts below would let the clients return.
		n.loss.lossyEndTime.Store(int64(now + lossyHoldTime))
	case !isReplaceable && 2*worsePeerCount > linkCount:
		n.loss.lossyEndTime.Store(0)
		n.loss.muteEndTime.Store(0)
		fallthrough
	case hasEveryMajority, !isReplaceable && 2*min(lossyLinkCount, betterPeerCount) <= linkCount:
		n.loss.confirmationCount.Store(0)
	case n.loss.confirmationCount.Add(1) >= lossConfirmationCount:
		if !n.IsLossy() {
			n.startMute(now)
			n.logger.Warn("most links of this node lose packets, so its clients and leaders leave", "lossy_link_count", lossyLinkCount)
		}
		n.loss.lossyEndTime.Store(int64(now + lossyHoldTime))
	}
}

// assessMajorities judges the nodes that this one reaches without loss. isReplaceable is set if they hold the majority
// of no shard, and the peers that report no lack of a majority hold that of every shard.
func (n *Network) assessMajorities(now time.Duration) (hasEveryMajority, isReplaceable bool) {
	if hasNoLoss := n.loss.lossyLinkCount.Load() == 0; hasNoLoss || n.CountMajorities == nil {
		return hasNoLoss, false
	}
	peers := n.peers.Load().byID
	hasReport := func(node platform.NodeID) bool { return peers[node] != nil && peers[node].hasReport(now) }
	majorityCount, shardCount := n.CountMajorities(func(node platform.NodeID) bool {
		return node == n.self || hasReport(node) && !peers[node].loss.isLinkLossy.Load()
	})
	if majorityCount > 0 || shardCount == 0 {
		return majorityCount == shardCount, false
	}
	majorityCount, shardCount = n.CountMajorities(func(node platform.NodeID) bool {
		return hasReport(node) && lossReport(peers[node].loss.receivedReport.Load())&flagLacksMajority == 0
	})
	return false, majorityCount == shardCount
}

// hasShardBehindFaultyLinks reports whether some shard has no majority without the nodes behind lossy or stalled links. An idle link
// is neither: a node without clients and leaders exchanges no frames with the replicas of other shards.
func (n *Network) hasShardBehindFaultyLinks(now time.Duration) bool {
	if n.CountMajorities == nil {
		return true
	}
	peers := n.peers.Load().byID
	majorityCount, shardCount := n.CountMajorities(func(node platform.NodeID) bool {
		p := peers[node]
		return p == nil || !p.loss.isLinkLossy.Load() && (p.hasReport(now) || !p.isLinkMonitored())
	})
	return majorityCount < shardCount
}

func (p *peer) buildLossReport() lossReport {
	report := lossReport(p.network.loss.lossyLinkCount.Load() << lossFlagCount)
	if p.loss.isOutboundLossy.Load() {
		report |= flagLossyLink
	}
	if p.network.loss.lacksMajority.Load() {
		report |= flagLacksMajority
	}
	if p.network.isMuted(platform.ServiceRaft, p.network.getTime()) {
		report |= flagMuted
	}
	return report
}

func (p *peer) receiveLossReport(report lossReport) {
	now := p.network.getTime()
	previous := lossReport(p.loss.receivedReport.Swap(uint64(report)))
	p.loss.reportTime.Store(int64(now))
	if report&^previous&flagMuted != 0 {
		for _, handler := range p.network.disconnectHandlers {
			handler(p.id)
		}
	}
	p.network.assessLoss(now)
}
