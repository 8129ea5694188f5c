package gateway

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// encodeSampleRequests returns actions and reads in about the proportions of the peak workload.
func encodeSampleRequests() (encoded [][]byte) {
	player, other := client.Party{Account: 1_000_001, Epoch: 3}, client.Party{Account: 1_000_002, Epoch: 9}
	stack, itemID := client.Stack{Type: 2000, Quantity: 10}, uint64(1)<<60
	wallet := client.NewRead(nil, &meridianv1.AccountQuery{Account: player.Account, Wallets: true})
	depth := client.NewRead(&meridianv1.BookQuery{Commodity: 2000, Depth: 10})
	offer := client.Offer{Party: player, Items: []*meridianv1.Item{{Id: itemID, Version: 2}, {Id: itemID + 1, Version: 2}, {Id: itemID + 2, Version: 2}}}
	inputs := []client.Ingredient{{ItemID: itemID, Quantity: 1}, {ItemID: itemID + 1, Quantity: 2}, {ItemID: itemID + 2, Quantity: 3}, {ItemID: itemID + 3, Quantity: 3}}
	for _, request := range []*meridianv1.Request{
		client.NewLoot(player, stack, stack).SetReason(4).Request(), wallet,
		client.NewLoot(player, stack, stack, stack).Request(), wallet,
		client.NewLoot(player, stack, stack, stack, stack).MintMoney(player.Account, 1, 900).Pay(player.Account, 77, 1, 90).Request(), wallet,
		client.NewPlaceOrder(player, &meridianv1.PlaceOrder{Commodity: 2000, Side: meridianv1.Side_SIDE_BUY, Price: 100, Quantity: 5}), depth,
		client.NewCancelOrders(player, 2000, itemID), depth,
		client.NewTrade(offer, client.Offer{Party: other, Currency: 1, Amount: 500}).Request(), wallet,
		client.NewCraft(player, client.Craft{Inputs: inputs, Outputs: []client.Stack{stack}, Currency: 1, Fee: 5}).Request(), wallet,
		client.NewTransaction(player, "consume").BurnItem(player.Account, itemID, 1).Request(), wallet,
		client.NewTransaction(player, "split").SplitItem(player.Account, itemID, 1, client.Destination{}).AddRelatedAccounts(5, 6).Request(), depth,
		client.NewCheckout(player.Account, &meridianv1.Checkout{AllItems: true}), wallet,
	} {
		if action := request.GetAction(); action != nil {
			action.RequestId, action.Session = client.NewRequestID(), &meridianv1.Session{Location: 50, Incarnation: 1}
		}
		request.Tag, request.TimeoutMs = 1<<25, 5000
		bytes, _ := request.MarshalVT()
		encoded = append(encoded, bytes)
	}
	return encoded
}

// FuzzRequestDecoder compares a reused decoder with the generated one. The concatenated seeds repeat fields.
func FuzzRequestDecoder(f *testing.F) {
	samples := encodeSampleRequests()
	for index, sample := range samples {
		f.Add(sample, samples[(index+2)%len(samples)])
		f.Add(sample[:len(sample)/2], append(sample[:len(sample):len(sample)], samples[0]...))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var decoder requestDecoder
		for _, encoded := range [][]byte{first, second, first} {
			if actual := decoder.tryDecode(encoded); actual != nil {
				assertDecoded(t, encoded, actual)
			}
		}
	})
}

// assertDecoded fails unless the inspection and the generated decoder accept encoded without a charge, and it equals actual.
func assertDecoded(t *testing.T, encoded []byte, actual *meridianv1.Request) {
	t.Helper()
	expected := &meridianv1.Request{}
	decodedBytes, failure := requestLayout.inspectMessage(encoded)
	if err := expected.UnmarshalVT(encoded); err != nil || failure != nil || decodedBytes > maxUnchargedDecodedBytes || !actual.EqualVT(expected) {
		t.Fatalf("decoded %x as %v, expected %v with error %v, failure %v and %d decoded bytes", encoded, actual, expected, err, failure, decodedBytes)
	}
}

// fillMessage sets a random half of the fields of message, at every depth.
func fillMessage(random *rand.Rand, message protoreflect.Message) {
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case random.IntN(2) == 0 || selectFieldKind(field) == kindUnsupported:
		case field.IsList():
			for range random.IntN(4) {
				list := message.Mutable(field).List()
				list.Append(makeRandomValue(random, list.NewElement()))
			}
		default:
			message.Set(field, makeRandomValue(random, message.NewField(field)))
		}
	}
}

func makeRandomValue(random *rand.Rand, zero protoreflect.Value) protoreflect.Value {
	number := random.Uint64() >> random.IntN(65)
	switch typed := zero.Interface().(type) {
	case protoreflect.Message:
		fillMessage(random, typed)
		return zero
	case bool:
		return protoreflect.ValueOf(number%2 == 1)
	case string:
		return protoreflect.ValueOf(fmt.Sprint(number))
	case []byte:
		return protoreflect.ValueOf(fmt.Append(nil, number))
	default:
		return protoreflect.ValueOf(reflect.ValueOf(number).Convert(reflect.TypeOf(typed)).Interface())
	}
}

func TestRequestDecoderDecodesEveryField(t *testing.T) {
	var decoder requestDecoder
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 20_000 {
		request := &meridianv1.Request{Tag: random.Uint64()}
		body := request.ProtoReflect().Descriptor().Fields().ByName([]protoreflect.Name{"action", "read"}[index%2])
		fillMessage(random, request.ProtoReflect().Mutable(body).Message())
		if action := request.GetAction(); action != nil && index%4 == 0 {
			action.Body = &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{}}
			fillMessage(random, action.GetTransaction().ProtoReflect())
		}
		encoded, _ := request.MarshalVT()
		assertDecoded(t, encoded, decoder.tryDecode(encoded))
	}
}

func TestRequestDecoderAllocatesNothing(t *testing.T) {
	var decoder requestDecoder
	for _, encoded := range encodeSampleRequests() {
		assertDecoded(t, encoded, decoder.tryDecode(encoded))
		if count := testing.AllocsPerRun(10, func() { decoder.tryDecode(encoded) }); count != 0 {
			t.Errorf("%g allocations for %x, expected none", count, encoded)
		}
	}
}

func BenchmarkDecodeRequest(b *testing.B) {
	samples := encodeSampleRequests()
	var decoder requestDecoder
	for name, decode := range map[string]func([]byte) bool{
		"generated": func(encoded []byte) bool {
			_, failure := requestLayout.inspectMessage(encoded)
			return failure == nil && new(meridianv1.Request).UnmarshalVT(encoded) == nil
		},
		"reused": func(encoded []byte) bool { return decoder.tryDecode(encoded) != nil },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if !decode(samples[index%len(samples)]) {
					b.Fatalf("sample %d was not decoded", index%len(samples))
				}
			}
		})
	}
}
