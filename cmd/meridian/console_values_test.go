//go:build browser

package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func (f *consoleFixture) checkSupplyKindFilter(t *testing.T) {
	for kind, row := range map[string]string{"import": "import", ".import": "import", "place order": "fees (place order)", "fees (place order)": "fees (place order)"} {
		tab := f.openView(t, "supply?range=2h")
		tab.submitForm("Kind", kind)
		tab.waitUntil(findSection("Currency 1 by kind")+".innerText", `Net `+regexp.QuoteMeta(row)+` 0 [\d,]+ [\d,]+ [-\d,]+ total`)
		tab.expectNoText("without imports")
	}
}

func (f *consoleFixture) checkHistoryKindFilter(t *testing.T) {
	const account = 77_000_004
	f.expectOutput("transaction_id", fmt.Sprint("compensate ", account, " --ticket kinds --money 1=10"))
	// A game may use a kind that the page shows like one of the ledger's.
	f.callLedger(t, client.NewTransaction(client.Party{Account: account}, "freeze").Pay(account, account+100, 1, 3).Request())
	f.expectOutput("transaction_id", fmt.Sprint("freeze ", account, " --note suspect"))
	for kind, expected := range map[string]string{"freeze": "frozen.*All 2 shown", ".freeze": "frozen.*All 1 shown", "compensation": "All 1 shown", "place order": "None"} {
		tab := f.openView(t, "account/", account)
		tab.submitForm("Kind", kind)
		tab.waitUntil(findSection("History")+".innerText", expected)
	}
	schema, err := os.ReadFile("../../api/meridian/v1/history.proto")
	if err != nil {
		t.Fatal(err)
	}
	script, err := os.ReadFile("../../internal/server/console/static/format.js")
	for _, kind := range regexp.MustCompile(`"\.[a-z_]+"`).FindAllString(string(schema), -1) {
		if !strings.Contains(string(script), kind) {
			t.Errorf("ledgerKinds lacks %s, with error %v", kind, err)
		}
	}
}

func (f *consoleFixture) checkSupplyEndTime(t *testing.T) {
	const account, itemType = 77_000_005, 4_000_005
	f.expectOutput("transaction_id", fmt.Sprint("compensate ", account, " --ticket end-time --item ", itemType, "=731"))
	request := &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: account}}}
	mintTime := time.Unix(0, f.callLedger(t, request).History.Records[0].Timestamp).UTC()
	for offset, expected := range map[time.Duration]string{0: "Nothing was minted", time.Millisecond: "total 731"} {
		before := mintTime.Add(offset).Format("2006-01-02 15:04:05.000")
		f.openView(t, "supply?range=24h&type=", itemType, "&before=", before).waitForText(expected)
	}
}

func (f *consoleFixture) checkLargePrices(t *testing.T) {
	const account, commodity = 77_000_006, 4_000_006
	f.expectOutput("transaction_id", fmt.Sprint("compensate ", account, " --ticket large-prices --money 1=", int64(1)<<60))
	for _, price := range []int64{1<<53 + 1, 1<<58 + 2} {
		f.callLedger(t, client.NewPlaceOrder(client.Party{Account: account}, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: price, Quantity: 1}))
	}
	f.openView(t, "book/", commodity).waitUntil(findSection("Depth by price")+".textContent", "9,007,199,254,740,993.*288,230,376,151,711,746")
}
