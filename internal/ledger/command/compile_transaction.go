package command

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

func (c *Compiler) compileTransaction(transaction *meridianv1.Transaction) {
	c.enterMessage("action.transaction")
	preconditions, operations := transaction.GetPreconditions(), transaction.GetOperations()
	c.setKind(transaction.GetKind())
	c.requireAtMost("metadata", len(transaction.GetMetadata()), MaxMetadataBytes, "bytes")
	c.requireAtMost("preconditions", len(preconditions), MaxPreconditionCount, "elements")
	c.requireAtMost("operations", len(operations), MaxOperationCount, "elements")
	c.requireDistinctIDs("related_accounts", transaction.GetRelatedAccounts(), MaxRelatedAccountCount)
	if c.sharedAccounts = transaction.GetSharedAccounts(); len(c.sharedAccounts) > 0 {
		c.requireDistinctIDs("shared_accounts", c.sharedAccounts, MaxAccountCount)
	}
	if len(operations)+len(preconditions) == 0 {
		c.rejectArgument("operations", "is empty, expected at least one operation or precondition")
	}
	if c.failure != nil {
		return
	}
	c.command.Reason, c.command.Metadata = transaction.GetReason(), transaction.GetMetadata()
	c.command.IDs = append(c.command.IDs, transaction.GetRelatedAccounts()...)
	c.command.Legs[0].Deposit = c.command.Legs[0].Epoch == 0
	c.shipments = c.shipments[:0]
	for index, precondition := range preconditions {
		c.enterElement("action.transaction.preconditions", index)
		c.compilePrecondition(precondition)
	}
	for index, operation := range operations {
		c.enterElement("action.transaction.operations", index)
		c.compileOperation(operation)
	}
}

func (c *Compiler) setKind(kind string) {
	if !c.requireAtMost("kind", len(kind), MaxKindBytes, "bytes") {
		return
	}
	c.command.Kind = copyString(&c.kind, kind)
	isValid := kind != ""
	for _, character := range c.command.Kind {
		isValid = isValid && ('a' <= character && character <= 'z' || '0' <= character && character <= '9' || character == '_' || character == '-')
	}
	if !isValid {
		c.rejectArgument("kind", "is %q, expected 1 to %d characters of [a-z0-9_-], in lower case", kind, MaxKindBytes)
	}
}

// addOperation appends an operation, which the request calls member, on account. The result is valid
// until the next call.
func (c *Compiler) addOperation(operationType OperationType, member string, account uint64) *Operation {
	c.scope.member = member
	c.command.Operations = append(c.command.Operations, Operation{Type: operationType, Account: account})
	return &c.command.Operations[len(c.command.Operations)-1]
}

func (c *Compiler) compilePrecondition(precondition *meridianv1.Precondition) {
	if item := precondition.GetItem(); item != nil {
		operation := c.addOperation(OperationCheckItem, "item", item.Account)
		operation.Item, operation.Key, operation.Amount = item.ItemId, item.GetVersion(), item.GetQuantity()
		c.useAccount("account", item.Account)
		c.requireID("item_id", item.ItemId)
		if item.Version != nil {
			c.requireID("version", operation.Key)
		}
		if item.Quantity != nil {
			c.requirePositive("quantity", operation.Amount)
		}
		if item.IsEmpty {
			operation.Asset = 1
		}
		if operation.Target = item.GetContentsVersion(); item.ContentsVersion != nil {
			c.requireID("contents_version", operation.Target)
			if item.Version == nil {
				c.rejectArgument("version", "is unset, expected the item's version with contents_version %d", operation.Target)
			}
		}
	} else if claim := precondition.GetClaim(); claim != nil {
		c.addClaimOperation(OperationCheckClaim, "claim", claim.Account, claim.Key, claim.Holder)
	} else if window := precondition.GetTime(); window != nil {
		c.compileTimePrecondition(window)
	} else {
		c.rejectArgument("body", "is unset")
	}
}

func (c *Compiler) compileOperation(operation *meridianv1.Operation) {
	switch body := operation.GetBody().(type) {
	case *meridianv1.Operation_MintItem:
		c.compileMintItem(body.MintItem)
	case *meridianv1.Operation_BurnItem:
		c.compileBurnItem(body.BurnItem)
	case *meridianv1.Operation_MoveItem:
		c.compileMoveItem(body.MoveItem)
	case *meridianv1.Operation_SplitItem:
		split := c.addItemOperation(OperationSplitItem, "split_item", body.SplitItem)
		split.Amount = body.SplitItem.GetQuantity()
		c.requirePositive("quantity", split.Amount)
		c.setDestination(split, body.SplitItem)
	case *meridianv1.Operation_MergeItems:
		c.compileMergeItems(body.MergeItems)
	case *meridianv1.Operation_SetAttributes:
		c.setAttributes(c.addItemOperation(OperationSetAttributes, "set_attributes", body.SetAttributes), body.SetAttributes.GetAttributes())
	case *meridianv1.Operation_MintMoney:
		c.addLeg("account", c.addMoneyOperation(OperationMintMoney, "mint_money", body.MintMoney).Account)
	case *meridianv1.Operation_BurnMoney:
		burn := c.addMoneyOperation(OperationBurnMoney, "burn_money", body.BurnMoney)
		if c.useAccount("account", burn.Account); body.BurnMoney.GetUpTo() {
			burn.Type = OperationBurnMoneyUpTo
		}
	case *meridianv1.Operation_Pay:
		c.compilePay(body.Pay)
	case *meridianv1.Operation_SetClaim:
		c.addClaimOperation(OperationSetClaim, "set_claim", body.SetClaim.GetAccount(), body.SetClaim.GetKey(), body.SetClaim.GetHolder())
	case *meridianv1.Operation_SetDrawLocations:
		c.compileSetDrawLocations(body.SetDrawLocations)
	default:
		c.rejectArgument("body", "is unset")
	}
}

// The groups of fields that several operation messages share.
type (
	itemFields interface {
		GetAccount() uint64
		GetItemId() uint64
		GetItemOperation() uint32
	}
	moneyFields interface {
		GetAccount() uint64
		GetCurrency() uint32
		GetAmount() int64
	}
	containerFields interface {
		GetContainerId() uint64
		GetContainerOperation() uint32
	}
	destinationFields interface {
		containerFields
		GetToAccount() uint64
	}
)

func (c *Compiler) addItemOperation(operationType OperationType, member string, fields itemFields) *Operation {
	operation := c.addOperation(operationType, member, fields.GetAccount())
	c.useAccount("account", operation.Account)
	operation.Item = fields.GetItemId()
	operation.ItemOperation = c.compileSubject("item_id", "item_operation", operation.Account, operation.Item, fields.GetItemOperation())
	return operation
}

func (c *Compiler) addMoneyOperation(operationType OperationType, member string, fields moneyFields) *Operation {
	operation := c.addOperation(operationType, member, fields.GetAccount())
	operation.Asset, operation.Amount = fields.GetCurrency(), fields.GetAmount()
	c.requireID("currency", uint64(operation.Asset))
	c.requirePositive("amount", operation.Amount)
	return operation
}

func (c *Compiler) addClaimOperation(operationType OperationType, member string, account, key, holder uint64) {
	operation := c.addOperation(operationType, member, account)
	operation.Key, operation.Target = key, holder
	c.useAccount("account", account)
}

func (c *Compiler) compileMintItem(mint *meridianv1.MintItem) {
	operation := c.addOperation(OperationMintItem, "mint_item", mint.GetAccount())
	operation.Asset, operation.Amount = mint.GetType(), mint.GetQuantity()
	c.addLeg("account", operation.Account)
	c.requireID("type", uint64(operation.Asset))
	c.requirePositive("quantity", operation.Amount)
	c.setAttributes(operation, mint.GetAttributes())
	c.setContainer(operation, operation.Account, mint)
}

func (c *Compiler) compileBurnItem(burn *meridianv1.BurnItem) {
	operation := c.addItemOperation(OperationBurnItem, "burn_item", burn)
	operation.Amount = burn.GetQuantity()
	if !burn.GetAll() {
		c.requirePositive("quantity", operation.Amount)
	} else if operation.Amount != 0 {
		c.rejectArgument("quantity", "is %d, expected 0 with all", operation.Amount)
	}
	if burn.GetWithContents() {
		if operation.Type = OperationBurnSubtree; !burn.GetAll() {
			c.rejectArgument("all", "is false, expected true with with_contents")
		}
	}
}

func (c *Compiler) compileMoveItem(move *meridianv1.MoveItem) {
	operation := c.addItemOperation(OperationMoveItem, "move_item", move)
	if c.setDestination(operation, move); operation.Target != operation.Account {
		// Within one account, the evaluation finds that cycle.
		if move.GetContainerId() == operation.Item && operation.Item != 0 {
			c.rejectArgument("container_id", "is %d, the moved item itself, expected an item of to_account", operation.Item)
		}
		c.shipments = append(c.shipments, len(c.command.Operations)-1)
	}
}

func (c *Compiler) compileMergeItems(merge *meridianv1.MergeItems) {
	operation := c.addItemOperation(OperationMergeItems, "merge_items", merge)
	operation.Key = merge.GetSourceItemId()
	operation.SourceOperation = c.compileSubject("source_item_id", "source_operation", operation.Account, operation.Key, merge.GetSourceOperation())
	if operation.Key != 0 && operation.Key == operation.Item {
		c.rejectArgument("source_item_id", "is %d, the same stack as item_id", operation.Key)
	} else if operation.Key == 0 && operation.SourceOperation == operation.ItemOperation {
		c.rejectArgument("source_operation", "is %d, the same stack as item_operation", merge.GetSourceOperation())
	}
}

func (c *Compiler) compilePay(pay *meridianv1.Pay) {
	operation := c.addMoneyOperation(OperationPay, "pay", pay)
	operation.Target = pay.GetToAccount()
	c.useAccount("account", operation.Account)
	c.addLeg("to_account", operation.Target)
	if operation.Target == operation.Account {
		c.rejectArgument("to_account", "is %d, the paying account itself", operation.Target)
	}
}

func (c *Compiler) setAttributes(operation *Operation, attributes []byte) {
	c.requireAtMost("attributes", len(attributes), MaxAttributeBytes, "bytes")
	operation.Attributes = attributes
}

func (c *Compiler) setDestination(operation *Operation, fields destinationFields) {
	if operation.Target = fields.GetToAccount(); operation.Target == 0 {
		operation.Target = operation.Account
	}
	c.addLeg("to_account", operation.Target)
	c.setContainer(operation, operation.Target, fields)
}
