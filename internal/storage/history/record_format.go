package history

import (
	"encoding/binary"
	"math/bits"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A record body is a mask of its present fields, followed by those fields. Identifiers are stored
// relative to earlier ones of the same record, so that each record can be decoded alone.
// docs/storage.md describes the format.

// The bits of a record's field mask, in the order of the fields.
const (
	hasActor = 1 << iota
	hasTimeOrderedRequestID
	hasReason
	hasSession
	hasFingerprint
	hasResult
	hasLeases
	hasOtherAccounts
	hasCommodity
	hasCreatedItems
	hasOrderResult
	hasResultEpoch
	hasOpaqueRequestID
	hasMetadata
	hasRelatedAccounts
	hasOperator
	hasError
	hasResultTransactionID
	hasBurnedAmounts
)

// The byte after the mask has the code of the kind, and two flags for the bytes of the credential ID that follow the kind. In the
// mask, they would lengthen most records by another byte.
const (
	kindCodeMask = 63
	// credentialFlag stands for the low credentialBytes, which hold every ID that a cluster assigns, and wideCredentialFlag for the last.
	credentialFlag     = 128
	wideCredentialFlag = 64
	credentialBytes    = 7
)

// The bits of an effect's field mask, in the order of the fields.
const (
	fieldItemID = 1 << iota
	fieldContainerID
	fieldAttributes
	fieldFlag
	fieldItemIDs
	fieldExpireTime
	fieldAmount
	fieldCounterparty
	fieldItemType
	fieldQuantity
	fieldVersion
	fieldRelatedItemID
	fieldCurrency
	fieldCommodity
	fieldOrderID
	fieldPrice
	fieldSide
	fieldKey
	fieldEpoch
	fieldItems
	fieldSlots
	fieldLocations
	fieldRemainingQuantity
)

// An effect starts with one byte: its type and two flags.
const (
	// escapedEffectType means that the type follows as a varint.
	escapedEffectType = 63
	// sameAccountFlag means that the account is that of the previous effect, or at first the actor.
	sameAccountFlag = 64
	// extraFieldsFlag means that a mask of the fields beyond impliedFields follows.
	extraFieldsFlag = 128
)

const (
	moneyFields = fieldCurrency | fieldAmount
	itemFields  = fieldItemID | fieldItemType | fieldVersion
	stackFields = itemFields | fieldQuantity
	orderFields = fieldCommodity | fieldOrderID | fieldSide | fieldPrice | fieldQuantity
	bookFields  = fieldCommodity | fieldAmount | fieldQuantity
)

// impliedFields holds, for each effect type, the fields that are stored without a mask. It is part of
// the stored format: a new effect type may get an entry, but no entry may change.
var impliedFields = [escapedEffectType + 1]uint64{
	1: moneyFields, 2: moneyFields,
	3: moneyFields | fieldCounterparty, 4: moneyFields | fieldCounterparty,
	5: moneyFields | fieldCommodity, 6: moneyFields | fieldCommodity,
	10: stackFields, 11: stackFields, 12: itemFields | fieldContainerID,
	13: stackFields | fieldCounterparty, 14: stackFields | fieldCounterparty,
	15: stackFields | fieldCounterparty | fieldRelatedItemID, 16: stackFields | fieldCounterparty | fieldRelatedItemID,
	17: stackFields | fieldRelatedItemID, 18: itemFields | fieldAttributes,
	19: stackFields | fieldOrderID | fieldCommodity, 20: stackFields | fieldCommodity,
	30: fieldItemID | fieldItems, 31: fieldKey | fieldCounterparty,
	32: fieldEpoch | fieldCounterparty | fieldKey, 33: fieldEpoch, 34: fieldEpoch,
	36: fieldCounterparty | fieldKey | fieldSlots,
	38: orderFields | fieldAmount | fieldRemainingQuantity, 39: orderFields,
	50: orderFields, 51: orderFields | fieldCounterparty | fieldAmount, 52: orderFields, 53: orderFields, 54: orderFields,
	55: bookFields, 56: bookFields, 57: bookFields,
}

// commonKinds are stored as their index plus 1. Any other kind is stored as 0 and its text. The list is
// part of the stored format and may only grow, up to kindCodeMask.
var commonKinds = [...]string{
	"loot", "trade", ".place_order", "craft", "consume", ".settlement", ".cancel_orders", ".checkout", "transfer",
	"kill", "claim", ".return", ".import", ".extend_lease", ".amend_order", ".expiry", ".revocation", "",
}

// The codes of an account: one of two that the record named before, or else the account plus firstAccountCode.
const (
	actorCode         = 0
	recentAccountCode = 1
	// largeAccountCode is followed by the account, whose code would overflow.
	largeAccountCode = 2
	firstAccountCode = 3
)

// An item ID is a 16-bit origin followed by a counter. In a transaction or order ID the origin comes last.
const (
	counterBits = 48
	counterMask = 1<<counterBits - 1
	originBits  = 64 - counterBits
)

const (
	requestIDBytes = len(command.RequestID{})
	// requestTimeBytes is the length of the Unix milliseconds at the start of a UUIDv7.
	requestTimeBytes          = 6
	nanosecondsPerMillisecond = 1_000_000
)

// recordContext holds the values against which the next identifiers of a record are encoded.
type recordContext struct {
	transactionID uint64
	actor         uint64
	// recentAccount is the last account that was stored in full.
	recentAccount uint64
	effectAccount uint64
	itemID        uint64
	containerID   uint64
}

// getContainerBase returns the ID against which the next container is encoded.
func (c *recordContext) getContainerBase() uint64 {
	if c.containerID != 0 {
		return c.containerID
	}
	return c.itemID
}

// GetRequestTime returns the Unix milliseconds of requestID, and whether it is a UUIDv7.
func GetRequestTime(requestID []byte) (milliseconds int64, isTimeOrdered bool) {
	if len(requestID) != requestIDBytes || requestID[requestTimeBytes]>>4 != 7 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(requestID) >> 16), true
}

// moveOriginFirst gives a transaction or order ID the layout of an item ID, and moveOriginLast undoes that.
func moveOriginFirst(id uint64) uint64 { return bits.RotateLeft64(id, -originBits) }

func moveOriginLast(id uint64) uint64 { return bits.RotateLeft64(id, originBits) }

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }

func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }
