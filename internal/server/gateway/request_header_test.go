package gateway

import (
	"testing"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// visitBodies sets each alternative of the only oneof of message in turn, and calls visit.
func visitBodies(message proto.Message, visit func()) {
	fields := message.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for index := range fields.Len() {
		message.ProtoReflect().Mutable(fields.Get(index))
		visit()
	}
}

func TestPeekingAgreesWithDecodingForEveryBody(t *testing.T) {
	request, action := &meridianv1.Request{Tag: 5, TimeoutMs: 700}, &meridianv1.Action{}
	checkRequest := func() {
		encoded, err := request.MarshalVT()
		if header := peekHeader(encoded); err != nil || header != (requestHeader{tag: 5, timeoutMs: 700}) {
			t.Errorf("%v has the header %+v and the encoding error %v", request, header, err)
		}
		if class, _, _ := classifyRequest(request, len(encoded)); isInteractive(encoded) != (class == routing.ClassInteractive) {
			t.Errorf("isInteractive is %t for %v, which has class %d", isInteractive(encoded), request, class)
		}
	}
	visitBodies(request, checkRequest)
	request.Body = &meridianv1.Request_Action{Action: action}
	visitBodies(action, checkRequest)
	action.RequestId = make([]byte, bulkActionBytes)
	checkRequest()
}
