package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/correction"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestCorrectionIsPlannedByAReaderAndAppliedOnceByAnOperator(t *testing.T) {
	r := startCommandRunner(t)
	faulty := r.dialLedger(r.createCredential("faulty", "--role instance --locations all"))
	session, player := r.checkOutAccount(faulty, 42)
	loot := client.NewLoot(player, client.Stack{Type: 34, Quantity: 100}, client.Stack{Type: 35, Quantity: 7}).MintMoney(42, 1, 500)
	minted := r.expectCode(faulty, setSession(session, loot.Request()), meridianv1.Code_CODE_OK)
	consumption := client.NewTransaction(player, "refine").BurnItem(42, minted.Action.CreatedItemIds[0], 10)
	r.expectCode(faulty, setSession(session, consumption.Request()), meridianv1.Code_CODE_OK)

	path, asReader := filepath.Join(t.TempDir(), "plan.json"), " --credentials "+r.cluster.CredentialPath("reader")
	plan := fmt.Sprintf("correction plan --ticket inc-7 --since %d", minted.Timestamp)
	r.expectOutput("error: the selection has every mint", plan)
	r.expectOutput("error: the selection has no start", "correction plan --ticket inc-7 --kind loot")
	r.expectOutput("error: none of the .* has a mint", plan+" --credential-id 1")
	r.expectOutput(`error: .*"4294967296" is not a number`, plan+" --item-type 4294967296")
	r.expectOutput(`error: .*lists "Quest", expected`, plan+" --kind loot,Quest")
	r.expectOutput(`error: .*lists "", expected`, plan+" --item-type 34 --kind=")
	r.expectOutput(`error: .*lists "", expected`, plan+" --item-type 34 --craft-kind craft,")
	r.expectOutput("error: .*lists 0", plan+" --currency 1,0")
	plan += " --item-type 34 --currency 1 --credential-id " + r.expectOutput(`(\d+) faulty`, "credential list")
	r.expectOutput(`2 faulty mints.*\n34 100 0 90 0 0 10 0 0\n.*\n1 500 0 500\n.*"refine" have consumed 10.*due to 1 accounts`, plan+asReader+" --output "+path)
	r.expectOutput("error: --output .* exists", plan+" --output "+path)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for original, replacement := range map[string][2]string{
		`"cluster_id": "`:   {`"cluster_id": "0`, "is a plan of cluster"},
		`"selection"`:       {`,`, "line 4: invalid character"},
		`"burns"`:           {`"burn"`, `unknown field "burn"`},
		`"quantity": "90"`:  {`"quantity": "-90"`, `"-90" is not a decimal number`},
		"\n}":               {"\n}}", "more text follows its end"},
		`"amount": "-500"`:  {`"amount": -4`, `line \d+: amount is -4, expected an integer in quotes`},
		`"quantity": "90",`: {`"quantity": 4,`, `line \d+: quantity is 4, expected an integer in quotes`},
		`"item_type": 34`:   {`"item_type": "34"`, `line \d+: item_types.item_type cannot be the JSON string`},
	} {
		r.expectOutput("error: .*"+replacement[1], "correction apply "+writeTemporaryFile(t, strings.Replace(string(content), original, replacement[0], 1)))
	}
	r.expectOutput("error: .*needs an operator", "correction apply "+path+asReader)
	r.expectOutput("error: .*needs an operator", "correction apply "+path+" --credentials "+r.cluster.CredentialPath("service"))

	r.expectOutput(`Corrected 1 accounts.*took 1 leases.*\n34 100 0 0 0 0 10 90 0\n.*due to 0 accounts`,
		"correction apply "+writeTemporaryFile(t, "\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")))
	r.expectOutput("Corrected 0 accounts; 1 were corrected earlier", "correction apply "+path)
	r.expectOutput(`"wallets": \[\].*"type": 35.*"item_count": "1"`, "inspect account 42 --json")
	r.expectCode(faulty, newLeasedMint(session, player), meridianv1.Code_CODE_STALE_LEASE)
	r.expectCode(faulty, newCheckout(42, session.ID(), newRequestID()), meridianv1.Code_CODE_OK)
	r.expectOutput("(?i)passed", "audit")
}

func TestCorrectionTrimsListsOfKinds(t *testing.T) {
	command := newCorrectionCommand()
	selection := addSelectionFlags(command)
	if err := command.ParseFlags([]string{"--kind", "loot, quest", "--kind", "bounty", "--craft-kind", "refine, vendor"}); err != nil {
		t.Fatal(err)
	}
	if actual, expected := fmt.Sprintf("%q %q", selection.Kinds, selection.CraftKinds), `["loot" "quest" "bounty"] ["refine" "vendor"]`; actual != expected {
		t.Fatalf("the kinds are %s, expected %s", actual, expected)
	}
}

func TestCorrectionWarnsOfCredentialIDsAcrossARestore(t *testing.T) {
	mintLoot := func(r commandRunner) int64 {
		loot := client.NewLoot(client.Party{Account: 42}, client.Stack{Type: 34, Quantity: 100})
		return r.expectCode(r.dialLedger(r.cluster.CredentialPath("service")), loot.Request(), meridianv1.Code_CODE_OK).Timestamp
	}
	original, backupDirectory := startCommandRunner(t), filepath.Join(t.TempDir(), "backup")
	earlierTimestamp := mintLoot(original)
	original.expectSuccess("backup " + backupDirectory)
	restored := commandRunner{t, clustertest.Start(t, localcluster.Options{RestoreArguments: []string{backupDirectory, "--old-cluster-dead"}})}
	laterTimestamp := mintLoot(restored)
	credentialID, err := strconv.ParseUint(restored.expectOutput(`(\d+) service`, "credential list"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	reader := restored.dialLedger(restored.cluster.CredentialPath("reader"))
	for startTimestamp, expectedCount := range map[int64]int{earlierTimestamp: 1, laterTimestamp: 0} {
		selection := correction.Selection{StartTimestamp: startTimestamp, CredentialIDs: []uint64{credentialID}}
		if plan, err := correction.CreatePlan(t.Context(), reader, "INC-1", selection, func(int64) {}); err != nil {
			t.Fatal(err)
		} else if len(plan.Warnings) != expectedCount {
			t.Errorf("from %d on, the warnings are %q, expected %d", startTimestamp, plan.Warnings, expectedCount)
		}
	}
}
