// Package traffic simulates the clients of a ledger: game instances and services that send every kind
// of request about a few accounts and books, so that most requests conflict with another.
package traffic

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// Options connects Clients to a simulation.
type Options struct {
	Environment *environment.Environment
	// Send passes call to some node, with a deadline timeout from its arrival. The reply may never come.
	Send func(call routing.Call, timeout time.Duration)
	// Query answers a request that package query serves. It may never call done.
	Query func(request *meridianv1.Request, done func(*meridianv1.Response))
	// Subscribe passes stream to some node, whose process isAlive reports on.
	Subscribe func(stream notification.Stream, session command.Session, resumeTimestamp int64) (isAlive func() bool)
	// Fail reports a violation.
	Fail   func(format string, arguments ...any)
	Logger *slog.Logger
	// Counts receives the number of responses by request type and result code.
	Counts map[string]int
	// HasContracts adds jobs and courier contracts, and catalogs that change while those run.
	HasContracts bool
}

// Clients is all the clients of one simulation. They share what they know of the accounts, which is
// often out of date, so their requests meet every guard and every fence.
type Clients struct {
	Options
	random   *rand.Rand
	compiler command.Compiler

	accounts  []*account
	locations []*location
	// hasHugeAmounts enables amounts near 2^63, which reach the overflow rules.
	hasHugeAmounts bool
	generators     []generator
	totalWeight    int
	isStopped      bool
	// isSubscribing gives each session a subscriber.
	isSubscribing bool
	subscribers   []*subscriber
	// lastTimestamp is the highest of any response.
	lastTimestamp int64

	events       []*meridianv1.ClientEvent
	actions      []*action
	pendingCount int
	// commitHandlers has the steps of contracts.
	commitHandlers map[*meridianv1.Transaction]func(itemIDs []uint64)
}

// New returns clients with a population and a mix of requests drawn from the environment's seed.
func New(options Options) *Clients {
	c := &Clients{Options: options, random: options.Environment.Random(), commitHandlers: map[*meridianv1.Transaction]func([]uint64){}}
	c.hasHugeAmounts, c.isSubscribing = c.drawChance(0.15), options.Subscribe != nil && c.drawChance(0.7)
	firstID := c.random.Uint64N(1000) + 1
	for index := range uint64(3 + c.random.IntN(8)) {
		c.accounts = append(c.accounts, &account{id: firstID + index})
	}
	for _, locationAccount := range c.accounts[:2] {
		c.locations = append(c.locations, &location{id: locationAccount.id})
	}
	candidates := generators
	if c.HasContracts {
		candidates = slices.Concat(generators, contractGenerators)
	}
	for _, candidate := range candidates {
		candidate.weight *= []int{0, 1, 1, 1, 4}[c.random.IntN(5)]
		c.generators, c.totalWeight = append(c.generators, candidate), c.totalWeight+candidate.weight
	}
	return c
}

// Start imports the accounts, opens the sessions and sends requests until Stop.
func (c *Clients) Start() {
	for _, a := range c.accounts {
		c.importAccount(a)
	}
	for _, l := range c.locations {
		c.maintainSession(l)
	}
	c.probeRevocations(map[uint64]bool{})
	if c.drawChance(0.4) || c.HasContracts {
		c.schedulePublication(&account{id: command.ReservedAccount}, 1)
	}
	maxBurstSize := 1 + c.random.IntN(10)
	c.scheduleBurst(maxBurstSize, time.Duration(maxBurstSize+1)*20*time.Millisecond)
}

// Stop ends the generation of new requests. Requests in flight continue.
func (c *Clients) Stop() { c.isStopped = true }

// IsIdle reports whether no request is in flight or waits for a retry.
func (c *Clients) IsIdle() bool { return c.pendingCount == 0 }

// Events returns the client record so far. Each attempt is a call of its own.
func (c *Clients) Events() []*meridianv1.ClientEvent { return c.events }

// scheduleBurst sends requests in bursts, within which they overlap in the cluster.
func (c *Clients) scheduleBurst(maxSize int, maxInterval time.Duration) {
	c.Environment.Schedule(c.Environment.DrawDuration(0, maxInterval), func() {
		if c.isStopped {
			return
		}
		for range 1 + c.random.IntN(maxSize) {
			c.runAfter(c.Environment.DrawDuration(0, 8*time.Millisecond), c.sendRandomRequest)
		}
		c.scheduleBurst(maxSize, maxInterval)
	})
}

func (c *Clients) sendRandomRequest() {
	choice := c.random.IntN(c.totalWeight + 1)
	for _, candidate := range c.generators {
		if choice -= candidate.weight; choice < 0 {
			candidate.send(c, c.drawAccount())
			return
		}
	}
	c.readAccounts(c.drawAccount())
}

// runAfter runs task after delay. The clients are not idle meanwhile.
func (c *Clients) runAfter(delay time.Duration, task func()) {
	c.pendingCount++
	c.Environment.Schedule(delay, func() {
		c.pendingCount--
		task()
	})
}

func (c *Clients) drawChance(probability float64) bool { return c.Environment.DrawChance(probability) }

// drawRequestID returns a UUIDv7 from a slightly skewed clock, or sometimes a random ID.
func (c *Clients) drawRequestID() []byte {
	high, low := c.random.Uint64(), c.random.Uint64()
	if !c.drawChance(0.1) {
		milliseconds := uint64(c.Environment.WallTime()/int64(time.Millisecond)) + c.random.Uint64N(50)
		high, low = milliseconds<<16|0x7000|high&0xfff, 1<<63|low>>2
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, high), low)
}
