package gateway

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// notificationLinger is how long a notification waits for a response with which it can share a write. An active
// instance gets responses in each tick. journal/design/notifications.md compares other values.
const notificationLinger = 40 * time.Millisecond

// pushedOutput is the part of an exchange that holds unwritten elements of ResponseBatch.notifications. They are apart
// from the responses, so that they change nothing about when those are written.
type pushedOutput struct {
	elements []byte
	// isUrgent is false while the elements have only resume timestamps, which are not worth a write.
	isUrgent bool
	// isDedicated is set if the stream has no other requests, and so no responses to wait for.
	isDedicated bool
}

// startSubscription passes an admitted request to the hub, which answers it through RespondToSubscribe.
func (e *exchange) startSubscription(request *meridianv1.Subscribe, token uint64) {
	session := command.Session{Location: request.GetSession().GetLocation(), Incarnation: request.GetSession().GetIncarnation()}
	var failure *meridianv1.Error
	switch {
	case e.cancel == nil || e.gateway.options.Notifications == nil:
		failure = newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT,
			"subscribe needs a stream: POST /v1/notifications, Ledger.Notifications, Ledger.Exchange or the framed protocol")
	case session.Location == 0 || session.Incarnation == 0:
		failure = newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "subscribe.session has location %d and incarnation %d, expected both above 0", session.Location, session.Incarnation)
	case request.ResumeTimestamp < 0:
		failure = newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "subscribe.resume_timestamp is %d, expected at least 0", request.ResumeTimestamp)
	case !e.gateway.isReady():
		failure = describeInterruption(errNotReady)
	default:
		e.gateway.options.Notifications.Subscribe(e, token, session, request.SubscriptionId, request.ResumeTimestamp)
		return
	}
	e.finishRequest(token, encodeFailure(failure), false)
}

// RespondToSubscribe implements notification.Stream.
func (e *exchange) RespondToSubscribe(token uint64, response *meridianv1.Response) {
	e.finishRequest(token, encodeResponse(response), false)
}

// PushBatch implements notification.Stream. It drops batch once the stream has ended, as by the revocation of its credential.
func (e *exchange) PushBatch(batch []byte, isUrgent bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isOutputDiscarded || e.IsClosed() {
		return
	}
	pushed := &e.pushed
	pushed.elements = protowire.AppendBytes(protowire.AppendTag(pushed.elements, wire.NotificationsField, protowire.BytesType), batch)
	if pushed.isDedicated || len(e.output)+len(pushed.elements) >= flushOutputBytes {
		e.appendPushedOutput()
		e.requestFlush()
		e.chargeLargeOutput()
	} else if isUrgent && !pushed.isUrgent {
		if pushed.isUrgent = true; !e.isLingering && !e.isFlushDue {
			e.writer.ScheduleWrite(notificationLinger)
		}
	}
}

// appendPushedOutput moves the pushed elements to the output.
func (e *exchange) appendPushedOutput() {
	e.output = append(e.output, e.pushed.elements...)
	e.pushed.elements, e.pushed.isUrgent = wire.ResetBuffer(e.pushed.elements), false
}

// IsFull implements notification.Stream.
func (e *exchange) IsFull() bool { return e.isOutputFull() }

// IsClosed implements notification.Stream.
func (e *exchange) IsClosed() bool { return e.ctx.Err() != nil }

// GetCredentialID implements notification.Stream.
func (e *exchange) GetCredentialID() uint64 { return e.credential.GetId() }
