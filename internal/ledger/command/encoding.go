package command

import (
	"encoding/binary"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

// Bits of the mask that says which optional parts of a command are encoded.
const (
	hasFlag = 1 << iota
	hasRequestID
	hasSession
	hasKind
	hasOrder
	hasIDs
	hasNumber
	hasBookQuery
	hasMetadata
	hasOperator
	hasPayload
	hasTimeWindow
	hasOrderOptions
	hasWithoutSession
	hasMoveLimit
	hasCredentialID
	hasWithSession
	hasReservedMoveBytes
	hasCommitDeadline
	// firstUnknownPart follows the last bit.
	firstUnknownPart
)

// Bits of the mask that says which fields of an operation are encoded. An encoded Item of 0 is followed by
// ItemOperation, and an encoded Key of 0 by SourceOperation.
const (
	hasAccount = 1 << iota // The account differs from that of the previous operation.
	hasAsset
	hasTarget
	hasItem
	hasContainer
	hasAmount
	hasKey
	hasAttributes
)

func selectBit(condition bool, bit uint64) uint64 {
	if condition {
		return bit
	}
	return 0
}

// Header is the part of an encoded command that says how a shard's leader handles it.
type Header struct {
	Type  Type
	Actor uint64
	// SessionLocation is 0 without a session.
	SessionLocation uint64
	LegCount        int
	UsesBook        bool
	// IsHint is set for an unlogged command with Flag, whose answer may be outdated. An earlier release ignores that flag.
	IsHint bool
}

// PeekHeader decodes the start of a command. The result is meaningless if encoded is malformed.
func PeekHeader(encoded []byte) Header {
	reader := codec.NewReader(encoded)
	return readHeader(&reader)
}

// PeekRequestID returns the request ID of a command, if it has one, without decoding the rest.
func PeekRequestID(encoded []byte) (requestID RequestID, hasID bool) {
	reader := codec.NewReader(encoded)
	reader.Raw(3)
	hasID = reader.Uint()&hasRequestID != 0
	reader.Uint()
	copy(requestID[:], reader.Raw(len(requestID)))
	return requestID, hasID
}

func readLeg(reader *codec.Reader, actor uint64) Leg {
	return Leg{Account: reader.Uint() ^ actor, Epoch: reader.Uint(), Deposit: reader.Bool()}
}

func readHeader(reader *codec.Reader) Header {
	header := Header{Type: Type(reader.Byte())}
	reader.Raw(2)
	mask := reader.Uint()
	header.Actor, header.UsesBook = reader.Uint(), mask&hasOrder != 0
	if mask&hasRequestID != 0 {
		reader.Raw(len(RequestID{}) + 8)
	}
	if mask&hasSession != 0 {
		header.SessionLocation = reader.Uint()
		reader.Uint()
	}
	header.LegCount = reader.Count()
	header.IsHint = mask&hasFlag != 0 && header.IsUnlogged()
	return header
}

// IsUnlogged reports whether the leader serves the command without the log: it is a query, or a read
// of one account or one book.
func (h Header) IsUnlogged() bool {
	return h.Type == TypeQuery || h.Type == TypeRead && (h.LegCount == 0 || h.LegCount == 1 && !h.UsesBook)
}

// Append appends the encoding of the command to buffer.
func (c *Command) Append(buffer []byte) []byte {
	mask := selectBit(c.Flag, hasFlag) | selectBit(c.RequestID != RequestID{}, hasRequestID) |
		selectBit(c.Session != Session{}, hasSession) | selectBit(len(c.Kind) > 0, hasKind) |
		selectBit(c.UsesBook(), hasOrder) | selectBit(c.OrderOptions != OrderOptions{}, hasOrderOptions) | selectBit(len(c.IDs) > 0, hasIDs) |
		selectBit(c.Number != 0 || c.Barrier != 0, hasNumber) | selectBit(c.BookQuery != BookQuery{}, hasBookQuery) |
		selectBit(len(c.Metadata) > 0, hasMetadata) | selectBit(len(c.Operator) > 0, hasOperator) |
		selectBit(len(c.Payload) > 0, hasPayload) | selectBit(c.TimeWindow != TimeWindow{}, hasTimeWindow) |
		selectBit(c.IsWithoutSession, hasWithoutSession) | selectBit(c.HasMoveLimit, hasMoveLimit) | selectBit(c.CredentialID != 0, hasCredentialID) |
		selectBit(c.IsWithSession, hasWithSession) | selectBit(c.ReservedMoveBytes != 0, hasReservedMoveBytes) | selectBit(c.CommitDeadline != 0, hasCommitDeadline)
	buffer = binary.LittleEndian.AppendUint16(append(buffer, byte(c.Type)), uint16(c.Slot))
	buffer = codec.AppendUint(codec.AppendUint(buffer, mask), c.Actor)
	if mask&hasRequestID != 0 {
		buffer = codec.AppendFixed64(append(buffer, c.RequestID[:]...), c.Fingerprint)
	}
	if mask&hasSession != 0 {
		buffer = codec.AppendUint(codec.AppendUint(buffer, c.Session.Location), c.Session.Incarnation)
	}
	buffer = codec.AppendUint(buffer, uint64(len(c.Legs)))
	for _, leg := range c.Legs {
		buffer = codec.AppendBool(codec.AppendUint(codec.AppendUint(buffer, leg.Account^c.Actor), leg.Epoch), leg.Deposit)
	}
	if mask&hasOperator != 0 {
		buffer = codec.AppendBytes(buffer, c.Operator)
	}
	if mask&hasCredentialID != 0 {
		buffer = codec.AppendFixed64(buffer, c.CredentialID)
	}
	if mask&hasReservedMoveBytes != 0 {
		buffer = codec.AppendUint(buffer, uint64(c.ReservedMoveBytes))
	}
	if mask&hasCommitDeadline != 0 {
		buffer = codec.AppendFixed64(buffer, uint64(c.CommitDeadline))
	}
	return c.appendBody(buffer, mask)
}

// AppendBody appends the parts of the command that Fingerprint covers.
func (c *Command) AppendBody(buffer []byte) []byte {
	if c.Type == TypeSetBookFees {
		// Number repeats the recipient of Payload, and is 0 in the fingerprints that the second release stored.
		body := *c
		body.Number, c = 0, &body
	}
	// The retry of an open may accept a partial fence, and keep its session.
	flag := c.Flag && c.Type != TypeOpenSession
	return c.appendBody(codec.AppendBool(append(buffer, byte(c.Type)), flag), ^uint64(0))
}

func (c *Command) appendBody(buffer []byte, mask uint64) []byte {
	if mask&hasKind != 0 {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, c.Kind), uint64(c.Reason))
	}
	if mask&hasOrder != 0 {
		order := &c.Order
		for _, value := range [...]uint64{
			uint64(order.BookID()), uint64(order.Side), uint64(order.Price), uint64(order.Quantity),
			order.Item, order.OrderID, uint64(order.ExpireTime), uint64(order.AdditionalFunds),
		} {
			buffer = codec.AppendUint(buffer, value)
		}
	}
	// Unset options are also absent from the fingerprint, which must equal that of the first release.
	if options := &c.OrderOptions; *options != (OrderOptions{}) {
		buffer = codec.AppendBool(codec.AppendUint(buffer, uint64(options.MaxBrokerFee)), options.IsFillOrKill)
		buffer = codec.AppendUint(buffer, options.Container)
	}
	if mask&hasIDs != 0 {
		buffer = codec.AppendUint(buffer, uint64(len(c.IDs)))
		var previous uint64
		for _, id := range c.IDs {
			buffer, previous = codec.AppendInt(buffer, int64(id-previous)), id
		}
	}
	if mask&hasNumber != 0 {
		buffer = append(codec.AppendUint(buffer, c.Number), byte(c.Barrier))
	}
	if mask&hasBookQuery != 0 {
		buffer = codec.AppendUint(buffer, c.BookQuery.Account)
		// A query without MarketLimit keeps the encoding of the entries before EntryVersion7.
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(c.BookQuery.Depth)), uint64(c.BookQuery.MarketLimit)<<32|uint64(c.BookQuery.CandleCount))
	}
	if mask&hasMetadata != 0 {
		buffer = codec.AppendBytes(buffer, c.Metadata)
	}
	if mask&hasPayload != 0 {
		buffer = codec.AppendBytes(buffer, c.Payload)
	}
	buffer = codec.AppendUint(buffer, uint64(len(c.Operations)))
	previousAccount := c.Actor
	for index := range c.Operations {
		buffer = c.Operations[index].append(buffer, previousAccount)
		previousAccount = c.Operations[index].Account
	}
	// This ignores mask, so that the fingerprint of a command without a window equals that of the first release.
	if c.TimeWindow != (TimeWindow{}) {
		buffer = codec.AppendInt(codec.AppendInt(buffer, c.TimeWindow.Start), c.TimeWindow.End)
	}
	return buffer
}

func (o *Operation) append(buffer []byte, previousAccount uint64) []byte {
	mask := selectBit(o.Account != previousAccount, hasAccount) | selectBit(o.Asset != 0, hasAsset) |
		selectBit(o.Target != 0, hasTarget) | selectBit(o.Item|uint64(o.ItemOperation) != 0, hasItem) |
		selectBit(o.Container != 0 || o.ContainerOperation != 0, hasContainer) | selectBit(o.Amount != 0, hasAmount) |
		selectBit(o.Key|uint64(o.SourceOperation) != 0, hasKey) | selectBit(len(o.Attributes) > 0, hasAttributes)
	buffer = append(buffer, byte(o.Type), byte(mask))
	if mask&hasAccount != 0 {
		buffer = codec.AppendUint(buffer, o.Account)
	}
	if mask&hasAsset != 0 {
		buffer = codec.AppendUint(buffer, uint64(o.Asset))
	}
	if mask&hasTarget != 0 {
		buffer = codec.AppendUint(buffer, o.Target)
	}
	if mask&hasItem != 0 {
		if buffer = codec.AppendFixed64(buffer, o.Item); o.Item == 0 {
			buffer = codec.AppendUint(buffer, uint64(o.ItemOperation))
		}
	}
	if mask&hasContainer != 0 {
		buffer = codec.AppendUint(codec.AppendFixed64(buffer, o.Container), uint64(o.ContainerOperation))
	}
	if mask&hasAmount != 0 {
		buffer = codec.AppendUint(buffer, uint64(o.Amount))
	}
	if mask&hasKey != 0 {
		if buffer = codec.AppendUint(buffer, o.Key); o.Key == 0 {
			buffer = codec.AppendUint(buffer, uint64(o.SourceOperation))
		}
	}
	if mask&hasAttributes != 0 {
		buffer = codec.AppendBytes(buffer, o.Attributes)
	}
	return buffer
}

// Reset empties the command and keeps the capacity of Legs, Operations and IDs.
func (c *Command) Reset() {
	c.ReleaseEncoding()
	// A literal with these lists would be built on the stack and then copied.
	legs, operations, ids := c.Legs[:0], c.Operations[:0], c.IDs[:0]
	*c = Command{}
	c.Legs, c.Operations, c.IDs = legs, operations, ids
}

// ReleaseEncoding drops the operations and all other references to the argument of Decode. The command is then fit only for
// Reset or Decode.
func (c *Command) ReleaseEncoding() {
	for index := range c.Operations {
		c.Operations[index].Attributes = nil
	}
	c.Operations = c.Operations[:0]
	c.Kind, c.Metadata, c.Operator, c.Payload = nil, nil, nil, nil
}

// Decode replaces the command with the one in encoded, which must stay unchanged while it is in use.
func (c *Command) Decode(encoded []byte) error {
	c.Reset()
	reader := codec.NewReader(encoded)
	c.Type = Type(reader.Byte())
	c.Slot = Slot(reader.Byte())
	c.Slot |= Slot(reader.Byte()) << 8
	mask := reader.Uint()
	c.Flag, c.Actor = mask&hasFlag != 0, reader.Uint()
	c.IsWithSession, c.IsWithoutSession = mask&hasWithSession != 0, mask&hasWithoutSession != 0
	c.HasMoveLimit = mask&hasMoveLimit != 0
	if mask&hasRequestID != 0 {
		binary.LittleEndian.PutUint64(c.RequestID[:], reader.Fixed64())
		binary.LittleEndian.PutUint64(c.RequestID[8:], reader.Fixed64())
		c.Fingerprint = reader.Fixed64()
	}
	if mask&hasSession != 0 {
		c.Session = Session{reader.Uint(), reader.Uint()}
	}
	for range reader.Count() {
		c.Legs = append(c.Legs, readLeg(&reader, c.Actor))
	}
	if mask&hasOperator != 0 {
		c.Operator = reader.Bytes()
	}
	if mask&hasCredentialID != 0 {
		c.CredentialID = reader.Fixed64()
	}
	if mask&hasReservedMoveBytes != 0 {
		c.ReservedMoveBytes = uint32(reader.Uint())
	}
	if mask&hasCommitDeadline != 0 {
		c.CommitDeadline = int64(reader.Fixed64())
	}
	scopes, descriptor := c.decodeBody(&reader, mask), &typeDescriptors[c.Type]
	switch {
	case !c.Type.IsKnown():
		return newUnknownValueError("command type", uint64(c.Type))
	case mask >= firstUnknownPart:
		return newUnknownValueError("mask of parts", mask)
	case !knownBarriers[c.Barrier]:
		return newUnknownValueError("barrier", uint64(c.Barrier))
	case !IsKnownSide(c.Order.Side):
		return newUnknownValueError("side", uint64(c.Order.Side))
	case len(c.Operations) > 0 && scopes&descriptor.operations == 0:
		return c.newUnknownOperationError(descriptor)
	case c.Slot >= SlotCount || reader.Len() != 0:
		reader.Fail()
	}
	return reader.Err()
}

func (c *Command) newUnknownOperationError(descriptor *typeDescriptor) error {
	index := slices.IndexFunc(c.Operations, func(operation Operation) bool {
		return operationDescriptors[operation.Type].scopes&descriptor.operations == 0
	})
	return newUnknownValueError(descriptor.name+" operation type", uint64(c.Operations[index].Type))
}

// IsKnownSide reports whether this version defines side. A cancellation and a closed order have none.
func IsKnownSide(side meridianv1.Side) bool {
	return side == meridianv1.Side_SIDE_UNSPECIFIED || side == meridianv1.Side_SIDE_BUY || side == meridianv1.Side_SIDE_SELL
}

func newUnknownValueError(name string, value uint64) error {
	return fmt.Errorf("unknown %s %d: %w", name, value, codec.ErrMalformed)
}

// decodeBody returns the scopes that all the operations have.
func (c *Command) decodeBody(reader *codec.Reader, mask uint64) operationScopes {
	if mask&hasKind != 0 {
		c.Kind, c.Reason = reader.Bytes(), uint32(reader.Uint())
	}
	if mask&hasOrder != 0 {
		book := BookID(reader.Uint())
		c.Order = Order{
			Commodity: book.Commodity(), Market: book.Market(), Side: meridianv1.Side(reader.Uint()), Price: int64(reader.Uint()),
			Quantity: int64(reader.Uint()), Item: reader.Uint(), OrderID: reader.Uint(),
			ExpireTime: int64(reader.Uint()), AdditionalFunds: int64(reader.Uint()),
		}
	}
	if mask&hasOrderOptions != 0 {
		c.OrderOptions = OrderOptions{MaxBrokerFee: int64(reader.Uint()), IsFillOrKill: reader.Bool(), Container: reader.Uint()}
	}
	if mask&hasIDs != 0 {
		var id uint64
		for range reader.Count() {
			id += uint64(reader.Int())
			c.IDs = append(c.IDs, id)
		}
	}
	if mask&hasNumber != 0 {
		c.Number, c.Barrier = reader.Uint(), Barrier(reader.Byte())
	}
	if mask&hasBookQuery != 0 {
		account, depth, counts := reader.Uint(), reader.Uint(), reader.Uint()
		c.BookQuery = BookQuery{Account: account, Depth: uint32(depth), CandleCount: uint32(counts), MarketLimit: uint32(counts >> 32)}
	}
	if mask&hasMetadata != 0 {
		c.Metadata = reader.Bytes()
	}
	if mask&hasPayload != 0 {
		c.Payload = reader.Bytes()
	}
	operationCount := reader.Count()
	c.Operations = slices.Grow(c.Operations, operationCount)[:operationCount]
	previousAccount, scopes := c.Actor, ^operationScopes(0)
	for index := range c.Operations {
		operation := &c.Operations[index]
		operation.decode(reader, previousAccount)
		previousAccount, scopes = operation.Account, scopes&operationDescriptors[operation.Type].scopes
	}
	if mask&hasTimeWindow != 0 {
		c.TimeWindow = TimeWindow{reader.Int(), reader.Int()}
	}
	return scopes
}

func (o *Operation) decode(reader *codec.Reader, previousAccount uint64) {
	*o = Operation{}
	o.Type, o.Account = OperationType(reader.Byte()), previousAccount
	mask := reader.Byte()
	if mask&hasAccount != 0 {
		o.Account = reader.Uint()
	}
	if mask&hasAsset != 0 {
		o.Asset = uint32(reader.Uint())
	}
	if mask&hasTarget != 0 {
		o.Target = reader.Uint()
	}
	if mask&hasItem != 0 {
		if o.Item = reader.Fixed64(); o.Item == 0 {
			o.ItemOperation = uint16(reader.Uint())
		}
	}
	if mask&hasContainer != 0 {
		o.Container, o.ContainerOperation = reader.Fixed64(), uint32(reader.Uint())
	}
	if mask&hasAmount != 0 {
		o.Amount = int64(reader.Uint())
	}
	if mask&hasKey != 0 {
		if o.Key = reader.Uint(); o.Key == 0 {
			o.SourceOperation = uint16(reader.Uint())
		}
	}
	if mask&hasAttributes != 0 {
		o.Attributes = reader.Bytes()
	}
}

// Append appends the encoding of the outcome to buffer.
func (o *BookOutcome) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, o.OrderID)
	for _, value := range [...]int64{
		o.FilledQuantity, o.FilledValue, o.Fee, o.RestingQuantity, o.MoneyChange, o.QuantityTaken, o.QuantityDelivered,
	} {
		buffer = codec.AppendInt(buffer, value)
	}
	buffer = codec.AppendUint(codec.AppendBool(buffer, o.HasPayable), uint64(len(o.ClosedOrderIDs)))
	for _, orderID := range o.ClosedOrderIDs {
		buffer = codec.AppendUint(buffer, orderID)
	}
	return buffer
}

// Read replaces the outcome with the one that Append wrote.
func (o *BookOutcome) Read(reader *codec.Reader) {
	*o = BookOutcome{
		OrderID: reader.Uint(), FilledQuantity: reader.Int(), FilledValue: reader.Int(), Fee: reader.Int(),
		RestingQuantity: reader.Int(), MoneyChange: reader.Int(), QuantityTaken: reader.Int(),
		QuantityDelivered: reader.Int(), HasPayable: reader.Bool(), ClosedOrderIDs: o.ClosedOrderIDs[:0],
	}
	for range reader.Count() {
		o.ClosedOrderIDs = append(o.ClosedOrderIDs, reader.Uint())
	}
}
