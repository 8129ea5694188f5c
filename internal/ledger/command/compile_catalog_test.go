package command

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func compileCatalog(t *testing.T, actor uint64, text string, extraRules ...*meridianv1.ItemTypeRule) (*Command, *meridianv1.Error) {
	t.Helper()
	catalog := &meridianv1.Catalog{}
	if err := prototext.Unmarshal([]byte(text), catalog); err != nil {
		t.Fatal(err)
	}
	catalog.ItemTypes = append(catalog.ItemTypes, extraRules...)
	return new(Compiler).Compile(&meridianv1.Request{Body: &meridianv1.Request_Action{Action: &meridianv1.Action{
		Actor: actor, RequestId: []byte("0123456789abcdef"), Body: &meridianv1.Action_PublishCatalog{PublishCatalog: &meridianv1.PublishCatalog{Catalog: catalog}},
	}}}, "operator")
}

func TestInvalidCatalogIsRefusedWithItsCause(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                      "catalog.version is 0",
		`version: 1 item_types {max_stack: 1}`:  "item_types[0].type is 0",
		`version: 1 currencies {}`:              "currencies[0].currency is 0",
		`version: 1 escrow_accounts {first: 2}`: "escrow_accounts[0].last is 0",
		`version: 1 item_types {type: 1} item_types {type: 2 max_stack: -1}`: "item_types[1].max_stack is -1",
		`version: 1 item_types {type: 3 last_type: 2}`:                       "item_types[0].last_type is 2",
		`version: 1 item_types {type: 5} item_types {type: 3 last_type: 5}`:  "defines type 5 twice",
		`version: 1 markets {location: 2}`:                                   "markets[0].market is 0",
		`version: 1 markets {market: 2000000001}`:                            "markets[0].market is 2000000001",
		`version: 1 markets {market: 2} markets {market: 2 location: 3}`:     "defines market 2 twice",
		`version: 1 currencies {currency: 2} currencies {currency: 2}`:       "defines currency 2 twice",
	} {
		if _, failure := compileCatalog(t, ReservedAccount, text); !strings.Contains(failure.GetMessage(), expected) {
			t.Errorf("catalog {%s} gets %v, expected %q", text, failure, expected)
		}
	}
	if _, failure := compileCatalog(t, 7, "version: 1"); !strings.Contains(failure.GetMessage(), "action.actor is 7") {
		t.Errorf("actor 7 gets %v, expected a refusal", failure)
	}
	var rules []*meridianv1.ItemTypeRule
	for itemType := range uint32(MaxCatalogBytes / 5) {
		rules = append(rules, &meridianv1.ItemTypeRule{Type: itemType + 1})
	}
	if _, failure := compileCatalog(t, ReservedAccount, "version: 1", rules...); failure.GetCode() != meridianv1.Code_CODE_LIMIT_EXCEEDED {
		t.Errorf("%d rules get %v, expected CODE_LIMIT_EXCEEDED", len(rules), failure)
	}
}

func TestOrderOfRulesDoesNotChangeTheFingerprint(t *testing.T) {
	first, _ := compileCatalog(t, ReservedAccount, `version: 1 item_types {type: 1} item_types {type: 2} currencies {currency: 1} currencies {currency: 2}`)
	second, _ := compileCatalog(t, ReservedAccount, `version: 1 item_types {type: 2} item_types {type: 1} currencies {currency: 2} currencies {currency: 1}`)
	if first.Fingerprint != second.Fingerprint {
		t.Fatalf("the fingerprints are %x and %x", first.Fingerprint, second.Fingerprint)
	}
}
