package traffic

import (
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	callTimeout = 1500 * time.Millisecond
	// replyGracePeriod is how much longer than callTimeout a client waits for a reply.
	replyGracePeriod = 200 * time.Millisecond
	maxRetryDelay    = 400 * time.Millisecond
	unlimitedRetries = 1 << 30
)

// The classes of result codes.
const (
	classOK       = 0
	classRefused  = 1
	classUnknown  = 2
	classFenced   = 3
	classRejected = 4
)

func getClass(response *meridianv1.Response) int { return int(response.GetError().GetCode()) / 100 }

// attempt is one call. It implements routing.Sink.
type attempt struct {
	clients     *Clients
	callID      uint64
	name        string
	done        func(*meridianv1.Response)
	hasReply    bool
	hasResponse bool
	// isReliable keeps the client from losing the reply.
	isReliable bool
}

// sendWithRetries repeats request while its outcome is unknown, at most retryCount times.
func (c *Clients) sendWithRetries(request *meridianv1.Request, retryCount int, done func(*meridianv1.Response)) {
	c.sendOnce(request, func(response *meridianv1.Response) {
		if getClass(response) != classUnknown || retryCount == 0 {
			done(response)
			return
		}
		c.runAfter(c.Environment.DrawDuration(0, maxRetryDelay), func() { c.sendWithRetries(request, retryCount-1, done) })
	})
}

// sendOnce sends and records request, and calls done exactly once. A request that does not compile is
// not recorded: the generators do not avoid every argument that a gateway refuses.
func (c *Clients) sendOnce(request *meridianv1.Request, done func(*meridianv1.Response)) {
	c.sendThrough(c.Send, request, done)
}

// sendThrough is sendOnce with another function than Options.Send.
func (c *Clients) sendThrough(send func(routing.Call, time.Duration), request *meridianv1.Request, done func(*meridianv1.Response)) *attempt {
	a := &attempt{clients: c, callID: uint64(len(c.events) + 1), name: getRequestName(request), done: done}
	var call routing.Call
	if !isQuery(request) {
		compiled, refusal := c.compiler.Compile(request, getOperator(request))
		if refusal != nil {
			c.Counts["request that does not compile"]++
			done(&meridianv1.Response{Error: refusal})
			return a
		}
		if resolve := request.GetResolveRequest(); resolve != nil {
			compiled.SetResolver(c.getResolver(resolve))
		}
		call = routing.Call{Slot: compiled.Slot, Class: getAdmissionClass(request), Commodity: compiled.Order.Commodity, Payload: compiled.Append(nil), Sink: a}
	}
	c.pendingCount++
	c.events = append(c.events, &meridianv1.ClientEvent{CallId: a.callID, Time: c.Environment.WallTime(), Request: request})
	c.Logger.Debug("request", "call", a.callID, "request", request)
	if isQuery(request) {
		c.Query(request, a.finish)
	} else {
		send(call, callTimeout)
	}
	c.Environment.Schedule(callTimeout+replyGracePeriod, func() { a.finish(newUnknownResponse()) })
	return a
}

func newUnknownResponse() *meridianv1.Response {
	return &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_UNAVAILABLE}}
}

// DeliverReply implements routing.Sink.
func (a *attempt) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	c, response := a.clients, newUnknownResponse()
	if a.hasReply {
		c.Fail("call %d gets a second reply", a.callID)
	}
	a.hasReply = true
	if status == routing.StatusAnswered {
		response = &meridianv1.Response{}
		if err := response.UnmarshalVT(payload); err != nil {
			c.Fail("call %d: decode the response: %v", a.callID, err)
		}
	}
	// A lost reply leaves the client to retry an action that has committed.
	if c.isStopped || a.isReliable || !c.drawChance(0.02) {
		c.Environment.Schedule(time.Microsecond, func() { a.finish(response) })
	}
}

func (a *attempt) finish(response *meridianv1.Response) {
	if a.hasResponse {
		return
	}
	a.hasResponse = true
	c := a.clients
	c.pendingCount--
	c.events = append(c.events, &meridianv1.ClientEvent{CallId: a.callID, Time: c.Environment.WallTime(), Response: response, AttemptCount: 1})
	c.Logger.Debug("response", "call", a.callID, "response", response)
	c.Environment.AddToDigest(uint64(response.Timestamp))
	c.lastTimestamp = max(c.lastTimestamp, response.Timestamp)
	if code := response.GetError().GetCode(); code == meridianv1.Code_CODE_OK {
		c.Counts["ok "+a.name]++
	} else {
		c.Counts[fmt.Sprintf("error %d %v", code, code)]++
	}
	a.done(response)
}

// getRequestName returns the name of the body's field, of the action if the request has one.
func getRequestName(request *meridianv1.Request) string {
	message := request.ProtoReflect()
	if request.GetAction() != nil {
		message = request.GetAction().ProtoReflect()
	}
	return string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
}

func isQuery(request *meridianv1.Request) bool {
	return request.GetListOrders() != nil || request.GetGetItem() != nil || request.GetListHistory() != nil || request.GetGetTransaction() != nil
}

// getOperator returns the name of an operator if only an operator may send request.
func getOperator(request *meridianv1.Request) string {
	if action := request.GetAction(); action.GetFreezeAccount() != nil || action.GetHaltBook() != nil || action.GetSetBookFees() != nil || action.GetPublishCatalog() != nil {
		return "operator"
	}
	return ""
}

func getAdmissionClass(request *meridianv1.Request) routing.Class {
	switch {
	case request.GetOpenSession() != nil || request.GetRenewSession() != nil || request.GetCloseSession() != nil:
		return routing.ClassSession
	case request.GetAction().GetCheckout() != nil:
		return routing.ClassCheckout
	default:
		return routing.ClassInteractive
	}
}
