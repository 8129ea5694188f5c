package shardserver

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/storage/history"
)

// StoredDigest summarizes a replica's files. It is equal on replicas that have applied and saved the same entries.
type StoredDigest struct {
	// RowHashes has a hash of each row's value, by key.
	RowHashes   map[string]uint64
	HistoryHash uint64
}

// ComputeStoredDigest reads all rows and the whole history on the apply queue, so it suits only a simulation.
func (s *Server) ComputeStoredDigest(done func(StoredDigest, error)) {
	s.post(func() {
		digest := StoredDigest{RowHashes: map[string]uint64{}}
		s.store.Scan(nil, nil, func(key, value []byte) bool {
			if !bytes.Equal(key, manifestKey) {
				digest.RowHashes[string(key)] = xxh3.Hash(value)
			}
			return true
		})
		view := s.history.NewView()
		defer view.Close()
		err := view.Scan(0, math.MaxInt64, func(entry history.Entry) error {
			digest.HistoryHash += xxh3.HashSeed(entry.Body, uint64(entry.Timestamp)^entry.TransactionID)
			return nil
		})
		done(digest, err)
	})
}
