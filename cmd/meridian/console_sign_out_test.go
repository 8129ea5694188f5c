//go:build browser

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func (r commandRunner) getReaderToken(t *testing.T) string {
	credentials, err := r.cluster.LoadCredentials("reader")
	if err != nil {
		t.Fatal(err)
	}
	return credentials.Token
}

func TestConsoleLeavesNoTokenInTheBrowserHistory(t *testing.T) {
	r := startCommandRunner(t)
	profileDirectory := t.TempDir()
	tab := startBrowser(t, chromedp.UserDataDir(profileDirectory))
	link := r.expectOutput(`https://\S+`, "console")
	tab.loadPage(link)
	tab.waitForText("Live nodes")
	tab.clickElement("Sign out")
	tab.loadPage(link)
	tab.waitForText("link has been used.*Sign in|Live nodes")
	tab.expectNoText("Live nodes")
	// Chromium writes its history database when it closes.
	if err := chromedp.Cancel(tab.ctx); err != nil {
		t.Fatal(err)
	}
	database, err := os.ReadFile(filepath.Join(profileDirectory, "Default", "History"))
	hasLink, hasToken := strings.Contains(string(database), link), strings.Contains(string(database), r.getReaderToken(t))
	if err != nil || !hasLink || hasToken {
		t.Errorf("the history has the link: %v, and the token: %v, with error %v; expected only the link", hasLink, hasToken, err)
	}
}

func TestConsoleSignOutOnAnotherNodeLeavesNoTokenOnTheFirst(t *testing.T) {
	r := startCommandRunner(t)
	home, address := r.cluster.Nodes()[0], r.cluster.Addresses()[0]
	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://`+address+`\S+`, "console"))
	tab.waitForText("3 of 3")
	applyToNodes(t, (*localcluster.Node).Pause, home)
	tab.clickElement("Open it there")
	tab.waitUntil("location.host + document.body.innerText", "^("+strings.Join(r.cluster.Addresses()[1:], "|")+").*Live nodes")
	tab.clickElement("Sign out")
	applyToNodes(t, (*localcluster.Node).Resume, home)
	tab.loadPage("https://" + address + "/console/")
	tab.waitForText("Sign in|Live nodes")
	if count := tab.evaluateScript("localStorage.length"); count != "0" {
		t.Errorf("the first node's address stores %s values, expected none", count)
	}
}

func TestConsoleKeepsAPastedCredentialOutOfTheAddress(t *testing.T) {
	r := startCommandRunner(t)
	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("Live nodes")
	link := r.expectOutput(`https://\S+`, "console")
	const addressScript = "[location.href, document.title, history.length]"
	for _, form := range []struct{ view, title, label string }{{"Account", "account", "Account ID"}, {"Faucets and sinks", "supply", "Kind"}} {
		for _, credential := range []string{link, r.getReaderToken(t)} {
			tab.clickElement(form.view)
			tab.waitUntil("document.title", "^"+form.title)
			expected := tab.evaluateScript(addressScript)
			tab.submitForm(form.label, credential)
			if actual := tab.evaluateScript(addressScript); actual != expected {
				t.Fatalf("the address, the title and the history's length are %s, expected %s", actual, expected)
			}
			tab.waitUntil("document.querySelector('input:invalid').validationMessage", "token or a sign-in link")
		}
	}
	tab.submitForm("Kind", "loot")
	tab.waitUntil("location.hash", "kind=loot")
	tab.evaluateScript("location.hash = %q", "account/"+link)
	tab.waitUntil("[location.hash, document.title]", "^#cluster,cluster")
}

func TestConsoleDoesNotCallALinkUsedWhenItsNodeIsUnavailable(t *testing.T) {
	r := startCommandRunner(t)
	link := r.expectOutput(`https://\S+`, "console")
	page, _, _ := strings.Cut(link, "#")
	tab := startBrowser(t)
	tab.loadPage(page)
	tab.waitForText("Sign in")
	tab.evaluateScript(`(window.realFetch = fetch, window.fetch = (url, options) =>
		String(url).endsWith("/redeem-code") ? Promise.resolve(new Response("", {status: 503})) : realFetch(url, options))`)
	tab.submitForm("Token", link)
	tab.waitForText("status 503|has been used")
	tab.expectNoText("has been used")
	tab.evaluateScript("window.fetch = realFetch")
	tab.submitForm("Token", link)
	tab.waitForText("Live nodes")
}
