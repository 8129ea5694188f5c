package gateway

import (
	"math"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestAdmissionKnowsTheLargestSizeOfBestPrices(t *testing.T) {
	level := &meridianv1.PriceLevel{Price: math.MaxInt64, Quantity: math.MaxInt64, OrderCount: math.MaxUint32}
	largest := &meridianv1.BookView{
		BestPrices: slices.Repeat([]*meridianv1.BestPrices{{Market: math.MaxUint32, Halted: true, Bid: level, Ask: level}}, meridianv1.MaxMarketPageSize),
	}
	if description := describeRequest(client.NewReadBestPrices(1, 0), 0, false); int(description.MaxResponseBytes) < largest.SizeVT() {
		t.Fatalf("MaxResponseBytes is %d, expected at least %d", description.MaxResponseBytes, largest.SizeVT())
	}
}
