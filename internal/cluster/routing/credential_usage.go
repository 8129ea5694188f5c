package routing

import (
	"context"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
)

// Limit bounds a resource that credentials share.
//
// Below Base every call is admitted, so a sole credential can use all of it. Reserve follows Base. In it, what a credential
// already holds counts twice, so each gets at most half of what is left.
type Limit struct{ Base, Reserve int }

// MakeLimit returns a Limit whose Reserve is a quarter of base.
func MakeLimit(base int) Limit { return Limit{Base: base, Reserve: base / 4} }

// CredentialUsage holds each credential's part of a resource. The zero value is empty. It is not safe for concurrent use.
type CredentialUsage struct {
	amounts hashtable.Table[hashtable.ID, int]
}

// makeUsageKey never returns 0.
func makeUsageKey(caller Caller, resourceID uint32) hashtable.ID {
	return hashtable.ID(resourceID)<<32 | hashtable.ID(max(caller.credentialHash, 1))
}

// GetAmount returns what the credential of caller holds of resourceID.
func (u *CredentialUsage) GetAmount(caller Caller, resourceID uint32) int {
	return u.amounts.Get(makeUsageKey(caller, resourceID))
}

// AddAmount adds change to GetAmount.
func (u *CredentialUsage) AddAmount(caller Caller, resourceID uint32, change int) {
	key := makeUsageKey(caller, resourceID)
	if amount := u.amounts.Get(key) + change; amount != 0 {
		u.amounts.Set(key, amount)
	} else {
		u.amounts.Delete(key)
	}
}

// GetHolderCount returns the number of amounts other than 0.
func (u *CredentialUsage) GetHolderCount() int { return u.amounts.Len() }

// HasCapacity reports whether limit admits a call of caller to resourceID, of which all credentials hold totalAmount.
func (u *CredentialUsage) HasCapacity(caller Caller, resourceID uint32, totalAmount int, limit Limit) bool {
	return totalAmount < limit.Base || totalAmount+u.GetAmount(caller, resourceID) < limit.Base+limit.Reserve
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
