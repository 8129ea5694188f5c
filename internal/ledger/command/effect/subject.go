package effect

import (
	"errors"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// ErrUnknownType reports a stored effect that this version does not define.
var ErrUnknownType = errors.New("unknown effect type")

// Subject is what an effect changes.
type Subject uint8

// The subjects.
const (
	// SubjectUnknown is that of an effect type that this version does not define.
	SubjectUnknown Subject = iota
	// SubjectMoney is a wallet of the account.
	SubjectMoney
	// SubjectItem is one or more items of the account.
	SubjectItem
	// SubjectAccount is a claim, the lease or a flag of the account, or a report of its order.
	SubjectAccount
	// SubjectSession is the leases of a session.
	SubjectSession
	// SubjectBook is the book of the commodity.
	SubjectBook
)

// subjects has an entry for each effect type. Its length follows from the largest one.
var subjects = [...]Subject{
	meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED:        SubjectMoney,
	meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED:        SubjectMoney,
	meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT:          SubjectMoney,
	meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED:      SubjectMoney,
	meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET:     SubjectMoney,
	meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:   SubjectMoney,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED:         SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:         SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED:          SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT:           SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED:       SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT:          SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:  SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED:         SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET: SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET:      SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:    SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:      SubjectItem,
	meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET:           SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED:       SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_LEASE_EXTENDED:      SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_LEASE_RETURNED:      SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_ACCOUNT_FROZEN:      SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET:  SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED:       SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_EXPIRY_REPORTED:     SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_CATALOG_PUBLISHED:   SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_CATALOG_ENFORCED:    SubjectAccount,
	meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED:     SubjectSession,
	meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED:        SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED:        SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED:     SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED:       SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_ORDER_REDUCED:       SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED:    SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED:     SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED:      SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_BOOK_HALTED:         SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_BROKER_FEE_PAID:     SubjectBook,
	meridianv1.EffectType_EFFECT_TYPE_BOOK_FEES_SET:       SubjectBook,
}

// GetSubject returns what an effect of effectType changes.
func GetSubject(effectType meridianv1.EffectType) Subject {
	if uint(effectType) >= uint(len(subjects)) {
		return SubjectUnknown
	}
	return subjects[effectType]
}

// IsOnBook reports whether an effect of effectType changes a book rather than an account.
func IsOnBook(effectType meridianv1.EffectType) bool { return GetSubject(effectType) == SubjectBook }

// CheckTypes returns ErrUnknownType if this version does not define an effect of record.
func CheckTypes(record *meridianv1.TransactionRecord) error {
	for _, stored := range record.Effects {
		if GetSubject(stored.Type) == SubjectUnknown {
			return fmt.Errorf("the record of transaction %d has %w %d", record.TransactionId, ErrUnknownType, stored.Type)
		}
	}
	return nil
}
