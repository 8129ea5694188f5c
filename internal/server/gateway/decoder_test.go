package gateway

import (
	"testing"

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
			expected := &meridianv1.Request{}
			expectedErr := expected.UnmarshalVT(encoded)
			actual, err := decoder.decodeRequest(encoded)
			if (err == nil) != (expectedErr == nil) || err == nil && !actual.EqualVT(expected) {
				t.Fatalf("decoded %x as %v, %v, expected %v, %v", encoded, actual, err, expected, expectedErr)
			}
		}
	})
}

func BenchmarkDecodeRequest(b *testing.B) {
	samples := encodeSampleRequests()
	var decoder requestDecoder
	for name, decode := range map[string]func([]byte) error{
		"generated": func(encoded []byte) error { return new(meridianv1.Request).UnmarshalVT(encoded) },
		"reused": func(encoded []byte) error {
			_, err := decoder.decodeRequest(encoded)
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if err := decode(samples[index%len(samples)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
