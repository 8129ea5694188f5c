package economy

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Builders of commands, with the legs that the compiler would give them.

type operation = command.Operation

const (
	testItemType = 7
	testLocation = 9000
)

func makeMint(account uint64, quantity int64, containerID uint64) operation {
	return operation{Type: command.OperationMintItem, Account: account, Asset: testItemType, Amount: quantity, Container: containerID}
}

// makeBurn burns the whole stack if quantity is 0.
func makeBurn(account, itemID uint64, quantity int64) operation {
	return operation{Type: command.OperationBurnItem, Account: account, Item: itemID, Amount: quantity}
}

func makeMove(account, itemID, target, containerID uint64) operation {
	return operation{Type: command.OperationMoveItem, Account: account, Item: itemID, Target: target, Container: containerID}
}

func makeSplit(account, itemID uint64, quantity int64, target uint64) operation {
	return operation{Type: command.OperationSplitItem, Account: account, Item: itemID, Amount: quantity, Target: target}
}

func makeMintMoney(account uint64, amount int64) operation {
	return operation{Type: command.OperationMintMoney, Account: account, Asset: command.MarketCurrency, Amount: amount}
}

func makePayment(account, target uint64, amount int64) operation {
	return operation{Type: command.OperationPay, Account: account, Target: target, Asset: command.MarketCurrency, Amount: amount}
}

func addLeg(c *command.Command, account uint64, isDeposit bool) *command.Leg {
	index := slices.IndexFunc(c.Legs, func(named command.Leg) bool { return named.Account == account })
	if index < 0 {
		index, c.Legs = len(c.Legs), append(c.Legs, command.Leg{Account: account, Deposit: true})
	}
	c.Legs[index].Deposit = c.Legs[index].Deposit && isDeposit
	return &c.Legs[index]
}

// newTransaction returns a service's transaction whose actor is the account of its first operation.
func newTransaction(operations ...operation) *command.Command {
	c := &command.Command{Type: command.TypeTransaction, Actor: operations[0].Account, Operations: operations}
	for _, added := range operations {
		switch added.Type {
		case command.OperationMintItem, command.OperationMintMoney:
			addLeg(c, added.Account, added.Container == 0)
		case command.OperationMoveItem, command.OperationSplitItem, command.OperationPay:
			addLeg(c, added.Account, false)
			addLeg(c, added.Target, added.Container == 0)
		default:
			addLeg(c, added.Account, false)
		}
	}
	return c
}

func newActorCommand(commandType command.Type, actor uint64) *command.Command {
	return &command.Command{Type: commandType, Actor: actor, Legs: []command.Leg{{Account: actor}}}
}

func newRead(operations ...operation) *command.Command {
	c := newTransaction(operations...)
	c.Type = command.TypeRead
	return c
}

func newInventoryRead(account, afterItemID uint64, itemLimit int64) *command.Command {
	return newRead(operation{Type: command.OperationReadInventory, Account: account, Item: afterItemID, Amount: itemLimit})
}

func newSettlement(operations ...operation) *command.Command {
	c := &command.Command{Type: command.TypeSettlement, Operations: operations}
	for _, added := range operations {
		addLeg(c, added.Account, true)
	}
	return c
}

// newCheckout checks out itemIDs, or all items if there are none.
func newCheckout(actor uint64, session command.Session, replaceEpoch uint64, itemIDs ...uint64) *command.Command {
	c := newActorCommand(command.TypeCheckout, actor)
	c.Session, c.Number, c.IDs, c.Flag = session, replaceEpoch, itemIDs, len(itemIDs) == 0
	return c
}

func newImport(actor uint64, columns *meridianv1.ItemColumns) *command.Command {
	c := newActorCommand(command.TypeImport, actor)
	var err error
	if c.Payload, err = columns.MarshalVT(); err != nil {
		panic(err)
	}
	return c
}

// makeColumns returns itemCount stacks of 10 units. The first containerCount are at the top level and
// contain the others; with a containerCount of 0, all are at the top level.
func makeColumns(itemCount, containerCount int) *meridianv1.ItemColumns {
	columns := &meridianv1.ItemColumns{}
	for index := range itemCount {
		containerIndex := 0
		if containerCount > 0 && index >= containerCount {
			containerIndex = index%containerCount + 1
		}
		columns.Types, columns.Quantities = append(columns.Types, testItemType), append(columns.Quantities, 10)
		columns.ContainerIndexes = append(columns.ContainerIndexes, uint32(containerIndex))
	}
	return columns
}

// nameLease makes c an instance's command that names the lease (account, epoch).
func nameLease(c *command.Command, session command.Session, account, epoch uint64) *command.Command {
	c.Session = session
	addLeg(c, account, false).Epoch = epoch
	return c
}
