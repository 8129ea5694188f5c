//go:build browser

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// renderPage returns the document at link once its requests have ended. With $SCREENSHOT_DIRECTORY
// set, it also saves a picture there.
func renderPage(t *testing.T, name, link string) string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--ignore-certificate-errors",
		"--window-size=1280,900", "--virtual-time-budget=2500", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	if directory := os.Getenv("SCREENSHOT_DIRECTORY"); directory != "" {
		arguments = append(arguments, "--screenshot="+filepath.Join(directory, name+".png"))
	}
	document, err := exec.CommandContext(t.Context(), "chromium", append(arguments, link)...).Output()
	if err != nil {
		t.Fatalf("chromium: %v", err)
	}
	return string(document)
}

func TestConsoleViews(t *testing.T) {
	r := startCommandRunner(t)
	item := r.expectOutput(`created_item_ids: (\d+)`, "compensate 42 --ticket 1 --money 1=9007199254740993 --item 34=100 --reason 7")
	ledger, err := (&connectionFlags{clusterDirectory: r.cluster.Directory()}).dialLedger(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	for _, price := range []int64{4100, 4200} {
		bid := &pb.PlaceOrder{Commodity: 34, Side: pb.Side_SIDE_BUY, Price: price, Quantity: 10}
		if _, err := ledger.Call(t.Context(), client.NewPlaceOrder(client.Party{Account: 42}, bid)); err != nil {
			t.Fatal(err)
		}
	}
	link := r.expectOutput(`https://\S+`, "console")
	address, _, _ := strings.Cut(link, "#")
	for name, page := range map[string]struct{ link, expected string }{
		"cluster": {link, ">Available<"},
		"account": {link + "&view=account/42", "9,007,199,254,657,993"},
		"item":    {link + "&view=item/" + item, "compensation by operator"},
		"book":    {link + "&view=book/34", ">4,200<"},
		"supply":  {link + "&view=supply/audit", "<td>7</td><td>9,007,199,254,740,993</td>"},
		"markup":  {link + "&view=account/%3Cb%3Ex", "&lt;b&gt;x"},
		"refused": {address + "#token=wrong", "CODE_UNAUTHENTICATED"},
	} {
		if document := renderPage(t, name, page.link); !strings.Contains(document, page.expected) {
			t.Errorf("page %s lacks %q:\n%s", name, page.expected, document)
		}
	}
}
