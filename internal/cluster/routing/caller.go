package routing

import "github.com/dovetailforge/meridian/internal/ledger/command"

// HashLocation returns a reservation.Owner.Caller, which is never 0. It includes commandType, so that the renewals of an
// instance do not keep out its replacement.
func HashLocation(location uint64, commandType command.Type) uint64 {
	return location<<8 | uint64(commandType)
}
