package command

import (
	"math"
	"reflect"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

// requireRoundTrip decodes into decoded, which may hold an earlier command.
func requireRoundTrip(t testing.TB, original, decoded *Command) {
	t.Helper()
	encoded := original.Append(nil)
	if err := decoded.Decode(encoded); err != nil {
		t.Fatalf("command %+v: %v", original, err)
	}
	requireSameCommand(t, decoded, original)
}

func TestEncodingRoundTripsAndDetectsTruncation(t *testing.T) {
	commands := []*Command{
		{Type: TypeQuery, Slot: SlotCount - 1, Barrier: BarrierClosed, Number: math.MaxUint64, Payload: []byte{1}, Operator: []byte("support")},
		{Type: TypeSettlement, Legs: []Leg{{Account: math.MaxUint64, Deposit: true}}, Operations: []Operation{
			{Type: OperationSettle, Account: math.MaxUint64, Asset: math.MaxUint32, Amount: math.MaxInt64, Key: math.MaxInt64},
		}},
		{Type: TypeTransaction, TimeWindow: TimeWindow{Start: 1, End: math.MaxInt64}, Operations: []Operation{
			{Type: OperationMergeItems, ItemOperation: 1, SourceOperation: MaxPreconditionCount + MaxOperationCount},
		}},
		{Type: TypeReturn, IDs: []uint64{math.MaxUint64, 1, 1 << 63}},
	}
	for _, testCase := range validRequests {
		commands = append(commands, compileText(t, testCase.text))
	}
	var decoded Command
	for _, original := range commands {
		encoded := original.Append(nil)
		for length := range encoded {
			if decoded.Decode(encoded[:length]) == nil {
				t.Fatalf("the first %d bytes of %x decode, expected an error", length, encoded)
			}
		}
		if decoded.Decode(append(encoded, 0)) == nil {
			t.Fatalf("%x decodes with a trailing byte, expected an error", encoded)
		}
		requireRoundTrip(t, original, &decoded)
	}
}

// FuzzDecode checks that arbitrary bytes either fail to decode or give a command with a stable encoding.
func FuzzDecode(f *testing.F) {
	for _, testCase := range validRequests {
		f.Add(compileText(f, testCase.text).Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Command
		if first.Decode(data) != nil {
			return
		}
		// The encoder omits fields that the command's other fields make meaningless.
		if err := second.Decode(first.Append(nil)); err != nil {
			t.Fatalf("re-encoding of %x: %v", data, err)
		}
		requireRoundTrip(t, &second, &first)
	})
}

// FuzzCompile checks that any request is either refused with a 1xx code or survives the encoding.
func FuzzCompile(f *testing.F) {
	for _, testCase := range validRequests {
		encoded, err := parseRequest(f, testCase.text).MarshalVT()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	var compiler Compiler
	f.Fuzz(func(t *testing.T, data []byte) {
		var request meridianv1.Request
		if request.UnmarshalVT(data) != nil {
			return
		}
		if compiled, rejection := compiler.Compile(&request, ""); rejection == nil {
			requireRoundTrip(t, compiled, &Command{})
		} else if rejection.Code/100 != 1 || rejection.Message == "" {
			t.Fatalf("rejection %v, expected a 1xx code and a message", rejection)
		}
	})
}

func TestBookOutcomeRoundTrips(t *testing.T) {
	expected := BookOutcome{
		OrderID: math.MaxUint64, FilledQuantity: 1, FilledValue: 2, Fee: 3, RestingQuantity: 4, MoneyChange: -math.MaxInt64,
		QuantityTaken: 5, QuantityDelivered: math.MaxInt64, ClosedOrderIDs: []uint64{7, 6}, HasPayable: true,
	}
	actual, reader := BookOutcome{ClosedOrderIDs: []uint64{1, 2, 3}}, codec.NewReader(expected.Append(nil))
	if actual.Read(&reader); reader.Err() != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("outcome %+v, error %v, expected %+v", actual, reader.Err(), expected)
	}
}
