package contract_test

import (
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

func TestOfferIsRefusedIfALaterStepWouldBeTooLarge(t *testing.T) {
	stacks := []client.Stack{{Type: 3, Quantity: 1}, {Type: 4, Quantity: 1}}
	for itemCount, isRefused := range map[int]bool{997: false, 998: true} {
		items := slices.Repeat([]*meridianv1.Item{{Id: 1}}, itemCount)
		_, jobError := contract.NewJobStart(issuer, escrow, client.Craft{Outputs: stacks}, time.Now(), items...)
		_, exchangeError := contract.NewExchangeOffer(issuer, escrow, contract.Exchange{Requested: stacks}, items...)
		_, courierError := contract.NewCourierOffer(issuer, escrow, contract.Courier{Deadline: time.Now()}, items...)
		for name, err := range map[string]error{"job": jobError, "exchange": exchangeError, "courier": courierError} {
			if (err != nil) != isRefused {
				t.Errorf("%s with %d items: error %v, expected a refusal: %t", name, itemCount, err, isRefused)
			}
		}
	}
}
