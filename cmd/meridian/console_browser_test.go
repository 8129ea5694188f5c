//go:build browser

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

const (
	// browserTimeout only ends a test that has failed.
	browserTimeout      = time.Minute
	browserPollInterval = 50 * time.Millisecond
	desktopWidth        = 1280
	phoneWidth          = 360
)

// browserTab is a tab of a headless Chromium.
type browserTab struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser starts a Chromium that resolves no host name. It accepts the nodes' certificates, unless options say otherwise.
func startBrowser(t *testing.T, options ...chromedp.ExecAllocatorOption) browserTab {
	defaults := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), append(defaults, options...)...)
	t.Cleanup(cancel)
	return browserTab{t, ctx}.openTab(t)
}

// openTab returns a new tab of the same browser, which closes at the end of t.
func (b browserTab) openTab(t *testing.T) browserTab {
	ctx, cancel := chromedp.NewContext(b.ctx)
	t.Cleanup(cancel)
	tab := browserTab{t, ctx}
	tab.setWidth(desktopWidth)
	return tab
}

func (b browserTab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browserTab) setWidth(width int64) { b.runActions(chromedp.EmulateViewport(width, 800)) }

// loadPage loads link as a new document, also if only its fragment differs from the present one.
func (b browserTab) loadPage(link string) {
	b.t.Helper()
	b.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
}

// evaluateScript returns the value of a JavaScript expression, in which each %q stands for one of arguments, as text.
func (b browserTab) evaluateScript(format string, arguments ...any) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(format, arguments...)+")"))
	if err != nil {
		b.t.Fatalf("%s with %v: %v", format, arguments, err)
	}
	return value
}

// waitUntil polls a JavaScript expression until its value matches pattern, in which a space stands for any white space.
func (b browserTab) waitUntil(expression, pattern string) {
	b.t.Helper()
	expected := regexp.MustCompile("(?s)" + strings.ReplaceAll(pattern, " ", `\s+`))
	for deadline := time.Now().Add(browserTimeout); ; time.Sleep(browserPollInterval) {
		// The evaluation fails while the tab navigates.
		value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		if expected.MatchString(value) {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is %.3000q with error %v, expected %q", expression, value, err, pattern)
		}
	}
}

func (b browserTab) waitForText(pattern string) {
	b.t.Helper()
	b.waitUntil("document.body.innerText", pattern)
}

func (b browserTab) expectNoText(text string) {
	b.t.Helper()
	if page := b.evaluateScript("document.body.innerText"); strings.Contains(page, text) {
		b.t.Errorf("the page has %q:\n%.3000s", text, page)
	}
}

// submitForm types text into the field with label and presses Enter.
func (b browserTab) submitForm(label, text string) {
	b.t.Helper()
	selector := fmt.Sprintf("input[aria-label^=%q]", label)
	b.waitUntil(fmt.Sprintf("document.querySelector(%q) !== null", selector), "true")
	b.evaluateScript("document.querySelector(%q).value = ''", selector)
	b.runActions(chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

// clickElement clicks the first link or button whose text is label.
func (b browserTab) clickElement(label string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("[...document.querySelectorAll('a, button')].filter((e) => e.innerText === %q && e.checkVisibility()).slice(0, 1).map((e) => e.click()).length", label), "^1$")
}

// findSection returns the JavaScript expression of the section whose title starts with title.
func findSection(title string) string {
	return fmt.Sprintf("[...document.querySelectorAll('section')].find((s) => s.firstChild.innerText.startsWith(%q))", title)
}

// expandSection presses the buttons of a section, other than those of its form, until none is left, and returns its number of rows.
func (b browserTab) expandSection(title string) string {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("[...%s.querySelectorAll('button[type=button]:not([hidden])')].map((button) => button.click()).length", findSection(title)), "^0$")
	return b.evaluateScript("%s.querySelectorAll('tbody tr').length", findSection(title))
}

// saveScreenshot writes a picture of the page to $SCREENSHOT_DIRECTORY, if that is set.
func (b browserTab) saveScreenshot(name string) {
	b.t.Helper()
	directory := os.Getenv("SCREENSHOT_DIRECTORY")
	if directory == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, name+".png"), picture, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
