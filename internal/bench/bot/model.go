package bot

import (
	"math"
	"math/rand/v2"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// stack is an item that contains nothing.
type stack struct {
	id            uint64
	quantity      int64
	itemType      uint32
	hasAttributes bool
	// version is 0 once it has overflowed. It is narrow so that a stack takes 24 bytes.
	version uint16
}

// newStack returns the model of an item that a read returned.
func newStack(item *meridianv1.Item) stack {
	found := stack{id: item.Id, quantity: item.Quantity, itemType: item.Type, hasAttributes: len(item.Attributes) > 0}
	if item.Version <= math.MaxUint16 {
		found.version = uint16(item.Version)
	}
	return found
}

// incrementVersion records that a transaction has changed the stack.
func (s *stack) incrementVersion() {
	if s.version != 0 {
		s.version++
	}
}

// order is an open order.
type order struct {
	id        uint64
	commodity uint32
	isSell    bool
}

// player is an instance's model of one account. An action removes the stacks and orders that it
// uses, and its result adds what remains, so two actions in flight never use the same one.
type player struct {
	account uint64
	// epoch is that of the lease, or 0 for an actor of a service client.
	epoch uint64
	// funds is a lower bound of the balance.
	funds      int64
	stacks     []stack
	containers []uint64
	orders     []order
	// pageCursor is the last item of the latest workload.ReadNextPage.
	pageCursor uint64
	// pendingCount is the number of actions in flight that name the lease.
	pendingCount int32
	// seat is the index in roster.players. roster is nil while the player cannot act.
	seat   int32
	roster *roster
}

// wreck is a container of the location that holds the items dropped by a kill.
type wreck struct {
	id     uint64
	stacks []stack
}

// roster is the players of one actor group on one host.
type roster struct {
	players []*player
	// seats draws a seat by its activity. If it is nil, all players are equally active.
	seats *workload.WeightedSampler
	// drawnSeats[:drawnCount] are the results of the next draws.
	drawnCount int
	drawnSeats [8]uint64
}

func (r *roster) add(joining *player) {
	joining.roster, joining.seat = r, int32(len(r.players))
	r.players = append(r.players, joining)
}

// remove gives the seat of leaving to the player in the last seat.
func (r *roster) remove(leaving *player) {
	r.players[len(r.players)-1].seat = leaving.seat
	removeAt(&r.players, int(leaving.seat))
	leaving.roster = nil
}

// draw returns a random player of a roster that is not empty.
func (r *roster) draw(random *rand.Rand) *player {
	if r.seats == nil {
		return r.players[random.IntN(len(r.players))]
	}
	if r.drawnCount == 0 {
		r.seats.DrawAll(random, r.drawnSeats[:])
		r.drawnCount = len(r.drawnSeats)
		r.prefetchDrawnPlayers()
	}
	r.drawnCount--
	return *r.getSeat(r.drawnSeats[r.drawnCount])
}

func (r *roster) getSeat(seat uint64) **player { return &r.players[seat%uint64(len(r.players))] }

// prefetchDrawnPlayers starts to load the players of the next draws into the CPU cache.
func (r *roster) prefetchDrawnPlayers() {
	if len(r.players) == 0 {
		return
	}
	for _, seat := range r.drawnSeats[:r.drawnCount] {
		cpucache.Prefetch(r.getSeat(seat))
	}
	for _, seat := range r.drawnSeats[:r.drawnCount] {
		cpucache.Prefetch(*r.getSeat(seat))
	}
}

// drawContainer returns one of the player's containers, or 0 for the top level.
func (p *player) drawContainer(random *rand.Rand) uint64 {
	if index := random.IntN(len(p.containers) + 1); index < len(p.containers) {
		return p.containers[index]
	}
	return 0
}

// takeStack removes and returns a random stack of a player who has one.
func (p *player) takeStack(random *rand.Rand) stack {
	return removeAt(&p.stacks, random.IntN(len(p.stacks)))
}

// spend reports whether the player can pay amount, and if so deducts it.
func (p *player) spend(amount int64) bool {
	if p.funds < amount {
		return false
	}
	p.funds -= amount
	return true
}

// removeAt removes and returns an element in O(1), by moving the last one to its index.
func removeAt[Element any](list *[]Element, index int) Element {
	elements := *list
	removed, last := elements[index], len(elements)-1
	elements[index] = elements[last]
	clear(elements[last:])
	*list = elements[:last]
	return removed
}
