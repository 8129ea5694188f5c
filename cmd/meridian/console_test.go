//go:build browser

package main

import (
	"cmp"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// consoleFixture is a cluster on which the benchmark has run, with its history and a browser that is signed in.
type consoleFixture struct {
	commandRunner
	ledger  *client.Client
	records []*meridianv1.TransactionRecord
	browser browserTab
	// link is that of `meridian console`, and page the same without its fragment.
	link, page string
}

func startConsoleFixture(t *testing.T) *consoleFixture {
	f := &consoleFixture{commandRunner: startCommandRunner(t)}
	bench := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "bench", "peak", "--scale=0.02", "--stored-scale=0.05", "--duration=8s", "--seed=1",
		"--bot-processes=1", "--skip-verification", "--cluster-dir", f.cluster.Directory())
	output, err := bench.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", bench, err, output)
	}
	if f.ledger, err = (&connectionFlags{clusterDirectory: f.cluster.Directory()}).dialLedger(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.ledger.Close() })
	err = f.ledger.Feed(t.Context(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		f.records = append(f.records, batch.CloneVT().Records...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	f.link = f.expectOutput(`https://\S+`, "console")
	f.page, _, _ = strings.Cut(f.link, "#")
	f.browser = startBrowser(t)
	f.browser.loadPage(f.link)
	f.browser.waitForText("Available")
	return f
}

// openView opens a view in a new tab, by a link without a token.
func (f *consoleFixture) openView(t *testing.T, view ...any) browserTab {
	tab := f.browser.openTab(t)
	tab.loadPage(f.page + "#" + fmt.Sprint(view...))
	return tab
}

func (f *consoleFixture) callLedger(t *testing.T, request *meridianv1.Request) *meridianv1.Response {
	t.Helper()
	response, err := f.ledger.Call(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

// listEffects returns the effects of effectType in the transactions of kind.
func (f *consoleFixture) listEffects(kind string, effectType meridianv1.EffectType) (effects []*meridianv1.Effect) {
	for _, record := range f.records {
		if record.Kind == kind {
			effects = append(effects, filterEffects(record, effectType)...)
		}
	}
	return effects
}

func filterEffects(record *meridianv1.TransactionRecord, effectType meridianv1.EffectType) []*meridianv1.Effect {
	return slices.DeleteFunc(slices.Clone(record.Effects), func(effect *meridianv1.Effect) bool { return effect.Type != effectType })
}

// findLargestKill returns the kill that burned the most items, and the last of those effects.
func (f *consoleFixture) findLargestKill(t *testing.T) (kill *meridianv1.TransactionRecord, lastBurn *meridianv1.Effect) {
	var burns []*meridianv1.Effect
	for _, record := range f.records {
		if candidates := filterEffects(record, meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED); record.Kind == "kill" && len(candidates) > len(burns) {
			kill, burns = record, candidates
		}
	}
	if len(kill.GetEffects()) < 18 {
		t.Fatalf("the benchmark's largest kill has %d effects, expected at least 18", len(kill.GetEffects()))
	}
	return kill, burns[len(burns)-1]
}

// findBusiestBook returns the commodity with the most fills.
func (f *consoleFixture) findBusiestBook() uint32 {
	fillCounts := map[uint32]int{}
	for _, fill := range f.listEffects(".place_order", meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED) {
		fillCounts[fill.Commodity]++
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(fillCounts)), func(left, right uint32) int { return cmp.Compare(fillCounts[left], fillCounts[right]) })
}

func TestConsoleOnBenchmarkData(t *testing.T) {
	f := startConsoleFixture(t)
	t.Run("FaucetsAndSinks", f.checkSupply)
	t.Run("VanishedItem", f.checkVanishedItem)
	t.Run("LongHistory", f.checkLongHistory)
	t.Run("Interventions", f.checkInterventions)
	t.Run("Lookup", f.checkLookup)
	t.Run("Prices", f.checkPrices)
	t.Run("LargePrices", f.checkLargePrices)
	t.Run("SupplyKindFilter", f.checkSupplyKindFilter)
	t.Run("HistoryKindFilter", f.checkHistoryKindFilter)
	t.Run("SupplyEndTime", f.checkSupplyEndTime)
	t.Run("Phone", f.checkPhone)
	t.Run("SignIn", f.checkSignIn)
}

func (f *consoleFixture) checkSupply(t *testing.T) {
	var lootAmount, feeAmount int64
	itemTypes := map[uint32]bool{}
	for _, mint := range f.listEffects("loot", meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED) {
		lootAmount += mint.Amount
	}
	for _, fill := range f.listEffects(".place_order", meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED) {
		feeAmount += fill.Amount
	}
	for _, record := range f.records {
		for _, effect := range record.Effects {
			for _, itemType := range append(effect.Items.GetTypes(), effect.ItemType) {
				itemTypes[itemType] = true
			}
		}
	}
	delete(itemTypes, 0)
	tab := f.openView(t, "supply?range=2h")
	tab.waitForText(fmt.Sprintf(`import 0 .*fees \(place order\) 0 0 %s .*loot \d+ %s .*All %d shown`, humanize.Comma(feeAmount), humanize.Comma(lootAmount), len(itemTypes)))
	const auditCount = "performance.getEntriesByType('resource').filter(({name}) => name.endsWith('/Audit')).length"
	tab.waitUntil(auditCount, "^0$")
	tab.saveScreenshot("supply")
	tab.clickElement("loot")
	tab.waitUntil(findSection("Currency 1 by kind")+".innerText", `Net loot \d+ [\d,]+ 0 [\d,]+ total`)
	tab.clickElement("Run an audit")
	tab.waitForText(fmt.Sprintf("Passed.*Item types since the start.*All %d shown", len(itemTypes)))
	tab.waitUntil(auditCount, "^1$")
}

func (f *consoleFixture) checkVanishedItem(t *testing.T) {
	kill, burn := f.findLargestKill(t)
	itemID := strconv.FormatUint(burn.ItemId, 10)
	// The player knows only the item's type.
	tab := f.openView(t, "account/", burn.Account)
	tab.waitForText("Inventory.*Wallets.*History")
	tab.saveScreenshot("account")
	tab.expandSection("History")
	tab.waitUntil(findSection("History")+".innerText", "burned [0-9,]+ of item "+itemID)
	tab.submitForm("Item type", fmt.Sprint(burn.ItemType))
	tab.waitForText("History.*Wallets")
	// A row shows only its first effects, and the kill may have many of this type.
	tab.expandSection("History")
	tab.waitUntil(findSection("History")+".innerText", "burned [0-9,]+ of item "+itemID)
	tab.waitUntil(fmt.Sprintf(`[...new Set(%s.innerText.match(/(?<=type )\d+/g))]`, findSection("History")), fmt.Sprintf("^%d$", burn.ItemType))
	tab.clickElement(itemID)
	tab.waitForText(fmt.Sprintf(`No longer exists.*How it ended [^\n]*kill, actor %d burned %s of item %s \(type %d\) of %d, which deleted the stack History`,
		kill.Actor, humanize.Comma(burn.Quantity), itemID, burn.ItemType, burn.Account))
	tab.expandSection("Provenance")
	tab.waitUntil(findSection("Provenance")+".innerText", "imported|minted")
	tab.saveScreenshot("item")
	tab.clickElement("kill")
	tab.waitForText(fmt.Sprintf(`Committed.*Effects \(%d\)`, len(kill.Effects)))
	tab.expandSection("Effects")
	tab.waitUntil(findSection("Effects")+".querySelector('.list').childElementCount", fmt.Sprintf("^%d$", len(kill.Effects)))
	tab.saveScreenshot("transaction")
	tab = f.openView(t, "account/", kill.RelatedAccounts[0])
	tab.expandSection("Transactions that only name it")
	tab.waitUntil(findSection("Transactions that only name it")+".innerText", fmt.Sprintf("kill.* %d", kill.Actor))
}

func (f *consoleFixture) checkLongHistory(t *testing.T) {
	const account, burnCount = 77_000_001, 130
	itemID := f.expectOutput(`created_item_ids: (\d+)`, fmt.Sprint("compensate ", account, " --ticket long-history --item 34=1000"))
	stackID, _ := strconv.ParseUint(itemID, 10, 64)
	for range burnCount {
		f.callLedger(t, client.NewTransaction(client.Party{Account: account}, "consume").BurnItem(account, stackID, 1).Request())
	}
	for view, title := range map[string]string{"item/" + itemID: "History", "item/" + itemID + "/": "Provenance", fmt.Sprint("account/", account): "History"} {
		tab := f.openView(t, view)
		tab.waitForText("50 shown. Transactions before")
		if rowCount := tab.expandSection(title); rowCount != strconv.Itoa(burnCount+1) {
			t.Errorf("section %s of %s has %s rows, expected %d", title, view, rowCount, burnCount+1)
		}
	}
	player := f.listEffects(".place_order", meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED)[0].Account
	itemCount := f.callLedger(t, client.NewRead(nil, &meridianv1.AccountQuery{Account: player, ItemLimit: 1})).Read.Accounts[0].ItemCount
	if rowCount := f.openView(t, "account/", player).expandSection("Inventory"); rowCount != fmt.Sprint(itemCount) {
		t.Errorf("account %d shows %s items, expected %d", player, rowCount, itemCount)
	}
	f.openView(t, "account/", account, "?before=", time.Now().UTC().AddDate(0, 0, -2).Format(time.DateOnly)).waitUntil(findSection("History")+".innerText", "None")
}

func (f *consoleFixture) checkInterventions(t *testing.T) {
	order := f.listEffects(".place_order", meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED)[0]
	f.expectOutput("transaction_id", fmt.Sprint("freeze ", order.Account, " --note <img/src=x>{account}"))
	f.expectOutput("transaction_id", fmt.Sprint("unfreeze ", order.Account, " --note cleared"))
	f.expectOutput("transaction_id", fmt.Sprint("compensate ", order.Account, " --ticket SUP-1881 --money 2=9007199254740993 --item 587=3"))
	tab := f.openView(t, "account/", order.Account)
	tab.expandSection("History")
	tab.waitForText(`compensation by operator ticket “SUP-1881”.*9,007,199,254,740,993.*3 of type 587.*note “cleared” \d+ account \d+ unfrozen.*` +
		`note “<img/src=x>\{account\}” \d+ account \d+ frozen`)
	side := strings.ToLower(strings.TrimPrefix(order.Side.String(), "SIDE_"))
	tab.waitForText(fmt.Sprintf(`%s order %d of %d in book %d rests: %d at %s`, side, order.OrderId, order.Account, order.Commodity, order.Quantity, humanize.Comma(order.Price)))
	tab.waitUntil("document.images.length", "^0$")
	f.expectOutput("transaction_id", "halt 4000000 --note exploit")
	tab = f.openView(t, "book/4000000")
	tab.expandSection("History")
	tab.waitForText("Halted.*note “exploit”.*book 4000000 halted")
}

func (f *consoleFixture) checkLookup(t *testing.T) {
	const account = "77000002"
	tab := f.openView(t, "account/", account)
	tab.waitForText("No record")
	for _, amount := range []string{"401", "802"} {
		f.expectOutput("transaction_id", "compensate "+account+" --money 1=401 --ticket lookup"+amount)
		tab.submitForm("Account ID", account)
		tab.waitForText("Balance 1 " + amount)
	}
	for _, input := range []string{"9000010%", "abc", "1e3", "0", "-1", "18446744073709551616", "<b>x", "1/2?3"} {
		tab.submitForm("Account ID", input)
		tab.waitForText(`Account “\Q` + input + `\E” is not a whole number`)
		tab.expectNoText("Balance")
	}
	f.openView(t, "account/9000010%").waitForText("Account “9000010%” is not a whole number")
	f.openView(t, "account/", account, "?before=2027-02-30").waitForText("is not a time")
	f.openView(t, "book/4294967296").waitForText("is not a whole number from 1 to 4294967295")
	for _, view := range []string{"book/4000001", "item/12345", "transaction/1/0190a0a0-0000-7000-8000-000000000000"} {
		f.openView(t, view).waitForText("No record")
	}
}

func (f *consoleFixture) checkPrices(t *testing.T) {
	commodity := f.findBusiestBook()
	candle := f.callLedger(t, client.NewRead(&meridianv1.BookQuery{Commodity: commodity, CandleCount: 1})).Read.Book.Candles[0]
	tab := f.openView(t, "book/", commodity)
	tab.waitForText(fmt.Sprintf("Volume .*%s %s %s %s", humanize.Comma(candle.High), humanize.Comma(candle.Low), humanize.Comma(candle.Close), humanize.Comma(candle.Volume)))
	tab.waitUntil(findSection("Price by minute")+".querySelector('.y-axis text').textContent", "^[1-9]")
	tab.saveScreenshot("book")
	const account, deepCommodity = 77_000_003, 4_000_002
	f.expectOutput("transaction_id", fmt.Sprint("compensate ", account, " --ticket depth --money 1=1000000"))
	tab = f.openView(t, "book/", deepCommodity)
	for price := range int64(101) {
		f.callLedger(t, client.NewPlaceOrder(client.Party{Account: account}, &meridianv1.PlaceOrder{Commodity: deepCommodity, Side: meridianv1.Side_SIDE_BUY, Price: 500 + price, Quantity: 7}))
	}
	tab.waitForText("600 7 1.* 501 7 1 Only the best 100 levels")
	// A refresh keeps the scroll position and the selection.
	tab.evaluateScript("(window.box = %s.querySelector('.scroll'), box.scrollTop = 200, getSelection().selectAllChildren(box.querySelector('td')))", findSection("Bids"))
	f.callLedger(t, client.NewPlaceOrder(client.Party{Account: account}, &meridianv1.PlaceOrder{Commodity: deepCommodity, Side: meridianv1.Side_SIDE_BUY, Price: 599, Quantity: 1}))
	tab.waitForText("599 8 2")
	tab.waitUntil("[box.isConnected, box.scrollTop, getSelection()]", "^true,200,600$")
	f.openView(t, "account/", account).waitForText("Open orders.*4000002 buy 500 7")
}

func (f *consoleFixture) checkPhone(t *testing.T) {
	_, burn := f.findLargestKill(t)
	for _, view := range []struct {
		name     string
		id       any
		lastText string
	}{
		{"cluster", "", "Tolerates|Shards"}, {"account", burn.Account, "History"}, {"item", burn.ItemId, "Provenance"},
		{"book", f.findBusiestBook(), "Asks"}, {"supply", "", "Item types"},
	} {
		tab := f.browser.openTab(t)
		tab.setWidth(phoneWidth)
		tab.loadPage(fmt.Sprintf("%s#%s/%v", f.page, view.name, view.id))
		tab.waitForText(view.lastText)
		tab.saveScreenshot("phone-" + view.name)
		tab.waitUntil("[...document.querySelectorAll('html, section, .scroll')].filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.innerText)", "^$")
	}
}

func (f *consoleFixture) checkSignIn(t *testing.T) {
	_, burn := f.findLargestKill(t)
	other, tab := f.openView(t, "cluster"), f.openView(t, "token=wrong")
	// A link with a wrong token does not sign the viewer out.
	tab.waitForText("The token was refused.*Available")
	tab.clickElement("Sign out")
	other.waitForText("Sign in")
	other.expectNoText("Available")
	tab.waitUntil("localStorage.length + sessionStorage.length", "^0$")
	token := f.getReaderToken(t)
	for _, accepted := range []string{f.expectOutput(`https://\S+`, "console"), f.page + "#token=" + token, token} {
		tab.loadPage(fmt.Sprint(f.page, "#item/", burn.ItemId))
		for input, expected := range map[string]string{"wrong": "The token was refused", f.page + "#account/1": "not a token", f.link + "0": "The link is for cluster"} {
			tab.submitForm("Token", input)
			tab.waitForText(expected)
		}
		tab.submitForm("Token", accepted)
		tab.waitForText("No longer exists")
		tab.waitUntil("location.hash", fmt.Sprintf("^#item/%d$", burn.ItemId))
		tab.clickElement("Sign out")
	}
	// Another node's form takes the link too.
	tab.loadPage("https://" + f.cluster.Addresses()[2] + "/console/")
	tab.submitForm("Token", f.expectOutput(`https://\S+`, "console"))
	tab.waitForText("Live nodes")
	f.openView(t, "token=", token, "&view=item/", burn.ItemId).waitForText("No longer exists")
}
