package gateway

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

// The cost of a request in flight is its encoded size plus an estimate of the memory that tracks it.
const (
	commandOverheadBytes = 512
	queryOverheadBytes   = 8 << 10
	scanOverheadBytes    = 256 << 10
	// bulkActionBytes is the encoded size from which an action is bulk work.
	bulkActionBytes = 16 << 10
)

// The sizes of the elements of a large response. A record has no useful bound, and few reach recordBytes.
const (
	itemBytes       = command.MaxAttributeBytes + 64
	orderBytes      = command.MaxOrderMetadataBytes + 64
	recordBytes     = 8 << 10
	bestPricesBytes = 72
)

// The keys of commodities, for their orders and for their reads, lie in ranges that few accounts use. The books of a
// commodity share a key, as they share a shard.
const (
	firstOrderKey    = 0xB00C << 48
	firstBookReadKey = 0xB00D << 48
)

// tagField is the number of the tag in Request and in Response.
const tagField = 1

// peekTag returns the tag of an encoded Request or Response, unless a malformed part precedes it.
func peekTag(encoded []byte) (tag uint64) {
	for fields := (wire.Scanner{Remaining: encoded}); fields.Scan(); {
		if fields.Number == tagField {
			tag = fields.Value
		}
	}
	return tag
}

// isQuery reports whether Queries answers request.
func isQuery(request *meridianv1.Request) bool {
	switch request.Body.(type) {
	case *meridianv1.Request_ListOrders, *meridianv1.Request_GetItem, *meridianv1.Request_ListHistory,
		*meridianv1.Request_GetTransaction, *meridianv1.Request_GetProvenance, *meridianv1.Request_GetCatalog:
		return true
	}
	return false
}

// describeRequest returns what admission needs to know of request, which has not been validated.
func describeRequest(request *meridianv1.Request, encodedBytes int, isDeferred bool) admission.Request {
	description := admission.Request{Tag: request.Tag, Class: routing.ClassInteractive, Timeout: getTimeout(request.TimeoutMs), IsDeferred: isDeferred}
	overheadBytes := queryOverheadBytes
	switch body := request.Body.(type) {
	case *meridianv1.Request_Action:
		overheadBytes = commandOverheadBytes
		describeAction(&description, body.Action, encodedBytes)
	case *meridianv1.Request_Read:
		overheadBytes = commandOverheadBytes
		describeRead(&description, body.Read)
	case *meridianv1.Request_OpenSession, *meridianv1.Request_RenewSession, *meridianv1.Request_CloseSession, *meridianv1.Request_Subscribe:
		description.Class, overheadBytes = routing.ClassSession, commandOverheadBytes
	case *meridianv1.Request_ListOrders:
		description.Key = body.ListOrders.GetAccount()
		setMaxResponse(&description, admission.ResponseOrders, command.MaxOrderPageSize*orderBytes)
	case *meridianv1.Request_ListHistory:
		const defaultRecordCount = 50
		description.Key = body.ListHistory.GetAccount()
		setMaxResponse(&description, admission.ResponseRecords, int(min(max(body.ListHistory.GetLimit(), defaultRecordCount), command.MaxHistoryPageSize))*recordBytes)
	case *meridianv1.Request_GetProvenance:
		description.Class, overheadBytes = routing.ClassBulk, scanOverheadBytes
	case *meridianv1.Request_GetCatalog:
		description.Key = command.ReservedAccount
		setMaxResponse(&description, admission.ResponseRecords, command.MaxCatalogBytes)
	case *meridianv1.Request_GetItem, *meridianv1.Request_GetTransaction:
	default:
		overheadBytes = commandOverheadBytes
	}
	description.CostBytes = int32(encodedBytes + overheadBytes)
	return description
}

// describeAction gives a cancellation the key of its actor, so that it does not wait behind the orders of its book.
func describeAction(description *admission.Request, action *meridianv1.Action, encodedBytes int) {
	description.IsAction, description.Key = true, action.GetActor()
	if encodedBytes >= bulkActionBytes {
		description.Class = routing.ClassBulk
	}
	switch body := action.GetBody().(type) {
	case *meridianv1.Action_Checkout:
		description.Class = routing.ClassCheckout
	case *meridianv1.Action_ImportAccount:
		description.Class = routing.ClassBulk
	case *meridianv1.Action_PlaceOrder:
		description.Key = firstOrderKey + uint64(body.PlaceOrder.GetCommodity())
	case *meridianv1.Action_AmendOrder:
		description.Key = firstOrderKey + uint64(body.AmendOrder.GetCommodity())
	}
}

func describeRead(description *admission.Request, read *meridianv1.Read) {
	itemCount, hasOrders := 0, false
	if book := read.GetBook(); book != nil {
		description.Key, hasOrders = firstBookReadKey+uint64(book.Commodity), book.Account != 0 && len(book.OrderIds) == 0
		setMaxResponse(description, admission.ResponsePrices, int(min(book.MarketLimit, command.MaxMarketPageSize))*bestPricesBytes)
	}
	for index, query := range read.GetAccounts() {
		if index == 0 {
			description.Key = query.GetAccount()
		}
		itemCount += int(min(query.GetItemLimit(), command.MaxInventoryPageSize)) + len(query.GetItemIds())
		hasOrders = hasOrders || query.GetOrders()
	}
	setMaxResponse(description, admission.ResponseItems, min(itemCount, command.MaxTransactionItemCount)*itemBytes)
	if hasOrders {
		setMaxResponse(description, admission.ResponseOrders, command.MaxOrderPageSize*orderBytes)
	}
}

// setMaxResponse keeps the largest part of a response, unless that is small.
func setMaxResponse(description *admission.Request, kind admission.ResponseKind, sizeBytes int) {
	if sizeBytes >= max(admission.SmallOutputBytes, int(description.MaxResponseBytes)) {
		description.ResponseKind, description.MaxResponseBytes = kind, int32(sizeBytes)
	}
}
