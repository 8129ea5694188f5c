package command

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const leaseFields = `session {location: 7 incarnation: 8} leases {account: 1 epoch: 9} `

// storedFingerprints has the fingerprint that the first release with all of an action's fields computed for it. The history
// keeps those for ever, so a change of a value gives code 105 to a retry after the upgrade.
var storedFingerprints = []struct {
	fingerprint uint64
	action      string
}{
	{0x351c6f85dbd00dec, `transaction {kind: "a" reason: 2 metadata: "m" related_accounts: [5, 4] operations {mint_money {account: 1 currency: 3 amount: 4}}}`},
	{0x5238207a1d224361, `transaction {kind: "a" operations {burn_money {account: 1 currency: 3 amount: 4}} operations {pay {account: 1 to_account: 2 currency: 3 amount: 5}}}`},
	{0x1eb38f54622fa11b, `transaction {kind: "a" operations {mint_item {account: 1 type: 2 quantity: 3 attributes: "b" container_id: 4}} operations {mint_item {account: 1 type: 2 quantity: 3 container_operation: 1}}}`},
	{0x8446b978522dedab, `transaction {kind: "a" operations {burn_item {account: 1 item_id: 2 quantity: 3}} operations {burn_item {account: 1 item_id: 4 all: true}}}`},
	{0xb25bfc83863e9cf9, `transaction {kind: "a" operations {move_item {account: 1 item_id: 2 to_account: 3 container_id: 4}} operations {move_item {account: 1 item_id: 5}}}`},
	{0xeed407108fbb5afa, `transaction {kind: "a" operations {split_item {account: 1 item_id: 2 quantity: 3 to_account: 4 container_id: 5}} operations {merge_items {account: 1 item_id: 7 source_item_id: 6}}}`},
	{0xa2ad8482445685a2, `transaction {kind: "a" operations {mint_item {account: 1 type: 2 quantity: 1}} operations {move_item {account: 1 item_id: 3 container_operation: 1}}
		operations {split_item {account: 1 item_id: 4 quantity: 5 container_operation: 1}}}`},
	{0x4f6ad32d022d15f0, `transaction {kind: "a" operations {set_attributes {account: 1 item_id: 2 attributes: "b"}} operations {set_claim {account: 1 key: 3 holder: 4}}}`},
	{0xf4ea73adf73b6a2d, `transaction {kind: "a" preconditions {item {account: 1 item_id: 2 version: 3 quantity: 4}} preconditions {claim {account: 1 key: 5 holder: 6}}}`},
	{0xe3496b25c533803f, leaseFields + `transaction {kind: "a" operations {pay {account: 1 to_account: 2 currency: 3 amount: 5}}}`},
	{0x70485dfa66a997a7, `session {location: 7 incarnation: 8} checkout {item_ids: [3, 2] replace_epoch: 4}`},
	{0xf106a0b195969a7c, `session {location: 7 incarnation: 8} checkout {all_items: true}`},
	{0x8a7bcaca51d80727, leaseFields + `extend_lease {item_ids: [3, 2]}`},
	{0x3a182b7031937771, leaseFields + `return {item_ids: [3, 2]}`},
	{0x4710c6bb27ea00de, leaseFields + `return {release: true}`},
	{0xeeb93c8adc8aef4d, `place_order {commodity: 2 side: SIDE_SELL price: 3 quantity: 4 item_id: 5 expire_time: 6}`},
	{0x353b8a1f5857ea17, `place_order {commodity: 2 side: SIDE_BUY price: 3 quantity: 4 immediate_or_cancel: true}`},
	{0x05196055f99c6766, `cancel_orders {commodity: 2 order_ids: [4, 3]}`},
	{0x7841e2262435d7e8, `cancel_orders {commodity: 2 all: true}`},
	{0x9ab9ba0367badffa, `amend_order {commodity: 2 order_id: 3 price: 4 quantity: 5 additional_funds: 6}`},
	{0xba6376bbe8dfd3af, `import_account {wallets {currency: 2 balance: 3} items {types: [4, 5] quantities: [1, 6] container_indexes: [0, 1] attribute_lengths: [0, 1] attributes: "b"}}`},
	{0x3aba837c7cc8dea7, `freeze_account {frozen: true note: "n"}`},
	{0xa5c8f840f5178d81, `halt_book {commodity: 2 halted: true note: "n"}`},
	{0xc7e6d5d9a3b17bfe, `transaction {kind: "a" preconditions {item {account: 1 item_id: 2 version: 3 contents_version: 4}} preconditions {time {start_time: 5 end_time: 6}}}`},
	{0xf0dac626ab545caf, `transaction {kind: "a" operations {burn_money {account: 1 currency: 3 amount: 4 up_to: true}} operations {burn_item {account: 1 item_id: 4 all: true with_contents: true}}}`},
	{0x748744095e28be45, `transaction {kind: "a" operations {mint_item {account: 1 type: 2 quantity: 9}} operations {split_item {account: 1 item_operation: 1 quantity: 3}}
		operations {merge_items {account: 1 item_operation: 1 source_operation: 2}} operations {set_attributes {account: 1 item_operation: 1 attributes: "b"}}
		operations {burn_item {account: 1 item_operation: 1 quantity: 4}} operations {move_item {account: 1 item_operation: 1 to_account: 5}}}`},
	{0x640f1da55a9475a2, `transaction {kind: "a" operations {set_draw_locations {account: 1 locations {first: 2 last: 3}}}}`},
	{0xb73caf0a7f9d4ad6, leaseFields + `transaction {kind: "a" shared_accounts: [2] operations {pay {account: 2 to_account: 1 currency: 3 amount: 5}}}`},
	{0x7553c3a76a2cf72e, `place_order {commodity: 2 side: SIDE_BUY price: 3 quantity: 4 max_broker_fee: 5 fill_or_kill: true delivery_container_id: 6 metadata: "m"}`},
	{0x1d581d67466875a6, `amend_order {commodity: 2 order_id: 3 price: 4 quantity: 5 max_broker_fee: 6}`},
	{0xb36c66aece22aa49, `import_account {wallets {currency: 2 balance: 3} metadata: "m"}`},
	{0xd9eb046bc360f495, `set_book_fees {commodity: 2}`},
	{0x8534b18d04ff3a2c, `set_book_fees {commodity: 2 fees {sale_rate_ppm: 3 broker_rate_ppm: 4} note: "n"}`},
	{0x5b5ee80fa6239ba8, `set_book_fees {commodity: 2 fees {sale_rate_ppm: 3 broker_rate_ppm: 4 recipient: 5}}`},
	{0x09ba36d26dec5549, `transaction {kind: "a" preconditions {item {account: 1 item_id: 2 is_empty: true}}}`},
	{0xf9e8202f00932211, `place_order {market: 7 commodity: 2 side: SIDE_BUY price: 3 quantity: 4 immediate_or_cancel: true}`},
	{0x9e753bebf2e67b6f, `cancel_orders {market: 7 commodity: 2 all: true}`},
	{0x7c59aba7b9121bf1, `amend_order {market: 7 commodity: 2 order_id: 3 price: 4 quantity: 5}`},
	{0xc9dbfe055f69dd8c, `halt_book {market: 7 commodity: 2 halted: true}`},
	{0x12c6a839003639df, `set_book_fees {market: 7 commodity: 2}`},
	{0xdc7f10740dd308da, `publish_catalog {note: "n" catalog {version: 2 item_types {type: 3 last_type: 4 transferable: false max_stack: 5 container: true}
		currencies {currency: 6 transferable: false} escrow_accounts {first: 7 last: 8}}}`},
	{0x8da9b1e936d312c2, `publish_catalog {catalog {version: 2 markets {market: 3 location: 4}}}`},
}

func TestFingerprintsEqualThoseOfEarlierReleases(t *testing.T) {
	usedFields := map[protoreflect.FullName]bool{}
	for index, stored := range storedFingerprints {
		action := &meridianv1.Action{}
		if err := prototext.Unmarshal([]byte(`actor: 1 request_id: "0123456789abcdef" `+stored.action), action); err != nil {
			t.Errorf("action %d: %v", index, err)
			continue
		}
		if action.GetPublishCatalog() != nil {
			action.Actor = ReservedAccount
		}
		addUsedFields(usedFields, action.ProtoReflect())
		compiled, refusal := new(Compiler).Compile(&meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}, "")
		if refusal != nil {
			t.Errorf("action %d: %v", index, refusal)
		} else if compiled.Fingerprint != stored.fingerprint {
			t.Errorf("action %d has the fingerprint %#016x, expected %#016x: %s", index, compiled.Fingerprint, stored.fingerprint, stored.action)
		}
	}
	requireUsedFields(t, usedFields, new(meridianv1.Action).ProtoReflect().Descriptor())
}

func addUsedFields(usedFields map[protoreflect.FullName]bool, message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		usedFields[field.FullName()] = true
		switch {
		case field.Message() == nil:
		case field.IsList():
			for index := range value.List().Len() {
				addUsedFields(usedFields, value.List().Get(index).Message())
			}
		default:
			addUsedFields(usedFields, value.Message())
		}
		return true
	})
}

func requireUsedFields(t *testing.T, usedFields map[protoreflect.FullName]bool, message protoreflect.MessageDescriptor) {
	for index := range message.Fields().Len() {
		if field := message.Fields().Get(index); !usedFields[field.FullName()] {
			t.Errorf("no action of storedFingerprints sets %s", field.FullName())
		} else if field.Message() != nil {
			requireUsedFields(t, usedFields, field.Message())
		}
	}
}
