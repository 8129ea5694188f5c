package bot

import (
	"math"
	"math/rand/v2"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func TestPreconditionsEqualThoseOfTheSDK(t *testing.T) {
	item := &meridianv1.Item{Id: 7, Quantity: 30, Version: 4, ContentsVersion: 1}
	seller, buyer := client.Party{Account: 1}, client.Party{Account: 2}
	trade := client.NewTrade(client.Offer{Party: seller, Items: []*meridianv1.Item{item}}, client.Offer{Party: buyer})
	builder := newRequestBuilder()
	builder.beginTransaction(workload.Trade)
	builder.requireStack(1, newStack(item))
	builder.requireClaim(2, 5, 9)
	for index, transaction := range []*client.Transaction{trade, client.NewClaim(seller, buyer, 5, 9)} {
		expected := transaction.Request().GetAction().GetTransaction().Preconditions
		if actual := builder.transaction.Preconditions[index]; len(expected) != 1 || !actual.EqualVT(expected[0]) {
			t.Errorf("precondition %v, expected %v", actual, expected)
		}
	}
}

func TestPoissonArrivalGapsAreExponential(t *testing.T) {
	const drawCount = 100_000
	h := &host{process: &process{isPoisson: true, random: rand.New(rand.NewPCG(1, 2))}}
	var sum, squareSum float64
	for range drawCount {
		gap := h.drawArrivalGap()
		sum, squareSum = sum+gap, squareSum+gap*gap
	}
	mean := sum / drawCount
	if variance := squareSum/drawCount - mean*mean; math.Abs(mean-1) > 0.02 || math.Abs(variance-1) > 0.05 {
		t.Errorf("mean %g and variance %g, expected 1 and 1", mean, variance)
	}
}
