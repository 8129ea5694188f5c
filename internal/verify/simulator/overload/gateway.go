package overload

import (
	"encoding/binary"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

const (
	requestBytes       = 128
	smallResponseBytes = 64
	// The delays before a retry are those of package gateway.
	refusalRetryDelay  = 500 * time.Millisecond
	noQuorumRetryDelay = 250 * time.Millisecond
)

// gateway uses an admission.Controller as package gateway does.
type gateway struct {
	simulation                  *Simulation
	controller                  *admission.Controller
	isReleaseScheduled          bool
	outputBytes, maxOutputBytes int
}

// stream is the gateway's end of one client's connection.
type stream struct {
	gateway     *gateway
	client      *client
	connection  admission.Connection
	outputBytes int
	// uplink and downlink are the two directions of the client's link.
	uplink, downlink server
	// queuedCalls holds the calls in the admission queue, by tag.
	queuedCalls map[uint64]*call
}

// attempt is one element of a request batch.
type attempt struct {
	call    *call
	request admission.Request
}

func (s *stream) receiveBatch(batch []attempt) {
	now := s.gateway.simulation.Now()
	s.gateway.controller.UpdateLimit(now)
	for _, received := range batch {
		var encoded [requestBytes]byte
		binary.LittleEndian.PutUint64(encoded[:], received.call.tag)
		switch ticket, decision := s.connection.AdmitRequest(&received.request, encoded[:], now); decision {
		case admission.DecisionStart:
			s.startCall(received.call, ticket, now+received.request.Timeout)
		case admission.DecisionQueue:
			s.queuedCalls[received.call.tag] = received.call
			s.gateway.scheduleRelease()
		case admission.DecisionRefuseBudget, admission.DecisionRefuseQueue:
			s.sendResponse(received.call, meridianv1.Code_CODE_OVERLOADED)
		}
	}
	s.connection.Publish()
}

func (g *gateway) scheduleRelease() {
	if !g.isReleaseScheduled && g.controller.HasQueuedRequests() {
		g.isReleaseScheduled = true
		g.simulation.Schedule(time.Millisecond, g.releaseRequests)
	}
}

func (g *gateway) releaseRequests() {
	const maxReleasedCount = 4096
	for _, due := range g.controller.TakeDueRequests(nil, maxReleasedCount) {
		owner, tag := due.Connection.Owner.(*stream), binary.LittleEndian.Uint64(due.Encoded)
		released := owner.queuedCalls[tag]
		delete(owner.queuedCalls, tag)
		switch {
		case !due.IsExpired:
			released.queueDelay += g.simulation.Now() - due.ArrivalTime
			owner.startCall(released, due.Ticket, due.ArrivalTime+due.Timeout)
		case due.IsDeferred:
			owner.sendResponse(released, meridianv1.Code_CODE_DEADLINE_EXCEEDED)
		default:
			owner.client.group.Results.ExpiredCount++
			owner.sendResponse(released, meridianv1.Code_CODE_OVERLOADED)
		}
	}
	g.isReleaseScheduled = false
	g.scheduleRelease()
}

func (s *stream) startCall(started *call, ticket admission.Ticket, deadline time.Duration) {
	startTime := s.gateway.simulation.Now()
	s.client.group.Results.StartedCount++
	s.gateway.simulation.Cluster.serveCall(started, s.client.group.ExtraLatency, deadline, func(code meridianv1.Code) {
		if code != meridianv1.Code_CODE_OK {
			s.connection.CancelRequest(&ticket)
		} else if !s.connection.FinishRequest(&ticket, startTime, started.responseBytes) {
			code = meridianv1.Code_CODE_OVERLOADED
		}
		s.connection.Publish()
		s.sendResponse(started, code)
	})
}

// sendResponse holds the response until the link has carried it.
func (s *stream) sendResponse(answered *call, code meridianv1.Code) {
	sizeBytes, simulation := smallResponseBytes, s.gateway.simulation
	if code == meridianv1.Code_CODE_OK {
		sizeBytes = answered.responseBytes
	}
	s.addOutput(sizeBytes)
	simulation.Schedule(s.downlink.addWork(simulation.Now(), float64(sizeBytes), s.client.group.BytesPerSecond), func() {
		s.addOutput(-sizeBytes)
		s.client.receiveResponse(answered, code)
	})
}

func (s *stream) addOutput(changeBytes int) {
	s.outputBytes += changeBytes
	s.connection.SetOutput(s.outputBytes)
	s.gateway.outputBytes += changeBytes
	s.gateway.maxOutputBytes = max(s.gateway.maxOutputBytes, s.gateway.outputBytes)
}
