package importer

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// partItemCount items without attributes fill a part.
const partItemCount = partBytes / itemBytes

// releasedRequestIDs are those that the first release gives the parts of account 7 under the name "import".
var releasedRequestIDs = []string{"00000000000770a18486886d5083a749", "00000000000770e4a26589006b4595a7", "00000000000770728ad2152693c44b2a"}

type importFixture struct {
	*testing.T
	options             client.Options
	ledger              *client.Client
	resumesFirstRelease bool
}

func startFixture(t *testing.T) importFixture {
	credentials, err := client.LoadCredentials(clustertest.Start(t, localcluster.Options{}).CredentialPath("operator"))
	if err != nil {
		t.Fatal(err)
	}
	f := importFixture{T: t, options: client.Options{Credentials: credentials}}
	if f.ledger, err = client.Dial(t.Context(), f.options); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.ledger.Close)
	return f
}

// formatLine returns an account with one item of each type from firstType to lastType.
func formatLine(account uint64, balance int64, firstType, lastType int) string {
	var items []string
	for itemType := firstType; itemType <= lastType; itemType++ {
		items = append(items, fmt.Sprintf(`{"type":%d}`, itemType))
	}
	return fmt.Sprintf(`{"account":%d,"wallets":[{"currency":1,"balance":%d}],"items":[%s]}`, account, balance, strings.Join(items, ","))
}

func (f importFixture) importLine(name, line string) error {
	return Run(f.Context(), NewJSONLinesSource(strings.NewReader(line)), Options{Client: f.options, Name: name, ResumesFirstRelease: f.resumesFirstRelease, Totals: &Totals{}})
}

func (f importFixture) expectImport(line, expectedError string) {
	f.Helper()
	if err := f.importLine("import", line); (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
		f.Fatalf("%.80s: error %v, expected %q", line, err, expectedError)
	}
}

// expectAccount requires the balance, and one item of each type from firstType to lastType, in ID order.
func (f importFixture) expectAccount(account uint64, balance int64, firstType, lastType int) {
	f.Helper()
	nextType := firstType
	for view, err := range f.ledger.ListInventory(f.Context(), account) {
		if err != nil {
			f.Fatal(err)
		}
		for _, item := range view.Items {
			if int(item.Type) != nextType {
				f.Fatalf("account %d has an item of type %d, expected %d", account, item.Type, nextType)
			}
			nextType++
		}
	}
	if actual, err := f.ledger.GetBalance(f.Context(), account, 1); err != nil || actual != balance || nextType != lastType+1 {
		f.Fatalf("account %d: balance %d, last type %d, error %v; expected %d and %d", account, actual, nextType-1, err, balance, lastType)
	}
}

// sendReleasedParts sends parts of line as the first release does.
func (f importFixture) sendReleasedParts(line string, partIndexes ...int) {
	f.Helper()
	parts, err := splitContent(readAccounts(f.T, line)[0].Content)
	if err != nil {
		f.Fatal(err)
	}
	for _, index := range partIndexes {
		requestID, _ := hex.DecodeString(releasedRequestIDs[index])
		action := &meridianv1.Action{Actor: 7, RequestId: requestID, Body: &meridianv1.Action_ImportAccount{ImportAccount: parts[index]}}
		if _, err := f.ledger.Call(f.Context(), &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}); err != nil {
			f.Fatal(err)
		}
	}
}

func TestChangedLineIsRefusedAndChangesNothing(t *testing.T) {
	f := startFixture(t)
	for index, change := range []struct{ lastType, newFirstType, newLastType int }{
		{13_200, 1, 13_200}, {13_200, 201, 13_400}, {13_200, 201, 200 + partItemCount},
		{200 + partItemCount, 201, 13_200}, {200 + 2*partItemCount, 201, 20_000},
	} {
		account := uint64(index + 1)
		f.expectImport(formatLine(account, 5, 201, change.lastType), "")
		f.expectImport(formatLine(account, 5, change.newFirstType, change.newLastType), "already imported")
		f.expectImport(formatLine(account, 5, 201, change.lastType), "")
		f.expectAccount(account, 5, 201, change.lastType)
	}
}

func TestOneOfTwoConcurrentImportsWins(t *testing.T) {
	f := startFixture(t)
	var imports sync.WaitGroup
	lastTypes, errs := [2]int{13_000, 20_000}, [2]error{}
	for index, lastType := range lastTypes {
		imports.Go(func() { errs[index] = f.importLine("import", formatLine(7, 5, 1, lastType)) })
	}
	imports.Wait()
	if (errs[0] == nil) == (errs[1] == nil) {
		t.Fatalf("errors %v, expected exactly one", errs)
	}
	f.expectAccount(7, 5, 1, lastTypes[slices.Index(errs[:], nil)])
}

func TestRejectedLineIsImportedAfterCorrection(t *testing.T) {
	f := startFixture(t)
	for account, lastType := range map[uint64]int{1: 3, 2: 14_000} {
		if err := f.importLine("earlier", formatLine(account, 10, 1, 0)); err != nil {
			t.Fatal(err)
		}
		f.expectImport(formatLine(account, math.MaxInt64, 1, lastType), "CODE_OVERFLOW")
		f.expectImport(formatLine(account, math.MaxInt64-1, 1, lastType), "CODE_OVERFLOW")
		f.expectAccount(account, 10, 1, 0)
		f.expectImport(formatLine(account, 5, 1, lastType), "")
		f.expectImport(formatLine(account, 5, 1, lastType), "")
		f.expectImport(formatLine(account, 6, 1, lastType), "already imported")
		f.expectAccount(account, 15, 1, lastType)
	}
}

func TestImportOfFirstReleaseIsNotAppliedAgain(t *testing.T) {
	for name, released := range map[string]struct {
		lastType    int
		partIndexes []int
	}{"one part": {210, []int{0}}, "two parts": {13_200, []int{0, 1}}, "interrupted": {14_000, []int{0, 1}}} {
		t.Run(name, func(t *testing.T) {
			f, line := startFixture(t), formatLine(7, 5, 201, released.lastType)
			f.sendReleasedParts(line, released.partIndexes...)
			f.expectImport(formatLine(7, 5, 1, released.lastType), "already imported")
			f.expectImport(formatLine(7, 5, 201, 200+partItemCount), "already imported")
			f.resumesFirstRelease = name == "interrupted"
			f.expectImport(line, "")
			f.resumesFirstRelease = false
			f.expectImport(line, "")
			f.expectAccount(7, 5, 201, released.lastType)
		})
	}
}

func TestLaterPartOfFirstReleaseRefusesChangedLine(t *testing.T) {
	f, line := startFixture(t), formatLine(7, 5, 201, 14_000)
	f.sendReleasedParts(line, 2)
	f.expectImport(formatLine(7, 5, 1, 14_000), "already imported")
	f.expectAccount(7, 0, 201+2*partItemCount, 14_000)
}

func TestLineThatExtendsAnImportOfFirstReleaseIsRefused(t *testing.T) {
	f := startFixture(t)
	f.sendReleasedParts(formatLine(7, 5, 1, partItemCount), 0)
	f.expectImport(formatLine(7, 5, 1, partItemCount+10), "--resume-first-release")
	f.expectAccount(7, 5, 1, partItemCount)
}

// The shortened line has items that the first release imported in a part beyond the line's last, after a gap.
func TestLaterPartOfFirstReleaseRefusesShortenedLine(t *testing.T) {
	f, lastType := startFixture(t), 2*partItemCount+10
	f.sendReleasedParts(formatLine(7, 5, 1, lastType), 2)
	f.expectImport(formatLine(7, 5, lastType-9, lastType), "already imported")
	f.expectAccount(7, 0, lastType-9, lastType)
}

func TestLineThatIsCorrectedToNothingIsRefused(t *testing.T) {
	f := startFixture(t)
	f.expectImport(`{"account":7}`, "")
	f.expectImport(formatLine(7, 5, 1, 0), "")
	f.expectImport(`{"account":7}`, "already imported")
}

func TestErrorNamesTheFirstRefusedLine(t *testing.T) {
	f := startFixture(t)
	if err := f.importLine("earlier", formatLine(1, 10, 1, 0)+"\n"+formatLine(2, 10, 1, 0)); err != nil {
		t.Fatal(err)
	}
	// The first line needs a lookup for each of its parts, so the second fails sooner.
	f.expectImport(formatLine(1, math.MaxInt64, 1, 10*partItemCount)+"\n"+formatLine(2, math.MaxInt64, 1, 0), "line 1: ")
}
