package checker_test

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// lastFirstReleaseFields has the highest field number in the first release of each message that has gained a field.
var lastFirstReleaseFields = map[protoreflect.Name]protoreflect.FieldNumber{
	"Transaction": 6, "BurnItem": 4, "MoveItem": 5, "SplitItem": 6, "MergeItems": 3, "SetAttributes": 3, "BurnMoney": 3,
	"PlaceOrder": 7, "AmendOrder": 5, "ImportAccount": 2, "AccountQuery": 9,
}

// clearLaterFields returns a copy of request without the fields that the first release would ignore, and the checker would not.
func clearLaterFields(request *meridianv1.Request) *meridianv1.Request {
	request = proto.CloneOf(request)
	_ = protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			lastNumber, hasLaterFields := lastFirstReleaseFields[message.Descriptor().Name()]
			message.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
				if hasLaterFields && field.Number() > lastNumber {
					message.Clear(field)
				}
				return true
			})
		}
		return nil
	})
	return request
}
