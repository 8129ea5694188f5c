package topology

import (
	"errors"
	"log/slog"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	maxQueuedRequestCount = 2 * MaxNodeCount
	// announcementTickCount is the period of the messages to a silent node.
	announcementTickCount = 5
	// maxWholeInitialBytes is the most credentials that the first version logs in one entry, which earlier releases can apply.
	// It leaves room for the other records in a frame of the transport.
	maxWholeInitialBytes = 60 << 20
)

// controller decides the changes to the topology during one period of leadership of the topology group.
//
// It has at most one change in the log at a time, built on the committed State from all the requests
// that have arrived and from the nodes' latest reports. It keeps nothing else that matters: a new leader
// gets fresh reports within a second and carries on from the State. It never changes a Raft group
// itself. It only names the nodes that should hold the voters, and the group's leader gets there by
// ordinary membership changes, so no decision of the controller can break a quorum.
type controller struct {
	agent      *Agent
	group      replica.Group
	leadership replica.Leadership
	logger     *slog.Logger
	// state is the committed State.
	state    State
	observer *observer
	loads    *loadTracker

	queued []queuedRequest
	// proposed holds the requests of the change in the log, while isProposing is set.
	proposed    []queuedRequest
	isProposing bool
	// pushTick is the tick in which changes were last sent to all nodes, and pushedVersion their version.
	pushTick      int64
	pushedVersion uint64
}

type queuedRequest struct {
	source platform.NodeID
	// version is that of the source's State.
	version  uint64
	request  *meridianv1.TopologyRequest
	response *meridianv1.TopologyResponse
}

func startController(agent *Agent, group replica.Group, leadership replica.Leadership, state State) *controller {
	c := &controller{
		agent: agent, group: group, leadership: leadership, logger: agent.options.Logger, state: state, pushedVersion: state.Version,
		observer: newObserver(agent.options.Tuning, agent.tick), loads: newLoadTracker(agent.options.Tuning),
	}
	c.proposeInitialState()
	return c
}

// proposeInitialState logs the first version, unless the group has it. The credentials of a restore may need entries of their own before it.
func (c *controller) proposeInitialState() {
	initial := c.agent.State()
	if c.state.Version != 0 || initial.Version != 1 {
		return
	}
	entry := initial.GetChanges(0)
	isWhole := len(takePart(entry.Credentials, maxWholeInitialBytes)) == len(entry.Credentials)
	entry.Credentials = entry.Credentials[len(c.state.Credentials):]
	if part := takePart(entry.Credentials, maxPartBytes); !isWhole && len(part) < len(entry.Credentials) {
		entry = &meridianv1.Topology{BaseVersion: initialPartBaseVersion, Credentials: part}
	}
	c.isProposing = true
	c.group.Propose(c.leadership, encodeMessage(entry))
}

// isAuthoritative is false once another node has supplied a version that this replica has not committed. Unless that is
// the pending proposal, another leader has continued the topology, and the controller must change nothing.
func (c *controller) isAuthoritative() bool {
	known := c.agent.State()
	relation := c.state.compareHistory(known)
	return known.Version <= c.state.Version && (relation == historyIsShared || relation == historySupersedes)
}

func (c *controller) handleReport(node uint32, message *meridianv1.TopologyMessage) {
	c.observer.recordReport(node, message.Report)
}

func (c *controller) handleDisconnect(node uint32) { c.observer.recordDisconnect(node) }

func (c *controller) enqueueRequest(request queuedRequest) {
	if len(c.queued) < maxQueuedRequestCount {
		c.queued = append(c.queued, request)
		c.proposeChanges(false)
	}
}

func (c *controller) runTick() {
	c.observer.advance(c.agent.tick, getReportTickCount(c.state))
	c.pushChanges()
	c.announceToSilentNodes()
	c.proposeChanges(true)
}

// announceToSilentNodes tells the version to the nodes that send no reports. Their files may be so old that they name no
// node that is left.
func (c *controller) announceToSilentNodes() {
	for _, node := range c.state.Nodes {
		isDue := (c.agent.tick+int64(node.Id))%announcementTickCount == 0
		if isDue && node.State != meridianv1.NodeState_NODE_STATE_REMOVED && c.observer.isDown(node.Id) {
			c.agent.sendMessage(platform.NodeID(node.Id), &meridianv1.TopologyMessage{})
		}
	}
}

// proposeChanges answers the queued requests and, with shouldPlan, also acts on the reports.
func (c *controller) proposeChanges(shouldPlan bool) {
	if c.isProposing || !c.isAuthoritative() {
		return
	}
	planner := &planner{draft: newDraft(c.state), observer: c.observer, loads: c.loads, logger: c.logger, wallTime: c.agent.options.Runtime.WallTime()}
	planner.mergeID = c.agent.incarnation + planner.Version<<1 | 1
	c.recordBranches(planner.draft)
	planner.recordLocations()
	c.proposed, c.queued = c.queued, nil
	for index := range c.proposed {
		queued := &c.proposed[index]
		createdID, err := planner.applyRequest(queued.request)
		queued.response = &meridianv1.TopologyResponse{Id: queued.request.Id, CreatedId: createdID}
		if err != nil {
			queued.response.Error, queued.response.Retryable = err.Error(), errors.As(err, new(retryableError))
		}
	}
	// The moves that a new policy requires are in its own version, so no status shows it as settled before them.
	if shouldPlan || planner.Policy != c.state.Policy {
		planner.plan()
	}
	if planner.changed {
		c.propose(planner.State)
	} else {
		c.answerOnceConfirmed()
	}
}

// answerOnceConfirmed answers requests that changed nothing. A leader that has been deposed, and does not know it yet,
// judged them on an old State.
func (c *controller) answerOnceConfirmed() {
	requests := c.proposed
	if c.proposed = nil; len(requests) == 0 {
		return
	}
	c.group.ConfirmLeadership(c.leadership, func(isConfirmed bool) {
		if isConfirmed {
			c.agent.queue.Post(func() { c.answerRequests(requests) })
		}
	})
}

func (c *controller) propose(next State) {
	c.isProposing = true
	c.group.Propose(c.leadership, encodeMessage(next.GetChanges(c.state.Version)))
}

func (c *controller) handleCommit(state State) {
	c.state, c.isProposing = state, false
	c.answerRequests(c.proposed)
	c.proposed = nil
	c.proposeInitialState()
	c.pushChanges()
	// Planning too, because a steady stream of requests could otherwise occupy every tick.
	if len(c.queued) > 0 {
		c.proposeChanges(true)
	}
}

func (c *controller) answerRequests(requests []queuedRequest) {
	for _, request := range requests {
		c.agent.sendReply(request.source, request.version, request.response)
	}
}

// pushChanges sends new changes to the live nodes, at most once in a tick. A node that has missed
// earlier ones ignores them, and gets all in the reply to its next report.
func (c *controller) pushChanges() {
	tick := c.agent.tick
	if c.pushedVersion == c.state.Version || c.pushTick == tick {
		return
	}
	changes := c.state.GetChanges(c.pushedVersion)
	c.pushTick, c.pushedVersion = tick, c.state.Version
	if len(takePart(changes.Credentials, maxPartBytes)) < len(changes.Credentials) {
		// A node that lacks them asks for them, and gets them in parts.
		changes = nil
	}
	frame := encodeMessage(&meridianv1.TopologyMessage{
		Version: c.state.Version, Branches: c.state.Branches, Leader: uint32(c.agent.options.NodeID), Update: changes, Cursor: c.agent.transfer.cursor,
	})
	for _, node := range c.state.Nodes {
		if id := platform.NodeID(node.Id); id != c.agent.options.NodeID && c.observer.isLive(node.Id) {
			c.agent.options.Network.Send(id, platform.ServiceTopology, frame)
		}
	}
}
