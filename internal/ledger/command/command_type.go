package command

// Type is the kind of a command. The values are stored in the log.
type Type uint8

// The command types. Each has an entry in typeDescriptors.
const (
	// TypeTransaction uses Kind, Reason, Metadata, Operations, TimeWindow, IDs (the related accounts) and, from EntryVersion9 on,
	// Flag (see GetContractStep), and Payload and Number in a recheck of package shard. Its coordinator sets those three.
	TypeTransaction Type = 1
	// TypeCheckout uses IDs (items), Flag (all items) and Number (the epoch to replace).
	TypeCheckout Type = 2
	// TypeExtendLease uses IDs (items).
	TypeExtendLease Type = 3
	// TypeReturn uses IDs (items) and Flag (release).
	TypeReturn Type = 4
	// TypePlaceOrder uses Order, OrderOptions, Metadata and Flag (immediate or cancel).
	TypePlaceOrder Type = 5
	// TypeCancelOrders uses Order.BookID, IDs (orders) and Flag (all).
	TypeCancelOrders Type = 6
	// TypeAmendOrder uses Order and OrderOptions.
	TypeAmendOrder Type = 7
	// TypeImport uses Operations (OperationMintMoney), Metadata and Payload (an encoded meridianv1.ItemColumns).
	TypeImport Type = 8
	// TypeFreezeAccount uses Flag (frozen) and Metadata (the note).
	TypeFreezeAccount Type = 9
	// TypeHaltBook uses Order.BookID, Flag (halted) and Metadata (the note).
	TypeHaltBook Type = 10
	// TypeSetBookFees uses Order.BookID, Flag (not the default), Payload (an encoded meridianv1.BookFees), Metadata (the note) and,
	// from EntryVersion4 on, Number (the recipient, which has a leg, or 0).
	TypeSetBookFees Type = 20
	// TypePublishCatalog uses Number (the version), Payload (an encoded, sorted meridianv1.Catalog) and Metadata (the note).
	TypePublishCatalog Type = 30

	// TypeSettlement is made by a book's shard. It uses Operations (OperationSettle, OperationCloseOrder) and,
	// from EntryVersion4 on, Number (the shard's clock when it was built).
	TypeSettlement Type = 11
	// TypeRead uses Operations (OperationRead*) and, if Order.Commodity is set, BookQuery. Its Actor is
	// the first account, or 0 if it reads only a book.
	TypeRead Type = 12
	// TypeResolve uses Actor, RequestID, IsWithSession and IsWithoutSession, and Number, Payload and Flag as SetResolver sets them.
	TypeResolve Type = 13
	// TypeOpenSession uses Actor (the location), RequestID, Number (the timeout in milliseconds) and Flag (accept a partial fence).
	TypeOpenSession Type = 14
	// TypeRenewSession uses Actor (the location) and Session.
	TypeRenewSession Type = 15
	// TypeCloseSession uses Actor (the location) and Session.
	TypeCloseSession Type = 16
	// TypeQuery runs Payload through package query, off the commit path, once Barrier is met.
	TypeQuery Type = 17
	// TypeSetQuotaShare is made by a gateway. It uses Actor (the credential's ID) and Payload (a quotashare.Request).
	TypeSetQuotaShare Type = 21
	// TypeMoveReservation starts a call of package movequeue. No Command has it, and it is never logged.
	TypeMoveReservation Type = 22
)

// typeTraits is a set of properties of a command type.
type typeTraits uint8

const (
	// traitAction marks a command with an Actor, a RequestID and a stored result.
	traitAction typeTraits = 1 << iota
	// traitReadOnly marks a command that changes no account, book or session.
	traitReadOnly
)

type typeDescriptor struct {
	traits typeTraits
	// operations is the one scope that each of the command's operations must have, or 0 if it has none.
	operations operationScopes
	// name is empty for an unknown type.
	name string
	// recordKind is the kind of the command's history record, unless the command carries its own.
	recordKind string
}

var typeDescriptors = [256]typeDescriptor{
	TypeTransaction:   {name: "transaction", traits: traitAction, operations: inTransaction},
	TypeCheckout:      {name: "checkout", traits: traitAction, recordKind: ".checkout"},
	TypeExtendLease:   {name: "extend_lease", traits: traitAction, recordKind: ".extend_lease"},
	TypeReturn:        {name: "return", traits: traitAction, recordKind: ".return"},
	TypePlaceOrder:    {name: "place_order", traits: traitAction, recordKind: ".place_order"},
	TypeCancelOrders:  {name: "cancel_orders", traits: traitAction, recordKind: ".cancel_orders"},
	TypeAmendOrder:    {name: "amend_order", traits: traitAction, recordKind: ".amend_order"},
	TypeImport:        {name: "import_account", traits: traitAction, recordKind: ".import", operations: inImport},
	TypeFreezeAccount: {name: "freeze_account", traits: traitAction, recordKind: ".freeze"},
	TypeHaltBook:      {name: "halt_book", traits: traitAction, recordKind: ".halt"},
	TypeSetBookFees:   {name: "set_book_fees", traits: traitAction, recordKind: ".set_book_fees"},
	TypeSettlement:    {name: "settlement", recordKind: ".settlement", operations: inSettlement},
	TypeRead:          {name: "read", traits: traitReadOnly, operations: inRead},
	TypeResolve:       {name: "resolve", traits: traitReadOnly},
	TypeOpenSession:   {name: "open_session", recordKind: ".open_session"},
	TypeRenewSession:  {name: "renew_session"},
	TypeCloseSession:  {name: "close_session", recordKind: ".close_session"},
	TypeQuery:         {name: "query", traits: traitReadOnly},
	TypeSetQuotaShare: {name: "set_quota_share"},

	TypePublishCatalog: {name: "publish_catalog", traits: traitAction, recordKind: ".publish_catalog"},
}

// IsKnown reports whether this version defines t.
func (t Type) IsKnown() bool { return typeDescriptors[t].name != "" }

// IsAction reports whether a command of this type has a request ID and a stored result.
func (t Type) IsAction() bool { return typeDescriptors[t].traits&traitAction != 0 }

// IsReadOnly reports whether a command of this type changes no account, book or session.
func (t Type) IsReadOnly() bool { return typeDescriptors[t].traits&traitReadOnly != 0 }

// RecordKind returns the kind of the history record of a command that does not carry its own.
func (t Type) RecordKind() string { return typeDescriptors[t].recordKind }

// Barrier is what the leader of a shard waits for before it runs a TypeQuery command. Every barrier
// includes a confirmation of leadership.
type Barrier uint8

// The barriers. The values are stored in the log, and each has an entry in knownBarriers.
const (
	// BarrierNone waits for nothing more.
	BarrierNone Barrier = 0
	// BarrierAccount waits for an instant at which no undecided transaction holds the account Actor.
	BarrierAccount Barrier = 1
	// BarrierAdvance advances the shard's clock to the leader's wall time and to the timestamp Number.
	BarrierAdvance Barrier = 2
	// BarrierClosed is BarrierAdvance, and then waits until the closed timestamp reaches that clock value.
	BarrierClosed Barrier = 3
	// BarrierCheckpoint takes a checkpoint, and gives the query a snapshot of its rows.
	BarrierCheckpoint Barrier = 4
	// BarrierKeptView waits for nothing more. The result is the view of Actor that the read Number withheld from the log.
	BarrierKeptView Barrier = 5
	// BarrierVoted waits for the decision of every transaction for which the shard had voted when the query arrived. Another
	// shard may have acknowledged any of them. It logs nothing, and depends on no wall time.
	BarrierVoted Barrier = 6
	// BarrierRevoked logs the revocation of the credential Number, unless the shard has it. It waits for that entry, and
	// for the decision of that credential's transactions.
	BarrierRevoked Barrier = 8
	// BarrierNotifications waits for the notifications that Payload, a poll of package notification, asks for.
	BarrierNotifications Barrier = 7
	// BarrierArchiveManifest waits for nothing more. It logs Payload, a replica's proposal for the manifest of the archived history.
	BarrierArchiveManifest Barrier = 20
)

var knownBarriers = [256]bool{
	BarrierNone: true, BarrierAccount: true, BarrierAdvance: true, BarrierClosed: true, BarrierCheckpoint: true, BarrierKeptView: true,
	BarrierVoted: true, BarrierRevoked: true, BarrierNotifications: true, BarrierArchiveManifest: true,
}
