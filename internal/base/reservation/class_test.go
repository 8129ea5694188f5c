package reservation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// testClass records the names of the granted and the evicted reservations.
type testClass struct {
	*Class
	now              time.Duration
	granted, evicted []string
}

func newTestClass(options Options) *testClass {
	c := &testClass{}
	options.GetTime = func() time.Duration { return c.now }
	c.Class = NewClass(options)
	return c
}

// reserve takes the credential from the first letter of name.
func (c *testClass) reserve(name string, amount int) *Reservation {
	r := c.newReservation(name)
	c.Reserve(r, amount)
	return r
}

func (c *testClass) newReservation(name string) *Reservation {
	return &Reservation{
		Owner:   Owner{Credential: uint64(name[0])},
		OnGrant: func() { c.granted = append(c.granted, name) }, OnEviction: func() { c.evicted = append(c.evicted, name) },
	}
}

func (c *testClass) releaseOldestHolders(count int) {
	for range count {
		c.Release(c.evictable[0])
	}
}

func assertNames(t *testing.T, description string, names []string, expected ...string) {
	t.Helper()
	if !slices.Equal(names, expected) {
		t.Fatalf("%s %v, expected %v", description, names, expected)
	}
}

func TestQueueAlternatesBetweenCredentials(t *testing.T) {
	c := newTestClass(Options{Limit: Limit{Base: 1}})
	for _, name := range []string{"a1", "a2", "a3", "a4", "b1"} {
		c.reserve(name, 1)
	}
	urgent := c.newReservation("a5")
	urgent.IsUrgent = true
	c.Reserve(urgent, 1)
	c.releaseOldestHolders(5)
	assertNames(t, "granted", c.granted, "a5", "b1", "a2", "a3", "a4")
}

func TestCallersOfOneCredentialTakeTurns(t *testing.T) {
	c := newTestClass(Options{Limit: Limit{Base: 1}})
	reserve := func(names ...string) {
		for _, name := range names {
			r := c.newReservation(name)
			r.Owner.Caller = uint64(name[1])
			c.Reserve(r, 1)
		}
	}
	reserve("ax0", "ax1", "ax2", "ax3", "ax4", "ay1", "ay2")
	c.releaseOldestHolders(1)
	// New callers do not starve the first.
	for _, name := range []string{"ab1", "ac1", "ad1"} {
		reserve(name)
		c.releaseOldestHolders(1)
	}
	c.releaseOldestHolders(5)
	assertNames(t, "granted", c.granted, "ax1", "ay1", "ax2", "ay2", "ab1", "ac1", "ax3", "ad1", "ax4")
}

func TestCredentialKeepsItsPositionAfterATimeout(t *testing.T) {
	c := newTestClass(Options{Limit: Limit{Base: 1}})
	c.reserve("a1", 1)
	c.Release(c.reserve("b1", 1))
	c.reserve("a2", 1)
	c.reserve("c1", 1)
	c.releaseOldestHolders(1)
	c.reserve("b2", 1)
	c.releaseOldestHolders(2)
	assertNames(t, "granted", c.granted, "a2", "b2", "c1")
}

func TestSmallReservationsDoNotStarveALargeOne(t *testing.T) {
	c := newTestClass(Options{Limit: Limit{Base: 10}})
	c.reserve("a1", 1)
	c.reserve("b1", 10)
	c.reserve("a2", 1)
	c.releaseOldestHolders(2)
	assertNames(t, "granted", c.granted, "b1", "a2")
}

func TestCredentialAtItsShareDoesNotBlockTheQueue(t *testing.T) {
	c := newTestClass(Options{Limit: Limit{Reserve: 3}})
	for _, name := range []string{"a1", "a2", "a3", "b1"} {
		c.reserve(name, 1)
	}
	assertNames(t, "granted", c.granted, "b1")
}

func TestLargestStalledHolderIsEvictedOnlyForAWaitingReservation(t *testing.T) {
	c := newTestClass(Options{Limit: Limit{Base: 20}, StallTimeout: 10 * time.Second, OldestStallTimeout: time.Minute})
	holders := []*Reservation{c.reserve("a1", 6), c.reserve("b1", 4), c.reserve("c1", 2), c.reserve("c2", 3), c.reserve("d1", 5)}
	for _, holder := range holders[:4] {
		holder.BeginWait(0)
	}
	c.now = 10*time.Second - 1
	waiter := c.reserve("e1", 3)
	c.Release(waiter)
	c.now++
	c.Reserve(holders[4], 5)
	// The stalled holders have only 9.
	c.Release(c.reserve("f1", 10))
	assertNames(t, "evicted", c.evicted)
	c.Reserve(waiter, 3)
	assertNames(t, "evicted", c.evicted, "c2")
	c.now = time.Minute
	c.reserve("g1", 1)
	assertNames(t, "evicted", c.evicted, "c2", "a1")
	if c.Reserve(holders[0], 1) {
		t.Error("an evicted reservation was granted again before its release")
	}
}

func TestPreemptibleClassIsSharedEqually(t *testing.T) {
	const capacity, stallTimeout = 32, 10 * time.Second
	c := newTestClass(Options{Limit: Limit{Base: capacity}, StallTimeout: stallTimeout, IsPreemptible: true})
	tryReserve := func(name string) bool { return c.TryReserve(c.newReservation(name), 1) }
	var counts []int
	for _, name := range []string{"a", "b", "c"} {
		for range 2 * capacity {
			tryReserve(name)
		}
	}
	for credential := uint64('a'); credential <= 'c'; credential++ {
		counts = append(counts, c.usage.GetCredentialAmount(Owner{Credential: credential}))
	}
	if !slices.Equal(counts, []int{11, 11, 10}) {
		t.Fatalf("the credentials hold %v, expected 11, 11 and 10", counts)
	}
	c.evictable[0].BeginWait(0)
	if c.now = stallTimeout - 1; tryReserve("a") {
		t.Error("a holder was evicted before StallTimeout")
	}
	if c.now = stallTimeout; !tryReserve("a") || tryReserve("a") {
		t.Error("expected one new reservation to replace the stalled one, at StallTimeout")
	}
	if c.releaseOldestHolders(1); !tryReserve("a") {
		t.Error("a reservation was refused after another was released")
	}
}

func TestRandomOperationsKeepTheLimitAndLeakNothing(t *testing.T) {
	limit, random := Limit{Base: 8, Reserve: 8}, rand.New(rand.NewPCG(1, 2))
	c := newTestClass(Options{Limit: limit, StallTimeout: 20})
	var reservations []*Reservation
	for index := range 24 {
		reservations = append(reservations, c.newReservation(string(rune('a'+index%5))))
	}
	for ; c.now < 50_000; c.now++ {
		switch index := random.IntN(len(reservations)); random.IntN(4) {
		case 0:
			c.Release(reservations[index])
			reservations[index].EndWait()
		case 1:
			reservations[index].BeginWait(c.now)
		default:
			c.Reserve(reservations[index], 1+index/2)
		}
		heldAmount := 0
		for _, holder := range c.evictable {
			heldAmount += holder.amount
		}
		if stats := c.GetStats(); stats.HeldAmount != heldAmount || heldAmount > limit.Base+limit.Reserve || heldAmount == 0 && stats.WaitingCount > 0 {
			t.Fatalf("step %d: %+v, and the holders have %d", c.now, stats, heldAmount)
		}
	}
	for _, r := range reservations {
		c.Release(r)
	}
	if stats := c.GetStats(); stats != (Stats{}) || c.usage.GetCredentialCount() != 0 || len(c.evicted) == 0 {
		t.Errorf("%+v of %d credentials after %d evictions, expected nothing after at least one", stats, c.usage.GetCredentialCount(), len(c.evicted))
	}
}
