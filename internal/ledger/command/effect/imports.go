package effect

import (
	"iter"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// ExpandImport yields an EFFECT_TYPE_ITEM_MINTED for each item of an EFFECT_TYPE_ITEMS_IMPORTED. Each is valid until the next,
// and its attributes alias those of imported.
func ExpandImport(imported *meridianv1.Effect) iter.Seq[*meridianv1.Effect] {
	return func(yield func(*meridianv1.Effect) bool) {
		columns := imported.Items
		attributes := columns.GetAttributes()
		minted := &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, Account: imported.Account, Version: 1}
		for index, itemType := range columns.GetTypes() {
			minted.ItemId, minted.ItemType, minted.Quantity, minted.ContainerId = imported.ItemId+uint64(index), itemType, columns.Quantities[index], 0
			if len(columns.ContainerIndexes) > 0 && columns.ContainerIndexes[index] != 0 {
				minted.ContainerId = imported.ItemId + uint64(columns.ContainerIndexes[index]) - 1
			}
			if len(columns.AttributeLengths) > 0 {
				minted.Attributes, attributes = attributes[:columns.AttributeLengths[index]], attributes[columns.AttributeLengths[index]:]
			}
			if !yield(minted) {
				return
			}
		}
	}
}
