package correction

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Selection names the faulty mints: those that meet every field that is set.
type Selection struct {
	// StartTimestamp is inclusive. EndTimestamp is exclusive, or 0 for no end.
	StartTimestamp int64    `json:"start_timestamp,string"`
	EndTimestamp   int64    `json:"end_timestamp,string,omitempty"`
	CredentialIDs  []uint64 `json:"credential_ids,omitempty"`
	Locations      []ID     `json:"locations,omitempty"`
	Kinds          []string `json:"kinds,omitempty"`
	Reasons        []uint32 `json:"reasons,omitempty"`
	// With any of these three, only the listed items and currencies are faulty. With none, all mints of a transaction are.
	ItemIDs    []ID     `json:"item_ids,omitempty"`
	ItemTypes  []uint32 `json:"item_types,omitempty"`
	Currencies []uint32 `json:"currencies,omitempty"`
	// CraftKinds are the kinds of the transactions that turn what they burn into what they mint. In any other, burned units are consumed.
	CraftKinds []string `json:"craft_kinds"`
	// hasUnknownItemIDs is true if ItemIDs is the hash of another ticket's list. Any item ID then meets it.
	hasUnknownItemIDs bool
}

// ID is a 64-bit identifier that JSON holds as a string.
type ID uint64

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(id), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*(*uint64)(id), err = strconv.ParseUint(string(text), 10, 64)
	return err
}

// Validate refuses a selection without a start, or one that every mint of its interval meets.
func (s *Selection) Validate() error {
	switch {
	case s.StartTimestamp <= 0:
		return errors.New("the selection has no start: give --since, the time of the first faulty mint or an earlier one")
	case s.EndTimestamp != 0 && s.EndTimestamp <= s.StartTimestamp:
		return fmt.Errorf("the selection ends at %d, expected a time after its start %d", s.EndTimestamp, s.StartTimestamp)
	case len(s.CredentialIDs)+len(s.Locations)+len(s.Kinds)+len(s.Reasons)+len(s.ItemIDs)+len(s.ItemTypes)+len(s.Currencies) == 0:
		return errors.New("the selection has every mint of its interval: give --credential-id, --location, --kind, --reason, --item, --item-type or --currency")
	case slices.Contains(s.ItemIDs, 0) || slices.Contains(s.ItemTypes, 0) || slices.Contains(s.Currencies, 0):
		return errors.New("--item, --item-type or --currency lists 0, which no mint has")
	}
	kinds := slices.Concat(s.Kinds, s.CraftKinds)
	if index := slices.IndexFunc(kinds, isInvalidKind); index >= 0 {
		return fmt.Errorf("--kind or --craft-kind lists %q, expected 1 to %d characters of [a-z0-9_-], in lower case", kinds[index], command.MaxKindBytes)
	}
	return nil
}

var kindPattern = regexp.MustCompile(fmt.Sprintf(`^[a-z0-9_-]{1,%d}$`, command.MaxKindBytes))

func isInvalidKind(kind string) bool { return !kindPattern.MatchString(kind) }

// allows reports whether filter is unset or lists value.
func allows[Value comparable](filter []Value, value Value) bool {
	return len(filter) == 0 || slices.Contains(filter, value)
}

// matchesTransaction reports whether record has a mint that meets every field but the timestamps.
func (s *Selection) matchesTransaction(record *meridianv1.TransactionRecord) bool {
	return allows(s.CredentialIDs, record.CredentialId) && s.matchesContent(record)
}

// lacksCredentialID reports whether record is not selected only because it has no credential ID.
func (s *Selection) lacksCredentialID(record *meridianv1.TransactionRecord) bool {
	return record.CredentialId == 0 && !allows(s.CredentialIDs, 0) && record.Timestamp < s.getEndTimestamp() && s.matchesContent(record)
}

// matchesContent is matchesTransaction for any credential.
func (s *Selection) matchesContent(record *meridianv1.TransactionRecord) bool {
	return allows(s.Locations, ID(record.Session.GetLocation())) && allows(s.Kinds, record.Kind) && allows(s.Reasons, record.Reason) &&
		slices.ContainsFunc(record.Effects, s.hasMint)
}

func (s *Selection) hasItems() bool {
	return len(s.ItemIDs)+len(s.ItemTypes) > 0 || len(s.Currencies) == 0
}

func (s *Selection) hasMoney() bool {
	return len(s.Currencies) > 0 || len(s.ItemIDs)+len(s.ItemTypes) == 0
}

// hasMint reports whether effect is a faulty mint, given that its transaction is selected.
func (s *Selection) hasMint(effect *meridianv1.Effect) bool {
	if effect.Type == itemMinted {
		return s.hasItems() && (s.hasUnknownItemIDs || allows(s.ItemIDs, ID(effect.ItemId))) && allows(s.ItemTypes, effect.ItemType)
	}
	return effect.Type == moneyMinted && s.hasCurrency(effect.Currency)
}

func (s *Selection) hasCurrency(currency uint32) bool {
	return s.hasMoney() && allows(s.Currencies, currency)
}

// maxStoredItemCount keeps a storedSelection within the metadata of a transaction.
const maxStoredItemCount = 64

// storedSelection is the form in which each correction records its selection.
type storedSelection struct {
	Selection
	// HasItemHash is true if the one element of ItemIDs is the hash of a longer list.
	HasItemHash bool `json:"has_item_hash,omitempty"`
}

func (s *Selection) makeStoredSelection() storedSelection {
	stored := storedSelection{Selection: *s}
	if len(s.ItemIDs) > maxStoredItemCount {
		stored.ItemIDs, stored.HasItemHash = []ID{hashItemList(formatItemList(s.ItemIDs))}, true
	}
	return stored
}

// formatItemList returns itemIDs in ascending order, with a space before and after each.
func formatItemList(itemIDs []ID) string {
	return " " + strings.Trim(fmt.Sprint(slices.Sorted(slices.Values(itemIDs))), "[]") + " "
}

func hashItemList(formatted string) ID {
	return ID(xxh3.HashString("[" + strings.TrimSpace(formatted) + "]"))
}

// hasItemPrefix reports whether hash is that of ItemIDs, or of its first elements.
func (s *Selection) hasItemPrefix(hash ID) bool {
	formatted := formatItemList(s.ItemIDs)
	for count := len(s.ItemIDs); count > maxStoredItemCount; count-- {
		if hashItemList(formatted) == hash {
			return true
		}
		formatted = strings.Replace(formatted, fmt.Sprintf(" %d ", s.ItemIDs[count-1]), " ", 1)
	}
	return false
}

func (s *Selection) getEndTimestamp() int64 { return cmp.Or(s.EndTimestamp, math.MaxInt64) }

// allowsAll reports whether filter allows every value that other does.
func allowsAll[Value comparable](filter, other []Value) bool {
	return len(filter) == 0 || len(other) > 0 && !slices.ContainsFunc(other, func(value Value) bool { return !allows(filter, value) })
}

// allowsAny reports whether filter allows some value that other does.
func allowsAny[Value comparable](filter, other []Value) bool {
	return len(other) == 0 || slices.ContainsFunc(other, func(value Value) bool { return allows(filter, value) })
}

// includes reports whether every unit that is faulty for other is faulty for s.
func (s *Selection) includes(other *storedSelection) bool {
	itemIDs := s.ItemIDs
	if other.HasItemHash {
		itemIDs = s.makeStoredSelection().ItemIDs
	}
	return s.StartTimestamp <= other.StartTimestamp && s.getEndTimestamp() >= other.getEndTimestamp() &&
		allowsAll(s.CredentialIDs, other.CredentialIDs) && allowsAll(s.Locations, other.Locations) && allowsAll(s.Kinds, other.Kinds) && allowsAll(s.Reasons, other.Reasons) &&
		(!other.hasItems() || s.hasItems() && allowsAll(itemIDs, other.ItemIDs) && allowsAll(s.ItemTypes, other.ItemTypes)) &&
		(!other.hasMoney() || s.hasMoney() && allowsAll(s.Currencies, other.Currencies)) &&
		!slices.ContainsFunc(other.CraftKinds, func(kind string) bool { return !slices.Contains(s.CraftKinds, kind) })
}

// mayOverlap reports whether a mint could meet both selections.
func (s *Selection) mayOverlap(other *storedSelection) bool {
	return s.StartTimestamp < other.getEndTimestamp() && other.StartTimestamp < s.getEndTimestamp() &&
		allowsAny(s.CredentialIDs, other.CredentialIDs) && allowsAny(s.Locations, other.Locations) && allowsAny(s.Kinds, other.Kinds) && allowsAny(s.Reasons, other.Reasons) &&
		(s.hasItems() && other.hasItems() && (other.HasItemHash || allowsAny(s.ItemIDs, other.ItemIDs)) && allowsAny(s.ItemTypes, other.ItemTypes) ||
			s.hasMoney() && other.hasMoney() && allowsAny(s.Currencies, other.Currencies))
}
