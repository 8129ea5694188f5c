package tables

import (
	"errors"
	"io"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Cut is the only row of the table cut.
type Cut struct {
	// The state is that after exactly the transactions up to Timestamp.
	Timestamp int64     `json:"timestamp,string" parquet:"timestamp"`
	Time      time.Time `json:"time"             parquet:"time,timestamp(microsecond)"`
}

// Wallet is a row of the table wallets.
type Wallet struct {
	Account  uint64 `json:"account,string" parquet:"account"`
	Currency uint32 `json:"currency"       parquet:"currency"`
	Balance  int64  `json:"balance,string" parquet:"balance"`
}

// Item is a row of the table items.
type Item struct {
	Account     uint64 `json:"account,string"      parquet:"account"`
	ItemID      uint64 `json:"item_id,string"      parquet:"item_id"`
	ItemType    uint32 `json:"item_type"           parquet:"item_type"`
	Quantity    int64  `json:"quantity,string"     parquet:"quantity"`
	ContainerID uint64 `json:"container_id,string" parquet:"container_id"`
	Version     uint64 `json:"version,string"      parquet:"version"`
	Attributes  []byte `json:"attributes"          parquet:"attributes"`
}

// Order is a row of the table orders.
type Order struct {
	Account           uint64 `json:"account,string"            parquet:"account"`
	OrderID           uint64 `json:"order_id,string"           parquet:"order_id"`
	Market            uint32 `json:"market"                    parquet:"market"`
	Commodity         uint32 `json:"commodity"                 parquet:"commodity"`
	Side              string `json:"side"                      parquet:"side,dict"`
	Price             int64  `json:"price,string"              parquet:"price"`
	RemainingQuantity int64  `json:"remaining_quantity,string" parquet:"remaining_quantity"`
	ExpireTime        int64  `json:"expire_time,string"        parquet:"expire_time"`
}

// Claim is a row of the table claims.
type Claim struct {
	Account uint64 `json:"account,string" parquet:"account"`
	Key     uint64 `json:"key,string"     parquet:"key"`
	Holder  uint64 `json:"holder,string"  parquet:"holder"`
}

// FrozenAccount is a row of the table frozen_accounts.
type FrozenAccount struct {
	Account uint64 `json:"account,string" parquet:"account"`
}

func formatSide(side meridianv1.Side) string {
	if side == meridianv1.Side_SIDE_UNSPECIFIED {
		return ""
	}
	return strings.TrimPrefix(side.String(), "SIDE_")
}

// WriteState adds the tables of the batches from receive, until that returns io.EOF. It returns the cut's timestamp.
func WriteState(d *Directory, receive func() (*meridianv1.StateBatch, error)) (timestamp int64, rowCount int, err error) {
	wallets, items, orders := addTable[Wallet](d, "wallets"), addTable[Item](d, "items"), addTable[Order](d, "orders")
	claims, frozenAccounts := addTable[Claim](d, "claims"), addTable[FrozenAccount](d, "frozen_accounts")
	for {
		batch, err := receive()
		if errors.Is(err, io.EOF) {
			return timestamp, rowCount, addTable[Cut](d, "cut").addRows([]Cut{{timestamp, time.Unix(0, timestamp).UTC()}})
		} else if err != nil {
			return 0, 0, err
		}
		timestamp = batch.Timestamp
		rowCount += len(batch.Wallets) + len(batch.Items) + len(batch.Orders) + len(batch.Claims) + len(batch.FrozenAccounts)
		if err := errors.Join(
			wallets.addRows(convertRows(batch.Wallets, func(r *meridianv1.WalletRow) Wallet { return Wallet{r.Account, r.Currency, r.Balance} })),
			items.addRows(convertRows(batch.Items, func(r *meridianv1.ItemRow) Item {
				return Item{r.Account, r.Id, r.Type, r.Quantity, r.ContainerId, r.Version, r.Attributes}
			})),
			orders.addRows(convertRows(batch.Orders, func(r *meridianv1.OrderRow) Order {
				return Order{r.Account, r.Id, r.Market, r.Commodity, formatSide(r.Side), r.Price, r.RemainingQuantity, r.ExpireTime}
			})),
			claims.addRows(convertRows(batch.Claims, func(r *meridianv1.ClaimRow) Claim { return Claim{r.Account, r.Key, r.Holder} })),
			frozenAccounts.addRows(convertRows(batch.FrozenAccounts, func(account uint64) FrozenAccount { return FrozenAccount{account} })),
		); err != nil {
			return 0, 0, err
		}
	}
}
