package market

import (
	"errors"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// MergeHeaders writes the changes that give lower the headers of upper for the books of upperSlots. lower may have outdated ones
// from before a split.
func MergeHeaders(lower, upper rows.Reader, upperSlots command.SlotRange, writer rows.Writer) error {
	lowerHeaders, _, lowerError := scanHeaders(lower)
	upperHeaders, _, upperError := scanHeaders(upper)
	isCopied := map[command.BookID]bool{}
	for _, header := range upperHeaders {
		if key := appendHeaderKey(nil, header.id); upperSlots.Contains(header.id.Slot()) {
			value, _ := upper.Get(key, nil)
			writer.Set(key, value)
			isCopied[header.id] = true
		}
	}
	for _, header := range lowerHeaders {
		if upperSlots.Contains(header.id.Slot()) && !isCopied[header.id] {
			writer.Delete(appendHeaderKey(nil, header.id))
		}
	}
	return errors.Join(lowerError, upperError)
}
