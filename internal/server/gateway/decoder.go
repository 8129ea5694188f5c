package gateway

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// A request within these bounds stays below maxUnchargedDecodedBytes.
	maxReusedRequestBytes = 16 << 10
	maxReusedMessageCount = 512
)

// requestDecoder decodes actions and reads in one pass, into memory that it reuses. Its tables come from the generated types.
//
// The generated decoder allocates every nested message and every oneof wrapper, about 15 objects for an action, and needs
// a pass of messageLayout before it. This one gives up on anything unusual (a large request, an unknown field, a repeated
// singular message, a malformed encoding), so those two remain the definition of what a request means.
type requestDecoder struct {
	request meridianv1.Request
	fields  []fieldDecoder
	// encoded is a copy of the request. Reused messages keep their last strings, which would otherwise keep old batches alive.
	encoded []byte
	// generation counts the requests, and messageCount the messages of the present one.
	generation   uint64
	messageCount int
	// skipsTransaction leaves the Transaction of an action empty and unchecked.
	skipsTransaction bool
}

// fieldKind is the Go type of a field.
type fieldKind uint8

const (
	kindUnsupported fieldKind = iota
	kindBool
	kindNumber32
	kindNumber64
	kindOptionalNumber64
	// The following kinds have protowire.BytesType.
	kindBytes
	kindString
	kindNumberList
	kindMessage
	kindMessageList
	kindOneof
)

// fieldDecoder decodes one field, and owns the memory that its values refer to.
type fieldDecoder struct {
	kind          fieldKind
	isTransaction bool
	// offset is that of the field, or of its oneof, in the Go struct.
	offset uintptr
	// The present request uses numbers, pointers and the first usedCount of messages, if generation is that of the decoder.
	generation uint64
	usedCount  int
	messages   []reusedMessage
	// fields is that of the field's message type, by number. It is built on first use.
	fields     []fieldDecoder
	numbers    []uint64
	pointers   []unsafe.Pointer
	owner      protoreflect.MessageType
	descriptor protoreflect.FieldDescriptor
}

// interfaceWords is the layout of a Go interface value.
type interfaceWords [2]unsafe.Pointer

type reusedMessage struct {
	value reflect.Value
	// oneof holds a wrapper that points to value, for kindOneof.
	oneof interfaceWords
}

func buildFieldDecoders(owner protoreflect.MessageType) (fields []fieldDecoder) {
	offsets, structType := map[string]uintptr{}, reflect.TypeOf(owner.Zero().Interface()).Elem()
	for field := range structType.Fields() {
		if parts := strings.Split(field.Tag.Get("protobuf"), ","); len(parts) > 1 {
			offsets[parts[1]] = field.Offset
		} else {
			offsets[field.Tag.Get("protobuf_oneof")] = field.Offset
		}
	}
	for index := range owner.Descriptor().Fields().Len() {
		descriptor := owner.Descriptor().Fields().Get(index)
		field := fieldDecoder{kind: selectFieldKind(descriptor), owner: owner, descriptor: descriptor, offset: offsets[strconv.Itoa(int(descriptor.Number()))]}
		if field.kind == kindOneof {
			field.offset = offsets[string(descriptor.ContainingOneof().Name())]
		}
		field.isTransaction = descriptor.FullName() == "meridian.v1.Action.transaction"
		fields = append(fields, make([]fieldDecoder, max(0, int(descriptor.Number())+1-len(fields)))...)
		fields[descriptor.Number()] = field
	}
	return fields
}

func selectFieldKind(field protoreflect.FieldDescriptor) fieldKind {
	kind, isInOneof := field.Kind(), field.ContainingOneof() != nil && !field.ContainingOneof().IsSynthetic()
	is64Bit := kind == protoreflect.Uint64Kind || kind == protoreflect.Int64Kind
	switch {
	case field.IsMap():
	case kind == protoreflect.MessageKind && isInOneof:
		return kindOneof
	case kind == protoreflect.MessageKind && field.IsList():
		return kindMessageList
	case kind == protoreflect.MessageKind:
		return kindMessage
	case is64Bit && field.IsList():
		return kindNumberList
	case is64Bit && field.HasOptionalKeyword():
		return kindOptionalNumber64
	case field.IsList() || field.HasPresence():
	case is64Bit:
		return kindNumber64
	case kind == protoreflect.Uint32Kind || kind == protoreflect.Int32Kind || kind == protoreflect.EnumKind:
		return kindNumber32
	case kind == protoreflect.BoolKind:
		return kindBool
	case kind == protoreflect.BytesKind:
		return kindBytes
	case kind == protoreflect.StringKind:
		return kindString
	}
	return kindUnsupported
}

// tryDecode returns the request in encoded, or nil if that is unusual or is neither an action nor a read. The result,
// with its strings, is valid until the next call.
func (d *requestDecoder) tryDecode(encoded []byte) *meridianv1.Request {
	if d.fields == nil {
		d.fields = buildFieldDecoders(d.request.ProtoReflect().Type())
		for number := range d.fields {
			if field := &d.fields[number]; field.kind == kindOneof && field.descriptor.Name() != "action" && field.descriptor.Name() != "read" {
				field.kind = kindUnsupported // The other bodies outlive the call.
			}
		}
	}
	if len(encoded) > maxReusedRequestBytes {
		return nil
	}
	d.request, d.generation, d.messageCount, d.encoded = meridianv1.Request{}, d.generation+1, 0, append(d.encoded[:0], encoded...)
	if !d.decodeMessage(d.fields, unsafe.Pointer(&d.request), d.encoded) {
		return nil
	}
	return &d.request
}

// decodeMessage fills the zeroed struct at message, and reports whether it could.
func (d *requestDecoder) decodeMessage(fields []fieldDecoder, message unsafe.Pointer, encoded []byte) bool {
	for len(encoded) > 0 {
		key, keyLength := uint64(encoded[0]), 1
		if key >= 0x80 {
			key, keyLength = protowire.ConsumeVarint(encoded)
		}
		if keyLength < 0 || keyLength >= len(encoded) || key>>3 >= uint64(len(fields)) {
			return false
		}
		value, valueLength := uint64(encoded[keyLength]), 1
		if value >= 0x80 {
			if value, valueLength = protowire.ConsumeVarint(encoded[keyLength:]); valueLength < 0 {
				return false
			}
		}
		encoded = encoded[keyLength+valueLength:]
		field, wireType := &fields[key>>3], protowire.Type(key&7)
		switch target := unsafe.Add(message, field.offset); {
		case wireType == protowire.BytesType && field.kind >= kindBytes:
			if value > uint64(len(encoded)) || !d.decodeContent(field, target, encoded[:value:value]) {
				return false
			}
			encoded = encoded[value:]
		case wireType != protowire.VarintType:
			return false
		case field.kind == kindNumber64:
			*(*uint64)(target) = value
		case field.kind == kindNumber32:
			*(*uint32)(target) = uint32(value)
		case field.kind == kindBool:
			*(*bool)(target) = value != 0
		case field.kind == kindOptionalNumber64:
			field.beginRequest(d.generation)
			field.numbers = append(field.numbers, value)
			*(**uint64)(target) = &field.numbers[len(field.numbers)-1]
		default:
			return false
		}
	}
	return true
}

// decodeContent stores the content of a length-delimited field at target, and reports whether it could.
func (d *requestDecoder) decodeContent(field *fieldDecoder, target unsafe.Pointer, content []byte) bool {
	switch field.beginRequest(d.generation); field.kind {
	case kindBytes:
		*(*[]byte)(target) = content
		return true
	case kindString:
		*(*string)(target) = unsafe.String(unsafe.SliceData(content), len(content))
		return true
	case kindNumberList:
		for len(content) > 0 {
			value, length := protowire.ConsumeVarint(content)
			if length < 0 {
				return false
			}
			appendElement(&field.numbers, (*[]uint64)(target), value)
			content = content[length:]
		}
		return true
	}
	if d.messageCount++; d.messageCount > maxReusedMessageCount || field.kind != kindMessageList && *(*unsafe.Pointer)(target) != nil {
		return false
	}
	nested := field.takeMessage()
	pointer := unsafe.Pointer(nested.value.UnsafeAddr())
	switch field.kind {
	case kindOneof:
		*(*interfaceWords)(target) = nested.oneof
	case kindMessageList:
		appendElement(&field.pointers, (*[]unsafe.Pointer)(target), pointer)
	default:
		*(*unsafe.Pointer)(target) = pointer
	}
	return field.isTransaction && d.skipsTransaction || d.decodeMessage(field.fields, pointer, content)
}

// appendElement extends list, which is empty or is the end of storage. The lists of one fieldDecoder never interleave, because
// each position in the tree of types has its own.
func appendElement[T any](storage, list *[]T, element T) {
	*storage = append(*storage, element)
	*list = slices.Clip((*storage)[len(*storage)-len(*list)-1:])
}

// beginRequest takes back the memory that an earlier request used.
func (f *fieldDecoder) beginRequest(generation uint64) {
	if f.generation != generation {
		f.generation, f.usedCount, f.numbers, f.pointers = generation, 0, f.numbers[:0], f.pointers[:0]
	}
}

// takeMessage returns a zeroed message.
func (f *fieldDecoder) takeMessage() *reusedMessage {
	if f.usedCount == len(f.messages) {
		f.addMessage()
	}
	taken := &f.messages[f.usedCount]
	f.usedCount++
	taken.value.SetZero()
	return taken
}

func (f *fieldDecoder) addMessage() {
	var added reusedMessage
	var message protoreflect.Message
	switch owner := f.owner.New(); f.kind {
	case kindMessageList:
		message = owner.NewField(f.descriptor).List().NewElement().Message()
	case kindOneof:
		message = owner.Mutable(f.descriptor).Message()
		added.oneof = *(*interfaceWords)(unsafe.Add(reflect.ValueOf(owner.Interface()).UnsafePointer(), f.offset))
	default:
		message = owner.NewField(f.descriptor).Message()
	}
	if f.fields == nil {
		f.fields = buildFieldDecoders(message.Type())
	}
	added.value = reflect.ValueOf(message.Interface()).Elem()
	f.messages = append(f.messages, added)
}
