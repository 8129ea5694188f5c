package health

import (
	"slices"
	"time"
)

// State is a node's judgement of itself. The numbers are sent to other nodes.
type State uint8

const (
	// StateNormal is that of a node that may lead and serve clients.
	StateNormal State = 0
	// StateSlow is that of a node that is much slower than most of its peers, or was so within minHoldTime.
	StateSlow State = 1
	// StateProbation is that of a node that has been normal for minHoldTime, but has relapsed before. It still counts as slow, unless it is needed.
	StateProbation State = 2
)

// Outlier is a delay of a node that is far above those of most of its peers.
type Outlier struct {
	Signal Signal
	// A majority of the peers has PeerDelay or less.
	Delay, PeerDelay time.Duration
}

// Verdict is a State with its cause, which is zero in StateNormal.
type Verdict struct {
	State State
	Cause Outlier
	// MatchesPeers is set in StateNormal after minMatchTime in which most peers reported and no window was abnormal.
	MatchesPeers bool
}

// IsSlow reports whether leaders, clients and relayed frames should avoid the node.
func (v Verdict) IsSlow() bool { return v.State != StateNormal }

// peerView is what a judge knows of one peer.
type peerView struct {
	// hasReport is false if the peer has not reported within reportTimeout. The other fields are then zero.
	hasReport bool
	state     State
	delays    Delays
	// leadsBusyShards is the peer's Source.LeadsBusyShards. The judged node executes the entries of such shards on one core too, and can
	// lag behind with idle cores, so its ApplyDelay then says nothing of its machine.
	leadsBusyShards    bool
	utilizationPercent uint8
	// areBothBusy says that the peer and the judged node are near their capacity. A small difference in load then makes a large one in
	// delay, and the peer would saturate under the other's work. No load explains StealTime, so that still counts.
	areBothBusy bool
}

// isUsable reports whether the peer could take work from a slow node.
func (p peerView) isUsable() bool { return p.hasReport && p.state != StateSlow }

func hasUsableMajority(peers []peerView) bool {
	usableCount := 0
	for _, peer := range peers {
		if peer.isUsable() {
			usableCount++
		}
	}
	return 2*usableCount > len(peers)
}

// findOutlier returns the first signal in which a strict majority of peers is usable, could take more work, and is far better than own.
// At most half of the nodes can therefore be outliers, and none if all are equally busy.
func findOutlier(own Delays, peers []peerView) (_ Outlier, isFound bool) {
	majorityCount := len(peers)/2 + 1
	var delays []time.Duration
	for signal := range Signal(SignalCount) {
		if signal == ApplyDelay && slices.ContainsFunc(peers, func(peer peerView) bool { return peer.leadsBusyShards && peer.isUsable() }) {
			continue
		}
		delays = delays[:0]
		for _, peer := range peers {
			if peer.isUsable() && (!peer.areBothBusy || signal == StealTime) {
				delays = append(delays, peer.delays[signal])
			}
		}
		if len(delays) < majorityCount {
			continue
		}
		slices.Sort(delays)
		if peerDelay := delays[majorityCount-1]; own[signal] > max(outlierFactors[signal]*peerDelay, peerDelay+minExcess[signal]) {
			return Outlier{signal, own[signal], peerDelay}, true
		}
	}
	return Outlier{}, false
}

// judge turns a node's windows into its Verdict. It reads no clock and does no I/O. The zero value is a normal node.
type judge struct {
	verdict  Verdict
	evidence time.Duration
	// normalTime is how long a slow node has been normal, of the holdTime that it needs.
	normalTime, holdTime time.Duration
	// matchTime is the time that minMatchTime bounds.
	matchTime time.Duration
	// flapTime is what remains of flapWindow.
	flapTime time.Duration
	capacity capacityJudge
	// wasNeeded says that the verdict began while the node was needed. Its delays are then severe under load, and may vanish without it.
	wasNeeded bool
}

// addWindow takes a window of the given duration, in which the node had the delays own.
func (j *judge) addWindow(duration time.Duration, own Delays, peers []peerView) {
	weight := min(duration, maxWindowEvidence)
	outlier, isOutlier := findOutlier(own, peers)
	if j.capacity.addWindow(weight, own, peers, j.verdict.IsSlow()); j.capacity.isNeeded() {
		// A verdict that the load ends is no relapse.
		if isOutlier = isOutlier && j.capacity.isSevere; j.verdict.IsSlow() && j.capacity.severeEvidence == 0 && !j.wasNeeded {
			j.verdict, j.evidence, j.flapTime = Verdict{}, 0, 0
		}
	}
	j.evidence = addEvidence(j.evidence, weight, isOutlier)
	if j.matchTime += weight; isOutlier || !hasUsableMajority(peers) {
		j.matchTime = 0
	}
	switch {
	case j.verdict.State == StateNormal:
		j.verdict.MatchesPeers = j.matchTime >= minMatchTime
		j.flapTime = max(j.flapTime-duration, 0)
		if j.evidence == slowEvidence {
			j.startHold(outlier)
		}
	case isOutlier && j.evidence > slowEvidence/2:
		j.holdTime = min(max(j.holdTime, gapFactor*j.normalTime), maxHoldTime)
		j.verdict, j.normalTime = Verdict{State: StateSlow, Cause: outlier}, 0
	default:
		j.continueHold(weight, peers)
	}
}

func (j *judge) startHold(cause Outlier) {
	if j.holdTime = min(holdFactor*j.holdTime, maxHoldTime); j.flapTime == 0 {
		j.holdTime = minHoldTime
	}
	j.verdict, j.normalTime = Verdict{State: StateSlow, Cause: cause}, 0
	j.wasNeeded = j.capacity.isNeeded()
}

func (j *judge) continueHold(duration time.Duration, peers []peerView) {
	if j.normalTime += duration; j.normalTime < minHoldTime {
		return
	}
	if j.verdict.State = StateProbation; j.normalTime >= j.holdTime || !hasUsableMajority(peers) || areTooManyAvoided(peers) {
		j.verdict, j.flapTime = Verdict{}, flapWindow
	}
}
