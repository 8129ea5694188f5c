package bot

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// maxDrawCount bounds the search for a player who can do an action.
const maxDrawCount = 32

// host is one connection to the ledger with its own tick: a game instance, or a service client.
type host struct {
	*process
	client   *client.Client
	interval time.Duration
	streams  []*hostStream
	// pendingCount is the number of calls in flight.
	pendingCount int
	// deferred holds work for the next tick, which is when a game server acts on a result.
	deferred []func()

	// The remaining fields apply to an instance.
	locationIndex int
	sdkSession    *client.Session
	session       *meridianv1.Session
	location      player
	wrecks        []wreck
	// emptyWreckIDs holds wrecks without items, which the next take burns.
	emptyWreckIDs []uint64
	// claimHolders has the holder of each of the location's keys, at the key minus 1, if actions have preconditions.
	claimHolders []uint32
	players      roster
	// population counts the players, including those whose login or jump is in flight.
	population, seatCount int
	// itemSurplus is the number of stacks created minus deleted. Consumption keeps it near 0.
	itemSurplus int
	// waitingArrivals holds startup arrivals that have not begun. startupCount includes them.
	waitingArrivals []*arrival
	startupCount    int
}

// stream is a workload stream with its samplers.
type stream struct {
	*workload.Stream
	actions, reads *workload.WeightedSampler
	// hotAccount and hotCommodity come from the stream's hot key, or are 0.
	hotAccount   uint64
	hotCommodity uint32
	// firstMember and memberCount describe the stream's actor group, if it has one.
	firstMember uint64
	memberCount int
}

// hostStream is one host's part of a stream.
type hostStream struct {
	*stream
	roster *roster
	share  float64
	// dueActions and dueReads carry fractions of a call over to the next tick.
	dueActions, dueReads float64
}

// addStreams gives the host share of every stream whose actors are group.
func (h *host) addStreams(group string, members *roster, share float64) {
	for _, source := range h.allStreams {
		if source.Actors == group {
			added := &hostStream{source, members, share, h.random.Float64(), h.random.Float64()}
			if h.isPoisson {
				added.dueActions = 1 - h.drawArrivalGap()
			}
			h.streams = append(h.streams, added)
		}
	}
}

// drawArrivalGap returns the time from one action of a stream to its next, in units of the mean.
func (h *host) drawArrivalGap() float64 {
	if h.isPoisson {
		return h.random.ExpFloat64()
	}
	return 1
}

// runTick submits every call that is due. The load is open loop: it does not depend on any reply.
func (h *host) runTick() {
	for tasks := h.deferred; len(tasks) > 0; tasks = tasks[1:] {
		h.deferred = h.deferred[1:]
		tasks[0]()
	}
	h.beginWaitingArrivals()
	elapsed := time.Duration(h.tickTime - h.startTime)
	if h.startTime == 0 || elapsed < 0 || elapsed >= h.world.Duration || h.startupCount > 0 {
		return
	}
	for _, source := range h.streams {
		source.dueActions += source.ComputeRate(h.world.Rate, elapsed) * source.share * h.interval.Seconds()
		// Most ticks of a small instance send nothing.
		if source.dueActions >= 1 {
			cpucache.Prefetch(h.client)
			source.roster.prefetchDrawnPlayers()
		}
		for ; source.dueActions >= 1; source.dueActions -= h.drawArrivalGap() {
			h.sendAction(source, workload.Kind(source.actions.Draw(h.random)))
			for source.dueReads += source.ReadsPerAction; source.dueReads >= 1; source.dueReads-- {
				h.sendRead(source, workload.Kind(source.reads.Draw(h.random)))
			}
		}
	}
}

// refuseIfBlocked logs a call that is due as refused, and returns true, if it cannot be sent.
func (h *host) refuseIfBlocked(source *hostStream, kind workload.Kind) bool {
	if h.pendingCount < maxPendingCount && len(source.roster.players) > 0 {
		return false
	}
	h.writeSample(&Sample{Kind: kind, Outcome: Refused, IntendedTime: h.tickTime, Location: h.locationIndex})
	return true
}

// sendAction draws players until one can do an action of this kind, so that the mix stays exact.
func (h *host) sendAction(source *hostStream, kind workload.Kind) {
	if kind == workload.LoginOrLogout {
		kind = h.chooseLoginOrLogout()
	}
	if h.refuseIfBlocked(source, kind) {
		return
	}
	for range maxDrawCount {
		if h.tryAction(source, kind, source.roster.draw(h.random)) {
			return
		}
	}
	h.status.SubstitutedCount++
	h.sendLoot(source.roster.draw(h.random))
}

// tryAction sends an action of actor, or returns false and sends nothing if the model does not allow it.
func (h *host) tryAction(source *hostStream, kind workload.Kind, actor *player) bool {
	switch kind {
	case workload.PlaceOrder:
		return h.tryPlaceOrder(actor)
	case workload.CancelOrder:
		return h.tryCancelOrder(actor)
	case workload.Trade:
		return h.tryTrade(actor, source.roster.draw(h.random))
	case workload.Craft:
		return h.tryCraft(actor)
	case workload.Consume:
		return h.tryConsume(actor)
	case workload.Kill:
		return h.tryKill(actor)
	case workload.Restack:
		return h.tryRestack(actor)
	case workload.Transfer:
		return h.tryTransfer(source, actor)
	case workload.TakeFromWreck:
		return h.tryTakeFromWreck(actor)
	case workload.Jump:
		return h.tryJump()
	case workload.Login:
		return h.tryLogin()
	case workload.Logout:
		return h.tryLogout(actor)
	case workload.Buy:
		return h.tryBuy(source.hotCommodity, actor)
	case workload.Sell:
		return h.trySell(source.hotCommodity, actor)
	case workload.PayTwo:
		return h.tryPayTwo(source, actor)
	case workload.MoveContainer:
		return h.tryMoveContainer(actor, source.roster.draw(h.random))
	case workload.AmendOrder:
		return h.tryAmendOrder(actor)
	case workload.Drain:
		h.sendDrainRead(source.hotAccount, actor)
	case workload.Claim:
		return h.tryClaim(actor)
	case workload.Withdraw:
		h.sendWithdrawal(kind, source.hotAccount, actor.account, h.drawAmount())
	default:
		h.sendLoot(actor)
	}
	return true
}

func (h *host) drawChance(probability float64) bool { return h.random.Float64() < probability }

// drawRace reports whether a rival sends the same action. With fraction 0 it uses no random number.
func (h *host) drawRace(fraction float64) bool { return fraction > 0 && h.drawChance(fraction) }

func (h *host) drawCount(distribution *workload.Distribution) int {
	return int(distribution.Draw(h.random))
}

func (h *host) drawAmount() int64 { return h.world.Actions.Amount.Draw(h.random) }
