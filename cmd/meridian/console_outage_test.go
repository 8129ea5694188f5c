//go:build browser

package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const isStaleScript = "document.querySelector('main').classList.contains('stale')"

// startImpostor serves the node information of another cluster at address, and counts its probes and the requests with a token.
func startImpostor(t *testing.T, address string) (probeCount, tokenCount *atomic.Int64) {
	probeCount, tokenCount = new(atomic.Int64), new(atomic.Int64)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{ErrorLog: log.New(io.Discard, "", 0)}}
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if probeCount.Add(1); request.Header.Get("Authorization") != "" {
			tokenCount.Add(1)
		}
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Allow-Headers", "Authorization")
		fmt.Fprint(writer, `{"cluster_id": "0123456789abcdef", "node_id": 2, "ready": true}`)
	})
	server.StartTLS()
	t.Cleanup(server.Close)
	return probeCount, tokenCount
}

func TestConsoleShowsAnOutageOfItsNode(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("transaction_id", "compensate 42 --ticket 1 --money 1=4100")
	nodes, addresses := r.cluster.Nodes(), r.cluster.Addresses()
	homeFailure := `Node 1 \(` + addresses[0] + `\) does not answer\.`
	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://`+addresses[0]+`\S+`, "console"))
	tab.waitForText("Available Live nodes 3 of 3")

	// A node that hangs closes no connection.
	applyToNodes(t, (*localcluster.Node).Pause, nodes[0])
	tab.waitForText(homeFailure + " This page now reads from node [23].*2 of 3.*" + addresses[0] + ` \S+ down`)
	tab.waitUntil(isStaleScript, "false")
	tab.saveScreenshot("outage-failover")
	applyToNodes(t, (*localcluster.Node).Pause, nodes[1:]...)
	tab.waitForText(`does not answer\. No other node is usable.*The data below is \d+ s old.*Shards`)
	tab.waitUntil(isStaleScript, "true")
	tab.waitUntil("[...document.links].filter((link) => link.href.includes('token')).length", "^0$")
	tab.saveScreenshot("outage-stale")
	applyToNodes(t, (*localcluster.Node).Resume, nodes...)
	tab.waitForText("Available Live nodes 3 of 3")
	tab.waitUntil("document.querySelector('#alerts').innerText", "^$")

	tab.clickElement("Account")
	applyToNodes(t, (*localcluster.Node).Kill, nodes[0])
	tab.submitForm("Account ID", "42")
	tab.waitForText(homeFailure + ".*Balance 1 4,100")
	if link := r.expectOutput(`https://\S+`, "console"); strings.Contains(link, addresses[0]) {
		t.Errorf("the link %s names the killed node", link)
	}
	tab.clickElement("Open it there")
	tab.waitUntil("location.href", fmt.Sprintf("^https://(%s|%s)/console/#account/42$", addresses[1], addresses[2]))
	tab.waitForText("Balance 1 4,100")
}

// acceptCertificate opens link and continues past the browser's warning, as a user does who has not imported the authority.
func (b browserTab) acceptCertificate(link string) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, chromedp.Navigate(link)); err == nil || !strings.Contains(err.Error(), "ERR_CERT_AUTHORITY_INVALID") {
		b.t.Fatalf("opening %s got %v, expected a certificate warning", link, err)
	}
	// The warning shows its button before its script handles a click on it.
	b.waitUntil(`(() => {
		const isExpanded = document.querySelector('#proceed-link')?.checkVisibility() === true;
		document.querySelector(isExpanded ? '#proceed-link' : '#details-button').click();
		return isExpanded;
	})()`, "^true$")
}

func TestConsoleMovesOnOnceTheBrowserAcceptsAnotherNode(t *testing.T) {
	r := startCommandRunner(t)
	tab := startBrowser(t, chromedp.Flag("ignore-certificate-errors", false))
	tab.acceptCertificate(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("3 of 3")
	applyToNodes(t, (*localcluster.Node).Kill, r.cluster.Nodes()[0])
	tab.waitForText(`Node 1 \S+ does not answer\. No other node is usable.*The data below is \d+ s old`)
	other := tab.openTab(t)
	other.acceptCertificate(tab.evaluateScript("[...document.links].find((link) => link.innerText.startsWith('node 2')).href"))
	other.waitForText("Sign in")
	tab.waitForText("This page now reads from node 2.*2 of 3")
}

func TestConsoleSendsNoTokenToAnotherServerAtANodesAddress(t *testing.T) {
	r := startCommandRunner(t)
	nodes, addresses := r.cluster.Nodes(), r.cluster.Addresses()
	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("3 of 3")
	applyToNodes(t, (*localcluster.Node).Kill, nodes[1])
	otherProbeCount, otherTokenCount := startImpostor(t, addresses[1])
	applyToNodes(t, (*localcluster.Node).Kill, nodes[2], nodes[0])
	tab.waitForText("does not answer")
	_, homeTokenCount := startImpostor(t, addresses[0])
	tab.waitForText(`has been replaced by another server.*The data below is ([7-9]|\d\d+) s old`)
	if otherProbeCount.Load() == 0 || otherTokenCount.Load()+homeTokenCount.Load() > 0 {
		t.Errorf("the servers got %d probes and %d and %d tokens, expected probes and no token", otherProbeCount.Load(), otherTokenCount.Load(), homeTokenCount.Load())
	}
}

func TestConsoleLoadsItsViewsAfterAnOutage(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("transaction_id", "compensate 42 --ticket 1 --money 1=4100")
	account := startBrowser(t)
	account.loadPage(r.expectOutput(`https://\S+`, "console"))
	account.waitForText("3 of 3")
	supply := account.openTab(t)
	supply.loadPage(account.evaluateScript("location.href"))
	applyToNodes(t, (*localcluster.Node).Pause, r.cluster.Nodes()[1:]...)
	supply.waitForText("Unavailable.*the topology group has no leader")
	supply.expectNoText("actions commit")
	supply.clickElement("Faucets and sinks")
	account.evaluateScript("location.hash = 'account/42'")
	account.waitForText("The cluster did not answer")
	supply.waitForText("Reading the history")
	applyToNodes(t, (*localcluster.Node).Resume, r.cluster.Nodes()[1:]...)
	account.waitForText("Balance 1 4,100")
	supply.waitForText("total 4,100.*Item types")
	for _, tab := range []browserTab{account, supply} {
		tab.waitUntil("document.body.innerText.includes('did not answer')", "false")
	}
}
