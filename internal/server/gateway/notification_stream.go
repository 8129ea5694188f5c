package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

const (
	// responsesField is the number of ResponseBatch.responses.
	responsesField = 1
	// admissionCheckInterval is the period at which a notificationStream checks whether its node is cut off or stopping.
	admissionCheckInterval = time.Second
)

// notificationStream is the wire.Stream of an exchange whose only request is a Subscribe. Ledger.Notifications and
// POST /v1/notifications thus have the checks, the budgets and the rules for slow readers of any other stream.
type notificationStream struct {
	gateway   *Gateway
	ctx       context.Context
	request   *meridianv1.Subscribe
	isSent    bool
	sendBatch func(*meridianv1.NotificationBatch) error
	// mutex is held during a Send.
	mutex sync.Mutex
}

// Receive returns the request, and then blocks until the stream ends.
func (s *notificationStream) Receive() ([]byte, error) {
	if s.isSent {
		return nil, s.waitForEnd()
	}
	s.isSent = true
	request := &meridianv1.Request{Body: &meridianv1.Request_Subscribe{Subscribe: s.request}}
	return wire.AppendElement(nil, codec.AppendProto(nil, request), nil), nil
}

// waitForEnd returns why the stream ends. Its subscriber can send no ping and gets no notice of a stop, so the stream
// ends as soon as the node would refuse a new one.
func (s *notificationStream) waitForEnd() error {
	ticker := time.NewTicker(admissionCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-ticker.C:
			if err := s.gateway.verifyAdmission(); err != nil {
				return err
			}
		}
	}
}

// errSubscriptionEnded ends a stream whose last batch had the error.
var errSubscriptionEnded = refusalError{newFailure(meridianv1.Code_CODE_UNAVAILABLE, "the subscription has ended")}

// Send passes on the batches of an encoded ResponseBatch. The response to the request becomes a batch with its timestamp.
func (s *notificationStream) Send(encoded []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for elements := (wire.Scanner{Remaining: encoded}); elements.Scan(); {
		batch := &meridianv1.NotificationBatch{}
		var response meridianv1.Response
		var err error
		switch {
		case s.ctx.Err() != nil:
			return context.Cause(s.ctx)
		case elements.Number == wire.NotificationsField:
			err = batch.UnmarshalVT(elements.Bytes)
		case elements.Number == responsesField:
			if err = response.UnmarshalVT(elements.Bytes); response.Error != nil {
				return refusalError{response.Error}
			}
			batch.Session, batch.SubscriptionId, batch.ResumeTimestamp = s.request.Session, s.request.SubscriptionId, response.Timestamp
		default:
			continue
		}
		if err == nil {
			err = s.sendBatch(batch)
		}
		if err != nil {
			return err
		}
		if batch.Error != nil {
			return errSubscriptionEnded
		}
	}
	return nil
}

// serveNotifications returns why the stream has ended, or nil if its last batch says so. interruptSend is that of serveFeed.
func (g *Gateway) serveNotifications(
	ctx context.Context, request *meridianv1.Subscribe, send func(batch *meridianv1.NotificationBatch, reportProgress func()) error, interruptSend func(),
) *meridianv1.Error {
	if err := g.verifyAdmission(); err != nil {
		return describeInterruption(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var progressCount atomic.Int64
	reportProgress := func() { progressCount.Add(1) }
	stream := &notificationStream{gateway: g, ctx: ctx, request: request, sendBatch: func(batch *meridianv1.NotificationBatch) error {
		defer reportProgress()
		return send(batch, reportProgress)
	}}
	failure := describeInterruption(g.serveExchange(ctx, stream, &inputCharge{gateway: g, ctx: ctx}, progressCount.Load))
	if cancel(); interruptSend != nil {
		interruptSend()
		stream.mutex.Lock() // This waits for the last Send.
		defer stream.mutex.Unlock()
	}
	if failure == errSubscriptionEnded.details {
		return nil
	}
	return failure
}

func (s ledgerService) Notifications(request *meridianv1.Subscribe, stream meridianv1.Ledger_NotificationsServer) error {
	send := func(batch *meridianv1.NotificationBatch, _ func()) error { return stream.Send(batch) }
	failure := s.gateway.serveNotifications(stream.Context(), request, send, nil)
	if failure.GetCode() == meridianv1.Code_CODE_SESSION_REVOKED {
		// No gRPC status stands for this code.
		return stream.Send(&meridianv1.NotificationBatch{Session: request.Session, SubscriptionId: request.SubscriptionId, Error: failure})
	}
	return convertToStatus(failure)
}

func (g *Gateway) handleNotifications(writer http.ResponseWriter, httpRequest *http.Request) {
	serveJSONStream(g, writer, httpRequest, &meridianv1.Subscribe{}, g.serveNotifications)
}
