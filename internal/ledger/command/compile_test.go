package command

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Fragments of requests in the protobuf text format.
const (
	requestIDText = `request_id: "0123456789abcdef" `
	sessionText   = `session {location: 9 incarnation: 1} `
	leaseText     = sessionText + `leases {account: 1 epoch: 7} `
	mintText      = `mint_item {account: 1 type: 3 quantity: 1}`
)

func formatAction(body string) string { return `action {actor: 1 ` + requestIDText + body + `}` }

// formatTransaction returns an action with fence, extra fields of the transaction, and operations.
func formatTransaction(fence, fields string, operations ...string) string {
	for _, operation := range operations {
		fields += ` operations {` + operation + `}`
	}
	return formatAction(fence + `transaction {kind: "trade" ` + fields + `}`)
}

func formatOperations(operations ...string) string { return formatTransaction("", "", operations...) }

// formatSeries joins format with each of the numbers from 1 to count.
func formatSeries(format string, count int) string {
	var text strings.Builder
	for number := 1; number <= count; number++ {
		fmt.Fprintf(&text, format+" ", number)
	}
	return text.String()
}

func parseRequest(t testing.TB, text string) *meridianv1.Request {
	t.Helper()
	request := &meridianv1.Request{}
	if err := prototext.Unmarshal([]byte(text), request); err != nil {
		t.Fatalf("request %s: %v", text, err)
	}
	return request
}

func compileText(t testing.TB, text string) *Command {
	t.Helper()
	compiled, rejection := new(Compiler).Compile(parseRequest(t, text), "")
	if rejection != nil {
		t.Fatalf("request %s: %v", text, rejection)
	}
	return compiled
}

var tradeRequest = formatTransaction(leaseText, `reason: 4 metadata: "m" related_accounts: [8, 6]
	preconditions {item {account: 1 item_id: 50 version: 2 quantity: 10}} preconditions {claim {account: 1 key: 5}}`,
	`mint_item {account: 2 type: 3 quantity: 1 attributes: "a"}`,
	`split_item {account: 1 item_id: 50 quantity: 4 to_account: 2 container_operation: 1}`,
	`move_item {account: 1 item_id: 51 container_id: 52}`,
	`burn_item {account: 1 item_id: 53 all: true}`,
	`merge_items {account: 1 item_id: 54 source_item_id: 55}`,
	`set_attributes {account: 1 item_id: 56 attributes: "b"}`,
	`mint_money {account: 3 currency: 1 amount: 5}`,
	`burn_money {account: 1 currency: 1 amount: 6}`,
	`pay {account: 1 to_account: 2 currency: 1 amount: 7}`,
	`set_claim {account: 1 key: 5 holder: 77}`)

// validRequests pairs requests with their commands, without Slot, RequestID and Fingerprint.
var validRequests = []struct {
	text     string
	expected Command
}{
	{tradeRequest, Command{
		Type: TypeTransaction, Actor: 1, Session: Session{9, 1}, Kind: []byte("trade"), Reason: 4, Metadata: []byte("m"), IDs: []uint64{8, 6},
		Legs: []Leg{{Account: 1, Epoch: 7}, {Account: 2, Deposit: true}, {Account: 3, Deposit: true}},
		Operations: []Operation{
			{Type: OperationCheckItem, Account: 1, Item: 50, Key: 2, Amount: 10},
			{Type: OperationCheckClaim, Account: 1, Key: 5},
			{Type: OperationMintItem, Account: 2, Asset: 3, Amount: 1, Attributes: []byte("a")},
			{Type: OperationSplitItem, Account: 1, Item: 50, Amount: 4, Target: 2, ContainerOperation: 3},
			{Type: OperationMoveItem, Account: 1, Item: 51, Target: 1, Container: 52},
			{Type: OperationBurnItem, Account: 1, Item: 53},
			{Type: OperationMergeItems, Account: 1, Item: 54, Key: 55},
			{Type: OperationSetAttributes, Account: 1, Item: 56, Attributes: []byte("b")},
			{Type: OperationMintMoney, Account: 3, Asset: 1, Amount: 5},
			{Type: OperationBurnMoney, Account: 1, Asset: 1, Amount: 6},
			{Type: OperationPay, Account: 1, Target: 2, Asset: 1, Amount: 7},
			{Type: OperationSetClaim, Account: 1, Key: 5, Target: 77},
		},
	}},
	{formatOperations(mintText, `mint_item {account: 2 type: 3 quantity: 1 container_id: 5}`), Command{
		Type: TypeTransaction, Actor: 1, Kind: []byte("trade"), Legs: []Leg{{Account: 1, Deposit: true}, {Account: 2}},
		Operations: []Operation{{Type: OperationMintItem, Account: 1, Asset: 3, Amount: 1}, {Type: OperationMintItem, Account: 2, Asset: 3, Amount: 1, Container: 5}},
	}},
	{formatTransaction(leaseText+`leases {account: 4 epoch: 2}`, "", mintText), Command{
		Type: TypeTransaction, Actor: 1, Session: Session{9, 1}, Kind: []byte("trade"), Legs: []Leg{{Account: 1, Epoch: 7}, {Account: 4, Epoch: 2}},
		Operations: []Operation{{Type: OperationMintItem, Account: 1, Asset: 3, Amount: 1}},
	}},
	{formatAction(sessionText + `checkout {all_items: true replace_epoch: 6}`), Command{Type: TypeCheckout, Actor: 1, Session: Session{9, 1}, Legs: []Leg{{Account: 1}}, Flag: true, Number: 6}},
	{formatAction(sessionText + `checkout {}`), Command{Type: TypeCheckout, Actor: 1, Session: Session{9, 1}, Legs: []Leg{{Account: 1}}}},
	{formatAction(leaseText + `extend_lease {item_ids: [5, 4]}`), Command{Type: TypeExtendLease, Actor: 1, Session: Session{9, 1}, Legs: []Leg{{Account: 1, Epoch: 7}}, IDs: []uint64{5, 4}}},
	{formatAction(leaseText + `return {release: true}`), Command{Type: TypeReturn, Actor: 1, Session: Session{9, 1}, Legs: []Leg{{Account: 1, Epoch: 7}}, Flag: true}},
	{formatAction(`place_order {commodity: 3 side: SIDE_SELL price: 9223372036854775807 quantity: 1 item_id: 5 immediate_or_cancel: true expire_time: 8}`), Command{
		Type: TypePlaceOrder, Actor: 1, Legs: []Leg{{Account: 1}}, Flag: true,
		Order: Order{Commodity: 3, Side: meridianv1.Side_SIDE_SELL, Price: math.MaxInt64, Quantity: 1, Item: 5, ExpireTime: 8},
	}},
	{formatAction(`cancel_orders {commodity: 3 order_ids: 4}`), Command{Type: TypeCancelOrders, Actor: 1, Legs: []Leg{{Account: 1}}, Order: Order{Commodity: 3}, IDs: []uint64{4}}},
	{formatAction(`amend_order {commodity: 3 order_id: 4 price: 5 quantity: 6 additional_funds: 7}`), Command{
		Type: TypeAmendOrder, Actor: 1, Legs: []Leg{{Account: 1}}, Order: Order{Commodity: 3, OrderID: 4, Price: 5, Quantity: 6, AdditionalFunds: 7},
	}},
	{formatAction(`import_account {wallets {currency: 1 balance: 2} items {types: 3 quantities: 4}}`), Command{
		Type: TypeImport, Actor: 1, Legs: []Leg{{Account: 1}}, Payload: []byte{0x0a, 1, 3, 0x12, 1, 4},
		Operations: []Operation{{Type: OperationMintMoney, Account: 1, Asset: 1, Amount: 2}},
	}},
	{formatAction(`freeze_account {frozen: true note: "n"}`), Command{Type: TypeFreezeAccount, Actor: 1, Legs: []Leg{{Account: 1}}, Flag: true, Metadata: []byte("n")}},
	{formatAction(`halt_book {commodity: 3 halted: true}`), Command{Type: TypeHaltBook, Actor: 1, Legs: []Leg{{Account: 1}}, Flag: true, Order: Order{Commodity: 3}}},
	{`read {accounts {account: 2 wallets: true item_limit: 5 after_item_id: 6} accounts {account: 1 item_ids: 7 status: true orders: true claim_keys: 8} book {commodity: 3}}`, Command{
		Type: TypeRead, Actor: 2, Legs: []Leg{{Account: 2}, {Account: 1}}, Order: Order{Commodity: 3},
		Operations: []Operation{
			{Type: OperationReadWallets, Account: 2}, {Type: OperationReadInventory, Account: 2, Amount: 5, Item: 6},
			{Type: OperationReadItem, Account: 1, Item: 7}, {Type: OperationReadStatus, Account: 1},
			{Type: OperationReadOrders, Account: 1, Amount: MaxOrderPageSize}, {Type: OperationReadClaim, Account: 1, Key: 8},
		},
	}},
	{`read {book {commodity: 3 depth: 4 account: 5 candle_count: 6}}`, Command{Type: TypeRead, Order: Order{Commodity: 3}, BookQuery: BookQuery{Account: 5, Depth: 4, CandleCount: 6}}},
	{`resolve_request {actor: 1 ` + requestIDText + `}`, Command{Type: TypeResolve, Actor: 1, Legs: []Leg{{Account: 1}}}},
	{`open_session {location: 9 ` + requestIDText + `}`, Command{Type: TypeOpenSession, Actor: 9, Legs: []Leg{{Account: 9}}, Number: 10_000}},
	{`renew_session {` + sessionText + `}`, Command{Type: TypeRenewSession, Actor: 9, Legs: []Leg{{Account: 9}}, Session: Session{9, 1}}},
	{`close_session {` + sessionText + `}`, Command{Type: TypeCloseSession, Actor: 9, Legs: []Leg{{Account: 9}}, Session: Session{9, 1}}},
}

// requireSameCommand treats empty and nil slices as equal.
func requireSameCommand(t testing.TB, actual, expected *Command) {
	t.Helper()
	if actualText, expectedText := fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected); actualText != expectedText {
		t.Fatalf("command is\n%s, expected\n%s", actualText, expectedText)
	}
}

func TestCompileValidRequests(t *testing.T) {
	var compiler Compiler
	for _, testCase := range validRequests {
		request, expected := parseRequest(t, testCase.text), testCase.expected
		compiled, rejection := compiler.Compile(request, "")
		if rejection != nil {
			t.Fatalf("request %s: %v", testCase.text, rejection)
		}
		expected.Slot, expected.Fingerprint = AccountSlot(expected.Actor), compiled.Fingerprint
		if expected.Actor == 0 {
			expected.Slot = BookSlot(expected.Order.Commodity)
		}
		if strings.Contains(testCase.text, requestIDText) {
			expected.RequestID = RequestID([]byte("0123456789abcdef"))
		}
		requireSameCommand(t, compiled, &expected)
		if allocationCount := testing.AllocsPerRun(10, func() { compiler.Compile(request, "support") }); allocationCount != 0 {
			t.Errorf("request %s: %v allocations, expected 0", testCase.text, allocationCount)
		}
	}
}

func TestFingerprintCoversTheBodyButNotTheFence(t *testing.T) {
	expected := compileText(t, formatTransaction(leaseText, "", mintText)).Fingerprint
	retry, _ := new(Compiler).Compile(parseRequest(t, formatOperations(mintText)), "support")
	if retry.Fingerprint != expected || string(retry.Operator) != "support" {
		t.Fatalf("retry has fingerprint %x and operator %q, expected %x and support", retry.Fingerprint, retry.Operator, expected)
	}
	for _, text := range []string{
		formatTransaction(leaseText, "", `mint_item {account: 1 type: 3 quantity: 2}`), formatTransaction(leaseText, "", mintText, mintText),
		formatTransaction(leaseText, "reason: 1", mintText), formatTransaction(leaseText, `metadata: "m"`, mintText),
		formatTransaction(leaseText, "related_accounts: 2", mintText),
	} {
		if compileText(t, text).Fingerprint == expected {
			t.Errorf("request %s has the fingerprint of another body", text)
		}
	}
}

func TestOnlyAnOperatorClosesTheCurrentSession(t *testing.T) {
	const text = `close_session {session {location: 9}}`
	requireRejection(t, text, meridianv1.Code_CODE_INVALID_ARGUMENT, "close_session.session.incarnation is 0")
	if compiled, rejection := new(Compiler).Compile(parseRequest(t, text), "support"); rejection != nil || compiled.Session != (Session{Location: 9}) {
		t.Fatalf("command %+v, rejection %v, expected the session of location 9", compiled, rejection)
	}
}

func BenchmarkCompileTrade(b *testing.B) {
	var compiler Compiler
	request := parseRequest(b, tradeRequest)
	b.ReportAllocs()
	for b.Loop() {
		compiler.Compile(request, "")
	}
}
