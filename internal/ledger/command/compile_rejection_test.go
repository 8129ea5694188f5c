package command

import (
	"fmt"
	"math"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func requireRejection(t *testing.T, text string, expectedCode meridianv1.Code, expectedMessage string) {
	t.Helper()
	_, rejection := new(Compiler).Compile(parseRequest(t, text), "")
	if rejection.GetCode() != expectedCode || !strings.Contains(rejection.GetMessage(), expectedMessage) {
		t.Errorf("request %.200s: rejection %v, expected %v with %q", text, rejection, expectedCode, expectedMessage)
	}
}

// requireRejections takes requests by the text that their error message must contain.
func requireRejections(t *testing.T, expectedCode meridianv1.Code, requests map[string]string) {
	t.Helper()
	for expectedMessage, text := range requests {
		requireRejection(t, text, expectedCode, expectedMessage)
	}
}

func TestCompileRejectsEveryNonPositiveAmount(t *testing.T) {
	for field, format := range map[string]string{
		"action.transaction.operations[0].mint_item.quantity": formatOperations(`mint_item {account: 1 type: 3 quantity: %d}`),
		"operations[1].burn_item.quantity":                    formatOperations(mintText, `burn_item {account: 1 item_id: 5 quantity: %d}`),
		"split_item.quantity":                                 formatOperations(`split_item {account: 1 item_id: 5 quantity: %d}`),
		"mint_money.amount":                                   formatOperations(`mint_money {account: 1 currency: 1 amount: %d}`),
		"burn_money.amount":                                   formatOperations(`burn_money {account: 1 currency: 1 amount: %d}`),
		"pay.amount":                                          formatOperations(`pay {account: 1 to_account: 2 currency: 1 amount: %d}`),
		"preconditions[0].item.quantity":                      formatTransaction("", `preconditions {item {account: 1 item_id: 5 quantity: %d}}`),
		"place_order.price":                                   formatAction(`place_order {commodity: 3 side: SIDE_BUY price: %d quantity: 1}`),
		"place_order.quantity":                                formatAction(`place_order {commodity: 3 side: SIDE_BUY price: 1 quantity: %d}`),
		"amend_order.price":                                   formatAction(`amend_order {commodity: 3 order_id: 4 price: %d quantity: 1}`),
		"amend_order.quantity":                                formatAction(`amend_order {commodity: 3 order_id: 4 price: 1 quantity: %d}`),
		"wallets[0].balance":                                  formatAction(`import_account {wallets {currency: 1 balance: %d}}`),
		"items.quantities[0]":                                 formatAction(`import_account {items {types: 3 quantities: %d}}`),
	} {
		for _, value := range []int64{-1, 0, math.MinInt64} {
			requireRejection(t, fmt.Sprintf(format, value), meridianv1.Code_CODE_INVALID_ARGUMENT, fmt.Sprintf("%s is %d", field, value))
		}
	}
}

func TestCompileRejectsInvalidTransactions(t *testing.T) {
	const split = `split_item {account: 1 item_id: 5 quantity: 6}`
	requireRejections(t, meridianv1.Code_CODE_INVALID_ARGUMENT, map[string]string{
		`kind is "Loot"`:                                   formatAction(`transaction {kind: "Loot"}`),
		`kind is ".import"`:                                formatAction(`transaction {kind: ".import"}`),
		`kind is ""`:                                       formatAction(`transaction {}`),
		"operations is empty":                              formatOperations(),
		"operations[0].body is unset":                      formatOperations(""),
		"preconditions[0].body is unset":                   formatTransaction("", `preconditions {}`),
		"item.contents_version is 0":                       formatTransaction("", `preconditions {item {account: 1 item_id: 5 version: 1 contents_version: 0}}`),
		"item.version is unset":                            formatTransaction("", `preconditions {item {account: 1 item_id: 5 contents_version: 2}}`),
		"item.version is 0":                                formatTransaction("", `preconditions {item {account: 1 item_id: 5 version: 0}}`),
		"related_accounts lists 4 twice":                   formatTransaction("", `related_accounts: [4, 2, 4]`, mintText),
		"related_accounts[1] is 0":                         formatTransaction("", `related_accounts: [4, 0]`, mintText),
		"to_account is 1, the paying account itself":       formatOperations(`pay {account: 1 to_account: 1 currency: 1 amount: 1}`),
		"pay.to_account is 0":                              formatOperations(`pay {account: 1 currency: 1 amount: 1}`),
		"source_item_id is 5, the same stack":              formatOperations(`merge_items {account: 1 item_id: 5 source_item_id: 5}`),
		"whose item operations[0] has sent to account 2":   formatOperations(`move_item {account: 1 item_id: 5 to_account: 2}`, split),
		"item_operation is 1, whose item operations[1]":    formatOperations(mintText, `move_item {account: 1 item_operation: 1 to_account: 2}`, `burn_item {account: 1 item_operation: 1 all: true}`),
		"item_operation is 1, expected 0 with item_id 5":   formatOperations(mintText, `set_attributes {account: 1 item_id: 5 item_operation: 1}`),
		"source_operation is 1, the same stack":            formatOperations(mintText, `merge_items {account: 1 item_operation: 1 source_operation: 1}`),
		"source_operation is 65537, expected the 1-based":  formatOperations(mintText, `merge_items {account: 1 item_id: 5 source_operation: 65537}`),
		"all is false, expected true with with_contents":   formatOperations(`burn_item {account: 1 item_id: 5 quantity: 1 with_contents: true}`),
		"time.end_time is 0":                               formatTransaction("", `preconditions {time {}}`),
		"end_time is 4, expected a value above start_time": formatTransaction("", `preconditions {time {start_time: 4 end_time: 4}}`),
		"time.start_time is -1":                            formatTransaction("", `preconditions {time {start_time: -1 end_time: 4}}`),
		"locations[0] is 5 to 4":                           formatOperations(`set_draw_locations {account: 1 locations {first: 5 last: 4}}`),
		"shared_accounts lists 4 twice":                    formatTransaction("", `shared_accounts: [4, 4]`, mintText),
		"container_id is 5, the moved item itself":         formatOperations(`move_item {account: 1 item_id: 5 to_account: 2 container_id: 5}`),
		"quantity is 2, expected 0 with all":               formatOperations(`burn_item {account: 1 item_id: 5 quantity: 2 all: true}`),
		"expected 0 with container_id 4":                   formatOperations(mintText, `move_item {account: 1 item_id: 5 container_id: 4 container_operation: 1}`),
		"container_operation is 1, expected the 1-based":   formatOperations(`mint_item {account: 1 type: 3 quantity: 1 container_operation: 1}`),
		"is 1, which is not a mint_item in account 2":      formatOperations(mintText, `move_item {account: 1 item_id: 5 to_account: 2 container_operation: 1}`),
		"is 1, which is not a mint_item in account 1":      formatOperations(`split_item {account: 1 item_id: 5 quantity: 6 to_account: 2}`, `move_item {account: 1 item_id: 6 container_operation: 1}`),
		"action.transaction.operations[0].mint_item.type":  formatOperations(`mint_item {account: 1 quantity: 1}`),
	})
}

func TestCompileRejectsInvalidRequests(t *testing.T) {
	const order = `commodity: 3 price: 1 quantity: 1 `
	requireRejections(t, meridianv1.Code_CODE_INVALID_ARGUMENT, map[string]string{
		"body is unset or is not a command":         `get_item {}`,
		"action.body is unset":                      formatAction(""),
		"action.actor is 0":                         `action {}`,
		"action.request_id has 2 bytes":             `action {actor: 1 request_id: "ab"}`,
		"resolve_request.request_id is all zero":    `resolve_request {actor: 1 request_id: "` + strings.Repeat(`\0`, 16) + `"}`,
		"action.session is unset":                   formatAction(`leases {account: 1 epoch: 1} return {release: true}`),
		"expected none in a checkout":               formatAction(leaseText + `checkout {}`),
		"action.checkout needs action.session":      formatAction(`checkout {}`),
		"leases[1].account is 1, which an earlier":  formatAction(leaseText + `leases {account: 1 epoch: 8} return {release: true}`),
		"leases[0].epoch is 0":                      formatAction(sessionText + `leases {account: 1} return {release: true}`),
		"expected none with release":                formatAction(leaseText + `return {release: true item_ids: 5}`),
		"extend_lease.item_ids is empty":            formatAction(leaseText + `extend_lease {}`),
		"order_ids lists 4 twice":                   formatAction(`cancel_orders {commodity: 3 order_ids: [4, 4]}`),
		"side is SIDE_UNSPECIFIED":                  formatAction(`place_order {` + order + `}`),
		"item_id is 5, expected 0 in a buy":         formatAction(`place_order {` + order + `side: SIDE_BUY item_id: 5}`),
		"place_order.item_id is 0":                  formatAction(`place_order {` + order + `side: SIDE_SELL}`),
		"expire_time is -1":                         formatAction(`place_order {` + order + `side: SIDE_BUY expire_time: -1}`),
		"additional_funds is -1":                    formatAction(`amend_order {` + order + `order_id: 4 additional_funds: -1}`),
		"import_account is empty":                   formatAction(`import_account {items {}}`),
		"wallets lists currency 1 twice":            formatAction(`import_account {wallets {currency: 1 balance: 1} wallets {currency: 1 balance: 2}}`),
		"items.quantities has 0 elements":           formatAction(`import_account {items {types: 3}}`),
		"container_indexes[0] is 1":                 formatAction(`import_account {items {types: 3 quantities: 1 container_indexes: 1}}`),
		"items.attributes has 1 bytes, expected 2":  formatAction(`import_account {items {types: 3 quantities: 1 attribute_lengths: 2 attributes: "a"}}`),
		"read is empty":                             `read {}`,
		"read.accounts[0] selects nothing":          `read {accounts {account: 1}}`,
		"accounts[1].account is 1, which an":        `read {accounts {account: 1 wallets: true} accounts {account: 1 status: true}}`,
		"expected none with item_limit 2":           `read {accounts {account: 1 item_limit: 2 item_ids: 5}}`,
		"after_item_id is 5, but item_limit is 0":   `read {accounts {account: 1 after_item_id: 5}}`,
		"item_limit is 0, expected a positive":      `read {accounts {account: 1 wallets: true container_id: 0}}`,
		"read.book.commodity is 0":                  `read {book {}}`,
		"renew_session.session.location is 0":       `renew_session {}`,
		"open_session.request_id has 0 bytes":       `open_session {location: 9}`,
		"action.session.incarnation is 0, expected": formatAction(`session {location: 9} checkout {}`),
	})
}

func TestInstanceTakesOnlyFromLeasedAccounts(t *testing.T) {
	formatLeased := func(operation string) string { return formatTransaction(leaseText, "", operation) }
	requireRejections(t, meridianv1.Code_CODE_PERMISSION_DENIED, map[string]string{
		"action.actor needs the lease of account 1":       formatTransaction(sessionText, "", mintText),
		"pay.account needs the lease of account 2":        formatLeased(`pay {account: 2 to_account: 1 currency: 1 amount: 1}`),
		"burn_money.account needs the lease of account 2": formatLeased(`burn_money {account: 2 currency: 1 amount: 1}`),
		"move_item.account needs the lease of account 2":  formatLeased(`move_item {account: 2 item_id: 5 to_account: 1}`),
		"container_id needs the lease of account 2":       formatLeased(`move_item {account: 1 item_id: 5 to_account: 2 container_id: 6}`),
		"set_claim.account needs the lease of account 2":  formatLeased(`set_claim {account: 2 key: 1}`),
		"item.account needs the lease of account 2":       formatTransaction(leaseText, `preconditions {item {account: 2 item_id: 5}}`),
		"freeze_account is not allowed to an instance":    formatAction(leaseText + `freeze_account {}`),
		"halt_book is not allowed to an instance":         formatAction(leaseText + `halt_book {commodity: 3}`),
		"import_account is not allowed to an instance":    formatAction(leaseText + `import_account {}`),
	})
}

func TestCompileEnforcesLimits(t *testing.T) {
	const payout = `operations {mint_money {account: %d currency: 1 amount: 1}}`
	formatBytes := func(length int) string { return `"` + strings.Repeat("a", length) + `"` }
	formatChain := func(depth int) string {
		return formatAction(`import_account {items {container_indexes: 0 ` + formatSeries("container_indexes: %d", depth-1) + formatSeries("types: %[1]d quantities: %[1]d", depth) + `}}`)
	}
	compileText(t, formatTransaction("", formatSeries(payout, MaxAccountCount)))
	compileText(t, formatChain(MaxContainerDepth))
	requireRejections(t, meridianv1.Code_CODE_LIMIT_EXCEEDED, map[string]string{
		"price 4294967296 times quantity 4294967296": formatAction(`place_order {commodity: 3 side: SIDE_BUY price: 4294967296 quantity: 4294967296}`),
		"limit of 256 distinct accounts":             formatTransaction("", formatSeries(payout, MaxAccountCount+1)),
		"operations has 1001 elements":               formatTransaction("", formatSeries(payout, MaxOperationCount+1)),
		"kind has 33 bytes":                          formatAction(`transaction {kind: ` + formatBytes(MaxKindBytes+1) + `}`),
		"metadata has 4097 bytes":                    formatTransaction("", `metadata: `+formatBytes(MaxMetadataBytes+1), mintText),
		"attributes has 1025 bytes":                  formatOperations(`set_attributes {account: 1 item_id: 5 attributes: ` + formatBytes(MaxAttributeBytes+1) + `}`),
		"order_ids has 20001 elements":               formatAction(`cancel_orders {commodity: 3 ` + formatSeries("order_ids: %d", MaxFillCount+1) + `}`),
		"has 9 levels of nesting":                    formatChain(MaxContainerDepth + 1),
		"item_limit has 1001 items":                  `read {accounts {account: 1 item_limit: 1001}}`,
		"21000 requested items":                      `read {` + formatSeries("accounts {account: %d item_limit: 1000}", 21) + `}`,
		"depth has 101 price levels":                 `read {book {commodity: 3 depth: 101}}`,
		"candle_count has 241 candles":               `read {book {commodity: 3 candle_count: 241}}`,
	})
}
