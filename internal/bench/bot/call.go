package bot

import (
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// call is one request in flight, with what its result changes in the model. Calls are pooled.
type call struct {
	Sample
	host *host
	// lessees are the players whose leases the action names. The first is the actor.
	lessees [2]*player
	// gained holds the stacks that receiver has if the action commits. Those with the ID 0 are new.
	gained   []stack
	receiver *player
	// containerID is the container that moves, or the wreck that a take leaves with the stacks in remaining.
	containerID uint64
	remaining   []stack
	// claimIndex and claimHolder are the element of host.claimHolders that a claim sets, and its value.
	claimIndex, claimHolder uint32
	// isCancellable is set for an order that its owner may cancel later.
	isCancellable bool
	// order is the one that the call places or amends. The ID of a new one is 0.
	order order
	// arrival is set for the calls that bring a player online.
	arrival *arrival
	// submitTime is set if traceKey is.
	traceKey   tracing.Key
	submitTime int64
}

// errorKey is a key of process.errorCounts.
type errorKey struct {
	kind workload.Kind
	code meridianv1.Code
}

// newCall returns a call that is due at the host's current tick.
func (h *host) newCall(kind workload.Kind, actor uint64) *call {
	var created *call
	if count := len(h.freeCalls); count > 0 {
		created = removeAt(&h.freeCalls, count-1)
	} else {
		created = &call{}
	}
	*created = call{
		Sample: Sample{Kind: kind, IntendedTime: h.tickTime, Actor: actor, Location: h.locationIndex},
		host:   h, gained: created.gained[:0],
	}
	return created
}

// beginAction starts an action of actor under its lease.
func (h *host) beginAction(kind workload.Kind, actor *player) *call {
	started := h.newCall(kind, actor.account)
	started.lessees[0], started.receiver = actor, actor
	actor.pendingCount++
	h.builder.beginAction(h.session, actor.account)
	if fraction := h.spec.Workload.Actions.RandomIDFraction; fraction > 0 && h.random.Float64() < fraction {
		h.builder.setRandomRequestID()
	}
	h.builder.addLease(actor)
	return started
}

// beginTransaction starts a transaction of actor. If other is not nil, it names its lease too.
func (h *host) beginTransaction(kind workload.Kind, actor, other *player) *call {
	started := h.beginAction(kind, actor)
	if other != nil {
		started.lessees[1], started.OtherAccount = other, other.account
		other.pendingCount++
		h.builder.addLease(other)
	}
	h.builder.beginTransaction(kind)
	return started
}

// submit hands the request in the builder to the SDK, which sends it at the end of the tick.
func (c *call) submit() {
	c.host.pendingCount++
	c.host.builder.request.TimeoutMs = 0
	if timeout := c.host.world.Retry.Timeout; timeout < setupTimeout && (c.arrival == nil || c.arrival.kind != workload.SetupCheckout) {
		c.host.builder.request.TimeoutMs = uint32(timeout.Milliseconds())
	}
	if err := c.host.client.Submit(&c.host.builder.request, c); err != nil {
		c.finish(Refused, &meridianv1.Error{Code: meridianv1.Code_CODE_OVERLOADED, Message: err.Error()}, nil)
	} else {
		c.traceSubmission()
	}
}

// HandleResult implements client.Handler.
func (c *call) HandleResult(result client.Result) {
	if c.receiver != nil {
		cpucache.Prefetch(c.receiver)
	}
	owner := c.host.process
	c.Latency = time.Duration(owner.readClock() - c.IntendedTime)
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	switch result.Outcome {
	case client.OutcomeCommitted:
		c.finish(Succeeded, nil, c.decodeResponse(result))
	case client.OutcomeRejected:
		c.finish(Rejected, result.Response().GetError(), nil)
	default:
		if !c.Kind.IsRead() {
			owner.status.UnknownCount++
		}
		c.IsOverloaded = result.Code == meridianv1.Code_CODE_OVERLOADED
		c.finish(Unanswered, &meridianv1.Error{Code: result.Code, Message: result.Response().GetError().GetMessage()}, nil)
	}
}

// decodeResponse returns a successful response, or nil for a read of the mix, whose content only the
// checker needs. The response to an action is valid until the next call, and costs no allocation.
func (c *call) decodeResponse(result client.Result) *meridianv1.Response {
	if c.arrival != nil || c.Kind == workload.ReadNextPage || c.Kind == workload.ReadDrainBalance {
		return result.Response()
	} else if c.Kind.IsRead() {
		return nil
	}
	response := c.host.actionResponse
	response.Action.CreatedItemIds, *response.Action.Order = response.Action.CreatedItemIds[:0], meridianv1.OrderResult{}
	if err := response.UnmarshalVT(result.Encoded); err != nil {
		panic(fmt.Sprintf("response %x to %v: %v", result.Encoded, c.Kind, err))
	}
	return response
}

// finish updates the model, logs the sample and frees the call.
func (c *call) finish(outcome Outcome, failure *meridianv1.Error, response *meridianv1.Response) {
	h := c.host
	c.Outcome = outcome
	h.pendingCount--
	for _, lessee := range c.lessees {
		if lessee == nil {
			continue
		}
		lessee.pendingCount--
		if failure.GetCode() == meridianv1.Code_CODE_STALE_LEASE && failure.Account == lessee.account && lessee.roster != nil {
			h.removePlayer(lessee)
		}
	}
	if outcome != Succeeded {
		// What the action used stays out of the model, because its state is now uncertain.
		h.errorCounts[errorKey{c.Kind, failure.GetCode()}]++
	}
	switch {
	case c.arrival != nil:
		c.arrival.advance(c, failure, response)
	case outcome == Succeeded && c.Kind.IsAction():
		c.applyResult(response.GetAction())
	case outcome == Succeeded && response != nil:
		c.applyView(response.Read.Accounts[0])
	}
	if c.traceKey != 0 && outcome <= Rejected {
		c.traceResult()
	}
	h.writeSample(&c.Sample)
	h.freeCalls = append(h.freeCalls, c)
}

func (c *call) applyResult(result *meridianv1.ActionResult) {
	h := c.host
	if c.Commodity != 0 {
		c.applyOrderResult(result)
		return
	}
	for index := range c.gained {
		c.gained[index].incrementVersion()
	}
	switch c.Kind {
	case workload.Claim:
		if h.claimHolders != nil {
			h.claimHolders[c.claimIndex] = c.claimHolder
		}
	case workload.Kill:
		h.wrecks = append(h.wrecks, wreck{result.CreatedItemIds[0], append([]stack(nil), c.gained...)})
		return
	case workload.MoveContainer:
		c.receiver.containers = append(c.receiver.containers, c.containerID)
	case workload.Logout:
		delete(h.onlineAccounts, c.Actor)
	case workload.Trade:
		h.lastMovedItemID = c.gained[0].id
	case workload.TakeFromWreck:
		if len(c.remaining) > 0 {
			h.wrecks = append(h.wrecks, wreck{c.containerID, c.remaining})
		}
	}
	createdIDs := result.GetCreatedItemIds()
	for _, gained := range c.gained {
		if gained.id == 0 {
			gained.id, gained.version, createdIDs = createdIDs[0], 1, createdIDs[1:]
		}
		c.receiver.stacks = append(c.receiver.stacks, gained)
	}
}
