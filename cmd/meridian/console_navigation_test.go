//go:build browser

package main

import (
	"fmt"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestConsoleFiltersErrorsAndNavigation(t *testing.T) {
	const kindCount = 20
	r := startCommandRunner(t)
	service, seller := r.dialRole("service"), client.Party{Account: 7}
	for index := range kindCount {
		r.expectCode(service, client.NewTransaction(client.Party{Account: 8}, fmt.Sprint("kind_", index)).MintMoney(8, 1, 100).Request(), meridianv1.Code_CODE_OK)
	}
	itemID := r.expectCode(service, client.NewLoot(seller, client.Stack{Type: 34, Quantity: 5}).Request(), meridianv1.Code_CODE_OK).Action.CreatedItemIds[0]
	ask := &meridianv1.PlaceOrder{Commodity: 34, Side: meridianv1.Side_SIDE_SELL, Price: 100, Quantity: 5, ItemId: itemID}
	r.expectCode(service, client.NewPlaceOrder(seller, ask), meridianv1.Code_CODE_OK)
	bid := &meridianv1.PlaceOrder{Commodity: 34, Side: meridianv1.Side_SIDE_BUY, Price: 100, Quantity: 3}
	r.expectCode(service, client.NewPlaceOrder(client.Party{Account: 8}, bid), meridianv1.Code_CODE_OK)
	r.waitForWallet(service, seller.Account)

	browser := startBrowser(t)
	browser.loadPage(r.expectOutput(`https://\S+`, "console"))
	browser.waitForText("Live nodes")
	consoleURL := browser.evaluateScript("location.origin + location.pathname")
	runInNewTab := func(name, fragment string, check func(tab browserTab)) {
		t.Run(name, func(t *testing.T) {
			tab := browser.openTab(t)
			tab.loadPage(consoleURL + "#" + fragment)
			check(tab)
		})
	}

	runInNewTab("the filter by type includes sales", "account/7?type=34", func(tab browserTab) {
		tab.waitForText("in book 34 sold 3 at 100")
	})
	runInNewTab("an item in an order", fmt.Sprint("item/", itemID), func(tab browserTab) {
		tab.waitForText(`Stack Put into sell order \d+`)
	})
	runInNewTab("a kind that the ledger refuses", "account/7?kind="+strings.Repeat("k", 33), func(tab browserTab) {
		tab.waitForText("Account 7 Active.*History, newest first.*kind.*32.*Inventory")
		tab.submitForm("Kind", "loot")
		tab.waitForText("minted item")
	})
	runInNewTab("a market above the range", fmt.Sprint("book/1/", command.MaxMarket+1), func(tab browserTab) {
		tab.waitForText(fmt.Sprintf(`is not a whole number from 1 to %d\.`, command.MaxMarket))
		tab.waitUntil("document.body.innerText.includes('Loading')", "false")
	})
	runInNewTab("each kind has its own color", "supply", func(tab browserTab) {
		// The kinds are those of the mints and the sale fee.
		colors := fmt.Sprintf("[...%s.querySelectorAll('.legend span')].map((label) => getComputedStyle(label).color)", findSection("Currency 1 in each"))
		tab.waitUntil("new Set("+colors+").size", fmt.Sprintf("^%d$", kindCount+1))
	})
	runInNewTab("back restores the scroll position", "account/8", func(tab browserTab) {
		tab.waitForText("kind_0")
		tab.waitUntil("(scrollTo(0, 400), scrollY)", "^400$")
		tab.evaluateScript("location.hash = 'item/999999999'")
		tab.waitForText("No record")
		tab.evaluateScript("history.back()")
		tab.waitForText("kind_0")
		tab.waitUntil("scrollY", "^400$")
	})
}
