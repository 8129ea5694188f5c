// Package environment simulates the scheduler, clocks, network and disks of a cluster on one
// goroutine. Every choice comes from one seed, so a run replays exactly.
package environment

import (
	"math/rand/v2"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Environment is a discrete-event simulation of a cluster.
//
// An event runs to completion in zero simulated time. Concurrency comes from the order of events: each
// task starts after a random scheduling delay, and each frame arrives after a random network delay.
// Unless a method says otherwise, only the goroutine that calls the Run methods may use an Environment
// and its nodes.
type Environment struct {
	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	eventCount uint64
	digest     uint64

	nodes        map[platform.NodeID]*Node
	conditions   Conditions
	blockedLinks map[link]bool
	// deliveryTimes has the time of the last frame on the main connection of each link.
	deliveryTimes map[link]time.Duration
	linkDelays    map[link]time.Duration
}

// New returns an environment with no nodes and DefaultConditions.
func New(seed uint64) *Environment {
	return &Environment{
		random:        rand.New(rand.NewPCG(seed, 0)),
		nodes:         map[platform.NodeID]*Node{},
		conditions:    DefaultConditions,
		blockedLinks:  map[link]bool{},
		deliveryTimes: map[link]time.Duration{},
		linkDelays:    map[link]time.Duration{},
	}
}

// Random returns the seeded random source.
func (e *Environment) Random() *rand.Rand { return e.random }

// Now returns the simulated time since New.
func (e *Environment) Now() time.Duration { return e.now }

// WallTime returns the true time in Unix nanoseconds, from which a node's clock may differ.
func (e *Environment) WallTime() int64 { return startWallTime + int64(e.now) }

// EventCount returns the number of events that have run.
func (e *Environment) EventCount() uint64 { return e.eventCount }

// Digest returns a hash of the times of all events so far and of the values passed to AddToDigest.
// Two runs of one seed have equal digests unless the simulated code is nondeterministic.
func (e *Environment) Digest() uint64 { return e.digest }

// AddToDigest mixes value into Digest.
func (e *Environment) AddToDigest(value uint64) {
	const multiplier = 0x9E3779B97F4A7C15
	e.digest = (e.digest ^ e.digest>>29 ^ value) * multiplier
}

// DrawChance returns true with the given probability.
func (e *Environment) DrawChance(probability float64) bool {
	return probability > 0 && e.random.Float64() < probability
}

// DrawDuration returns a uniformly distributed duration from minimum to maximum inclusive.
func (e *Environment) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(e.random.Int64N(int64(maximum-minimum)+1))
}

// Schedule runs action after delay, outside of any node.
func (e *Environment) Schedule(delay time.Duration, action func()) {
	e.events.push(event{time: e.now + delay, action: action})
}

// RunFor runs the events of the next duration of simulated time.
func (e *Environment) RunFor(duration time.Duration) {
	e.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition, which it checks before each event, is true. It returns false
// if timeout of simulated time passes first.
func (e *Environment) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline := e.now + timeout
	for !condition() {
		if !e.events.hasEventUntil(deadline) {
			e.now = deadline
			return false
		}
		next := e.events.pop()
		e.now = next.time
		e.eventCount++
		e.AddToDigest(uint64(next.time))
		if next.process == nil {
			next.action()
		} else {
			next.process.runAction(next.action)
		}
	}
	return true
}
