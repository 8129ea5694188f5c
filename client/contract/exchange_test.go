package contract_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client/contract"
)

func TestOneStackCannotServeTwoRequests(t *testing.T) {
	stored := `{"Kind": "exchange", "Terms": {"Requested": [{"Type": 34, "Quantity": 999}, {"Type": 34, "Quantity": 1000}]}}`
	open := &contract.Contract[contract.Exchange]{Escrow: escrow, Item: &meridianv1.Item{Id: 1, Attributes: []byte(stored)}}
	for secondID, isRefused := range map[uint64]bool{2: true, 3: false} {
		_, err := contract.NewExchangeAcceptance(acceptor, open, &meridianv1.Item{Id: 2, Type: 34, Quantity: 1000}, &meridianv1.Item{Id: secondID, Type: 34, Quantity: 1000})
		if (err != nil) != isRefused {
			t.Errorf("items 2 and %d: error %v, expected a refusal: %t", secondID, err, isRefused)
		}
	}
}
