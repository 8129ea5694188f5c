package history

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// AppendBody appends the encoding of all fields of record but its timestamp and transaction ID.
func AppendBody(buffer []byte, record *meridianv1.TransactionRecord) []byte {
	context := recordContext{transactionID: record.TransactionId, actor: record.Actor, effectAccount: record.Actor}
	mask := getRecordMask(record)
	buffer = appendKindAndCredential(codec.AppendUint(buffer, mask), record.Kind, record.CredentialId)
	buffer = appendRequest(buffer, record, mask)
	buffer = context.appendFootprint(buffer, record, mask)
	if mask&hasResult != 0 {
		buffer = context.appendResult(buffer, record.Result, mask)
	}
	if mask&hasError != 0 {
		buffer = appendMessage(buffer, record.Error)
	}
	buffer = codec.AppendUint(buffer, uint64(len(record.Effects)))
	for _, effect := range record.Effects {
		buffer = context.appendEffect(buffer, effect)
	}
	return buffer
}

// selectBit returns bit if condition holds, and else 0.
func selectBit(condition bool, bit uint64) uint64 {
	if condition {
		return bit
	}
	return 0
}

func getRecordMask(record *meridianv1.TransactionRecord) uint64 {
	_, isTimeOrdered := GetRequestTime(record.RequestId)
	mask := selectBit(record.Actor != 0, hasActor) |
		selectBit(isTimeOrdered, hasTimeOrderedRequestID) |
		selectBit(!isTimeOrdered && len(record.RequestId) > 0, hasOpaqueRequestID) |
		selectBit(record.Reason != 0, hasReason) |
		selectBit(record.Session != nil, hasSession) |
		selectBit(record.Fingerprint != 0, hasFingerprint) |
		selectBit(len(record.Leases) > 0, hasLeases) |
		selectBit(len(record.OtherAccounts) > 0, hasOtherAccounts) |
		selectBit(record.Market|record.Commodity != 0, hasCommodity) |
		selectBit(len(record.Metadata) > 0, hasMetadata) |
		selectBit(len(record.RelatedAccounts) > 0, hasRelatedAccounts) |
		selectBit(record.Operator != "", hasOperator) |
		selectBit(record.Error != nil, hasError)
	if result := record.Result; result != nil {
		mask |= hasResult |
			selectBit(result.TransactionId != record.TransactionId, hasResultTransactionID) |
			selectBit(len(result.CreatedItemIds) > 0, hasCreatedItems) |
			selectBit(len(result.BurnedAmounts) > 0, hasBurnedAmounts) |
			selectBit(result.Epoch != 0, hasResultEpoch) |
			selectBit(result.Order != nil, hasOrderResult)
	}
	return mask
}

func appendKindAndCredential(buffer []byte, kind string, credentialID uint64) []byte {
	code := byte(slices.Index(commonKinds[:], kind) + 1)
	flags := byte(selectBit(credentialID != 0, credentialFlag) | selectBit(credentialID>>(8*credentialBytes) != 0, wideCredentialFlag))
	if buffer = append(buffer, code|flags); code == 0 {
		buffer = codec.AppendString(buffer, kind)
	}
	return codec.AppendFixed64(buffer, credentialID)[:len(buffer)+getCredentialLength(flags)]
}

// getCredentialLength returns the number of bytes of the credential ID, given the byte of the kind.
func getCredentialLength(flags byte) int {
	return int(selectBit(flags&credentialFlag != 0, credentialBytes) + selectBit(flags&wideCredentialFlag != 0, 1))
}

func appendRequest(buffer []byte, record *meridianv1.TransactionRecord, mask uint64) []byte {
	if mask&hasActor != 0 {
		buffer = codec.AppendUint(buffer, record.Actor)
	}
	if mask&hasTimeOrderedRequestID != 0 {
		milliseconds, _ := GetRequestTime(record.RequestId)
		buffer = codec.AppendInt(buffer, record.Timestamp/nanosecondsPerMillisecond-milliseconds)
		buffer = append(buffer, record.RequestId[requestTimeBytes:]...)
	}
	if mask&hasOpaqueRequestID != 0 {
		buffer = codec.AppendBytes(buffer, record.RequestId)
	}
	if mask&hasReason != 0 {
		buffer = codec.AppendUint(buffer, uint64(record.Reason))
	}
	if mask&hasFingerprint != 0 {
		buffer = codec.AppendFixed64(buffer, record.Fingerprint)
	}
	if mask&hasMetadata != 0 {
		buffer = codec.AppendBytes(buffer, record.Metadata)
	}
	if mask&hasOperator != 0 {
		buffer = codec.AppendString(buffer, record.Operator)
	}
	return buffer
}

func (c *recordContext) appendFootprint(buffer []byte, record *meridianv1.TransactionRecord, mask uint64) []byte {
	if mask&hasSession != 0 {
		buffer = codec.AppendUint(c.appendAccount(buffer, record.Session.Location), record.Session.Incarnation)
	}
	if mask&hasLeases != 0 {
		buffer = codec.AppendUint(buffer, uint64(len(record.Leases)))
		for _, lease := range record.Leases {
			buffer = codec.AppendUint(c.appendAccount(buffer, lease.Account), lease.Epoch)
		}
	}
	if mask&hasRelatedAccounts != 0 {
		buffer = c.appendAccounts(buffer, record.RelatedAccounts)
	}
	if mask&hasOtherAccounts != 0 {
		buffer = c.appendAccounts(buffer, record.OtherAccounts)
	}
	if mask&hasCommodity != 0 {
		buffer = codec.AppendUint(buffer, uint64(command.MakeBookID(record.Market, record.Commodity)))
	}
	return buffer
}

func (c *recordContext) appendResult(buffer []byte, result *meridianv1.ActionResult, mask uint64) []byte {
	if mask&hasResultTransactionID != 0 {
		buffer = codec.AppendUint(buffer, result.TransactionId)
	}
	if mask&hasCreatedItems != 0 {
		buffer = appendIDs(buffer, result.CreatedItemIds)
		c.itemID = result.CreatedItemIds[0]
	}
	if mask&hasResultEpoch != 0 {
		buffer = codec.AppendUint(buffer, result.Epoch)
	}
	if order := result.Order; order != nil {
		buffer = codec.AppendUint(c.appendOrderID(buffer, order.OrderId), uint64(order.CancelledOrderCount))
		for _, value := range listOrderAmounts(order) {
			buffer = codec.AppendInt(buffer, *value)
		}
	}
	if mask&hasBurnedAmounts != 0 {
		buffer = codec.AppendUint(buffer, uint64(len(result.BurnedAmounts)))
		for _, amount := range result.BurnedAmounts {
			buffer = codec.AppendInt(buffer, amount)
		}
	}
	return buffer
}

// listOrderAmounts returns the signed fields of order in their stored order.
func listOrderAmounts(order *meridianv1.OrderResult) [7]*int64 {
	return [...]*int64{&order.FilledQuantity, &order.FilledValue, &order.Fee, &order.RestingQuantity,
		&order.MoneyChange, &order.QuantityTaken, &order.QuantityDelivered}
}

func getEffectMask(effect *meridianv1.Effect) uint64 {
	mask := selectBit(effect.ItemId != 0, fieldItemID) |
		selectBit(effect.ContainerId != 0, fieldContainerID) |
		selectBit(len(effect.Attributes) > 0, fieldAttributes) |
		selectBit(effect.Amount != 0, fieldAmount) |
		selectBit(effect.Counterparty != 0, fieldCounterparty) |
		selectBit(effect.ItemType != 0, fieldItemType) |
		selectBit(effect.Quantity != 0, fieldQuantity) |
		selectBit(effect.Version != 0, fieldVersion)
	others := uint64(effect.ExpireTime|effect.Price|effect.RemainingQuantity) | effect.RelatedItemId | effect.OrderId | effect.Key | effect.Epoch |
		uint64(effect.Currency|effect.Market|effect.Commodity|effect.FirstSlot|effect.LastSlot|uint32(effect.Side)) | uint64(len(effect.ItemIds)|len(effect.Locations))
	if others == 0 && !effect.Flag && effect.Items == nil {
		return mask
	}
	return mask | selectBit(effect.Flag, fieldFlag) |
		selectBit(len(effect.ItemIds) > 0, fieldItemIDs) |
		selectBit(effect.ExpireTime != 0, fieldExpireTime) |
		selectBit(effect.RelatedItemId != 0, fieldRelatedItemID) |
		selectBit(effect.Currency != 0, fieldCurrency) |
		selectBit(effect.Market|effect.Commodity != 0, fieldCommodity) |
		selectBit(effect.OrderId != 0, fieldOrderID) |
		selectBit(effect.Price != 0, fieldPrice) |
		selectBit(effect.Side != 0, fieldSide) |
		selectBit(effect.Key != 0, fieldKey) |
		selectBit(effect.Epoch != 0, fieldEpoch) |
		selectBit(effect.Items != nil, fieldItems) |
		selectBit(len(effect.Locations) > 0, fieldLocations) |
		selectBit(effect.RemainingQuantity != 0, fieldRemainingQuantity) |
		selectBit(effect.FirstSlot|effect.LastSlot != 0, fieldSlots)
}

func (c *recordContext) appendEffect(buffer []byte, effect *meridianv1.Effect) []byte {
	storedType := uint64(min(uint32(effect.Type), escapedEffectType))
	extra := getEffectMask(effect) &^ impliedFields[storedType]
	isSameAccount := effect.Account == c.effectAccount
	buffer = append(buffer, byte(storedType|selectBit(isSameAccount, sameAccountFlag)|selectBit(extra != 0, extraFieldsFlag)))
	if storedType == escapedEffectType {
		buffer = codec.AppendUint(buffer, uint64(uint32(effect.Type)))
	}
	if extra != 0 {
		buffer = codec.AppendUint(buffer, extra)
	}
	if !isSameAccount {
		buffer, c.effectAccount = c.appendAccount(buffer, effect.Account), effect.Account
	}
	mask := extra | impliedFields[storedType]
	buffer = c.appendCommonFields(buffer, effect, mask)
	if mask&uncommonFields != 0 {
		buffer = c.appendUncommonFields(buffer, effect, mask)
	}
	return buffer
}

// uncommonFields are those that most item and money effects lack.
const uncommonFields = fieldItemIDs | fieldExpireTime | fieldRelatedItemID | fieldCommodity | fieldOrderID |
	fieldPrice | fieldSide | fieldKey | fieldEpoch | fieldItems | fieldSlots | fieldLocations | fieldRemainingQuantity

func (c *recordContext) appendCommonFields(buffer []byte, effect *meridianv1.Effect, mask uint64) []byte {
	if mask&fieldItemID != 0 {
		buffer, c.itemID = appendID(buffer, effect.ItemId, c.itemID), effect.ItemId
	}
	if mask&fieldContainerID != 0 {
		buffer, c.containerID = appendID(buffer, effect.ContainerId, c.getContainerBase()), effect.ContainerId
	}
	if mask&fieldAttributes != 0 {
		buffer = codec.AppendBytes(buffer, effect.Attributes)
	}
	if mask&fieldAmount != 0 {
		buffer = codec.AppendInt(buffer, effect.Amount)
	}
	if mask&fieldCounterparty != 0 {
		buffer = c.appendAccount(buffer, effect.Counterparty)
	}
	if mask&fieldItemType != 0 {
		buffer = codec.AppendUint(buffer, uint64(effect.ItemType))
	}
	if mask&fieldQuantity != 0 {
		buffer = codec.AppendInt(buffer, effect.Quantity)
	}
	if mask&fieldVersion != 0 {
		buffer = codec.AppendUint(buffer, effect.Version)
	}
	if mask&fieldCurrency != 0 {
		buffer = codec.AppendUint(buffer, uint64(effect.Currency))
	}
	return buffer
}

func (c *recordContext) appendUncommonFields(buffer []byte, effect *meridianv1.Effect, mask uint64) []byte {
	if mask&fieldItemIDs != 0 {
		buffer = appendIDs(buffer, effect.ItemIds)
	}
	if mask&fieldExpireTime != 0 {
		buffer = codec.AppendInt(buffer, effect.ExpireTime)
	}
	if mask&fieldRelatedItemID != 0 {
		buffer = appendID(buffer, effect.RelatedItemId, c.itemID)
	}
	if mask&fieldCommodity != 0 {
		buffer = codec.AppendUint(buffer, uint64(command.MakeBookID(effect.Market, effect.Commodity)))
	}
	if mask&fieldOrderID != 0 {
		buffer = c.appendOrderID(buffer, effect.OrderId)
	}
	if mask&fieldPrice != 0 {
		buffer = codec.AppendInt(buffer, effect.Price)
	}
	if mask&fieldSide != 0 {
		buffer = codec.AppendUint(buffer, uint64(uint32(effect.Side)))
	}
	if mask&fieldKey != 0 {
		buffer = codec.AppendUint(buffer, effect.Key)
	}
	if mask&fieldEpoch != 0 {
		buffer = codec.AppendUint(buffer, effect.Epoch)
	}
	if mask&fieldItems != 0 {
		if buffer = codec.AppendBool(buffer, effect.Items != nil); effect.Items != nil {
			buffer = appendMessage(buffer, effect.Items)
		}
	}
	if mask&fieldSlots != 0 {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(effect.FirstSlot)), uint64(effect.LastSlot))
	}
	if mask&fieldLocations != 0 {
		buffer = codec.AppendUint(buffer, uint64(len(effect.Locations)))
		for _, locations := range effect.Locations {
			buffer = codec.AppendUint(codec.AppendUint(buffer, locations.First), locations.Last)
		}
	}
	if mask&fieldRemainingQuantity != 0 {
		buffer = codec.AppendInt(buffer, effect.RemainingQuantity)
	}
	return buffer
}

func (c *recordContext) appendAccount(buffer []byte, account uint64) []byte {
	switch account {
	case c.actor:
		return append(buffer, actorCode)
	case c.recentAccount:
		return append(buffer, recentAccountCode)
	}
	c.recentAccount = account
	if code := account + firstAccountCode; code > account {
		return codec.AppendUint(buffer, code)
	}
	return codec.AppendUint(append(buffer, largeAccountCode), account)
}

func (c *recordContext) appendAccounts(buffer []byte, accounts []uint64) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(accounts)))
	for _, account := range accounts {
		buffer = c.appendAccount(buffer, account)
	}
	return buffer
}

// appendID appends id as a difference from base if both have the same origin, and else as its origin
// and its counter. The lowest bit tells the two forms apart.
func appendID(buffer []byte, id, base uint64) []byte {
	if id>>counterBits == base>>counterBits {
		return codec.AppendUint(buffer, encodeZigzag(int64(id-base))<<1)
	}
	return codec.AppendUint(codec.AppendUint(buffer, id>>counterBits<<1|1), id&counterMask)
}

func (c *recordContext) appendOrderID(buffer []byte, orderID uint64) []byte {
	return appendID(buffer, moveOriginFirst(orderID), moveOriginFirst(c.transactionID))
}

func appendIDs(buffer []byte, ids []uint64) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(ids)))
	var previous uint64
	for _, id := range ids {
		buffer, previous = appendID(buffer, id, previous), id
	}
	return buffer
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// appendMessage appends the length and the protobuf encoding of message.
func appendMessage(buffer []byte, message marshaler) []byte {
	size := message.SizeVT()
	buffer = slices.Grow(codec.AppendUint(buffer, uint64(size)), size)
	start := len(buffer)
	buffer = buffer[:start+size]
	// Only a message with a nested message of another library can fail to marshal.
	_, _ = message.MarshalToSizedBufferVT(buffer[start:])
	return buffer
}
