package importer

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The sizes at which an account is split determine the content of each request ID. Changing them
// would keep an import from being resumed by another version.
const (
	// partBytes is the size above which a part ends at the next top-level item.
	partBytes = 128 << 10
	// itemBytes bounds the encoding of one item without its attributes.
	itemBytes = 20
	// maxTreeBytes leaves room in a request for the wallets.
	maxTreeBytes = command.MaxRequestBytes - 64<<10
)

func estimateBytes(items *meridianv1.ItemColumns) int {
	return len(items.GetTypes())*itemBytes + len(items.GetAttributes())
}

// itemRange is the items from first to end - 1, whose attributes are from firstByte to endByte - 1.
type itemRange struct{ first, end, firstByte, endByte int }

func (r itemRange) estimateBytes() int { return (r.end-r.first)*itemBytes + r.endByte - r.firstByte }

// splitContent divides content into the bodies of actions. A container and its contents stay in one
// action, because the ledger assigns their IDs. Empty content has no action.
func splitContent(content *meridianv1.ImportAccount) ([]*meridianv1.ImportAccount, error) {
	items := content.Items
	if len(content.Wallets) == 0 && len(items.GetTypes()) == 0 {
		return nil, nil
	}
	if estimateBytes(items) <= partBytes {
		return []*meridianv1.ImportAccount{content}, nil
	}
	var parts []*meridianv1.ImportAccount
	var part itemRange
	for part.end < len(items.Types) {
		tree := findTree(items, part.end, part.endByte)
		if count := tree.end - tree.first; count > command.MaxTransactionItemCount || tree.estimateBytes() > maxTreeBytes {
			return nil, fmt.Errorf("a container with its contents has %d items and %d bytes, expected at most %d and %d",
				count, tree.estimateBytes(), command.MaxTransactionItemCount, maxTreeBytes)
		}
		if part.end > part.first && part.estimateBytes()+tree.estimateBytes() > partBytes {
			parts = append(parts, sliceItems(items, part))
			part.first, part.firstByte = tree.first, tree.firstByte
		}
		part.end, part.endByte = tree.end, tree.endByte
	}
	parts = append(parts, sliceItems(items, part))
	parts[0].Wallets = content.Wallets
	return parts, nil
}

// findTree returns the top-level item at the index first, with everything that it contains.
func findTree(items *meridianv1.ItemColumns, first, firstByte int) itemRange {
	tree := itemRange{first, first, firstByte, firstByte}
	for tree.end == first || (tree.end < len(items.Types) && items.ContainerIndexes[tree.end] != 0) {
		tree.endByte += int(items.AttributeLengths[tree.end])
		tree.end++
	}
	return tree
}

func sliceItems(items *meridianv1.ItemColumns, part itemRange) *meridianv1.ImportAccount {
	containerIndexes := make([]uint32, part.end-part.first)
	for index, containerIndex := range items.ContainerIndexes[part.first:part.end] {
		if containerIndex != 0 {
			containerIndexes[index] = containerIndex - uint32(part.first)
		}
	}
	return &meridianv1.ImportAccount{Items: &meridianv1.ItemColumns{
		Types: items.Types[part.first:part.end], Quantities: items.Quantities[part.first:part.end],
		ContainerIndexes: containerIndexes, AttributeLengths: items.AttributeLengths[part.first:part.end],
		Attributes: items.Attributes[part.firstByte:part.endByte],
	}}
}
