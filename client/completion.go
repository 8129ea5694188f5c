package client

import (
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

// The field numbers that the client reads or writes without decoding a whole message.
const (
	tagField            = 1
	requestTimeoutField = 2
	responseErrorField  = 2
	responsesField      = 1
)

// completion is a result whose handler has not run yet.
type completion struct {
	result  Result
	handler Handler
	// callID is 0 without a recorder, and for a batch of notifications.
	callID uint64
	// session is set if the call belongs to a session and has a 3xx code, and staleLease if that is 300.
	session    *Session
	staleLease *meridianv1.Lease
}

// peekResponse returns the tag and the error of an encoded Response.
func peekResponse(response []byte) (tag uint64, failure *meridianv1.Error, err error) {
	fields := wire.Scanner{Remaining: response}
	for fields.Scan() {
		switch fields.Number {
		case tagField:
			tag = fields.Value
		case responseErrorField:
			failure = &meridianv1.Error{}
			fields.Malformed = fields.Malformed || failure.UnmarshalVT(fields.Bytes) != nil
		}
	}
	if fields.Malformed {
		return 0, nil, fmt.Errorf("response: %w", wire.ErrMalformed)
	}
	return tag, failure, nil
}

// matchResponses appends to completions the calls that batch ends, and schedules the retries that it
// asks for. An error means that source must be closed.
func (c *Client) matchResponses(source *link, batch []byte, completions []completion) ([]completion, error) {
	now := c.getElapsedTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	source.input.endFrame() // Until here a large frame is under way, so its link is not replaced before its calls end.
	if c.link != source && (source.leader == nil || source.leader.link != source) {
		return completions, ErrClosed
	}
	if source.receiveTime = now; len(batch) == 0 && source == c.link {
		c.recordLiveness(now)
	}
	responses := wire.Scanner{Remaining: batch}
	var window [responseWindowCount]peekedResponse
	for count := len(window); count == len(window); {
		var err error
		for count = 0; err == nil && count < len(window) && responses.Scan(); {
			if responses.Number != responsesField {
				completions = c.handleBatchField(source, now, responses, completions)
			} else if window[count], err = c.peekAndPrefetch(responses.Bytes); err == nil {
				count++
			}
		}
		for _, response := range window[:count] {
			completions = c.matchResponse(source, now, response, completions)
		}
		if err != nil {
			return completions, err
		}
	}
	if responses.Malformed {
		return completions, fmt.Errorf("response batch: %w", wire.ErrMalformed)
	}
	if source == c.link {
		c.promoteRenewalLink()
	}
	return completions, nil
}

// handleBatchField takes a field of a ResponseBatch other than a response. It ignores those of later releases.
func (c *Client) handleBatchField(source *link, now time.Duration, field wire.Scanner, completions []completion) []completion {
	switch {
	case field.Number == wire.IsBusyField:
		c.router.busyEndTime = now + busyDelay
	case field.Number == wire.IsStoppingField:
		c.handleStopNotice(source)
	case field.Number == wire.MinFailoverTimeoutField && source == c.link:
		c.minTimeout = addTimeoutJitter(time.Duration(uint32(field.Value)) * time.Millisecond)
	case field.Number == wire.NotificationsField && source == c.link:
		return append(completions, c.completeNotifications(field.Bytes))
	}
	return completions
}

// responseWindowCount is the number of responses whose calls are loaded into the CPU cache together.
const responseWindowCount = 16

type peekedResponse struct {
	tag     uint64
	failure *meridianv1.Error
	encoded []byte
}

// peekAndPrefetch returns an error if encoded is malformed or ends the stream.
func (c *Client) peekAndPrefetch(encoded []byte) (peekedResponse, error) {
	tag, failure, err := peekResponse(encoded)
	if err == nil && tag == 0 {
		err = &Error{Outcome: OutcomeRejected, Detail: failure}
	}
	c.table.prefetchCall(tag)
	return peekedResponse{tag, failure, encoded}, err
}

func (c *Client) matchResponse(source *link, now time.Duration, response peekedResponse, completions []completion) []completion {
	if response.tag == routesTag {
		if source == c.link {
			c.applyRoutes(now, response.encoded)
		}
		return completions
	}
	if response.tag == adviceTag {
		c.handleAdvice(source, response.encoded)
		return completions
	}
	failure := response.failure
	class := getCodeClass(failure.GetCode())
	if source == c.link {
		c.observeCode(now, failure.GetCode())
	}
	answered := c.table.findCall(response.tag)
	if answered != nil && c.isRenewalLink(source) {
		if class != classNoResult {
			return append(completions, c.completeCall(answered, failure.GetCode(), failure, response.encoded))
		}
		c.scheduleCopyRetry(response.tag, time.Duration(failure.RetryAfterMs)*time.Millisecond)
		return completions
	}
	// The failure of an attempt that was given up says nothing of the present one.
	if answered == nil || answered.state != stateSent || class != classSuccess && !answered.usesLink(source) {
		return completions
	}
	if class == classNoResult && answered.directLink != nil {
		c.suspendLeader(source.leader, now)
	}
	c.router.endAttempt(answered)
	isRetry := answered.attemptCount > 1 || answered.backlog.IsDeferred
	c.retries.EndAttempt(&answered.backlog)
	if class == classNoResult && c.scheduleRetry(answered, now, failure, response.encoded) {
		return completions
	}
	if class != classNoResult {
		c.retries.AddAnswer(getRetryGroup(answered.slot), isRetry)
	}
	if class == classSuccess && answered.otherSlot != noSlot {
		c.retries.AddSuccess(getRetryGroup(answered.otherSlot))
	}
	return append(completions, c.completeCall(answered, failure.GetCode(), failure, response.encoded))
}

func (c *Client) completeCall(ended *call, code meridianv1.Code, failure *meridianv1.Error, response []byte) completion {
	done := completion{
		result:  Result{Outcome: c.determineOutcome(ended, code, failure), Code: code, AttemptCount: ended.attemptCount, Encoded: response},
		handler: ended.handler, callID: ended.callID,
	}
	cpucache.PrefetchReferent(ended.handler)
	class := getCodeClass(code)
	if ended.session != nil && class == classFenced {
		done.session, done.staleLease = ended.session, findStaleLease(ended.decodeRequest(), failure)
	}
	if ended.hasSession && class != classSuccess && (class != classRejected || code == meridianv1.Code_CODE_REQUEST_CLOSED) {
		c.sessionIDs.addKey(ended.getRequestKey())
	}
	c.undeliveredResults.Add(1)
	c.retries.EndAttempt(&ended.backlog)
	c.router.endAttempt(ended)
	c.table.removeCall(ended)
	if c.table.pendingCount == 0 {
		c.timer.Stop()
		c.idleTime = c.getElapsedTime()
		c.timerDeadline, c.sendQueue = 0, c.sendQueue[:0]
	}
	return done
}

func encodeFailure(code meridianv1.Code, message string) []byte {
	response := meridianv1.Response{Error: &meridianv1.Error{Code: code, Message: message}}
	encoded, _ := response.MarshalVT() // A message without unknown fields always encodes.
	return encoded
}

// failCalls ends the selected pending calls with a response that the client makes itself.
func (c *Client) failCalls(code meridianv1.Code, message string, isSelected func(*call) bool) {
	response := encodeFailure(code, message)
	var completions []completion
	c.mutex.Lock()
	for pending := range c.table.iteratePending {
		if isSelected(pending) {
			completions = append(completions, c.completeCall(pending, code, nil, response))
		}
	}
	c.mutex.Unlock()
	c.deliverResults(completions)
}

func (c *Client) deliverResults(completions []completion) {
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	if len(completions) == 0 {
		return
	}
	defer c.undeliveredResults.Add(-len(completions))
	c.events.recordResults(time.Now().UnixNano(), completions)
	for index := range completions {
		done := &completions[index]
		if done.session != nil {
			done.session.reportFence(done.result, done.staleLease)
		}
		done.handler.HandleResult(done.result)
	}
	clear(completions)
}
