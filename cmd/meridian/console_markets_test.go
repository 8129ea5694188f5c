//go:build browser

package main

import "testing"

func TestConsoleShowsTheBookAndThePricesOfEachMarket(t *testing.T) {
	r := startCommandRunner(t)
	placeBidInEachMarket(r)
	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("Live nodes")
	tab.evaluateScript("location.hash = 'book/34'")
	tab.waitForText(`(?s)Best prices by market.*global\s+10\s+2\s+Trading\s+7\s+17\s+2\s+Trading\s+8\s+18`)
	tab.submitForm("Market (empty: global)", "7")
	tab.waitForText(`(?s)Book 34 of market 7.*Best bid\s+17`)
	tab.expandSection("History")
	tab.waitForText("in book 34 of market 7")
	tab.expectNoText("of market 8")
	tab.evaluateScript("location.hash = 'account/42'")
	tab.waitForText(`34 of market 8\s+buy\s+18`)
}
