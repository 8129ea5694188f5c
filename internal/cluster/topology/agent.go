package topology

import (
	"cmp"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// maxQueuedFrameCount bounds the frames that wait for the Agent's queue. Senders repeat what is dropped.
const maxQueuedFrameCount = 4 * MaxNodeCount

// Agent is a node's part in the topology. Its exported methods never block and are safe for concurrent use.
//
// It sends one small report to the topology group's leader at intervals, and receives only the records
// that changed, so its cost does not depend on the size of the cluster. Any node answers a report with the
// difference to its own State, and sends one to a node that has a newer State. A node can therefore catch up,
// and find the leader, through any node that it remembers or that remembers it.
type Agent struct {
	options     Options
	queue       platform.Queue
	incarnation uint64

	state            atomic.Pointer[meridianv1.Topology]
	queuedFrameCount atomic.Int64
	hasReachedLeader atomic.Bool
	// unknownPeer is the last node that has sent a message while the State lacked it, or 0.
	unknownPeer atomic.Uint32
	// hasHadLeaderState is set once the State has had every change that was committed at some time after the Agent's start.
	hasHadLeaderState atomic.Bool
	// localBranches holds the branches of this node's replica of the topology group.
	localBranches atomic.Pointer[[]replica.Branch]

	// The remaining fields belong to queue.
	host Host
	tick int64
	// isStopping is set by HandOverLeaderships.
	isStopping bool
	// controller is not nil while this node leads the topology group.
	controller *controller
	reconciler reconciler
	evacuation evacuation
	cache      cacheWriter
	freshness  freshnessTracker
	transfer   updateTransfer
	requests   []*pendingRequest
	// conflictTicks holds the tick of the last reply to each node with a conflicting history.
	conflictTicks map[platform.NodeID]int64
	// progress holds the local leaders. previousProgress is the map of the tick before, for reuse.
	progress, previousProgress map[replica.GroupID]leaderProgress

	// leader is the node that gets reports and requests, and localLeader the one that this node's
	// replica of the topology group knows.
	leader, localLeader platform.NodeID
	// unansweredTick is the tick of the first report that the leader has not answered, or 0.
	unansweredTick int64
	// attemptCount counts the nodes that were tried since a leader last answered.
	attemptCount int
	reportTick   int64
	reportDigest uint64

	updateCount, updateBytes uint64
}

// NewAgent reads the cached State. The Agent does nothing until Start.
func NewAgent(options Options) *Agent {
	options.Tuning.applyDefaults()
	a := &Agent{options: options, queue: options.Runtime.NewQueue("topology"), incarnation: cmp.Or(options.Incarnation, options.Runtime.Random()|1)}
	a.reconciler = reconciler{agent: a, groups: map[replica.GroupID]*localGroup{}}
	a.evacuation.agent, a.conflictTicks = a, map[platform.NodeID]int64{}
	a.transfer = updateTransfer{agent: a, peers: map[platform.NodeID]*transferPeer{}, cursor: &meridianv1.UpdateCursor{}}
	a.progress, a.previousProgress = map[replica.GroupID]leaderProgress{}, map[replica.GroupID]leaderProgress{}
	state, isCacheLost := ReadCache(options.FS, options.CachePath, options.Initial, options.Logger)
	a.state.Store(state.Topology)
	a.cache = cacheWriter{agent: a, queue: options.Runtime.NewQueue("topology-cache"), saved: state}
	a.freshness.agent, a.freshness.peerStamps = a, map[platform.NodeID]uint64{}
	if isCacheLost {
		a.cache.saved = State{}
		a.freshness.setValue(FreshnessLost)
	}
	options.Network.Handle(platform.ServiceTopology, a.receiveFrame)
	options.Network.HandleDisconnect(func(node platform.NodeID) { a.queue.Post(func() { a.handleDisconnect(node) }) })
	return a
}

// Start begins to report and to manage the replicas of host.
func (a *Agent) Start(host Host) {
	a.queue.Post(func() {
		if !a.acceptRecords(a.State().Topology) {
			return
		}
		a.host = host
		a.reconciler.applyChanges(State{&meridianv1.Topology{}}, a.State().Topology)
		a.runTick()
	})
}

// Close saves the State, fails the pending requests, stops the Agent and calls done.
func (a *Agent) Close(done func()) {
	a.queue.Post(func() {
		a.failRequests(func(*pendingRequest) bool { return true })
		a.queue.Close()
		a.cache.close(done)
	})
}

// State returns the latest State that this node knows.
func (a *Agent) State() State { return State{a.state.Load()} }

// HasReachedLeader reports whether a leader of the topology group has answered since the Agent started.
func (a *Agent) HasReachedLeader() bool { return a.hasReachedLeader.Load() }

// SetLocalLeader reports the leader that this node's replica of the topology group knows, or 0.
func (a *Agent) SetLocalLeader(leader platform.NodeID) {
	a.queue.Post(func() {
		if a.localLeader = leader; leader != 0 {
			a.followLeader(leader)
		}
	})
}

func (a *Agent) runTick() {
	a.tick++
	tick := a.tick
	status := a.host.Status()
	a.recordProgress(status)
	a.reconciler.runTick(status)
	if hasChanged := a.evacuation.runTick(status); hasChanged {
		a.reportTick = tick
	}
	if a.unansweredTick != 0 && tick-a.unansweredTick >= getReportTickCount(a.State()) || a.leader == 0 {
		a.tryNextLeader()
	}
	if digest := a.reconciler.computeDigest(status); digest != a.reportDigest || tick >= a.reportTick {
		a.reportDigest = digest
		a.sendReport()
	}
	a.retryRequests()
	if a.controller != nil {
		a.controller.runTick()
	}
	a.freshness.runTick()
	a.transfer.runTick()
	a.cache.saveIfDue()
	a.queue.PostAfter(a.options.Tuning.TickInterval, a.runTick)
}

// adoptState replaces the State with next if that is newer, or if the State is of an obsolete history.
func (a *Agent) adoptState(next State) {
	previous := a.State()
	baseVersion := previous.Version
	if relation := previous.compareHistory(next); relation == historyIsObsolete {
		if !a.discardState(previous, next) {
			return
		}
		baseVersion = 0
	} else if next.Version <= previous.Version || relation != historyIsShared {
		return
	}
	changes := next.GetChanges(baseVersion)
	if !a.acceptRecords(changes) {
		return
	}
	a.state.Store(next.Topology)
	a.transfer.discardParts()
	a.options.OnChange(next, changes)
	a.cache.handleChanges(changes)
	if a.host != nil {
		a.reconciler.applyChanges(previous, changes)
	}
}

// adoptChanges merges another node's changes, if they start within the State.
func (a *Agent) adoptChanges(changes *meridianv1.Topology) { a.adoptState(a.State().adopt(changes)) }

// handleCommit takes each State of this node's replica of the topology group.
func (a *Agent) handleCommit(state State) {
	a.adoptState(state)
	if a.controller != nil && a.State().Version >= state.Version {
		a.controller.handleCommit(state)
	}
}

func (a *Agent) setLeadership(group replica.Group, leadership replica.Leadership, state State) {
	a.controller = nil
	if leadership != 0 {
		a.controller = startController(a, group, leadership, state)
		a.leader = 0
		a.followLeader(a.options.NodeID)
	}
}

func (a *Agent) handleDisconnect(node platform.NodeID) {
	if a.controller != nil {
		a.controller.handleDisconnect(uint32(node))
	}
	a.transfer.endRequest(node)
	delete(a.conflictTicks, node)
	a.failRequests(func(request *pendingRequest) bool { return request.destination == node })
	if node == a.leader {
		a.tryNextLeader()
	}
}

// followLeader directs reports and requests to leader from now on.
func (a *Agent) followLeader(leader platform.NodeID) {
	if a.leader != leader && a.host != nil {
		a.leader, a.unansweredTick = leader, 0
		a.sendReport()
		a.resendRequests()
	}
}

// tryNextLeader tries the topology group's nodes in turn. After each round it tries a random node,
// in case the group has moved.
func (a *Agent) tryNextLeader() {
	state := a.State()
	candidates := ListHosts(state.FindGroup(topologyGroupID))
	candidates = append(candidates, platform.NodeID(state.Nodes[a.options.Runtime.Random()%uint64(len(state.Nodes))].Id))
	next := candidates[a.attemptCount%len(candidates)]
	a.attemptCount++
	a.leader = 0
	a.followLeader(next)
}

func (a *Agent) sendReport() {
	tick := a.tick
	a.reportTick = tick + getReportTickCount(a.State())
	if a.unansweredTick == 0 {
		a.unansweredTick = tick
	}
	a.sendMessage(a.leader, &meridianv1.TopologyMessage{Report: a.buildReport(false)})
}

func (a *Agent) sendMessage(destination platform.NodeID, message *meridianv1.TopologyMessage) bool {
	message.Version, message.Branches, message.Leader = a.State().Version, a.State().Branches, uint32(a.localLeader)
	message.Authoritative, message.CacheLost = a.controller != nil && a.controller.isAuthoritative(), a.GetFreshness() == FreshnessLost
	message.Stamp, message.EchoedStamp = a.freshness.getStamp(), a.freshness.peerStamps[destination]
	message.Cursor = a.transfer.cursor
	if destination == a.options.NodeID {
		a.queue.Post(func() { a.handleMessage(destination, message) })
		return true
	}
	return a.options.Network.Send(destination, platform.ServiceTopology, encodeMessage(message))
}

// sendReply sends response, which may be nil, and the changes after the destination's version.
func (a *Agent) sendReply(destination platform.NodeID, version uint64, response *meridianv1.TopologyResponse) {
	message := &meridianv1.TopologyMessage{Response: response}
	if state := a.State(); state.Version > version && !a.transfer.addChanges(destination, message, state.GetChanges(version)) && response.GetReport() == nil {
		// Only the answer to a poll may precede its changes. The destination repeats any other request.
		message.Response = nil
	}
	a.sendMessage(destination, message)
}

func (a *Agent) receiveFrame(source platform.NodeID, frame []byte) {
	if a.queuedFrameCount.Add(1) > maxQueuedFrameCount {
		a.queuedFrameCount.Add(-1)
		return
	}
	a.queue.Post(func() {
		a.queuedFrameCount.Add(-1)
		message := &meridianv1.TopologyMessage{}
		if err := message.UnmarshalVT(frame); err != nil || a.host == nil {
			return
		}
		if message.Update != nil || len(message.Part.GetCredentials()) > 0 {
			a.updateCount++
			a.updateBytes += uint64(len(frame))
		}
		a.handleMessage(source, message)
	})
}

func (a *Agent) handleMessage(source platform.NodeID, message *meridianv1.TopologyMessage) {
	a.adoptChanges(a.transfer.receiveChanges(source, message))
	if a.State().FindNode(uint32(source)) == nil {
		a.unknownPeer.Store(uint32(source))
	}
	if !a.admitHistory(source, message) {
		return
	}
	a.freshness.handleMessage(source, message)
	switch {
	case message.Report != nil:
		if a.controller != nil {
			a.controller.handleReport(uint32(source), message)
		}
		a.sendReply(source, message.Version, nil)
	case message.Request != nil:
		a.serveRequest(source, message)
	case message.Response != nil:
		a.handleResponse(message.Response)
	case message.Leader == uint32(source) && source == a.leader:
		a.unansweredTick, a.attemptCount = 0, 0
		a.hasReachedLeader.Store(true)
	case message.Leader != 0 && source == a.leader:
		a.followLeader(platform.NodeID(message.Leader))
	}
}
