// Package command defines the validated, flat form in which requests travel inside the cluster and
// are logged. A gateway compiles a public request once; every replica then decodes it without allocating.
package command

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// Operation is one step of a command. Its type says which fields apply.
type Operation struct {
	Type OperationType
	// Asset is an item type, a currency or a commodity.
	Asset uint32
	// ContainerOperation is the 1-based index in Command.Operations of the operation that creates the container.
	ContainerOperation uint32
	// ItemOperation and SourceOperation are such indexes for Item and for the source of a merge, whose IDs are then 0.
	ItemOperation, SourceOperation uint16
	Account                        uint64
	Target                         uint64
	Item                           uint64
	Container                      uint64
	Amount                         int64
	Key                            uint64
	Attributes                     []byte
}

// Leg is one account of a command's footprint.
type Leg struct {
	Account uint64
	// Epoch is the lease that the command names for the account, or 0. In a transaction with a session, a leg
	// that has neither Epoch nor Deposit is a draw.
	Epoch uint64
	// Deposit is true if the command only credits the account or gives it top-level items or containers
	// minted by the command, and names no lease of it. Two deposits never conflict.
	Deposit bool
}

// Order holds the parameters of a command that uses a book.
type Order struct {
	Commodity       uint32
	Market          uint32
	Side            meridianv1.Side
	Price           int64
	Quantity        int64
	Item            uint64
	OrderID         uint64
	ExpireTime      int64
	AdditionalFunds int64
}

// OrderOptions holds the parameters that most orders leave unset.
type OrderOptions struct {
	MaxBrokerFee int64
	// Container receives the goods of a new order, or is 0.
	Container    uint64
	IsFillOrKill bool
}

// BookQuery holds the parameters of a read of the book Order.BookID.
type BookQuery struct {
	Account     uint64
	Depth       uint32
	CandleCount uint32
	MarketLimit uint32
}

// Command is a validated request. Its type says which fields apply. A decoded command's byte slices
// alias the encoding.
type Command struct {
	Type    Type
	Flag    bool
	Barrier Barrier
	// IsWithSession and IsWithoutSession are those of a meridianv1.ResolveRequest.
	IsWithSession, IsWithoutSession bool
	// HasMoveLimit lets a shard refuse a transaction for the size of the items that it moves or burns and, from EntryVersion8 on,
	// any command for its work. No command before EntryVersion4 has it, and Fingerprint omits it.
	HasMoveLimit bool
	// Slot routes the command: the slot of Actor, or of the book if there is no actor, or a query's slot.
	Slot   Slot
	Reason uint32
	// ReservedMoveBytes, unless it is 0, replaces the budget of each shard for a command with HasMoveLimit. No command before
	// EntryVersion5 has it, and Fingerprint omits it.
	ReservedMoveBytes uint32
	Actor             uint64
	RequestID         RequestID
	// Fingerprint is a hash of the body of an action or an OpenSession: it omits Session, the legs' epochs and Operator.
	Fingerprint uint64
	Session     Session
	// CredentialID is that of the caller. It is 0 in the cluster's own commands and before EntryVersion5. Fingerprint omits it.
	CredentialID uint64
	// CommitDeadline, unless it is 0, is the cluster's time from which this attempt of a mint under a quota must not commit. No
	// command before EntryVersion9 has it, and Fingerprint omits it.
	CommitDeadline int64
	Number         uint64
	// Legs lists each account of the footprint once. The actor, if there is one, is first.
	Legs         []Leg
	Operations   []Operation
	IDs          []uint64
	Order        Order
	OrderOptions OrderOptions
	BookQuery    BookQuery
	TimeWindow   TimeWindow
	Kind         []byte
	Metadata     []byte
	// Operator is the name of the credential if it has the operator role. Such a command may change a
	// frozen account.
	Operator []byte
	Payload  []byte
}

// UsesBook reports whether the book Order.BookID decides the command.
func (c *Command) UsesBook() bool { return c.Order.Commodity != 0 }

// ConfiguresBook reports whether the command changes only the settings of a book, and so has no BookOutcome.
func (c *Command) ConfiguresBook() bool { return c.Type == TypeHaltBook || c.Type == TypeSetBookFees }

// MayMatch reports whether the command places or amends an order.
func (c *Command) MayMatch() bool { return c.Type == TypePlaceOrder || c.Type == TypeAmendOrder }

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
