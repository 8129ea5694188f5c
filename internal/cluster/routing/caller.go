package routing

import (
	"cmp"
	"context"

	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// sessionSlotCount bounds the session calls of one shard, in a router and on the leader.
const sessionSlotCount = 8192

// SessionSlotLimit gives a credential half of the slots that the others leave. A location that already has a call of the type
// gets another only within half of that share, which leaves the rest to the credential's other locations.
var SessionSlotLimit = reservation.Limit{Reserve: sessionSlotCount, HalvesRepeats: true}

// Caller identifies the sender of a call by two hashes. Callers whose hashes collide only share their slots.
type Caller struct {
	credentialHash uint32
	// locationHash is 0 unless Call.IdentifyLocation has set it.
	locationHash uint32
}

// MakeCaller returns the Caller of a call of credentialID.
func MakeCaller(credentialID uint64) Caller { return Caller{credentialHash: hashID(credentialID)} }

func hashID(id uint64) uint32 {
	const multiplier = 0x9E3779B97F4A7C15
	return uint32(id * multiplier >> 32)
}

// GetOwner returns the caller's path in a class of reservations.
func (c Caller) GetOwner() reservation.Owner {
	return reservation.Owner{Credential: uint64(c.credentialHash), Caller: uint64(c.locationHash)}
}

// GetCredentialOwner is GetOwner for a class that does not count callers.
func (c Caller) GetCredentialOwner() reservation.Owner {
	return reservation.Owner{Credential: uint64(c.credentialHash)}
}

// MakeLocationCaller returns a reservation.Owner.Caller, which is never 0. It includes commandType, so that the renewals of an
// instance do not keep out its replacement.
func MakeLocationCaller(location uint64, commandType command.Type) uint64 {
	return location<<8 | uint64(commandType)
}

// IdentifyLocation adds the instance's location to the Caller of a session call or a checkout. Other classes count only credentials.
func (c *Call) IdentifyLocation() {
	if c.Class == ClassSession || c.Class == ClassCheckout {
		c.Caller.locationHash = hashLocation(c.Payload)
	}
}

func hashLocation(payload []byte) uint32 {
	header := command.PeekHeader(payload)
	return max(hashID(MakeLocationCaller(cmp.Or(header.SessionLocation, header.Actor), header.Type)), 1)
}

type (
	callerKey       struct{}
	credentialIDKey struct{}
)

// WithCredentialID returns a context whose reads and queries a shard refuses once it has revoked credentialID.
func WithCredentialID(ctx context.Context, credentialID uint64) context.Context {
	return context.WithValue(ctx, credentialIDKey{}, credentialID)
}

// GetCredentialID returns the argument of WithCredentialID, or 0.
func GetCredentialID(ctx context.Context) uint64 {
	credentialID, _ := ctx.Value(credentialIDKey{}).(uint64)
	return credentialID
}

// WithCaller returns a context for the queries of caller.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the argument of WithCaller, or else the zero Caller, which the nodes' own calls and the feeds share.
func GetCaller(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}
