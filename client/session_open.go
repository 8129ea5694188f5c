package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// sendOpen sends an OpenSession with requestID, or with a new ID if that is nil. It keeps an ID that may yet open a session.
func (c *Client) sendOpen(ctx context.Context, options SessionOptions, requestID []byte) (*meridianv1.Response, error) {
	opening := &meridianv1.OpenSession{
		Location: options.Location, RequestId: requestID, TimeoutMs: uint32(options.Timeout.Milliseconds()), AcceptPartialFence: options.AcceptPartialFence,
	}
	response, err := c.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: opening}})
	if !isOpenObsolete(err) && (errors.Is(err, ErrOutcomeUnknown) || err != nil && requestID != nil) {
		c.unknownOpens.addRequest(options.Location, opening.RequestId)
	}
	return response, err
}

// isOpenObsolete reports whether err shows that the request ID of an open is closed, or has a session that is of no use to the caller.
func isOpenObsolete(err error) bool {
	code := GetCode(err)
	return code == meridianv1.Code_CODE_REQUEST_ID_CONFLICT || getCodeClass(code) == classFenced || getCodeClass(code) == classRejected
}

// continueOpen repeats an earlier open of the location whose outcome is unknown, and resolves any others. It returns
// neither a response nor an error if the caller must send a new one.
func (c *Client) continueOpen(ctx context.Context, options SessionOptions) (*meridianv1.Response, error) {
	var requestID []byte
	// The repeat of an open whose session has ended waits for every shard, which a partial fence must not.
	if !options.AcceptPartialFence {
		requestID = c.unknownOpens.takeRequest(options.Location)
	}
	if err := c.unknownOpens.resolveRequests(ctx, c, options.Location); err != nil || requestID == nil {
		if requestID != nil {
			c.unknownOpens.addRequest(options.Location, requestID)
		}
		return nil, err
	}
	if response, err := c.sendOpen(ctx, options, requestID); !isOpenObsolete(err) {
		return response, err
	}
	return nil, nil
}

// startSubscription starts the renewals, and waits for the subscription. The open has committed and has revoked the
// earlier session, so any error has an unknown outcome.
func (s *Session) startSubscription(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.cancelOpen = cancel
	s.subscription = s.client.newSubscription(s.ID(), SubscriptionOptions{OnNotification: s.handleNotification, OnGap: s.options.OnGap, OnEnd: s.handleRefusal})
	s.scheduleRenewal()
	err := s.subscription.start(ctx)
	s.mutex.Lock()
	if err = cmp.Or(s.err, err); err == nil {
		s.cancelOpen = nil
	}
	s.mutex.Unlock()
	if err == nil {
		return nil
	}
	s.endSession(err) // It has no lease, and expires.
	detail := &meridianv1.Error{Code: GetCode(err), Message: err.Error()}
	if failure, isFailure := errors.AsType[*Error](err); isFailure {
		detail = failure.Detail
	}
	return fmt.Errorf("subscribe to the opened session: %w", &Error{Outcome: OutcomeUnknown, Detail: detail})
}
