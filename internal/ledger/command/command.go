// Package command defines the validated, flat form in which requests travel inside the cluster and
// are logged. A gateway compiles a public request once; every replica then decodes it without allocating.
package command

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// Type is the kind of a command. The values are stored in the log.
type Type uint8

// The command types. Those up to TypeHaltBook are actions, with an Actor and a RequestID.
const (
	// TypeTransaction uses Kind, Reason, Metadata, Operations and IDs (the related accounts).
	TypeTransaction Type = iota + 1
	// TypeCheckout uses IDs (items), Flag (all items) and Number (the epoch to replace).
	TypeCheckout
	// TypeExtendLease uses IDs (items).
	TypeExtendLease
	// TypeReturn uses IDs (items) and Flag (release).
	TypeReturn
	// TypePlaceOrder uses Order and Flag (immediate or cancel).
	TypePlaceOrder
	// TypeCancelOrders uses Order.Commodity, IDs (orders) and Flag (all).
	TypeCancelOrders
	// TypeAmendOrder uses Order.
	TypeAmendOrder
	// TypeImport uses Operations (OperationMintMoney) and Payload (an encoded meridianv1.ItemColumns).
	TypeImport
	// TypeFreezeAccount uses Flag (frozen) and Metadata (the note).
	TypeFreezeAccount
	// TypeHaltBook uses Order.Commodity, Flag (halted) and Metadata (the note).
	TypeHaltBook

	// TypeSettlement is made by a book's shard. It uses Operations (OperationSettle, OperationCloseOrder).
	TypeSettlement
	// TypeRead uses Operations (OperationRead*) and, if Order.Commodity is set, BookQuery. Its Actor is
	// the first account, or 0 if it reads only a book.
	TypeRead
	// TypeResolve uses Actor and RequestID.
	TypeResolve
	// TypeOpenSession uses Actor (the location), RequestID and Number (the timeout in milliseconds).
	TypeOpenSession
	// TypeRenewSession uses Actor (the location) and Session.
	TypeRenewSession
	// TypeCloseSession uses Actor (the location) and Session.
	TypeCloseSession
	// TypeQuery runs Payload through package query, off the commit path, once Barrier is met.
	TypeQuery
)

// IsAction reports whether a command of this type has a request ID and a stored result.
func (t Type) IsAction() bool { return t <= TypeHaltBook }

// OperationType is the kind of an Operation. The values are stored in the log.
type OperationType uint8

// The operation types, with the fields that each uses beside Account.
const (
	// OperationCheckItem uses Item, and Key (version) and Amount (quantity), each unchecked if 0.
	// Preconditions come before all other operations.
	OperationCheckItem OperationType = iota + 1
	// OperationCheckClaim uses Key and Target (the holder).
	OperationCheckClaim
	// OperationMintItem uses Asset, Amount, Attributes, and Container or ContainerOperation.
	OperationMintItem
	// OperationBurnItem uses Item and Amount, where 0 means the whole stack.
	OperationBurnItem
	// OperationMoveItem uses Item, Target (never 0), and Container or ContainerOperation.
	OperationMoveItem
	// OperationSplitItem uses Item, Amount, Target (never 0), and Container or ContainerOperation.
	OperationSplitItem
	// OperationMergeItems uses Item (the stack that grows) and Key (the source item).
	OperationMergeItems
	// OperationSetAttributes uses Item and Attributes.
	OperationSetAttributes
	// OperationMintMoney uses Asset and Amount.
	OperationMintMoney
	// OperationBurnMoney uses Asset and Amount.
	OperationBurnMoney
	// OperationPay uses Target, Asset and Amount.
	OperationPay
	// OperationSetClaim uses Key and Target (the holder, which is not a leg).
	OperationSetClaim

	// OperationSettle delivers from the book Asset: Amount of money and Key units of goods. The account
	// accepts as much of the money as fits its wallet.
	OperationSettle
	// OperationCloseOrder removes the order Key of the book Asset from the account's order index.
	// With Key 0, it subtracts Amount from the counter of the marker that leads to a payable.
	OperationCloseOrder

	// OperationReadWallets reads the wallets.
	OperationReadWallets
	// OperationReadInventory reads up to Amount items whose IDs are above Item.
	OperationReadInventory
	// OperationReadItem reads Item.
	OperationReadItem
	// OperationReadStatus reads the lease and the frozen flag.
	OperationReadStatus
	// OperationReadOrders reads up to Amount entries of the order index, after commodity Asset and order Key.
	OperationReadOrders
	// OperationReadClaim reads the claim Key.
	OperationReadClaim
)

// Operation is one step of a command. Its type says which fields apply.
type Operation struct {
	Type OperationType
	// Asset is an item type, a currency or a commodity.
	Asset uint32
	// ContainerOperation is the 1-based index in Command.Operations of the mint that creates the container.
	ContainerOperation uint32
	Account            uint64
	Target             uint64
	Item               uint64
	Container          uint64
	Amount             int64
	Key                uint64
	Attributes         []byte
}

// Leg is one account of a command's footprint.
type Leg struct {
	Account uint64
	// Epoch is the lease that the command names for the account, or 0.
	Epoch uint64
	// Deposit is true if the command only credits the account or gives it top-level items or containers
	// minted by the command, and names no lease of it. Two deposits never conflict.
	Deposit bool
}

// Order holds the parameters of a command that uses a book.
type Order struct {
	Commodity       uint32
	Side            meridianv1.Side
	Price           int64
	Quantity        int64
	Item            uint64
	OrderID         uint64
	ExpireTime      int64
	AdditionalFunds int64
}

// BookQuery holds the parameters of a read of the book Order.Commodity.
type BookQuery struct {
	Account     uint64
	Depth       uint32
	CandleCount uint32
}

// Barrier is what the leader of a shard waits for before it runs a TypeQuery command. Every barrier
// includes a confirmation of leadership.
type Barrier uint8

// The barriers.
const (
	// BarrierNone waits for nothing more.
	BarrierNone Barrier = iota
	// BarrierAccount waits for an instant at which no undecided transaction holds the account Actor.
	BarrierAccount
	// BarrierAdvance advances the shard's clock to the leader's wall time and to the timestamp Number.
	BarrierAdvance
	// BarrierClosed is BarrierAdvance, and then waits until the closed timestamp reaches that clock value.
	BarrierClosed
	// BarrierCheckpoint takes a checkpoint, and gives the query a snapshot of its rows.
	BarrierCheckpoint
)

// Command is a validated request. Its type says which fields apply. A decoded command's byte slices
// alias the encoding.
type Command struct {
	Type    Type
	Flag    bool
	Barrier Barrier
	// Slot routes the command: the slot of Actor, or of the book if there is no actor, or a query's slot.
	Slot      Slot
	Reason    uint32
	Actor     uint64
	RequestID RequestID
	// Fingerprint is a hash of the action's body: it omits Session, the legs' epochs and Operator.
	Fingerprint uint64
	Session     Session
	Number      uint64
	// Legs lists each account of the footprint once. The actor, if there is one, is first.
	Legs       []Leg
	Operations []Operation
	IDs        []uint64
	Order      Order
	BookQuery  BookQuery
	Kind       []byte
	Metadata   []byte
	// Operator is the name of the credential if it has the operator role. Such a command may change a
	// frozen account.
	Operator []byte
	Payload  []byte
}

// UsesBook reports whether the book Order.Commodity decides the command.
func (c *Command) UsesBook() bool { return c.Order.Commodity != 0 }

// BookOutcome is what a book's decision of a committed action means for the actor's account.
type BookOutcome struct {
	OrderID        uint64
	FilledQuantity int64
	FilledValue    int64
	Fee            int64
	// RestingQuantity is the order's remainder in the book. A placed order with a remainder enters the
	// account's order index.
	RestingQuantity int64
	// MoneyChange is the net change of the wallet: at least minus the reserved funds, and at most the
	// credit limit that the account's shard gave.
	MoneyChange int64
	// QuantityTaken leaves the stack Order.Item.
	QuantityTaken int64
	// QuantityDelivered arrives as one new stack.
	QuantityDelivered int64
	// ClosedOrderIDs leave the account's order index.
	ClosedOrderIDs []uint64
	// HasPayable is true if the action left the actor a payable in the book.
	HasPayable bool
}
