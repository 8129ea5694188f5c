package command

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func (c *Compiler) compileImport(account *meridianv1.ImportAccount) {
	c.command.Type = TypeImport
	c.enterMessage("action.import_account")
	c.forbidSession()
	wallets, items := account.GetWallets(), account.GetItems()
	if !c.requireAtMost("wallets", len(wallets), MaxOperationCount, "elements") {
		return
	}
	c.requireAtMost("metadata", len(account.GetMetadata()), MaxMetadataBytes, "bytes")
	c.command.Metadata, c.sorted = account.GetMetadata(), c.sorted[:0]
	for index, wallet := range wallets {
		c.enterElement("action.import_account.wallets", index)
		operation := c.addOperation(OperationMintMoney, "", c.command.Actor)
		operation.Asset, operation.Amount = wallet.GetCurrency(), wallet.GetBalance()
		c.requireID("currency", uint64(operation.Asset))
		c.requirePositive("balance", operation.Amount)
		c.sorted = append(c.sorted, uint64(operation.Asset))
	}
	c.enterMessage("action.import_account")
	if currency, found := findDuplicate(c.sorted); found {
		c.rejectArgument("wallets", "lists currency %d twice", currency)
	}
	if items != nil {
		c.compileItemColumns(items)
	}
	if len(wallets) == 0 && len(items.GetTypes()) == 0 {
		c.rejectArgument("", "is empty, expected at least one wallet or item")
	}
}

func (c *Compiler) compileItemColumns(items *meridianv1.ItemColumns) {
	itemCount := len(items.Types)
	c.requireAtMost("items.types", itemCount, MaxTransactionItemCount, "elements")
	c.requireColumnLength("items.quantities", len(items.Quantities), itemCount, false)
	c.requireColumnLength("items.container_indexes", len(items.ContainerIndexes), itemCount, true)
	c.requireColumnLength("items.attribute_lengths", len(items.AttributeLengths), itemCount, true)
	if c.failure != nil {
		return
	}
	for index, itemType := range items.Types {
		c.enterElement("action.import_account.items.types", index)
		c.requireID("", uint64(itemType))
		c.enterElement("action.import_account.items.quantities", index)
		c.requirePositive("", items.Quantities[index])
	}
	c.validateContainerIndexes(items.ContainerIndexes)
	attributeBytes := 0
	for index, length := range items.AttributeLengths {
		c.enterElement("action.import_account.items.attribute_lengths", index)
		c.requireAtMost("", int(length), MaxAttributeBytes, "bytes")
		attributeBytes += int(length)
	}
	c.enterMessage("action.import_account")
	if len(items.Attributes) != attributeBytes {
		c.rejectArgument("items.attributes", "has %d bytes, expected %d, the sum of attribute_lengths", len(items.Attributes), attributeBytes)
	}
	// The history stores these bytes, so they must not include unknown fields.
	items = &meridianv1.ItemColumns{
		Types: items.Types, Quantities: items.Quantities, ContainerIndexes: items.ContainerIndexes,
		AttributeLengths: items.AttributeLengths, Attributes: items.Attributes,
	}
	if size := items.SizeVT(); c.requireAtMost("items", size, MaxRequestBytes, "bytes") && itemCount > 0 {
		c.payload = slices.Grow(c.payload[:0], size)[:size]
		if _, err := items.MarshalToSizedBufferVT(c.payload); err != nil {
			c.rejectArgument("items", "cannot be encoded: %v", err)
		}
		c.command.Payload = c.payload
	}
}

func (c *Compiler) requireColumnLength(field string, length, itemCount int, isOptional bool) {
	if length != itemCount && (length != 0 || !isOptional) {
		c.rejectArgument(field, "has %d elements, expected %d, one for each of items.types", length, itemCount)
	}
}

// validateContainerIndexes checks that the items form trees within MaxContainerDepth, where a
// top-level item has depth 1.
func (c *Compiler) validateContainerIndexes(containerIndexes []uint32) {
	c.itemDepths = append(c.itemDepths[:0], 0)
	for index, containerIndex := range containerIndexes {
		c.enterElement("action.import_account.items.container_indexes", index)
		if int(containerIndex) > index {
			c.rejectArgument("", "is %d, expected 0 or the 1-based index of one of the %d earlier items", containerIndex, index)
			return
		}
		depth := c.itemDepths[containerIndex] + 1
		c.requireAtMost("", depth, MaxContainerDepth, "levels of nesting")
		c.itemDepths = append(c.itemDepths, depth)
	}
}
