package gateway

import (
	"bytes"
	"reflect"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

const (
	// maxDecodedBytes limits the memory of a decoded request beyond its encoded size. Two bytes can encode a whole struct.
	maxDecodedBytes = 32 << 20
	wordBytes       = 8
	sliceBytes      = 3 * wordBytes
	maxMessageDepth = 32
)

// messageLayout describes a message type, so that an encoding can be checked before anything is allocated for it.
type messageLayout struct {
	descriptor protoreflect.MessageDescriptor
	// structBytes includes the pointer to the struct.
	structBytes int
	// fields is indexed by field number.
	fields []fieldLayout
	// isChange is the result of isChangeMessage.
	isChange bool
}

type fieldLayout struct {
	isKnown, isNumberList, isStringList bool
	message                             *messageLayout
}

var (
	// layouts maps the name of a message to its *messageLayout.
	layouts       sync.Map
	requestLayout = getLayout(&meridianv1.Request{})
)

func getLayout(message proto.Message) *messageLayout {
	name := proto.MessageName(message)
	layout, isFound := layouts.Load(name)
	if !isFound {
		layout, _ = layouts.LoadOrStore(name, buildLayout(message.ProtoReflect().New(), map[protoreflect.FullName]*messageLayout{}))
	}
	return layout.(*messageLayout)
}

func buildLayout(message protoreflect.Message, built map[protoreflect.FullName]*messageLayout) *messageLayout {
	descriptor := message.Descriptor()
	if layout := built[descriptor.FullName()]; layout != nil {
		return layout
	}
	layout := &messageLayout{descriptor: descriptor, structBytes: int(reflect.TypeOf(message.Interface()).Elem().Size()) + wordBytes}
	built[descriptor.FullName()], layout.isChange = layout, isChangeMessage(message.Interface())
	for index := range descriptor.Fields().Len() {
		field, described := descriptor.Fields().Get(index), fieldLayout{isKnown: true}
		switch {
		case field.IsMap(), field.IsList() && (field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind):
			described.isStringList = true
		case field.Message() == nil:
			described.isNumberList = field.IsList()
		case field.IsList():
			described.message = buildLayout(message.NewField(field).List().NewElement().Message(), built)
		default:
			described.message = buildLayout(message.NewField(field).Message(), built)
		}
		layout.fields = append(layout.fields, make([]fieldLayout, max(0, int(field.Number())+1-len(layout.fields)))...)
		layout.fields[field.Number()] = described
	}
	return layout
}

// isChangeMessage reports whether message asks for a change of the ledger, of a session or of the credentials.
func isChangeMessage(message proto.Message) bool {
	switch message.(type) {
	case *meridianv1.Action, *meridianv1.ResolveRequest, *meridianv1.OpenSession, *meridianv1.RenewSession, *meridianv1.CloseSession, *meridianv1.Credential:
		return true
	}
	return false
}

// inspection is the state of one walk over an encoding.
type inspection struct {
	decodedBytes int
	hasChange    bool
	// unknownNumber is a field that unknownOwner does not define.
	unknownNumber protowire.Number
	unknownOwner  *messageLayout
}

// inspectMessage estimates the memory that decoding adds to encoded. It refuses an unknown field in a request with a change:
// the field may be a guard of a newer version, without which the change must not commit.
func (l *messageLayout) inspectMessage(encoded []byte) (decodedBytes int, failure *meridianv1.Error) {
	var state inspection
	if failure = state.visitMessage(l, encoded, 0); failure == nil && state.hasChange && state.unknownOwner != nil {
		failure = newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "%s has field number %d, which this node does not know: upgrade the nodes before the clients",
			state.unknownOwner.descriptor.Name(), state.unknownNumber)
	}
	return state.decodedBytes, failure
}

func (s *inspection) visitMessage(layout *messageLayout, encoded []byte, depth int) *meridianv1.Error {
	fields := wire.Scanner{Remaining: encoded}
	s.hasChange = s.hasChange || layout.isChange
	for depth < maxMessageDepth && fields.Scan() {
		if int(fields.Number) >= len(layout.fields) || !layout.fields[fields.Number].isKnown {
			s.unknownOwner, s.unknownNumber = layout, fields.Number
			continue
		}
		switch field := &layout.fields[fields.Number]; {
		case field.message != nil:
			s.decodedBytes += field.message.structBytes
			if failure := s.visitMessage(field.message, fields.Bytes, depth+1); failure != nil {
				return failure
			}
		case field.isNumberList:
			s.decodedBytes += wordBytes * max(len(fields.Bytes), 1)
		case field.isStringList:
			s.decodedBytes += sliceBytes
		}
		if s.decodedBytes > maxDecodedBytes {
			return newFailure(meridianv1.Code_CODE_LIMIT_EXCEEDED, "%s.%s has too many elements: the decoded request exceeds the limit of %d bytes",
				layout.descriptor.Name(), layout.descriptor.Fields().ByNumber(fields.Number).Name(), maxDecodedBytes)
		}
	}
	if fields.Malformed || len(fields.Remaining) > 0 {
		return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "decode request: %s: %v", layout.descriptor.Name(), wire.ErrMalformed)
	}
	return nil
}

// inspectJSON estimates the memory that decoding adds to a JSON body, from its objects and the elements of its lists.
func inspectJSON(body []byte) (decodedBytes int, failure *meridianv1.Error) {
	const objectBytes = 128
	objectCount, separatorCount := bytes.Count(body, []byte{'{'}), bytes.Count(body, []byte{','})
	if decodedBytes = objectCount*objectBytes + separatorCount*wordBytes; decodedBytes > maxDecodedBytes {
		failure = newFailure(meridianv1.Code_CODE_LIMIT_EXCEEDED, "the body has %d objects and %d commas: the decoded request exceeds the limit of %d bytes",
			objectCount, separatorCount, maxDecodedBytes)
	}
	return decodedBytes, failure
}
