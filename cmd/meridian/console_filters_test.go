//go:build browser

package main

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestConsoleOfNewCluster(t *testing.T) {
	r, tab := startCommandRunner(t), startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText(`Actions per second \d`)

	tab.evaluateScript("location.hash = 'supply'")
	tab.clickElement("Run an audit")
	tab.waitForText("Audit of an empty history Passed")

	r.expectCode(r.dialRole("service"), client.NewTransaction(client.Party{Account: 7}, "loot").MintMoney(7, 1, 4321).Request(), meridianv1.Code_CODE_OK)
	tab.evaluateScript("(Date.now = ((getTime) => () => getTime() - 3600000)(Date.now))")
	time.Sleep(4 * time.Second) // The page probes its node, and the cluster view is left for longer than its longest pause.
	tab.submitForm("Kind", "Loot")
	tab.waitForText("loot 0 4,321")

	tab.submitForm("Item type", "ore")
	tab.waitForText("Item type “ore” is not a whole number")
	tab.submitForm("Item type", "5")
	tab.waitForText("Nothing was minted or burned that matches the filter")

	// The first poll after the absence gives no rate.
	tab.evaluateScript("new MutationObserver(() => window.firstRate ??= /Actions per second\\s*([…\\d])/.exec(document.body.textContent)?.[1]).observe(document.body, {subtree: true, childList: true})")
	tab.evaluateScript("location.hash = 'cluster'")
	tab.waitUntil("window.firstRate", "^…$")

	tab.evaluateScript("location.hash = 'account/7?before=yesterday'")
	tab.waitForText("Time “yesterday” is not a time")
	tab.submitForm("Before", "2099-01-01")
	tab.waitForText("loot")

	r.expectOutput("transaction_id", "set-fees 3 --sale-rate-ppm 25000 --broker-rate-ppm 1 --recipient 9")
	tab.evaluateScript("location.hash = 'book/3'")
	tab.waitForText(`Sale fee Broker fee Recipient 2\.5% 0\.0001% 9`)
}
