package history

import (
	"encoding/binary"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Decoder decodes entries into records, whose messages it allocates many at a time. The zero value
// is ready for use. It is not safe for concurrent use.
type Decoder struct {
	reader  codec.Reader
	context recordContext

	records        slab[meridianv1.TransactionRecord]
	effects        slab[meridianv1.Effect]
	effectPointers slab[*meridianv1.Effect]
	sessions       slab[meridianv1.Session]
	leases         slab[meridianv1.Lease]
	leasePointers  slab[*meridianv1.Lease]
	results        slab[meridianv1.ActionResult]
	orderResults   slab[meridianv1.OrderResult]
	ids            slab[uint64]
	requestIDs     slab[byte]
}

// Reset lets the decoder reuse the memory of the records that it returned.
func (d *Decoder) Reset() {
	d.records.reset()
	d.effects.reset()
	d.effectPointers.reset()
	d.sessions.reset()
	d.leases.reset()
	d.leasePointers.reset()
	d.results.reset()
	d.orderResults.reset()
	d.ids.reset()
	d.requestIDs.reset()
}

// Decode returns the record of entry. Its byte slices alias entry.Body, and it is valid until Reset.
func (d *Decoder) Decode(entry Entry) (*meridianv1.TransactionRecord, error) {
	d.reader, d.context = codec.NewReader(entry.Body), recordContext{transactionID: entry.TransactionID}
	record := &d.records.allocate(1)[0]
	record.Timestamp, record.TransactionId = entry.Timestamp, entry.TransactionID
	mask := d.reader.Uint()
	record.Kind, record.CredentialId = readKindAndCredential(&d.reader)
	d.readRequest(record, mask)
	d.readFootprint(record, mask)
	if mask&hasResult != 0 {
		record.Result = d.readResult(mask)
	}
	if mask&hasError != 0 {
		record.Error = new(meridianv1.Error)
		d.readMessage(record.Error)
	}
	record.Effects = d.effectPointers.allocate(d.reader.Count())
	effects := d.effects.allocate(len(record.Effects))
	for index := range effects {
		record.Effects[index] = &effects[index]
		d.readEffect(&effects[index])
	}
	if d.reader.Err() != nil || d.reader.Len() != 0 {
		return nil, fmt.Errorf("the record of transaction %d is malformed: %w", entry.TransactionID, platform.ErrCorrupt)
	}
	return record, nil
}

// GetKind returns the kind of the record without decoding the rest.
func (e Entry) GetKind() string {
	reader := codec.NewReader(e.Body)
	reader.Uint()
	kind, _ := readKindAndCredential(&reader)
	return kind
}

func readKindAndCredential(reader *codec.Reader) (kind string, credentialID uint64) {
	header := reader.Byte()
	switch code := int(header & kindCodeMask); {
	case code == 0:
		kind = string(reader.Bytes())
	case code <= len(commonKinds):
		kind = commonKinds[code-1]
	default:
		reader.Fail()
	}
	var idBytes [8]byte
	copy(idBytes[:], reader.Raw(getCredentialLength(header)))
	return kind, binary.LittleEndian.Uint64(idBytes[:])
}

func (d *Decoder) readRequest(record *meridianv1.TransactionRecord, mask uint64) {
	if mask&hasActor != 0 {
		record.Actor = d.reader.Uint()
		d.context.actor, d.context.effectAccount = record.Actor, record.Actor
	}
	if mask&hasTimeOrderedRequestID != 0 {
		record.RequestId = d.requestIDs.allocate(requestIDBytes)
		milliseconds := record.Timestamp/nanosecondsPerMillisecond - d.reader.Int()
		binary.BigEndian.PutUint64(record.RequestId, uint64(milliseconds)<<16)
		copy(record.RequestId[requestTimeBytes:], d.reader.Raw(requestIDBytes-requestTimeBytes))
	}
	if mask&hasOpaqueRequestID != 0 {
		record.RequestId = d.reader.Bytes()
	}
	if mask&hasReason != 0 {
		record.Reason = uint32(d.reader.Uint())
	}
	if mask&hasFingerprint != 0 {
		record.Fingerprint = d.reader.Fixed64()
	}
	if mask&hasMetadata != 0 {
		record.Metadata = d.reader.Bytes()
	}
	if mask&hasOperator != 0 {
		record.Operator = string(d.reader.Bytes())
	}
}

func (d *Decoder) readFootprint(record *meridianv1.TransactionRecord, mask uint64) {
	if mask&hasSession != 0 {
		record.Session = &d.sessions.allocate(1)[0]
		record.Session.Location, record.Session.Incarnation = d.readAccount(), d.reader.Uint()
	}
	if mask&hasLeases != 0 {
		record.Leases = d.leasePointers.allocate(d.reader.Count())
		for index := range record.Leases {
			lease := &d.leases.allocate(1)[0]
			lease.Account, lease.Epoch = d.readAccount(), d.reader.Uint()
			record.Leases[index] = lease
		}
	}
	if mask&hasRelatedAccounts != 0 {
		record.RelatedAccounts = d.readAccounts()
	}
	if mask&hasOtherAccounts != 0 {
		record.OtherAccounts = d.readAccounts()
	}
	if mask&hasCommodity != 0 {
		record.Market, record.Commodity = command.BookID(d.reader.Uint()).Split()
	}
}

func (d *Decoder) readResult(mask uint64) *meridianv1.ActionResult {
	result := &d.results.allocate(1)[0]
	result.TransactionId = d.context.transactionID
	if mask&hasResultTransactionID != 0 {
		result.TransactionId = d.reader.Uint()
	}
	if mask&hasCreatedItems != 0 {
		if result.CreatedItemIds = d.readIDs(); len(result.CreatedItemIds) > 0 {
			d.context.itemID = result.CreatedItemIds[0]
		}
	}
	if mask&hasResultEpoch != 0 {
		result.Epoch = d.reader.Uint()
	}
	if mask&hasOrderResult != 0 {
		order := &d.orderResults.allocate(1)[0]
		order.OrderId, order.CancelledOrderCount = d.readOrderID(), uint32(d.reader.Uint())
		for _, value := range listOrderAmounts(order) {
			*value = d.reader.Int()
		}
		result.Order = order
	}
	if mask&hasBurnedAmounts != 0 {
		for range d.reader.Count() {
			result.BurnedAmounts = append(result.BurnedAmounts, d.reader.Int())
		}
	}
	return result
}

func (d *Decoder) readEffect(effect *meridianv1.Effect) {
	header := d.reader.Byte()
	effect.Type = meridianv1.EffectType(header & escapedEffectType)
	mask := impliedFields[effect.Type]
	if effect.Type == escapedEffectType {
		effect.Type = meridianv1.EffectType(d.reader.Uint())
	}
	if header&extraFieldsFlag != 0 {
		mask |= d.reader.Uint()
	}
	if header&sameAccountFlag == 0 {
		d.context.effectAccount = d.readAccount()
	}
	effect.Account, effect.Flag = d.context.effectAccount, mask&fieldFlag != 0
	d.readCommonFields(effect, mask)
	if mask&uncommonFields != 0 {
		d.readUncommonFields(effect, mask)
	}
}

func (d *Decoder) readCommonFields(effect *meridianv1.Effect, mask uint64) {
	if mask&fieldItemID != 0 {
		effect.ItemId = readID(&d.reader, d.context.itemID)
		d.context.itemID = effect.ItemId
	}
	if mask&fieldContainerID != 0 {
		effect.ContainerId = readID(&d.reader, d.context.getContainerBase())
		d.context.containerID = effect.ContainerId
	}
	if mask&fieldAttributes != 0 {
		effect.Attributes = d.reader.Bytes()
	}
	if mask&fieldAmount != 0 {
		effect.Amount = d.reader.Int()
	}
	if mask&fieldCounterparty != 0 {
		effect.Counterparty = d.readAccount()
	}
	if mask&fieldItemType != 0 {
		effect.ItemType = uint32(d.reader.Uint())
	}
	if mask&fieldQuantity != 0 {
		effect.Quantity = d.reader.Int()
	}
	if mask&fieldVersion != 0 {
		effect.Version = d.reader.Uint()
	}
	if mask&fieldCurrency != 0 {
		effect.Currency = uint32(d.reader.Uint())
	}
}

func (d *Decoder) readUncommonFields(effect *meridianv1.Effect, mask uint64) {
	if mask&fieldItemIDs != 0 {
		effect.ItemIds = d.readIDs()
	}
	if mask&fieldExpireTime != 0 {
		effect.ExpireTime = d.reader.Int()
	}
	if mask&fieldRelatedItemID != 0 {
		effect.RelatedItemId = readID(&d.reader, d.context.itemID)
	}
	if mask&fieldCommodity != 0 {
		effect.Market, effect.Commodity = command.BookID(d.reader.Uint()).Split()
	}
	if mask&fieldOrderID != 0 {
		effect.OrderId = d.readOrderID()
	}
	if mask&fieldPrice != 0 {
		effect.Price = d.reader.Int()
	}
	if mask&fieldSide != 0 {
		effect.Side = meridianv1.Side(d.reader.Uint())
	}
	if mask&fieldKey != 0 {
		effect.Key = d.reader.Uint()
	}
	if mask&fieldEpoch != 0 {
		effect.Epoch = d.reader.Uint()
	}
	if mask&fieldItems != 0 && d.reader.Bool() {
		effect.Items = new(meridianv1.ItemColumns)
		d.readMessage(effect.Items)
	}
	if mask&fieldSlots != 0 {
		effect.FirstSlot, effect.LastSlot = uint32(d.reader.Uint()), uint32(d.reader.Uint())
	}
	if mask&fieldLocations != 0 {
		for range d.reader.Count() {
			effect.Locations = append(effect.Locations, &meridianv1.LocationRange{First: d.reader.Uint(), Last: d.reader.Uint()})
		}
	}
	if mask&fieldRemainingQuantity != 0 {
		effect.RemainingQuantity = d.reader.Int()
	}
}

func (d *Decoder) readAccount() uint64 {
	switch code := d.reader.Uint(); code {
	case actorCode:
		return d.context.actor
	case recentAccountCode:
	case largeAccountCode:
		d.context.recentAccount = d.reader.Uint()
	default:
		d.context.recentAccount = code - firstAccountCode
	}
	return d.context.recentAccount
}

func (d *Decoder) readAccounts() []uint64 {
	accounts := d.ids.allocate(d.reader.Count())
	for index := range accounts {
		accounts[index] = d.readAccount()
	}
	return accounts
}

func (d *Decoder) readOrderID() uint64 {
	return moveOriginLast(readID(&d.reader, moveOriginFirst(d.context.transactionID)))
}

func (d *Decoder) readIDs() []uint64 {
	ids := d.ids.allocate(d.reader.Count())
	var previous uint64
	for index := range ids {
		previous = readID(&d.reader, previous)
		ids[index] = previous
	}
	return ids
}

func (d *Decoder) readMessage(message interface{ UnmarshalVT([]byte) error }) {
	if message.UnmarshalVT(d.reader.Bytes()) != nil {
		d.reader.Fail()
	}
}

// readID decodes what appendID wrote.
func readID(reader *codec.Reader, base uint64) uint64 {
	code := reader.Uint()
	if code&1 == 0 {
		return base + uint64(decodeZigzag(code>>1))
	}
	return code>>1<<counterBits | reader.Uint()
}

// maxSlabLength bounds the doubling of a slab.
const maxSlabLength = 512

// slab hands out zeroed parts of larger allocations.
type slab[T any] struct {
	elements  []T
	usedCount int
	// totalCount is the number of elements allocated since the last reset.
	totalCount int
}

func (s *slab[T]) allocate(count int) []T {
	if s.usedCount+count > len(s.elements) {
		s.elements, s.usedCount = make([]T, max(count, min(2*len(s.elements), maxSlabLength))), 0
	}
	s.usedCount += count
	s.totalCount += count
	return s.elements[s.usedCount-count : s.usedCount : s.usedCount]
}

// maxReusedLength bounds the elements that a slab keeps for reuse.
const maxReusedLength = 1 << 15

func (s *slab[T]) reset() {
	clear(s.elements[:s.usedCount])
	if len(s.elements) < min(s.totalCount, maxReusedLength) {
		s.elements = make([]T, min(2*s.totalCount, maxReusedLength))
	}
	s.usedCount, s.totalCount = 0, 0
}
