package topology

import (
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const maxPendingRequestCount = 16 * MaxNodeCount

var (
	// ErrUnavailable is wrapped by the error of a request that got no final answer. It may have taken
	// effect, and may be repeated.
	ErrUnavailable = errors.New("unavailable")
	// ErrRefused is wrapped by the error of a request that is invalid in the present topology.
	ErrRefused = errors.New("refused")
)

type pendingRequest struct {
	request *meridianv1.TopologyRequest
	// destination is 0 for the topology group's leader.
	destination              platform.NodeID
	resendTick, deadlineTick int64
	// lastRefusal is the reason of the latest retryable refusal.
	lastRefusal string
	done        func(*meridianv1.TopologyResponse, error)
}

// SendRequest sends request to destination, or with 0 to the topology group's leader, until it is
// answered or timeout has passed. done runs on the Agent's queue. After a success, State includes the change.
// A request that concerns a node is refused if another one has done so since the present State; a barrier renews that.
func (a *Agent) SendRequest(destination platform.NodeID, request *meridianv1.TopologyRequest, timeout time.Duration, done func(*meridianv1.TopologyResponse, error)) {
	a.queue.Post(func() {
		if len(a.requests) >= maxPendingRequestCount {
			done(nil, fmt.Errorf("%w: %d requests are pending", ErrUnavailable, len(a.requests)))
			return
		}
		request.Id, request.BaseVersion = a.options.Runtime.Random(), a.State().Version
		pending := &pendingRequest{request: request, destination: destination, done: done}
		pending.deadlineTick = a.tick + 1 + a.options.Tuning.countTicks(timeout)
		a.requests = append(a.requests, pending)
		a.transmitRequest(pending)
	})
}

func (a *Agent) transmitRequest(pending *pendingRequest) {
	pending.resendTick = a.tick + getReportTickCount(a.State())
	message := &meridianv1.TopologyMessage{Request: pending.request}
	if pending.destination == 0 {
		a.sendMessage(a.leader, message)
	} else if !a.sendMessage(pending.destination, message) {
		// The attempt may have started a reconnection, so there is one more before the request fails.
		pending.resendTick, pending.deadlineTick = 0, min(pending.deadlineTick, a.tick+2)
	}
}

// resendRequests sends the requests for the leader again, because it has changed.
func (a *Agent) resendRequests() {
	for _, pending := range a.requests {
		if pending.destination == 0 {
			a.transmitRequest(pending)
		}
	}
}

func (a *Agent) retryRequests() {
	tick := a.tick
	a.failRequests(func(pending *pendingRequest) bool { return tick >= pending.deadlineTick })
	for _, pending := range a.requests {
		if tick >= pending.resendTick {
			a.transmitRequest(pending)
		}
	}
}

func (a *Agent) failRequests(matches func(*pendingRequest) bool) {
	a.requests = slices.DeleteFunc(a.requests, func(pending *pendingRequest) bool {
		if !matches(pending) {
			return false
		}
		switch {
		case pending.lastRefusal != "":
			pending.done(nil, fmt.Errorf("%w: %s", ErrUnavailable, pending.lastRefusal))
		case pending.destination != 0:
			pending.done(nil, fmt.Errorf("%w: node %d does not answer", ErrUnavailable, pending.destination))
		default:
			pending.done(nil, fmt.Errorf("%w: the topology group has no reachable leader", ErrUnavailable))
		}
		return true
	})
}

func (a *Agent) handleResponse(response *meridianv1.TopologyResponse) {
	index := slices.IndexFunc(a.requests, func(pending *pendingRequest) bool { return pending.request.Id == response.Id })
	if index < 0 {
		return
	}
	pending := a.requests[index]
	if response.Retryable {
		pending.lastRefusal = response.Error
		return
	}
	a.requests = slices.Delete(a.requests, index, index+1)
	if response.Error != "" {
		pending.done(nil, fmt.Errorf("%w: %s", ErrRefused, response.Error))
	} else {
		pending.done(response, nil)
	}
}

// serveRequest answers a request for this node. It ignores one for the leader unless this node leads.
func (a *Agent) serveRequest(source platform.NodeID, message *meridianv1.TopologyMessage) {
	response := &meridianv1.TopologyResponse{Id: message.Request.Id}
	switch message.Request.Body.(type) {
	case *meridianv1.TopologyRequest_Poll:
		response.Report = a.buildReport(true)
	case *meridianv1.TopologyRequest_AwaitVersion:
		if a.State().Version < message.Request.BaseVersion {
			return
		}
	case *meridianv1.TopologyRequest_ConfirmDisk:
		if message.Request.Incarnation != a.incarnation {
			response.Error = fmt.Sprintf("node %d has restarted since the request was made", a.options.NodeID)
			break
		}
		a.options.Logger.Warn("an operator confirmed this node's disk")
		a.host.ConfirmDisk()
	case *meridianv1.TopologyRequest_MissedSplit:
		a.createMissedChild(message.Request.GetMissedSplit())
	default:
		if a.controller != nil {
			a.controller.enqueueRequest(queuedRequest{source: source, version: message.Version, request: message.Request})
		}
		return
	}
	a.sendReply(source, message.Version, response)
}
