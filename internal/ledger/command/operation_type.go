package command

// OperationType is the kind of an Operation. The values are stored in the log.
type OperationType uint8

// The operation types, with the fields that each uses beside Account. A new one needs an entry in
// operationDescriptors, a case in the Compiler, and a case in the evaluator of package economy. An operation
// that changes an item may have ItemOperation instead of Item.
const (
	// OperationCheckItem uses Item, and Key (version), Amount (quantity) and Target (contents version), each
	// unchecked if 0. Unless Asset is 0, the item must be empty. Preconditions come before all other operations.
	OperationCheckItem OperationType = 1
	// OperationCheckClaim uses Key and Target (the holder).
	OperationCheckClaim OperationType = 2
	// OperationMintItem uses Asset, Amount, Attributes, and Container or ContainerOperation.
	OperationMintItem OperationType = 3
	// OperationBurnItem uses Item and Amount, where 0 means the whole stack.
	OperationBurnItem OperationType = 4
	// OperationMoveItem uses Item, Target (never 0), and Container or ContainerOperation.
	OperationMoveItem OperationType = 5
	// OperationSplitItem uses Item, Amount, Target (never 0), and Container or ContainerOperation.
	OperationSplitItem OperationType = 6
	// OperationMergeItems uses Item (the stack that grows) and Key (the source item) or SourceOperation.
	OperationMergeItems OperationType = 7
	// OperationSetAttributes uses Item and Attributes.
	OperationSetAttributes OperationType = 8
	// OperationMintMoney uses Asset and Amount.
	OperationMintMoney OperationType = 9
	// OperationBurnMoney uses Asset and Amount.
	OperationBurnMoney OperationType = 10
	// OperationPay uses Target, Asset and Amount.
	OperationPay OperationType = 11
	// OperationSetClaim uses Key and Target (the holder, which is not a leg).
	OperationSetClaim OperationType = 12

	// OperationSettle delivers from the book of commodity Asset in market Target: Amount of money and Key units of goods. The account
	// accepts as much of the money as fits its wallet. With Container, Amount is 0 and the leg is not a deposit.
	// Attributes holds encoded OrderReport values, which go into the history of the account.
	OperationSettle OperationType = 13
	// OperationCloseOrder removes the order Key of that book from the account's order index.
	// With Key 0, it subtracts Amount from the counter of the marker that leads to a payable.
	OperationCloseOrder OperationType = 14

	// OperationReadWallets reads the wallets.
	OperationReadWallets OperationType = 15
	// OperationReadInventory reads up to Amount items whose IDs are above Item: only those of the type Asset
	// unless that is 0, and only those directly in Container if Key is not 0. With a Target of 1 it reads the lease version too.
	OperationReadInventory OperationType = 16
	// OperationReadItem reads Item.
	OperationReadItem OperationType = 17
	// OperationReadStatus reads the lease, the frozen flag and the draw locations.
	OperationReadStatus OperationType = 18
	// OperationReadOrders reads up to Amount entries of the order index, after market Container, commodity Asset and order Key.
	// With a Target of 1 it also reads those of the books that pay fees to the account.
	OperationReadOrders OperationType = 19
	// OperationReadClaim reads the claim Key.
	OperationReadClaim OperationType = 20

	// OperationBurnSubtree uses Item, which it destroys with its contents.
	OperationBurnSubtree OperationType = 21
	// OperationBurnMoneyUpTo uses Asset and Amount, the most that it burns.
	OperationBurnMoneyUpTo OperationType = 22
	// OperationSetDrawLocations uses Attributes, which holds DrawLocations.
	OperationSetDrawLocations OperationType = 23
)

// operationScopes is a set of the kinds of command that may hold an operation.
type operationScopes uint8

const (
	inTransaction operationScopes = 1 << iota
	inImport
	inSettlement
	inRead
)

// OperationTraits is a set of properties of an operation type.
type OperationTraits uint8

// The properties of operation types.
const (
	// UsesItems marks an operation that reads or changes items.
	UsesItems OperationTraits = 1 << iota
	// UsesWallet marks an operation that changes the wallet of the currency Asset.
	UsesWallet
	// UsesIndex marks an operation that reads or changes claims or the order index.
	UsesIndex
	// SendsItems marks an operation whose items go to the account Target.
	SendsItems
	// ReadsLease marks a read whose result depends on whether the account's lease is live.
	ReadsLease
	// MintsMoney and MintsItems mark an operation that creates Amount of Asset. A credential's quota and scope limit it.
	MintsMoney
	MintsItems
)

type operationDescriptor struct {
	// scopes is 0 for an unknown type.
	scopes operationScopes
	traits OperationTraits
}

var operationDescriptors = [256]operationDescriptor{
	OperationCheckItem:     {inTransaction, UsesItems},
	OperationCheckClaim:    {inTransaction, UsesIndex},
	OperationMintItem:      {inTransaction, UsesItems | MintsItems},
	OperationBurnItem:      {inTransaction, UsesItems},
	OperationMoveItem:      {inTransaction, UsesItems | SendsItems},
	OperationSplitItem:     {inTransaction, UsesItems | SendsItems},
	OperationMergeItems:    {inTransaction, UsesItems},
	OperationSetAttributes: {inTransaction, UsesItems},
	OperationMintMoney:     {inTransaction | inImport, UsesWallet | MintsMoney},
	OperationBurnMoney:     {inTransaction, UsesWallet},
	OperationPay:           {inTransaction, UsesWallet},
	OperationSetClaim:      {inTransaction, UsesIndex},
	OperationSettle:        {inSettlement, UsesItems | UsesIndex},
	OperationCloseOrder:    {inSettlement, UsesIndex},
	OperationReadWallets:   {inRead, 0},
	OperationReadInventory: {inRead, UsesItems | ReadsLease},
	OperationReadItem:      {inRead, UsesItems | ReadsLease},
	OperationReadStatus:    {inRead, ReadsLease},
	OperationReadOrders:    {inRead, UsesIndex},
	OperationReadClaim:     {inRead, UsesIndex},

	OperationBurnSubtree:      {inTransaction, UsesItems},
	OperationBurnMoneyUpTo:    {inTransaction, UsesWallet},
	OperationSetDrawLocations: {inTransaction, UsesIndex},
}

// Has reports whether operations of this type have one of traits.
func (t OperationType) Has(traits OperationTraits) bool {
	return operationDescriptors[t].traits&traits != 0
}
