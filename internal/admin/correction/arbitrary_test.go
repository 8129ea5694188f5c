package correction

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

var arbitraryKinds = []string{"trade", "trade", "craft", "craft", kindJobStart, kindJobDelivery, kindExchangeAcceptance, kindCourierAcceptance, kindCourierDelivery}

// From firstSettingSeed on, a quarter of the histories also set claims and attributes.
const firstSettingSeed = 8

// The trace and the check must agree on transactions that follow no pattern, since a plan that the check refuses corrects nobody.
func TestCorrectionOfArbitraryTransactionsEnds(t *testing.T) {
	world := startWorld(t)
	// In these, a step of a contract's kind burns an item that is no contract.
	seeds := []uint64{100_076, 100_387}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/8; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(seeds))) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, random := &testWorld{t, world.cluster, world.operator}, rand.New(rand.NewPCG(seed, 0))
			accounts := []uint64{10*seed + 1, 10*seed + 2, 10*seed + 3}
			selection := Selection{StartTimestamp: w.mintFunds(1<<40, accounts...), Reasons: []uint32{faultyReason}, CraftKinds: []string{"craft", kindJobStart, kindJobDelivery}}
			for range 2 {
				for range 30 {
					w.mintStack(accounts[random.IntN(len(accounts))], 1+random.Uint32N(2), 1+random.Int64N(2)*30, faultyReason*random.Uint32N(2))
					transaction := w.drawArbitraryTransaction(random, accounts)
					if seed >= firstSettingSeed && seed%4 == 1 {
						w.addArbitrarySetting(transaction, random, accounts)
					}
					if _, err := w.operator.Call(t.Context(), transaction.Request()); client.GetCode(err) != meridianv1.Code_CODE_INVALID_ARGUMENT && client.GetCode(err)/100 != 4 {
						w.requireNoError(err)
					}
				}
				if result := w.applyPlan(w.createPlan(t.Name(), selection)); len(result.Failures) > 0 || len(w.createPlan(t.Name(), selection).Steps) > 0 {
					t.Fatalf("the failures are %v and the steps %+v are due, expected none", result.Failures, result.Remainder.Steps)
				}
			}
		})
	}
	world.auditSupply()
}

func (w *testWorld) drawArbitraryTransaction(random *rand.Rand, accounts []uint64) *client.Transaction {
	items := map[uint64][]*meridianv1.Item{}
	for _, account := range accounts {
		items[account] = append(w.listItems(account), &meridianv1.Item{Quantity: 1})
	}
	drawAccount := func() uint64 { return accounts[random.IntN(len(accounts))] }
	drawItem := func(account uint64) *meridianv1.Item { return items[account][random.IntN(len(items[account]))] }
	drawDestination := func() client.Destination {
		account := drawAccount()
		return client.Destination{Account: account, ContainerID: drawItem(account).Id * (random.Uint64N(3) / 2)}
	}
	transaction := newTransaction(drawAccount(), arbitraryKinds[random.IntN(len(arbitraryKinds))]).SetReason(faultyReason * (random.Uint32N(4) / 3))
	for range 1 + random.IntN(5) {
		account, amount := drawAccount(), 1+random.Int64N(100)
		switch item := drawItem(account); random.IntN(12) {
		case 0, 1:
			destination := drawDestination()
			transaction.MintItem(client.Stack{Type: 1 + random.Uint32N(2), Quantity: amount}, destination)
			items[destination.Account] = append(items[destination.Account], &meridianv1.Item{Id: transaction.ReferToCreatedItem(), Quantity: amount})
		case 2, 3:
			transaction.BurnItem(account, item.Id, 1+random.Int64N(item.Quantity))
		case 4, 5:
			transaction.MoveItem(account, item.Id, drawDestination())
		case 6:
			transaction.SplitItem(account, item.Id, 1+random.Int64N(item.Quantity), drawDestination())
		case 7:
			transaction.MergeItems(account, item.Id, drawItem(account).Id)
		case 8:
			transaction.MintMoney(account, 1, amount)
		case 9:
			transaction.BurnMoney(account, 1, amount)
		default:
			transaction.Pay(account, drawAccount(), 1, amount)
		}
	}
	return transaction
}

// addArbitrarySetting adds a claim or attributes to half of the transactions.
func (w *testWorld) addArbitrarySetting(transaction *client.Transaction, random *rand.Rand, accounts []uint64) {
	account := accounts[random.IntN(len(accounts))]
	switch items, variant := w.listItems(account), random.IntN(6); {
	case variant == 0:
		transaction.SetClaim(account, 1, account)
	case variant < 3 && len(items) > 0:
		transaction.SetAttributes(account, items[random.IntN(len(items))].Id, []byte("grade=2"))
	}
}
