package correction

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func (p *Plan) findReversal(rule string, index int) *Reversal {
	return slices.DeleteFunc(slices.Clone(p.Reversals), func(reversed *Reversal) bool { return reversed.Rule != rule })[index]
}

func (r *Reversal) findAdjustment(account uint64, itemType, currency uint32) *big.Rat {
	return r.Adjustments[slices.IndexFunc(r.Adjustments, func(listed Adjustment) bool { return listed.getAsset() == asset{ID(account), itemType, currency} })].Change
}

func checkWrongPlansAreRefused(c *testCase) {
	c.call(client.NewSetBookFees(c.first, &meridianv1.SetBookFees{Commodity: c.ore, Fees: &meridianv1.BookFees{SaleRatePpm: 250_000, Recipient: c.third}}))
	faulty := c.mintFaultyOre(c.first, 100)
	c.placeOrder(c.first, meridianv1.Side_SIDE_SELL, faulty, 10, 100)
	c.placeOrder(c.second, meridianv1.Side_SIDE_BUY, 0, 10, 100)
	c.call(c.newSale(c.mintFaultyOre(c.first, 5), 900).Pay(c.first, c.second, 1, 400).Request())
	c.craftShip(faulty, c.mintStack(c.first, c.blueprint, 20, 0))
	var encoded bytes.Buffer
	c.requireNoError(c.createOwnPlan().Write(&encoded))
	for expected, corrupt := range map[string]func(*Plan){
		"<nil>":                      func(*Plan) {},
		"differs by 1 in item type":  func(p *Plan) { addInt64(p.Steps[1].Burns[0].Quantity.getInt(), 1) },
		"differs by 1 in currency":   func(p *Plan) { p.Steps[0].Wallets[0].Amount-- },
		"differs by 20 in item type": func(p *Plan) { p.Steps[0].Restorations = nil },
		"listed twice":               func(p *Plan) { p.Reversals = append(p.Reversals, p.findReversal(ruleSale, 0)) },
		"the supply of currency 1":   func(p *Plan) { p.findReversal(ruleSale, 0).findAdjustment(c.third, 0, 1).SetInt64(-249) },
		"by 400 more than its share": func(p *Plan) { p.findReversal(ruleSale, 1).findAdjustment(c.second, 0, 1).SetInt64(900) },
		"it does not refund": func(p *Plan) {
			sale := p.findReversal(ruleSale, 1)
			sale.Rule, sale.Adjustments = ruleGift, slices.DeleteFunc(sale.Adjustments, func(listed Adjustment) bool { return listed.Currency != 0 })
		},
		"it returns 10 of":           func(p *Plan) { p.findReversal(ruleCraft, 0).findAdjustment(c.first, c.blueprint, 0).SetInt64(10) },
		"exceeds the selected mints": func(p *Plan) { p.findReversal(ruleMint, 0).findAdjustment(c.first, c.ore, 0).SetInt64(-106) },
		"the history lacks":          func(p *Plan) { p.findReversal(ruleSale, 1).TransactionID = 1 },
		"but has kind craft":         func(p *Plan) { p.Selection.CraftKinds = nil },
		"and the summary has 14":     func(p *Plan) { p.Balances[0].InStacks = "14" },
	} {
		plan := new(Plan)
		c.requireNoError(json.Unmarshal(encoded.Bytes(), plan))
		corrupt(plan)
		if err := checkPlan(c.Context(), c.operator, plan, math.MaxUint64); !strings.Contains(fmt.Sprint(err), expected) {
			c.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestPlanWarnsOfMintsWithoutACredentialID(t *testing.T) {
	traced := newEmptyTrace(nil, "INC-1", Selection{StartTimestamp: 1, EndTimestamp: 10, CredentialIDs: []uint64{7}, ItemTypes: []uint32{34}})
	for _, mint := range []struct {
		timestamp    int64
		credentialID uint64
		itemType     uint32
	}{{1, 0, 34}, {2, 0, 35}, {3, 8, 34}, {4, 0, 34}, {10, 0, 34}} {
		effects := []*meridianv1.Effect{{Type: itemMinted, Account: 1, ItemId: uint64(mint.timestamp), ItemType: mint.itemType, Quantity: 1, Version: 1}}
		if err := traced.applyRecord(t.Context(), &meridianv1.TransactionRecord{Timestamp: mint.timestamp, Kind: "loot", CredentialId: mint.credentialID, Effects: effects}); err != nil {
			t.Fatal(err)
		}
	}
	if warnings, err := traced.listWarnings(t.Context()); len(warnings) != 1 || !strings.HasPrefix(warnings[0], "2 transactions") {
		t.Fatalf("warnings %q and error %v, expected one for 2 transactions", warnings, err)
	}
}
