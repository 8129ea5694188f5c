package tables

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// Transaction is a row of the table transactions.
type Transaction struct {
	Timestamp       int64     `parquet:"timestamp,delta"`
	Time            time.Time `parquet:"time,timestamp(microsecond)"`
	TransactionID   uint64    `parquet:"transaction_id"`
	Kind            string    `parquet:"kind,dict"`
	Reason          uint32    `parquet:"reason"`
	Actor           uint64    `parquet:"actor"`
	RequestID       string    `parquet:"request_id"`
	Location        uint64    `parquet:"location"`
	Incarnation     uint64    `parquet:"incarnation"`
	Operator        string    `parquet:"operator,dict"`
	CredentialID    uint64    `parquet:"credential_id,dict"`
	Metadata        []byte    `parquet:"metadata"`
	RelatedAccounts []uint64  `parquet:"related_accounts,list"`
}

// Effect is a row of the table effects. It repeats the columns of its transaction by which most queries select.
type Effect struct {
	Timestamp         int64     `parquet:"timestamp,delta"`
	Time              time.Time `parquet:"time,timestamp(microsecond)"`
	TransactionID     uint64    `parquet:"transaction_id"`
	EffectIndex       uint32    `parquet:"effect_index"`
	Kind              string    `parquet:"kind,dict"`
	Reason            uint32    `parquet:"reason"`
	Type              string    `parquet:"type,dict"`
	Account           uint64    `parquet:"account"`
	Counterparty      uint64    `parquet:"counterparty"`
	Currency          uint32    `parquet:"currency"`
	Amount            int64     `parquet:"amount"`
	ItemID            uint64    `parquet:"item_id"`
	ItemType          uint32    `parquet:"item_type"`
	Quantity          int64     `parquet:"quantity"`
	ContainerID       uint64    `parquet:"container_id"`
	Version           uint64    `parquet:"version"`
	RelatedItemID     uint64    `parquet:"related_item_id"`
	Attributes        []byte    `parquet:"attributes"`
	Market            uint32    `parquet:"market"`
	Commodity         uint32    `parquet:"commodity"`
	OrderID           uint64    `parquet:"order_id"`
	Side              string    `parquet:"side,dict"`
	Price             int64     `parquet:"price"`
	RemainingQuantity int64     `parquet:"remaining_quantity"`
	ExpireTime        int64     `parquet:"expire_time"`
	Key               uint64    `parquet:"key"`
	Epoch             uint64    `parquet:"epoch"`
	Flag              bool      `parquet:"flag"`
}

// History is the tables transactions and effects, in Parquet.
type History struct {
	transactions *table[Transaction]
	effects      *table[Effect]
}

// AddHistory adds both tables to d.
func AddHistory(d *Directory) History {
	return History{addTable[Transaction](d, "transactions"), addTable[Effect](d, "effects")}
}

// WriteRecords keeps no reference to records. It writes each imported item as an ITEM_MINTED.
func (h History) WriteRecords(records []*meridianv1.TransactionRecord) error {
	transactions := convertRows(records, convertTransaction)
	var effects []Effect
	for index, record := range records {
		firstIndex := len(effects)
		addEffect := func(added *meridianv1.Effect) bool {
			effects = append(effects, convertEffect(&transactions[index], len(effects)-firstIndex, added))
			return true
		}
		for _, added := range record.Effects {
			if added.Type == meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED {
				effect.ExpandImport(added)(addEffect)
			} else {
				addEffect(added)
			}
		}
	}
	return errors.Join(h.transactions.addRows(transactions), h.effects.addRows(effects))
}

func convertTransaction(record *meridianv1.TransactionRecord) Transaction {
	row := Transaction{
		Timestamp: record.Timestamp, Time: time.Unix(0, record.Timestamp), TransactionID: record.TransactionId, Kind: record.Kind, Reason: record.Reason,
		Actor: record.Actor, Location: record.Session.GetLocation(), Incarnation: record.Session.GetIncarnation(), Operator: record.Operator,
		CredentialID: record.CredentialId,
		Metadata:     bytes.Clone(record.Metadata), RelatedAccounts: slices.Clone(record.RelatedAccounts),
	}
	if requestID, err := uuid.FromBytes(record.RequestId); err == nil {
		row.RequestID = requestID.String()
	}
	return row
}

func convertEffect(t *Transaction, index int, e *meridianv1.Effect) Effect {
	return Effect{
		Timestamp: t.Timestamp, Time: t.Time, TransactionID: t.TransactionID, EffectIndex: uint32(index), Kind: t.Kind, Reason: t.Reason,
		Type: strings.TrimPrefix(meridianv1.EffectType_name[int32(e.Type)], "EFFECT_TYPE_"), Account: e.Account, Counterparty: e.Counterparty,
		Currency: e.Currency, Amount: e.Amount, ItemID: e.ItemId, ItemType: e.ItemType, Quantity: e.Quantity, ContainerID: e.ContainerId,
		Version: e.Version, RelatedItemID: e.RelatedItemId, Attributes: bytes.Clone(e.Attributes), Market: e.Market, Commodity: e.Commodity,
		OrderID: e.OrderId, Side: formatSide(e.Side), Price: e.Price, RemainingQuantity: e.RemainingQuantity, ExpireTime: e.ExpireTime, Key: e.Key, Epoch: e.Epoch, Flag: e.Flag,
	}
}
