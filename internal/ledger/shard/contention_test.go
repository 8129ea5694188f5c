package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// lockstep runs consensus rounds: each shard applies one entry, with the packets of the previous round and new requests.
type lockstep struct {
	*testCluster
	roundCount int
	pending    map[Waiter]lockstepCall
	// maxRoundCounts has the most rounds that a request of each kind took.
	maxRoundCounts map[string]int
}

type lockstepCall struct {
	kind       string
	firstRound int
}

type lockstepRequest struct {
	kind    string
	command *command.Command
}

func newLockstep(t *testing.T) *lockstep {
	return &lockstep{testCluster: newTestCluster(t), pending: map[Waiter]lockstepCall{}, maxRoundCounts: map[string]int{}}
}

func (l *lockstep) runRound(requests []lockstepRequest) {
	packets := l.packets
	l.packets = map[[2]command.ShardID][][]byte{}
	l.roundCount++
	for _, id := range testShardIDs {
		s := l.shards[id]
		s.records = nil // No request is retried, and FindRequest scans them.
		s.applyEntry(func() {
			for _, source := range testShardIDs {
				for _, packet := range packets[[2]command.ShardID{source, id}] {
					if err := s.ApplyPacket(packet); err != nil {
						l.t.Fatal(err)
					}
				}
			}
			for _, request := range requests {
				if s.slots.Contains(request.command.Slot) {
					l.waiterCount++
					l.pending[l.waiterCount] = lockstepCall{request.kind, l.roundCount}
					s.ApplyCommand(request.command.Append(nil), l.waiterCount)
				}
			}
		})
	}
	for waiter, call := range l.pending {
		l.maxRoundCounts[call.kind] = max(l.maxRoundCounts[call.kind], l.roundCount-call.firstRound+1)
		if l.responses[waiter] != nil || l.earlyResponses[waiter] != nil {
			delete(l.pending, waiter)
		}
	}
}

// drainWallet pays 100 times a round into a wallet that gets 5 debits a round, and a barrier whenever it has none. A debit takes
// a random part of one round's income. It returns the most rounds that a request of each kind took.
func drainWallet(t *testing.T, threePartyPercent int, isWalletActor bool) map[string]int {
	const paymentCount, debitCount, amount = 100, 5, 10
	l, random := newLockstep(t), rand.New(rand.NewPCG(1, 2))
	wallet := l.newAccount(1, 0)
	var players [3][]uint64
	for index := range 3000 {
		players[index%3] = append(players[index%3], l.newAccount(testShardIDs[index%3], 1e9))
	}
	drawPlayer := func(shardIndex int) uint64 { return players[shardIndex][random.IntN(len(players[shardIndex]))] }
	var requests []lockstepRequest
	add := func(kind string, actor uint64, operations ...*meridianv1.Operation) {
		requests = append(requests, lockstepRequest{kind, l.compile(l.newTransaction(actor, operations...))})
	}
	for range 150 {
		requests = requests[:0]
		for index := range paymentCount {
			side := random.IntN(2)
			if payer := drawPlayer(1 + side); random.IntN(100) < threePartyPercent {
				add("three parties", payer, pay(payer, wallet, amount), pay(payer, drawPlayer(2-side), 1))
			} else {
				add("payment", payer, pay(payer, wallet, amount))
			}
			if index%(paymentCount/debitCount) == 0 {
				payee := drawPlayer(1 + side)
				actor := map[bool]uint64{true: wallet, false: payee}[isWalletActor]
				add("debit", actor, pay(wallet, payee, 1+random.Int64N(paymentCount*amount)))
			}
		}
		hasBarrier := false
		for _, call := range l.pending {
			hasBarrier = hasBarrier || call.kind == "barrier"
		}
		if !hasBarrier {
			requests = append(requests, lockstepRequest{"barrier", &command.Command{
				Type: command.TypeQuery, Barrier: command.BarrierAccount, Slot: command.AccountSlot(wallet), Actor: wallet, Legs: []command.Leg{{Account: wallet}},
			}})
		}
		l.runRound(requests)
	}
	return l.maxRoundCounts
}

func TestWaitsOnDrainedWalletDoNotAccumulate(t *testing.T) {
	const roundLimit = 12
	for _, isWalletActor := range []bool{true, false} {
		for _, threePartyPercent := range []int{0, 10, 100} {
			t.Run(fmt.Sprintf("wallet is actor %t, %d%% three parties", isWalletActor, threePartyPercent), func(t *testing.T) {
				for kind, roundCount := range drainWallet(t, threePartyPercent, isWalletActor) {
					if roundCount > roundLimit {
						t.Errorf("a request of kind %q took %d rounds, expected at most %d", kind, roundCount, roundLimit)
					}
				}
			})
		}
	}
}

func TestReadOfTwoShardsTakesThreeRounds(t *testing.T) {
	l := newLockstep(t)
	first, second := l.newAccount(1, 10), l.newAccount(2, 20)
	l.runRound([]lockstepRequest{{"read", l.compile(newRead(first, second))}})
	l.runRound(nil)
	if early := l.earlyResponses[l.waiterCount]; early != nil {
		t.Fatalf("response %v from the deciding shard, expected none: the coordinator may cancel the read", early)
	}
	l.runRound(nil)
	if views := l.requireCode(l.waiterCount, meridianv1.Code_CODE_OK).Read.Accounts; getBalance(views[0]) != 10 || getBalance(views[1]) != 20 {
		t.Fatalf("views %v, expected the balances 10 and 20", views)
	}
}

// craftFromSharedStack submits 5 transactions a round that require one item of a shared account, burn from one of its stacks, and
// burn their actor's money, which rejectedPercent of the actors lack. It returns the most rounds that a request of each kind took.
func craftFromSharedStack(t *testing.T, rejectedPercent int) map[string]int {
	const roundCount, craftsPerRound = 100, 5
	l := newLockstep(t)
	corporation := l.newAccount(1, 0)
	blueprintID, oreID := l.mintItem(corporation, 1, 1), l.mintItem(corporation, 2, 1e6)
	burnOre := &meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: &meridianv1.BurnItem{Account: corporation, ItemId: oreID, Quantity: 1}}}
	// A transaction of three shards reserves the stack, so that the first handoffs are declined.
	payer := l.newAccount(2, 1)
	requests := []lockstepRequest{{"three parties", l.compile(l.newTransaction(payer, burnOre, pay(payer, l.newAccount(3, 0), 1)))}}
	for index := range roundCount * craftsPerRound {
		kind, balance := "craft", int64(1)
		if index*rejectedPercent%100 < rejectedPercent {
			kind, balance = "rejected craft", 0
		}
		player := l.newAccount(testShardIDs[1+index%2], balance)
		craft := l.newTransaction(player, burnOre, burnMoney(player, 1))
		blueprint := &meridianv1.ItemPrecondition{Account: corporation, ItemId: blueprintID}
		craft.GetAction().GetTransaction().Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: blueprint}}}
		requests = append(requests, lockstepRequest{kind, l.compile(craft)})
	}
	for round := range slices.Chunk(requests, craftsPerRound) {
		l.runRound(round)
	}
	return l.maxRoundCounts
}

func TestWaitsOnSharedStackWithItemPreconditionDoNotAccumulate(t *testing.T) {
	const roundLimit = 12
	for _, rejectedPercent := range []int{0, 20, 100} {
		t.Run(fmt.Sprintf("%d%% rejected", rejectedPercent), func(t *testing.T) {
			for kind, roundCount := range craftFromSharedStack(t, rejectedPercent) {
				if roundCount > roundLimit {
					t.Errorf("a request of kind %q took %d rounds, expected at most %d", kind, roundCount, roundLimit)
				}
			}
		})
	}
}
