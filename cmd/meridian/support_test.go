package main

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type commandRunner struct {
	t       *testing.T
	cluster *localcluster.Cluster
}

func startCommandRunner(t *testing.T) commandRunner {
	return commandRunner{t, clustertest.Start(t, localcluster.Options{ShardCount: 3})}
}

// expectOutput runs a command line and requires that its output or error matches pattern, in which a
// space stands for any white space. It returns the pattern's last group.
func (r commandRunner) expectOutput(pattern, line string) string {
	r.t.Helper()
	root, output := newRootCommand(), &bytes.Buffer{}
	root.SetOut(output)
	root.SetErr(output)
	root.SetArgs(append(strings.Fields(line), "--cluster-dir", r.cluster.Directory()))
	if err := root.ExecuteContext(r.t.Context()); err != nil {
		output.WriteString("error: " + err.Error())
	}
	match := regexp.MustCompile("(?s)" + strings.ReplaceAll(pattern, " ", `\s+`)).FindStringSubmatch(output.String())
	if match == nil {
		r.t.Fatalf("%s: output %q, expected %q", line, output, pattern)
	}
	return match[len(match)-1]
}

func TestCompensationAppliesOncePerTicket(t *testing.T) {
	r := startCommandRunner(t)
	const compensate = "compensate 42 --money 1=9007199254740993 --item 587=3 --ticket "
	r.expectOutput("Dry run.*mint_money", compensate+"SUP-1 --dry-run")
	r.expectOutput(`"wallets": \[\]`, "inspect account 42 --json")
	item := r.expectOutput(`created_item_ids: (\d+)`, compensate+"SUP-1")
	r.expectOutput("used for account 42 before.*"+item, compensate+"sup-1")
	r.expectOutput("error: .*another body", "compensate 42 --money 1=5 --ticket SUP-1")
	r.expectOutput(`"balance": "9007199254740993".*"item_count": "1"`, "inspect account 42 --json")
	r.expectOutput("quantity: 3.*account: 42", "inspect item "+item)
	r.expectOutput(`"compensation".*"SUP-1".*operator: "operator"`, "inspect provenance "+item)
	requestID := r.expectOutput(`request_id: ([0-9a-f-]{36})\n`, "inspect history 42")
	r.expectOutput(`timestamp: \d+ \(20\d\d-.*EFFECT_TYPE_MONEY_MINTED.*"SUP-1"`, "inspect request 42 "+requestID)
	r.expectOutput(`error: --money is "1=-5"`, "compensate 42 --money 1=-5 --ticket SUP-2")
	r.expectOutput(`error: ACCOUNT is "x"`, "inspect account x")
	r.expectOutput("error: .*NOT_FOUND", "inspect request 42 0190a0a0-0000-7000-8000-000000000000")
}

func TestInterventionsAreRecordedWithTheirOperator(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("transaction_id", "freeze 7 --note fraud")
	r.expectOutput("frozen: true", "inspect lease 7")
	r.expectOutput("transaction_id", "unfreeze 7")
	r.expectOutput(`"\.freeze".*"fraud".*operator: "operator"`, "inspect history 7")
	r.expectOutput("transaction_id", "halt 34 --note exploit")
	r.expectOutput("halted: true", "inspect book 34")
	r.expectOutput("transaction_id", "set-fees 34 --sale-rate-ppm 25000 --broker-rate-ppm 3000 --recipient 8 --note tuning")
	r.expectOutput("sale_rate_ppm: 25000.*broker_rate_ppm: 3000.*recipient: 8", "inspect book 34")
	r.expectOutput("error: .*sale_rate_ppm.*250001", "set-fees 34 --sale-rate-ppm 250001")
	r.expectOutput("error: .*sale-rate-ppm", "set-fees 34 --recipient 8")
	r.expectOutput("transaction_id", "set-fees 34 --default")
	r.expectOutput(`"fees": null`, "inspect book 34 --json")
	r.expectOutput("transaction_id", "resume 34")
	r.expectOutput(`"halted": false`, "inspect book 34 --json")
	r.expectOutput("error: .*PERMISSION_DENIED", "freeze 7 --credentials "+r.cluster.CredentialPath("service"))

	instance, err := (&connectionFlags{credentialsPath: r.cluster.CredentialPath("instance")}).dialLedger(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer instance.Close()
	if _, err := instance.OpenSession(t.Context(), client.SessionOptions{Location: 9}); err != nil {
		t.Fatal(err)
	}
	r.expectOutput("incarnation: 1", "revoke-session 9")
	r.expectOutput(`"\.close_session".*operator: "operator"`, "inspect history 9")
}

func TestMetricsNeedAReaderToken(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("transaction_id", "freeze 7")
	credentials, err := client.LoadCredentials(r.cluster.CredentialPath("reader"))
	if err != nil {
		t.Fatal(err)
	}
	config, err := credentials.NewTLSConfig()
	if err != nil {
		t.Fatal(err)
	}
	var all string
	for _, address := range credentials.Addresses {
		all += fetchMetrics(t, config, address, credentials.Token)
	}
	if !regexp.MustCompile(`meridian_shard_actions_committed_total\{shard="\d"\} 1\n`).MatchString(all) {
		t.Fatalf("no node counts the committed action:\n%s", all)
	}
	if body := fetchMetrics(t, config, credentials.Addresses[0], ""); !strings.Contains(body, "UNAUTHENTICATED") {
		t.Fatalf("body %q without a token", body)
	}
}

func fetchMetrics(t *testing.T, config *tls.Config, address, token string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}

func TestDryRunFailsForExceededLimitsAndOverflows(t *testing.T) {
	r := startCommandRunner(t)
	const maxAmount = " --money 1=9223372036854775807"
	r.expectOutput("transaction_id", "compensate 42 --ticket FULL"+maxAmount)
	r.expectOutput("used for account 42 before.*Dry run", "compensate 42 --dry-run --ticket FULL"+maxAmount)
	r.expectOutput("Dry run", "compensate 42 --dry-run --ticket A --money 2=1")
	r.expectOutput("Dry run", "compensate 43 --dry-run --ticket A"+maxAmount)
	for _, flag := range []string{" --dry-run", ""} {
		for _, command := range []string{"compensate 42", "confiscate 42 --to 7"} {
			r.expectOutput("error: .*LIMIT_EXCEEDED.*metadata", command+flag+" --money 2=1 --ticket "+strings.Repeat("A", 5000))
			r.expectOutput("error: .*LIMIT_EXCEEDED.*operations", command+flag+" --ticket B"+strings.Repeat(" --item 1=1", 1001))
		}
		r.expectOutput("error: .*OVERFLOW", "compensate 42 --ticket C --money 1=1"+flag)
		r.expectOutput("error: .*OVERFLOW", "compensate 43 --ticket D"+maxAmount+maxAmount+maxAmount+flag)
	}
	// The refused commands did not bind the ticket to account 42.
	r.expectOutput("transaction_id", "compensate 43 --ticket B --item 1=1")
}

func TestRevokeSessionReportsALocationWithoutSessions(t *testing.T) {
	startCommandRunner(t).expectOutput("^error: location 77 has never had a session", "revoke-session 77")
}
