package economy

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// The accounts of the directed tests. With two shards, bob is on the first, and alice on the second.
const (
	alice = 1
	bob   = 2
)

var (
	allSlots     = command.SlotRange{Last: command.SlotCount - 1}
	firstSession = command.Session{Location: testLocation, Incarnation: 1}
)

// testShard drives an Economy as a shard does.
type testShard struct {
	*Economy
	t       testing.TB
	memory  *rows.Memory
	plan    Plan
	effects effect.List
	result  meridianv1.ActionResult
}

func newTestShard(t testing.TB, slots command.SlotRange) *testShard {
	s := &testShard{t: t, memory: rows.NewMemory()}
	s.Economy = openEconomy(t, s.memory, slots, 0)
	s.FenceSessions(testLocation, 1, 0)
	return s
}

// run executes c at once and returns its code. It fails the test if c has to wait.
func (s *testShard) run(c *command.Command) meridianv1.Code {
	verdict, err := s.Evaluate(c, &s.plan)
	if verdict == VerdictWait {
		s.t.Fatalf("%+v waits, expected a verdict", c)
	}
	if verdict == VerdictYes {
		if err = s.Decide(c, &s.plan, nil, &s.result); err == nil {
			s.effects.Reset()
			s.Commit(c, &s.plan, nil, nil, &s.effects)
		}
	}
	return err.GetCode()
}

func (s *testShard) assertCode(expected meridianv1.Code, c *command.Command) {
	s.t.Helper()
	if code := s.run(c); code != expected {
		s.t.Fatalf("command of type %d and %d operations ended with %v, expected %v", c.Type, len(c.Operations), code, expected)
	}
}

// mustRun commits c and returns the first item ID that it created, or 0.
func (s *testShard) mustRun(c *command.Command) uint64 {
	s.t.Helper()
	if s.assertCode(meridianv1.Code_CODE_OK, c); len(s.result.CreatedItemIds) == 0 {
		return 0
	}
	return s.result.CreatedItemIds[0]
}

func (s *testShard) mint(account, containerID uint64) uint64 {
	s.t.Helper()
	return s.mustRun(newTransaction(makeMint(account, 10, containerID)))
}

func (s *testShard) assertVerdict(expected Verdict, c *command.Command) *Plan {
	s.t.Helper()
	plan := new(Plan)
	if verdict, err := s.Evaluate(c, plan); verdict != expected {
		s.t.Fatalf("%+v has verdict %d (%v), expected %d", c, verdict, err, expected)
	}
	return plan
}

// reservation is a yes vote that awaits its decision.
type reservation struct {
	shard   *testShard
	command *command.Command
	plan    *Plan
}

func (s *testShard) reserve(c *command.Command) reservation {
	s.t.Helper()
	plan := s.assertVerdict(VerdictYes, c)
	s.Reserve(c, plan)
	return reservation{s, c, plan}
}

func (r reservation) abort() { r.shard.Release(r.command, r.plan) }

// commit applies the decision, given the votes of the other shards.
func (r reservation) commit(others ...reservation) {
	var remoteVotes [][]byte
	for _, other := range others {
		remoteVotes = append(remoteVotes, other.plan.AppendVote(nil))
	}
	r.abort()
	r.shard.Commit(r.command, r.plan, remoteVotes, nil, new(effect.List))
}

func (s *testShard) mustRead(c *command.Command) *meridianv1.AccountView {
	s.t.Helper()
	var result meridianv1.ReadResult
	if !s.TryRead(c, &result) {
		s.t.Fatalf("the read %+v is blocked", c)
	}
	return result.Accounts[0]
}

func (s *testShard) checkpoint() {
	s.BeginCheckpoint(s.memory)
	finishCheckpoint(s.Economy, s.memory)
}
