package economy

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

var seedCount = flag.Uint64("seeds", 6, "the number of random schedules of TestResultsMatchSerialReplay")

// attempt is a command in flight, and then its entry in the serial order.
type attempt struct {
	command *command.Command
	// shards lists the participants, the coordinator first, and fragments their yes votes.
	shards    []*replicaPair
	fragments []*fragment
	voteClock int64
	isDecided bool

	timestamp int64
	// sequence breaks ties: math.MaxInt for what sorts after the commits of its timestamp.
	sequence int
	code     meridianv1.Code
	result   meridianv1.ActionResult
	outcome  *command.BookOutcome
	views    *meridianv1.ReadResult
	effects  []*meridianv1.Effect
	// revoke, in an entry without a command, applies a revocation to the reference.
	revoke func()
}

// schedule runs commands on several shards, with their votes and decisions in random order and clocks
// that are far apart. It has no queues: what would deadlock is cancelled.
type schedule struct {
	t        *testing.T
	random   *generator
	slotMap  *command.SlotMap
	shards   []*replicaPair
	inFlight []*attempt
	history  []*attempt
	revoked  map[[2]uint64]uint64
	// counts records how often each interesting case was reached.
	counts map[string]int
}

func (s *schedule) findShard(account uint64) *replicaPair {
	return s.shards[s.slotMap.FindShard(command.AccountSlot(account))-1]
}

func (s *schedule) submit(c *command.Command) {
	if c.Type == command.TypeRead && len(c.Legs) == 1 {
		shard, views := s.findShard(c.Actor), new(meridianv1.ReadResult)
		if shard.replicas[s.random.IntN(2)].TryRead(c, views) {
			s.history = append(s.history, &attempt{command: c, timestamp: shard.clock, sequence: math.MaxInt, views: views.CloneVT()})
			return
		}
	}
	submitted := &attempt{command: c}
	if c.Type == command.TypeSettlement {
		submitted.shards = append(submitted.shards, s.shards[0])
	}
	for _, named := range c.Legs {
		if shard := s.findShard(named.Account); !slices.Contains(submitted.shards, shard) {
			submitted.shards = append(submitted.shards, shard)
		}
	}
	submitted.fragments = make([]*fragment, len(submitted.shards))
	s.inFlight = append(s.inFlight, submitted)
}

// advance takes one step of a, on one of its shards.
func (s *schedule) advance(a *attempt) {
	index := s.random.IntN(len(a.shards))
	switch {
	case a.isDecided:
		// Slow decisions let an item come back before its departure is applied.
		if s.random.isChosen(15) {
			s.applyDecision(a, index)
		}
	case s.random.isChosen(2):
		a.isDecided, a.code = true, meridianv1.Code_CODE_UNAVAILABLE
	case !slices.Contains(a.fragments, nil):
		s.decide(a)
	case a.fragments[index] == nil:
		s.vote(a, index)
	}
	if a.isDecided && !slices.ContainsFunc(a.fragments, func(f *fragment) bool { return f != nil }) {
		s.inFlight = slices.DeleteFunc(s.inFlight, func(other *attempt) bool { return other == a })
	}
}

func (s *schedule) vote(a *attempt, index int) {
	shard, voted := a.shards[index], &fragment{command: a.command}
	switch verdict, err := shard.evaluate(voted); verdict {
	case VerdictYes:
		a.fragments[index], a.voteClock = voted, max(a.voteClock, shard.clock)
	case VerdictNo:
		a.isDecided, a.code, a.timestamp, a.sequence = true, err.Code, shard.clock, math.MaxInt
		if err.Code != meridianv1.Code_CODE_UNAVAILABLE {
			s.history = append(s.history, a)
		}
	case VerdictWait:
		s.counts["wait"]++
		if s.random.isChosen(15) {
			a.isDecided, a.code = true, meridianv1.Code_CODE_UNAVAILABLE
		}
	}
}

func (s *schedule) decide(a *attempt) {
	shard, local := a.shards[0], a.fragments[0]
	shard.clock = max(shard.clock, a.voteClock) + 1 + s.random.Int64N(2)*s.random.Int64N(1000)
	a.isDecided, a.timestamp, a.sequence = true, shard.clock, len(s.history)
	s.history = append(s.history, a)
	var votes [][]byte
	for _, voted := range a.fragments {
		votes = append(votes, voted.vote)
	}
	for index, voted := range a.fragments {
		voted.remoteVotes = slices.Delete(slices.Clone(votes), index, index+1)
	}
	if a.command.Type == command.TypeRead {
		a.views = new(meridianv1.ReadResult)
		shard.replicas[1].CollectViews(a.command, &local.plans[1], local.remoteVotes, a.views)
	} else {
		a.code = shard.replicas[1].Decide(a.command, &local.plans[1], local.remoteVotes, &a.result).GetCode()
	}
	if a.code == meridianv1.Code_CODE_OK && NeedsVotes(a.command) {
		for index := 1; index < len(a.fragments); index++ {
			a.fragments[index].remoteVotes = [][]byte{shard.replicas[1].AppendArrivals(nil, a.command, a.shards[index].slots)}
		}
	}
	if a.command.UsesBook() {
		a.outcome = s.random.makeOutcome(a.command.Order)
	}
	s.applyDecision(a, 0)
}

func (s *schedule) applyDecision(a *attempt, index int) {
	shard, voted := a.shards[index], a.fragments[index]
	if voted == nil {
		return
	}
	a.fragments[index] = nil
	shard.release(voted)
	if a.sequence != math.MaxInt {
		shard.clock = max(shard.clock, a.timestamp)
	}
	if a.code != meridianv1.Code_CODE_OK || a.command.Type == command.TypeRead {
		return
	}
	for _, row := range voted.plans[0].items {
		if cursor, found := voted.plans[0].legs[row.leg].account.findItem(row.ID); found && row.isGone && cursor.Record().Version > row.Version {
			s.counts["item back before its departure"]++
		}
	}
	if slices.ContainsFunc(voted.plans[0].steps, func(planned step) bool { return planned.isForwarded }) {
		s.counts["forwarded shipment"]++
	}
	if !NeedsVotes(a.command) {
		voted.remoteVotes = nil
	}
	effects := shard.commit(voted, voted.remoteVotes, a.outcome)
	a.effects = append(a.effects, effects...)
	s.random.observeEffects(effects)
	if len(s.random.reversals) > 0 && len(s.inFlight) < 10 {
		s.submit(s.random.makeCommand())
	}
}

// advanceSession tells one shard of a location's latest incarnation, or completes a revocation there.
func (s *schedule) advanceSession(shardIndex int, location uint64) {
	shard, incarnation := s.shards[shardIndex], s.random.incarnations[location]
	var revoked uint64
	for _, replica := range shard.replicas {
		revoked = replica.CompleteRevocation(location)
		replica.FenceSessions(location, incarnation, incarnation-1)
	}
	if revoked != 0 {
		shard.clock++
		s.history = append(s.history, &attempt{timestamp: shard.clock, revoke: func() { s.revoked[[2]uint64{uint64(shardIndex), location}] = revoked }})
	}
}

func (s *schedule) run(stepCount int) {
	s.submit(newImport(1, makeColumns(600, 40)))
	s.submit(newImport(2, makeColumns(250, 100)))
	for range stepCount {
		switch choice := s.random.IntN(1000); {
		case choice < 1:
			s.random.incarnations[1+s.random.IntN(generatedLocationCount)]++
		case choice < 40:
			s.advanceSession(s.random.IntN(len(s.shards)), 1+s.random.Uint64N(generatedLocationCount))
		case choice < 70:
			s.shards[s.random.IntN(len(s.shards))].runMaintenance(s.random.Rand)
		case choice < 300 && len(s.inFlight) < 8 || len(s.inFlight) == 0:
			s.submit(s.random.makeCommand())
		default:
			s.advance(s.inFlight[s.random.IntN(len(s.inFlight))])
		}
	}
	for len(s.inFlight) > 0 {
		s.advance(s.inFlight[s.random.IntN(len(s.inFlight))])
	}
}

// sortEffects orders effects by account and item, keeping the order of those on one item or wallet.
func sortEffects(effects []*meridianv1.Effect) *meridianv1.TransactionRecord {
	slices.SortStableFunc(effects, func(a, b *meridianv1.Effect) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.ItemId, b.ItemId))
	})
	return &meridianv1.TransactionRecord{Effects: effects}
}

func (s *schedule) checkEntry(serial *reference, a *attempt) {
	if a.command.Type == command.TypeRead {
		if expected := serial.read(a.command); !expected.EqualVT(a.views) {
			s.t.Fatalf("%+v read\n%v\nexpected\n%v", a.command, a.views, expected)
		}
		return
	}
	createdIDs := a.result.CreatedItemIds
	for _, delivered := range a.effects {
		if delivered.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET {
			createdIDs = append(createdIDs, delivered.ItemId)
		}
	}
	effects, code := serial.execute(a.command, createdIDs, cmp.Or(a.outcome, new(command.BookOutcome)))
	// When several guards fail, which one is reported is defined only for one operation on one account.
	isCodeDefined := len(a.command.Legs) == 1 && len(a.command.Operations) <= 1
	if (code == meridianv1.Code_CODE_OK) != (a.code == meridianv1.Code_CODE_OK) || isCodeDefined && code != a.code {
		s.t.Fatalf("%+v ended with %v, expected %v", a.command, a.code, code)
	}
	if actual, expected := sortEffects(a.effects), sortEffects(effects); !actual.EqualVT(expected) {
		s.t.Fatalf("%+v had the effects\n%v\nexpected\n%v", a.command, actual, expected)
	}
	if code == meridianv1.Code_CODE_OK && a.command.Type == command.TypeTransaction && !slices.Equal(a.result.BurnedAmounts, serial.burnedAmounts) {
		s.t.Fatalf("%+v burned %v, expected %v", a.command, a.result.BurnedAmounts, serial.burnedAmounts)
	}
	s.counts[a.code.String()]++
}

func (s *schedule) checkHistory() {
	serial := &reference{accounts: map[uint64]*referenceAccount{}, isRevoked: func(account uint64, session command.Session) bool {
		return session.Incarnation <= s.revoked[[2]uint64{uint64(slices.Index(s.shards, s.findShard(account))), session.Location}]
	}}
	slices.SortStableFunc(s.history, func(a, b *attempt) int {
		return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.sequence, b.sequence))
	})
	expectedTotals := newTotals()
	for _, a := range s.history {
		if a.revoke != nil {
			a.revoke()
			continue
		}
		s.checkEntry(serial, a)
		expectedTotals.addMarketEffects(a.effects)
	}
	stored := map[[2]uint64]string{}
	for _, shard := range s.shards {
		shard.checkpointAll()
		expectedTotals.addRows(s.t, shard.memories[1], shard.slots, func(account uint64, item Item) {
			stored[[2]uint64{account, item.ID}] = fmt.Sprint(item)
		})
	}
	expectedTotals.assertBalanced(s.t)
	expected := map[[2]uint64]string{}
	for id, final := range serial.accounts {
		for _, item := range final.items {
			expected[[2]uint64{id, item.ID}] = fmt.Sprint(item.Item)
		}
	}
	if !maps.Equal(stored, expected) {
		s.t.Fatalf("the %d stored items differ from the %d of the serial replay", len(stored), len(expected))
	}
}

// TestResultsMatchSerialReplay checks every effect, rejection and read against the reference in commit
// timestamp order, and every replica against one that evicts, prefetches and restarts.
func TestResultsMatchSerialReplay(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &schedule{
				t: t, random: &generator{Rand: rand.New(rand.NewPCG(seed, 0)), incarnations: [...]uint64{0, 1, 1}},
				slotMap: command.NewSlotMap(2 + int(seed%3)), revoked: map[[2]uint64]uint64{}, counts: counts,
			}
			for _, shardRange := range s.slotMap.Ranges {
				s.shards = append(s.shards, newReplicaPair(t, shardRange.Slots))
			}
			s.run(40_000)
			s.checkHistory()
		})
	}
	t.Log(counts)
	for _, name := range []string{
		"wait", "item back before its departure", "forwarded shipment", "CODE_OK", "CODE_STALE_LEASE", "CODE_INSUFFICIENT_FUNDS",
		"CODE_INSUFFICIENT_QUANTITY", "CODE_ITEM_NOT_OWNED", "CODE_ITEM_CHECKED_OUT", "CODE_LEASE_HELD", "CODE_PRECONDITION_FAILED",
		"CODE_OVERFLOW", "CODE_CONTAINER_CYCLE", "CODE_CONTAINER_NOT_EMPTY", "CODE_DEPTH_EXCEEDED", "CODE_ITEM_MISMATCH", "CODE_ACCOUNT_FROZEN",
		"CODE_DRAW_NOT_ALLOWED",
	} {
		if counts[name] == 0 {
			t.Errorf("no schedule reached the case %q", name)
		}
	}
}
