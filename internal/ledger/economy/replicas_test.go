package economy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// fragment is a command on one shard, with a plan for each of the shard's replicas.
type fragment struct {
	command *command.Command
	plans   [2]Plan
	vote    []byte
	// remoteVotes is set with the decision.
	remoteVotes [][]byte
}

// replicaPair is a shard with two replicas that must behave identically. The first never evicts or
// restarts, and checkpoints at one instant. The second has no memory to spare, preloades, writes its
// checkpoints while it changes, and restarts.
type replicaPair struct {
	t               *testing.T
	slots           command.SlotRange
	replicas        [2]*Economy
	memories        [2]*rows.Memory
	reserved        []*fragment
	isCheckpointing bool
	clock           int64
}

func openEconomy(t testing.TB, reader rows.Reader, slots command.SlotRange, memoryLimitBytes int64) *Economy {
	t.Helper()
	opened, err := Open(Config{Rows: reader, Slots: slots, MemoryLimitBytes: memoryLimitBytes})
	if err != nil {
		t.Fatal(err)
	}
	if memoryLimitBytes == 1 {
		opened.residency.largePageBytes = 0
	}
	return opened
}

func writeRemainingRows(e *Economy) {
	for complete := false; !complete; {
		complete = e.WriteCheckpoint()
	}
}

func finishCheckpoint(e *Economy, memory *rows.Memory) {
	writeRemainingRows(e)
	memory.Commit()
	e.EndCheckpoint()
}

func newReplicaPair(t *testing.T, slots command.SlotRange) *replicaPair {
	p := &replicaPair{t: t, slots: slots}
	for index := range p.replicas {
		p.memories[index] = rows.NewMemory()
		p.replicas[index] = openEconomy(t, p.memories[index], slots, int64(index))
	}
	return p
}

func (p *replicaPair) evaluate(f *fragment) (Verdict, *meridianv1.Error) {
	verdict, err := p.replicas[0].Evaluate(f.command, &f.plans[0])
	if otherVerdict, otherErr := p.replicas[1].Evaluate(f.command, &f.plans[1]); otherVerdict != verdict || !otherErr.EqualVT(err) {
		p.t.Fatalf("replicas disagree on %+v: %v %v and %v %v", f.command, verdict, err, otherVerdict, otherErr)
	}
	if verdict == VerdictWait && len(p.reserved) == 0 {
		p.t.Fatalf("%+v waits although nothing is reserved", f.command)
	}
	if verdict == VerdictYes {
		f.vote = f.plans[0].AppendVote(nil)
		if !bytes.Equal(f.plans[0].Append(nil), f.plans[1].Append(nil)) {
			p.t.Fatalf("replicas made different plans for %+v", f.command)
		}
		for index, replica := range p.replicas {
			replica.Reserve(f.command, &f.plans[index])
		}
		p.reserved = append(p.reserved, f)
	}
	return verdict, err
}

func (p *replicaPair) release(f *fragment) {
	for index, replica := range p.replicas {
		replica.Release(f.command, &f.plans[index])
	}
	p.reserved = slices.DeleteFunc(p.reserved, func(other *fragment) bool { return other == f })
}

func (p *replicaPair) commit(f *fragment, remoteVotes [][]byte, outcome *command.BookOutcome) []*meridianv1.Effect {
	var records [2]*meridianv1.TransactionRecord
	for index, replica := range p.replicas {
		var effects effect.List
		replica.Commit(f.command, &f.plans[index], remoteVotes, outcome, &effects)
		records[index] = (&meridianv1.TransactionRecord{Effects: effects.Effects()}).CloneVT()
	}
	if !records[0].EqualVT(records[1]) {
		p.t.Fatalf("replicas disagree on the effects of %+v:\n%v\n%v", f.command, records[0], records[1])
	}
	if first, second := p.replicas[0].TakeDigest(), p.replicas[1].TakeDigest(); first != second {
		p.t.Fatalf("replicas have the digests %016x and %016x after %+v", first, second, f.command)
	}
	return records[0].Effects
}

// runMaintenance does one of the things that must never change a result.
func (p *replicaPair) runMaintenance(random *rand.Rand) {
	switch choice := random.IntN(100); {
	case choice < 15:
		p.advanceCheckpoint()
	case choice < 18:
		p.restart()
	case choice < 50:
		if account := 1 + random.Uint64N(generatedAccountCount); p.replicas[1].isLocal(account) {
			p.replicas[1].PreloadAccount(account)
		}
	default:
		p.replicas[1].Trim()
	}
}

func (p *replicaPair) advanceCheckpoint() {
	if p.isCheckpointing = !p.isCheckpointing; p.isCheckpointing {
		p.replicas[0].BeginCheckpoint(p.memories[0])
		finishCheckpoint(p.replicas[0], p.memories[0])
		p.replicas[1].BeginCheckpoint(p.memories[1])
		return
	}
	finishCheckpoint(p.replicas[1], p.memories[1])
	if !slices.Equal(listRows(p.memories[0]), listRows(p.memories[1])) {
		p.t.Fatal("the incremental checkpoint differs from the instant one")
	}
}

func (p *replicaPair) checkpointAll() {
	if p.isCheckpointing {
		p.advanceCheckpoint()
	}
	p.advanceCheckpoint()
	p.advanceCheckpoint()
}

func (p *replicaPair) restart() {
	p.checkpointAll()
	p.replicas[1] = openEconomy(p.t, p.memories[1], p.slots, 1)
	for _, f := range p.reserved {
		encoded := f.plans[1].Append(nil)
		f.plans[1] = Plan{}
		if err := p.replicas[1].RestorePlan(f.command, encoded, &f.plans[1]); err != nil {
			p.t.Fatal(err)
		}
		p.replicas[1].Reserve(f.command, &f.plans[1])
	}
}

func listRows(reader rows.Reader) (list []string) {
	reader.Scan(nil, nil, func(key, value []byte) bool {
		list = append(list, fmt.Sprintf("%x=%s", key, value))
		return true
	})
	return list
}
