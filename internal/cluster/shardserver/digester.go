package shardserver

import (
	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// digester is a shard.History that also hashes the records, for Options.OnApplied.
type digester struct {
	shard.History
	encoded []byte
}

// Append implements shard.History.
func (d *digester) Append(record *meridianv1.TransactionRecord) {
	d.encoded = codec.AppendProto(d.encoded, record)
	d.History.Append(record)
}

// takeDigest returns the hash of the records since the last call and of the protocol state of machine.
func (d *digester) takeDigest(machine *shard.Shard) uint64 {
	encoded := machine.AppendState(d.encoded)
	d.encoded = encoded[:0]
	return xxh3.Hash(encoded)
}
