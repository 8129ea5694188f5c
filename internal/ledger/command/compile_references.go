package command

// This file compiles the ways in which the operation that was added last names its items.

// countPreconditions returns the number of elements of Command.Operations that precede the request's operations.
func (c *Compiler) countPreconditions() int { return len(c.command.Operations) - 1 - c.scope.index }

// compileCreator returns the 1-based index in Command.Operations of the request's operation number, which
// must create an item in account.
func (c *Compiler) compileCreator(field string, account uint64, number uint32) uint16 {
	if c.failure != nil {
		return 0
	}
	if int64(number) > int64(c.scope.index) {
		c.rejectArgument(field, "is %d, expected the 1-based index of one of the %d earlier operations", number, c.scope.index)
		return 0
	}
	index := c.countPreconditions() + int(number)
	creator := &c.command.Operations[index-1]
	if creator.Account != account || creator.Type != OperationMintItem && (creator.Type != OperationSplitItem || creator.Target != account) {
		c.rejectArgument(field, "is %d, which is not a mint_item in account %d or a split_item inside it", number, account)
	}
	return uint16(index)
}

// compileSubject checks an item that the operation changes, given by itemID or by the operation number that
// creates it. It returns the result of compileCreator, or 0.
func (c *Compiler) compileSubject(idField, operationField string, account, itemID uint64, number uint32) (creator uint16) {
	field, value := idField, itemID
	switch {
	case number == 0:
		c.requireID(idField, itemID)
	case itemID != 0:
		c.rejectArgument(operationField, "is %d, expected 0 with %s %d", number, idField, itemID)
	default:
		field, value, creator = operationField, uint64(number), c.compileCreator(operationField, account, number)
	}
	for _, index := range c.shipments {
		if move := &c.command.Operations[index]; move.Item == itemID && move.ItemOperation == creator && c.failure == nil {
			c.rejectArgument(field, "is %d, whose item operations[%d] has sent to account %d: change an item before sending it",
				value, index-c.countPreconditions(), move.Target)
			c.failure.ItemId = itemID
		}
	}
	return creator
}

// setContainer sets the container, in account, of operation.
func (c *Compiler) setContainer(operation *Operation, account uint64, fields containerFields) {
	switch containerID, number := fields.GetContainerId(), fields.GetContainerOperation(); {
	case containerID != 0 && number != 0:
		c.rejectArgument("container_operation", "is %d, expected 0 with container_id %d", number, containerID)
	case containerID != 0:
		operation.Container = containerID
		c.useAccount("container_id", account)
	case number != 0:
		operation.ContainerOperation = uint32(c.compileCreator("container_operation", account, number))
	}
}
