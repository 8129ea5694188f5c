package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

const exampleCatalogPath = "../../examples/catalog/catalog.json"

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input.json")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func (r commandRunner) expectSuccess(line string) {
	r.t.Helper()
	if output := r.expectOutput("(.*)", line); strings.Contains(output, "error: ") {
		r.t.Fatalf("%s: output %q, expected no error", line, output)
	}
}

// expectCatalogOnEveryShard mints an undefined type into accounts that are spread over the slots.
func (r commandRunner) expectCatalogOnEveryShard() {
	r.t.Helper()
	service := r.dialRole("service")
	for account := uint64(1); account <= 32; account++ {
		mint := client.NewTransaction(client.Party{Account: account}, "loot").MintItem(client.Stack{Type: 41, Quantity: 1}, client.Destination{Account: account})
		r.expectCode(service, mint.Request(), meridianv1.Code_CODE_UNDEFINED_TYPE)
	}
}

func TestCatalogCommandPublishesEachVersionOnce(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("error: no catalog", "catalog show")
	r.expectOutput("Dry run", "catalog publish --dry-run "+exampleCatalogPath)
	r.expectOutput("error: .*PERMISSION_DENIED", "catalog publish "+exampleCatalogPath+" --credentials "+r.cluster.CredentialPath("service"))
	r.expectOutput("Version 1, with 5 rules for item types, 2 for currencies and 2 for markets, is enforced", "catalog publish --note build-412 "+exampleCatalogPath)
	r.expectCatalogOnEveryShard()
	r.expectOutput(`".enforce_catalog".*".publish_catalog".*"build-412".*operator: "operator"`, "inspect history 18446744073709551615")

	shown := r.expectOutput(`^(\{.*"transferable": false.*\})\n$`, "catalog show --credentials "+r.cluster.CredentialPath("reader"))
	inUTF16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(shown)
	for _, content := range []string{shown, "\ufeff" + strings.ReplaceAll(shown, "\n", "\r\n\r\n"), inUTF16} {
		r.expectOutput("Version 1, .* is enforced", "catalog publish "+writeTemporaryFile(t, content))
	}
	for content, expected := range map[string]string{
		`{"version": 1}`: "the cluster has version 1 with other content",
		``:               "input.json is not a catalog in JSON",
		`{"version": 2, "item_types": [{"type": 1, "tradable": false}]}`: `line 1:43.*unknown field "tradable"`,
		`{"version": 2, "item_types": [{"type": 1}, {"type": 1}]}`:       "input.json: catalog.item_types defines type 1 twice",
	} {
		r.expectOutput("error: .*"+expected, "catalog publish "+writeTemporaryFile(t, content))
	}
	r.expectOutput("Version 2, with 0 rules", "catalog publish "+writeTemporaryFile(t, `{"version": 2}`))
	r.expectOutput("created_item_ids", "compensate 1 --item 41=1 --ticket SUP-1")
}

func TestLargeCatalogSurvivesSplitsMergesAndARestore(t *testing.T) {
	r := startCommandRunner(t)
	var rules []string
	for index := range 80_000 {
		rules = append(rules, fmt.Sprintf(`{"type": %d, "max_stack": %d}`, 100+index, 1+index))
	}
	r.expectOutput("is enforced", "catalog publish "+writeTemporaryFile(t, `{"version": 5, "item_types": [`+strings.Join(rules, ",")+"]}"))
	r.expectSuccess("split --to 5")
	r.expectCatalogOnEveryShard()
	r.expectSuccess("merge --to 3")
	r.expectCatalogOnEveryShard()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	r.expectSuccess("backup " + backupDirectory)

	restored := commandRunner{t, clustertest.Start(t, localcluster.Options{RestoreArguments: []string{backupDirectory, "--old-cluster-dead"}})}
	restored.expectCatalogOnEveryShard()
	restored.expectOutput(`"version": "5"`, "catalog show")
	restored.expectOutput("Version 6, .* is enforced", "catalog publish "+writeTemporaryFile(t, `{"version": 6}`))
}

func TestHistoryAndExportShowAndFilterTheCredential(t *testing.T) {
	r := startCommandRunner(t)
	faulty := r.dialLedger(r.createCredential("faulty", "--role service"))
	credentialID := r.expectOutput(`(\d+) faulty`, "credential list")
	for _, ledger := range []*client.Client{faulty, r.dialRole("service"), faulty} {
		r.expectCode(ledger, client.NewTransaction(client.Party{Account: 42}, "loot").MintMoney(42, 1, 1).MintMoney(43, 1, 1).Request(), meridianv1.Code_CODE_OK)
	}
	for line, expectedCount := range map[string]int{
		"inspect history 42": 3, "inspect history 42 --credential-id " + credentialID: 2, "inspect history 42 --credential-id 1": 0,
		"export": 3, "export --credential-id " + credentialID: 2,
	} {
		output := r.expectOutput("(.*)", line)
		if strings.Count(output, `"loot"`) != expectedCount || strings.Count(output, credentialID) != min(expectedCount, 2) {
			t.Errorf("%s: output %q, expected %d transactions and at most 2 of credential %s", line, output, expectedCount, credentialID)
		}
	}
}
