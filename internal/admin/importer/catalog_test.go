package importer

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// publishCatalog defines currency 1 and the types up to lastType, as single items that are no containers, and waits until every shard enforces that.
func (f importFixture) publishCatalog(version uint64, lastType uint32) {
	f.Helper()
	published := &meridianv1.Catalog{
		Version: version, Currencies: []*meridianv1.CurrencyRule{{Currency: 1}},
		ItemTypes: []*meridianv1.ItemTypeRule{{Type: 1, LastType: lastType, MaxStack: 1}},
	}
	_, err := f.ledger.Call(f.Context(), client.NewPublishCatalog(published, ""))
	for status := new(meridianv1.CatalogStatus); err == nil && status.EnforcedVersion < version; {
		status, err = f.ledger.GetCatalog(f.Context())
	}
	if err != nil {
		f.Fatal(err)
	}
}

func TestLargeLineThatTheCatalogRejectsCanBeCorrected(t *testing.T) {
	const lastType = partItemCount + 100
	f := startFixture(t)
	f.publishCatalog(1, lastType)
	for index, test := range []struct{ lastItem, expectedError string }{
		{`{"type":1,"quantity":2}`, "item type 1 would have a stack of 2, above max_stack 1 in version 1"},
		{`{"type":999999}`, "item type 999999 is not defined in version 1"},
		{`{"type":2,"contents":[{"type":1}]}`, "item type 2 is not a container in version 1"},
	} {
		account := uint64(index + 1)
		line := formatLine(account, 5, 1, lastType)
		f.expectImport(strings.TrimSuffix(line, "]}")+","+test.lastItem+"]}", test.expectedError)
		f.expectImport(line, "")
		f.expectAccount(account, 5, 1, lastType)
	}

	// A stricter catalog does not affect the repeat of a complete import.
	f.publishCatalog(2, 1)
	f.expectImport(formatLine(1, 5, 1, lastType), "")
}

// Earlier releases left such accounts, and so does a publication during an import.
func TestLineThatWasRejectedAfterItsFirstPartNamesTheRemedy(t *testing.T) {
	const lastType = partItemCount + 100
	f, line := startFixture(t), formatLine(7, 5, 1, lastType)
	f.publishCatalog(1, lastType-1)
	var account Account
	if err := parseAccount([]byte(line), &account); err != nil {
		t.Fatal(err)
	}
	parts, err := splitContent(account.Content)
	if err != nil {
		t.Fatal(err)
	}
	pending, err := newAccountImport("import", account.ID, parts)
	if err == nil {
		_, err = f.ledger.Call(t.Context(), pending.newRequest(parts[0], pending.makeRequestID(0, 0)))
	}
	if err != nil {
		t.Fatal(err)
	}
	f.expectImport(line, "the line is imported in part and must stay unchanged: publish a catalog that accepts it")
	f.publishCatalog(2, lastType)
	f.expectImport(line, "")
	f.expectAccount(7, 5, 1, lastType)
}
