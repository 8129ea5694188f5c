package gateway

import (
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

// maxArenaLength limits the messages of one type in a request that requestDecoder handles.
const maxArenaLength = 256

// requestDecoder decodes the common actions and reads into memory that it reuses.
//
// The generated decoder allocates every nested message and every oneof wrapper, about 15 objects for an
// action. This one walks only the messages that contain others, and leaves each innermost message to
// its generated decoder. It gives up on anything unusual (a rare body, an unknown or repeated field, a
// malformed encoding), so the generated decoder remains the definition of what a request means.
type requestDecoder struct {
	request     meridianv1.Request
	actionBody  meridianv1.Request_Action
	readBody    meridianv1.Request_Read
	action      meridianv1.Action
	read        meridianv1.Read
	transaction meridianv1.Transaction
	session     meridianv1.Session
	book        meridianv1.BookQuery

	transactionBody meridianv1.Action_Transaction
	checkout        bodyStorage[meridianv1.Action_Checkout, meridianv1.Checkout]
	itemReturn      bodyStorage[meridianv1.Action_Return, meridianv1.Return]
	placeOrder      bodyStorage[meridianv1.Action_PlaceOrder, meridianv1.PlaceOrder]
	cancelOrders    bodyStorage[meridianv1.Action_CancelOrders, meridianv1.CancelOrders]

	leases        arena[meridianv1.Lease]
	queries       arena[meridianv1.AccountQuery]
	operations    arena[meridianv1.Operation]
	preconditions arena[meridianv1.Precondition]
	mintItems     arena[bodyStorage[meridianv1.Operation_MintItem, meridianv1.MintItem]]
	burnItems     arena[bodyStorage[meridianv1.Operation_BurnItem, meridianv1.BurnItem]]
	moveItems     arena[bodyStorage[meridianv1.Operation_MoveItem, meridianv1.MoveItem]]
	moneyMints    arena[bodyStorage[meridianv1.Operation_MintMoney, meridianv1.MintMoney]]
	moneyBurns    arena[bodyStorage[meridianv1.Operation_BurnMoney, meridianv1.BurnMoney]]
	payments      arena[bodyStorage[meridianv1.Operation_Pay, meridianv1.Pay]]

	// kinds holds recent values of Transaction.kind, so that each is allocated once.
	kinds    [16]string
	isFailed bool
	// skipsTransaction leaves the Transaction of an action empty and unchecked, unless the generated decoder is needed.
	skipsTransaction bool
}

// bodyStorage holds a oneof wrapper and its message.
type bodyStorage[Wrapper, Message any] struct {
	wrapper Wrapper
	message Message
}

// arena hands out zeroed values, and takes all of them back when its length is set to 0.
type arena[T any] struct {
	values []*T
	length int
}

func (a *arena[T]) allocateValue() *T {
	if a.length == len(a.values) {
		a.values = append(a.values, new(T))
	}
	value := a.values[a.length]
	var zero T
	*value = zero
	a.length++
	return value
}

func (a *arena[T]) getValues() []*T { return a.values[:a.length:a.length] }

// decodeRequest returns the request in encoded. An Action or a Read aliases encoded and is valid until
// the next call. Any other request belongs to the caller.
func (d *requestDecoder) decodeRequest(encoded []byte) (*meridianv1.Request, error) {
	d.request, d.isFailed = meridianv1.Request{}, false
	for fields := (wire.Scanner{Remaining: encoded}); d.scanField(&fields); {
		switch key := getFieldKey(&fields); {
		case key == 1<<3|varintField:
			d.request.Tag = fields.Value
		case key == 2<<3|varintField:
			d.request.TimeoutMs = uint32(fields.Value)
		case key == 3<<3|bytesField && d.request.Body == nil:
			d.request.Body, d.actionBody.Action = &d.actionBody, &d.action
			d.decodeAction(fields.Bytes)
		case key == 4<<3|bytesField && d.request.Body == nil:
			d.request.Body, d.readBody.Read = &d.readBody, &d.read
			d.decodeRead(fields.Bytes)
		default:
			d.isFailed = true
		}
	}
	if !d.isFailed {
		return &d.request, nil
	}
	request := &meridianv1.Request{}
	return request, request.UnmarshalVT(encoded)
}

// A field's key is its number, shifted left by 3 bits, and its wire type.
const (
	varintField = uint64(protowire.VarintType)
	bytesField  = uint64(protowire.BytesType)
)

func getFieldKey(fields *wire.Scanner) uint64 { return protowire.EncodeTag(fields.Number, fields.Type) }

func (d *requestDecoder) scanField(fields *wire.Scanner) bool {
	hasField := !d.isFailed && fields.Scan()
	d.isFailed = d.isFailed || fields.Malformed
	return hasField
}

func (d *requestDecoder) checkError(err error) { d.isFailed = d.isFailed || err != nil }

func (d *requestDecoder) decodeRead(encoded []byte) {
	d.read, d.queries.length = meridianv1.Read{}, 0
	for fields := (wire.Scanner{Remaining: encoded}); d.scanField(&fields); {
		switch key := getFieldKey(&fields); {
		case key == 1<<3|bytesField && d.queries.length < maxArenaLength:
			d.checkError(d.queries.allocateValue().UnmarshalVT(fields.Bytes))
		case key == 2<<3|bytesField && d.read.Book == nil:
			d.book, d.read.Book = meridianv1.BookQuery{}, &d.book
			d.checkError(d.book.UnmarshalVT(fields.Bytes))
		default:
			d.isFailed = true
		}
	}
	d.read.Accounts = d.queries.getValues()
}

func (d *requestDecoder) decodeAction(encoded []byte) {
	d.action, d.leases.length = meridianv1.Action{}, 0
	for fields := (wire.Scanner{Remaining: encoded}); d.scanField(&fields); {
		switch key := getFieldKey(&fields); {
		case key == 1<<3|varintField:
			d.action.Actor = fields.Value
		case key == 2<<3|bytesField:
			d.action.RequestId = fields.Bytes
		case key == 3<<3|bytesField && d.action.Session == nil:
			d.session, d.action.Session = meridianv1.Session{}, &d.session
			d.checkError(d.session.UnmarshalVT(fields.Bytes))
		case key == 4<<3|bytesField && d.leases.length < maxArenaLength:
			d.checkError(d.leases.allocateValue().UnmarshalVT(fields.Bytes))
		case key == 5<<3|bytesField && d.action.Body == nil:
			d.action.Body, d.transactionBody.Transaction = &d.transactionBody, &d.transaction
			d.decodeTransaction(fields.Bytes)
		case key == 6<<3|bytesField && d.action.Body == nil:
			body := &d.checkout
			d.action.Body, body.wrapper.Checkout, body.message = &body.wrapper, &body.message, meridianv1.Checkout{}
			d.checkError(body.message.UnmarshalVT(fields.Bytes))
		case key == 8<<3|bytesField && d.action.Body == nil:
			body := &d.itemReturn
			d.action.Body, body.wrapper.Return, body.message = &body.wrapper, &body.message, meridianv1.Return{}
			d.checkError(body.message.UnmarshalVT(fields.Bytes))
		case key == 9<<3|bytesField && d.action.Body == nil:
			body := &d.placeOrder
			d.action.Body, body.wrapper.PlaceOrder, body.message = &body.wrapper, &body.message, meridianv1.PlaceOrder{}
			d.checkError(body.message.UnmarshalVT(fields.Bytes))
		case key == 10<<3|bytesField && d.action.Body == nil:
			body := &d.cancelOrders
			d.action.Body, body.wrapper.CancelOrders, body.message = &body.wrapper, &body.message, meridianv1.CancelOrders{}
			d.checkError(body.message.UnmarshalVT(fields.Bytes))
		default:
			d.isFailed = true
		}
	}
	d.action.Leases = d.leases.getValues()
}

func (d *requestDecoder) decodeTransaction(encoded []byte) {
	if d.transaction = (meridianv1.Transaction{}); d.skipsTransaction {
		return
	}
	d.operations.length, d.preconditions.length = 0, 0
	d.mintItems.length, d.burnItems.length, d.moveItems.length = 0, 0, 0
	d.moneyMints.length, d.moneyBurns.length, d.payments.length = 0, 0, 0
	for fields, rest := (wire.Scanner{Remaining: encoded}), encoded; d.scanField(&fields); rest = fields.Remaining {
		switch key := getFieldKey(&fields); {
		case key == 1<<3|bytesField:
			d.transaction.Kind = d.internKind(fields.Bytes)
		case key == 4<<3|bytesField && d.operations.length < maxArenaLength:
			d.decodeOperation(fields.Bytes, d.operations.allocateValue())
		case key == 5<<3|bytesField && d.preconditions.length < maxArenaLength:
			d.checkError(d.preconditions.allocateValue().UnmarshalVT(fields.Bytes))
		case fields.Number == 4 || fields.Number == 5:
			d.isFailed = true
		default:
			d.checkError(d.transaction.UnmarshalVT(rest[:len(rest)-len(fields.Remaining)]))
		}
	}
	d.transaction.Operations, d.transaction.Preconditions = d.operations.getValues(), d.preconditions.getValues()
}

func (d *requestDecoder) internKind(kind []byte) string {
	for _, known := range d.kinds {
		if known == string(kind) {
			return known
		}
	}
	copy(d.kinds[1:], d.kinds[:])
	d.kinds[0] = string(kind)
	return d.kinds[0]
}

// decodeOperation presets the likely body. The generated decoder fills a body of the right type in place.
func (d *requestDecoder) decodeOperation(encoded []byte, operation *meridianv1.Operation) {
	if len(encoded) == 0 {
		return
	}
	switch uint64(encoded[0]) {
	case 1<<3 | bytesField:
		body := d.mintItems.allocateValue()
		operation.Body, body.wrapper.MintItem = &body.wrapper, &body.message
	case 2<<3 | bytesField:
		body := d.burnItems.allocateValue()
		operation.Body, body.wrapper.BurnItem = &body.wrapper, &body.message
	case 3<<3 | bytesField:
		body := d.moveItems.allocateValue()
		operation.Body, body.wrapper.MoveItem = &body.wrapper, &body.message
	case 7<<3 | bytesField:
		body := d.moneyMints.allocateValue()
		operation.Body, body.wrapper.MintMoney = &body.wrapper, &body.message
	case 8<<3 | bytesField:
		body := d.moneyBurns.allocateValue()
		operation.Body, body.wrapper.BurnMoney = &body.wrapper, &body.message
	case 9<<3 | bytesField:
		body := d.payments.allocateValue()
		operation.Body, body.wrapper.Pay = &body.wrapper, &body.message
	}
	d.checkError(operation.UnmarshalVT(encoded))
}
