// Package health finds the nodes that are much slower than their peers.
package health

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Options configures a Table. All fields are required.
type Options struct {
	NodeID  platform.NodeID
	Runtime platform.Runtime
	// Network must not have started: NewTable sets the handler of ServiceHealth.
	Network platform.Network
	Logger  *slog.Logger
}

// Source is the node that a Table measures. Its methods run on the Table's queue and must not block.
type Source interface {
	// GetSyncTime returns the node's SyncTime.
	GetSyncTime() time.Duration
	// ListApplyQueues returns the apply queues of the node's shards, in a deterministic order.
	ListApplyQueues() []platform.Queue
	// IsCatchingUp reports whether the node replays what it missed. Its delays then say nothing of its machine.
	IsCatchingUp() bool
	// GetStealFraction returns the part of the machine's CPU time that its hypervisor has lately taken.
	GetStealFraction() float64
	// IsBusy reports whether the node's own work uses most of the CPU time that it can get.
	IsBusy() bool
	// LeadsBusyShards reports whether the shards that the node leads are near the limit of their one core, or import. It then counts as busy too.
	LeadsBusyShards() bool
	// GetUtilization returns the part, from 0 to 1, of the CPU time that the node can get which its own work uses.
	GetUtilization() float64
}

// Table holds the health of a node and of its peers, which are the nodes that share a shard with it. Its methods never
// block and are safe for concurrent use.
//
// In each window, a node measures its own Delays, compares them with those that its peers have reported, and reports its
// own with its Verdict. So each verdict has one author, and needs no agreement and no topology group. A node that is too slow
// to report fails its elections instead. A verdict affects only where work goes, so a wrong one costs only time.
//
// Other nodes learn of a verdict from the topology: see SetRecordedSlowNodes. Before cluster version 5 there are no reports, so no node is slow.
type Table struct {
	options Options
	queue   platform.Queue
	// startTime keeps the stamps of this process apart from 0, and from those of the node's other processes.
	startTime time.Duration
	// slowNodes is sorted and immutable. It is written on queue.
	slowNodes atomic.Pointer[[]platform.NodeID]

	mutex sync.Mutex
	// peers is sorted by ID.
	peers             []*peer
	recordedSlowNodes []platform.NodeID
	changeHandlers    []func()
	judge             judge
	history           delayHistory

	// The remaining fields belong to queue.
	source                  Source
	applyProbes             queueProbes
	isBusy, leadsBusyShards bool
	utilizationPercent      uint8
	// The window began at windowStartTime, and schedulingDelay is its value so far. The timer is due at probeTime.
	windowStartTime, schedulingDelay, probeTime time.Duration
}

// NewTable returns a Table that measures nothing until Start.
func NewTable(options Options) *Table {
	t := &Table{
		options: options, queue: options.Runtime.NewQueue("health"), applyProbes: queueProbes{runtime: options.Runtime},
		startTime: time.Duration(options.Runtime.Random()>>2) + time.Hour,
	}
	t.slowNodes.Store(new([]platform.NodeID))
	options.Network.Handle(platform.ServiceHealth, t.receiveReport)
	return t
}

// Start begins to measure source and to report.
func (t *Table) Start(source Source) {
	t.queue.Post(func() {
		t.source, t.windowStartTime = source, t.getTime()
		t.scheduleProbe(t.windowStartTime)
	})
}

// Close stops the timer.
func (t *Table) Close() { t.queue.Close() }

// SetPeers replaces the peers. nodes is sorted, and the relation must be symmetric.
func (t *Table) SetPeers(nodes []platform.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := make([]*peer, len(nodes))
	for index, node := range nodes {
		peers[index] = cmp.Or(t.findPeer(node), &peer{id: node})
	}
	t.peers = peers
}

// SetRecordedSlowNodes replaces the verdicts from the topology. They apply to the nodes that send no reports to this one.
func (t *Table) SetRecordedSlowNodes(nodes []platform.NodeID) {
	t.mutex.Lock()
	t.recordedSlowNodes = nodes
	t.mutex.Unlock()
	t.queue.Post(t.publishSlowNodes)
}

// HandleChange adds a handler for each change of ListSlowNodes. It runs on the Table's queue and must not block.
func (t *Table) HandleChange(handler func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.changeHandlers = append(t.changeHandlers, handler)
}

// ListSlowNodes returns, in ascending order, the nodes that leaders, clients and relayed frames should avoid. This node may be
// among them. The caller must not modify the result. A call costs one atomic load.
func (t *Table) ListSlowNodes() []platform.NodeID { return *t.slowNodes.Load() }

// IsSlow reports whether ListSlowNodes has node.
func (t *Table) IsSlow(node platform.NodeID) bool { return slices.Contains(t.ListSlowNodes(), node) }

// IsHealthyPeer reports whether node is a peer that has recently reported, and is not slow.
func (t *Table) IsHealthyPeer(node platform.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.findPeer(node)
	return p != nil && p.hasReport(t.getTime()) && p.report.state == StateNormal
}

// GetVerdict returns the verdict on this node.
func (t *Table) GetVerdict() Verdict {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.judge.verdict
}

// GetDelays returns the Delays that this node reports.
func (t *Table) GetDelays() Delays {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history.computeTypical()
}

func (t *Table) getTime() time.Duration { return t.options.Runtime.MonotonicTime() + t.startTime }

func (t *Table) findPeer(node platform.NodeID) *peer {
	index, isFound := slices.BinarySearchFunc(t.peers, node, func(p *peer, id platform.NodeID) int { return cmp.Compare(p.id, id) })
	if !isFound {
		return nil
	}
	return t.peers[index]
}

// receiveReport ignores a malformed frame, and one from a node that is no peer.
func (t *Table) receiveReport(source platform.NodeID, frame []byte) {
	received, isValid := decodeReport(frame)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.findPeer(source); p != nil && isValid {
		previous := p.report.state
		if p.recordReport(received, t.getTime(), t.startTime); p.report.state != previous {
			t.queue.Post(t.publishSlowNodes)
		}
	}
}

func (t *Table) scheduleProbe(now time.Duration) {
	delay := meanProbeInterval/2 + time.Duration(t.options.Runtime.Random()%uint64(meanProbeInterval))
	t.probeTime = now + delay
	t.queue.PostAfter(delay, t.runProbe)
}

func (t *Table) runProbe() {
	now := t.getTime()
	t.schedulingDelay = max(t.schedulingDelay, now-t.probeTime)
	t.scheduleProbe(now)
	if duration := now - t.windowStartTime; duration >= windowDuration {
		t.finishWindow(duration, now)
		t.windowStartTime, t.schedulingDelay = now, 0
	}
}

func (t *Table) finishWindow(duration, now time.Duration) {
	delays := Delays{
		SchedulingDelay: t.schedulingDelay, SyncTime: t.source.GetSyncTime(), ApplyDelay: t.applyProbes.measureMedianWait(t.source.ListApplyQueues()),
		StealTime: time.Duration(t.source.GetStealFraction() * float64(windowDuration)),
	}
	previous := t.GetVerdict()
	t.leadsBusyShards, t.utilizationPercent = t.source.LeadsBusyShards(), uint8(100*t.source.GetUtilization())
	t.isBusy = t.source.IsBusy() || t.leadsBusyShards
	t.judgeWindow(duration, now, delays, t.source.IsCatchingUp())
	if verdict := t.GetVerdict(); verdict.IsSlow() && !previous.IsSlow() {
		t.options.Logger.Warn("this node is much slower than its peers, so its leaders and clients leave",
			"signal", verdict.Cause.Signal, "delay", verdict.Cause.Delay, "peer_delay", verdict.Cause.PeerDelay)
	} else if !verdict.IsSlow() && previous.IsSlow() {
		t.options.Logger.Info("this node is no longer slower than its peers")
	}
	if t.options.Runtime.ClusterVersion().Active() >= clusterversion.Version5 {
		t.sendReports()
	}
	t.publishSlowNodes()
}

func (t *Table) judgeWindow(duration, now time.Duration, delays Delays, isExempt bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delays[RoundTripDelay] = computeRoundTripDelay(t.peers, now)
	t.history.add(delays)
	if isExempt {
		return
	}
	views := make([]peerView, len(t.peers))
	for index, p := range t.peers {
		views[index] = p.getView(now, t.isBusy)
	}
	t.judge.addWindow(duration, delays, views)
}

// sendReports does not hold the mutex while it sends, because a Network may deliver at once.
func (t *Table) sendReports() {
	t.mutex.Lock()
	peers, frames := t.peers, make([][]byte, len(t.peers))
	sent := report{state: t.judge.verdict.State, delays: t.history.computeTypical(), stamp: t.getTime(), isBusy: t.isBusy, leadsBusyShards: t.leadsBusyShards}
	sent.utilizationPercent = t.utilizationPercent
	for index, p := range peers {
		sent.echo, sent.echoAge = p.report.stamp, sent.stamp-p.receiveTime
		frames[index] = sent.append(nil)
	}
	t.mutex.Unlock()
	for index, p := range peers {
		t.options.Network.Send(p.id, platform.ServiceHealth, frames[index])
	}
}

// publishSlowNodes keeps the last verdict of a peer that has become silent.
func (t *Table) publishSlowNodes() {
	t.mutex.Lock()
	nodes := slices.DeleteFunc(slices.Clone(t.recordedSlowNodes), func(node platform.NodeID) bool {
		p := t.findPeer(node)
		return node == t.options.NodeID || p != nil && p.receiveTime != 0
	})
	for _, p := range t.peers {
		if p.report.state != StateNormal {
			nodes = append(nodes, p.id)
		}
	}
	if t.judge.verdict.IsSlow() {
		nodes = append(nodes, t.options.NodeID)
	}
	handlers := t.changeHandlers
	t.mutex.Unlock()
	if slices.Sort(nodes); !slices.Equal(nodes, t.ListSlowNodes()) {
		t.slowNodes.Store(&nodes)
		for _, handler := range handlers {
			handler()
		}
	}
}
