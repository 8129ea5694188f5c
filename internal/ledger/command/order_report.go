package command

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

// OrderReport is one or more consecutive fills of a resting order at one price, or its expiry. A book keeps it until
// a settlement has stored it in the history of the order's account.
type OrderReport struct {
	OrderID uint64
	// Quantity is the units that were traded, or with IsExpiry the order's remainder. Only a seller has a Fee.
	Price, Quantity, Fee, RemainingQuantity int64
	Side                                    meridianv1.Side
	IsExpiry                                bool
}

// Append appends the encoding of r and of its order's metadata, which is stored in the log and in a book's rows.
func (r *OrderReport) Append(buffer, metadata []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUint(buffer, r.OrderID), r.IsExpiry)
	for _, value := range [...]int64{int64(r.Side), r.Price, r.Quantity, r.Fee, r.RemainingQuantity} {
		buffer = codec.AppendUint(buffer, uint64(value))
	}
	return codec.AppendBytes(buffer, metadata)
}

// ReadOrderReport reverses OrderReport.Append. metadata aliases the data of reader.
func ReadOrderReport(reader *codec.Reader) (report OrderReport, metadata []byte) {
	report = OrderReport{
		OrderID: reader.Uint(), IsExpiry: reader.Bool(), Side: meridianv1.Side(reader.Uint()),
		Price: int64(reader.Uint()), Quantity: int64(reader.Uint()), Fee: int64(reader.Uint()), RemainingQuantity: int64(reader.Uint()),
	}
	if !IsKnownSide(report.Side) {
		reader.Fail()
	}
	return report, reader.Bytes()
}
