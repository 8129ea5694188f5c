package shard

import "github.com/dovetailforge/meridian/internal/ledger/economy"

// SetMemoryLimit sets the size above which unchanged accounts and books are evicted. The books may
// take up to half of it, and the accounts get what the books leave.
func (s *Shard) SetMemoryLimit(limitBytes int64) {
	s.market.SetMemoryLimit(limitBytes / 2)
	s.economy.SetMemoryLimit(limitBytes - min(s.market.Usage().ResidentBytes, limitBytes/2))
}

// trimAfterLoads precedes each input, so that the memory does not depend on their number in an entry. Within an input,
// an account that is in use may have no hold.
func (s *Shard) trimAfterLoads() {
	s.economy.TrimAfterLoads()
	s.market.TrimAfterLoads()
}

// SetLeasedMemoryLimit sets the size up to which the accounts of online players stay resident, whatever SetMemoryLimit says.
func (s *Shard) SetLeasedMemoryLimit(limitBytes int64) {
	s.economy.SetLeasedMemoryLimit(limitBytes - s.market.Usage().ResidentBytes)
}

// GetMemoryUsage returns the size of the resident state, of the part that has changed since the last
// checkpoint began, and of the part that the checkpoint in progress keeps from being evicted.
func (s *Shard) GetMemoryUsage() (residentBytes, dirtyBytes, checkpointBytes int64) {
	accounts, books := s.economy.Usage(), s.market.Usage()
	return accounts.ResidentBytes + books.ResidentBytes, accounts.DirtyBytes + books.DirtyBytes, accounts.CheckpointBytes
}

// GetColdBytes returns the memory that only the next checkpoint keeps resident, and that of the checkpoint in progress. It
// belongs to the books and the accounts without a lease that do not change in every interval between checkpoints.
func (s *Shard) GetColdBytes() (dirtyBytes, checkpointBytes int64) {
	accounts, books := s.economy.Usage(), s.market.Usage()
	return accounts.ColdDirtyBytes + books.ColdDirtyBytes, accounts.ColdCheckpointBytes + books.ColdCheckpointBytes
}

// CountAccountLoads returns the totals since Open.
func (s *Shard) CountAccountLoads() economy.CommandLoads { return s.economy.CountAccountLoads() }
