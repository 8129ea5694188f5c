package importer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestInterruptedImportResumesWithoutDuplicates(t *testing.T) {
	const accountCount, largeItemCount = 300, 45_000
	cluster := clustertest.Start(t, localcluster.Options{})
	credentials, err := client.LoadCredentials(cluster.CredentialPath("operator"))
	if err != nil {
		t.Fatal(err)
	}
	options := Options{Client: client.Options{Credentials: credentials}, Name: "test", Totals: &Totals{}}
	importLines := func(lines ...string) error {
		options.Totals = &Totals{}
		return Run(t.Context(), NewJSONLinesSource(strings.NewReader(strings.Join(lines, "\n"))), options)
	}
	var lines []string
	for account := 1; account <= accountCount; account++ {
		items := `{"type":1,"contents":[{"type":2}]}`
		if account == 1 {
			items = strings.Repeat(items+",", largeItemCount/2-1) + items
		}
		lines = append(lines, fmt.Sprintf(`{"account":%d,"wallets":[{"currency":1,"balance":%d}],"items":[%s]}`, account, account, items))
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	source := NewJSONLinesSource(strings.NewReader(strings.Join(lines, "\n")))
	err = Run(ctx, func() (Account, error) {
		account, err := source()
		if account.ID == accountCount/3 {
			cancel()
		}
		return account, err
	}, options)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected a cancellation", err)
	}
	err = importLines(lines[accountCount-1], lines[0], "not JSON")
	if count := options.Totals.AccountCount.Load(); err == nil || !strings.HasPrefix(err.Error(), "line 3:") || count != 2 {
		t.Fatalf("error %v after %d accounts, expected one for line 3 after 2", err, count)
	}
	if err := importLines(lines...); err != nil {
		t.Fatal(err)
	}
	if actual, expected := options.Totals.ItemCount.Load(), int64(largeItemCount+2*(accountCount-1)); actual != expected {
		t.Errorf("%d items were acknowledged, expected %d", actual, expected)
	}
	const changedLine = `{"account":2,"wallets":[{"currency":1,"balance":1000}]}`
	if err := importLines(changedLine); err == nil || !strings.Contains(err.Error(), "line 1: account 2: already imported") {
		t.Errorf("error %v, expected a conflict on line 1", err)
	}

	ledger, err := client.Dial(t.Context(), options.Client)
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	assertAccount := func(account uint64, expectedBalance int64, expectedItemCount uint64) {
		t.Helper()
		view, err := ledger.ReadAccount(t.Context(), &meridianv1.AccountQuery{Account: account, Wallets: true, ItemLimit: 1})
		if err != nil || len(view.Wallets) != 1 || view.Wallets[0].Balance != expectedBalance || view.ItemCount != expectedItemCount {
			t.Fatalf("account %d is %v with error %v, expected the balance %d and %d items", account, view, err, expectedBalance, expectedItemCount)
		}
	}
	assertAccount(1, 1, largeItemCount)
	for account := uint64(2); account <= accountCount; account++ {
		assertAccount(account, int64(account), 2)
	}
	options.Name = "second"
	if err := importLines(changedLine); err != nil {
		t.Fatal(err)
	}
	assertAccount(2, 1002, 2)
}
