// Package reservation divides a node's resources in a tree: class, credential, caller.
//
// Usage counts one class, and Limit is the rule by which it is shared. Class adds a mutex, a fair queue and the eviction of
// stalled holders. No class borrows from another. journal/design/reservation-tree.md has the reasons.
//
// The package starts no goroutine and reads no clock of its own, so it runs in the simulator.
package reservation

import "github.com/dovetailforge/meridian/internal/base/memory/hashtable"

// Owner is a path in the tree, below its class.
type Owner struct {
	Credential uint64
	// Caller identifies one of the credential's callers. It is 0 in a class that does not count them.
	Caller uint64
}

// Hash implements hashtable.Key.
func (o Owner) Hash() uint64 { return hashtable.HashPair(o.Credential, o.Caller) }

// Limit is the capacity of a class.
type Limit struct {
	// Base is admitted whoever holds it, so a sole credential can use all of it.
	Base int
	// Reserve follows Base. In it, what a credential already holds counts twice, so each gets at most half of what is left.
	Reserve int
	// CallerReserve is the first part of Reserve. In it, what the caller holds may count in place of what its credential holds.
	CallerReserve int
	// HalvesRepeats gives a caller that holds anything only half of its credential's share of Reserve.
	HalvesRepeats bool
	// CallerMax, unless it is 0, is the most that one caller may hold.
	CallerMax int
}

// MakeLimit returns a Limit whose Reserve is a quarter of base.
func MakeLimit(base int) Limit { return Limit{Base: base, Reserve: base / 4} }

// Usage holds the amounts of a class, its credentials and their callers. The zero value is empty. It is not safe for
// concurrent use: a router and a leader keep theirs under the mutex that a call takes anyway.
type Usage struct {
	totalAmount int
	// A credential that finds the class empty has its amount in firstAmount instead of credentials, until that is 0 again.
	// A class of one credential thus needs no lookup, and one cache line.
	firstCredential uint64
	firstAmount     int
	credentials     hashtable.Table[hashtable.ID, int]
	callers         hashtable.Table[Owner, int]
}

// GetTotalAmount returns what all credentials hold.
func (u *Usage) GetTotalAmount() int { return u.totalAmount }

// GetCredentialAmount returns what the credential of owner holds.
func (u *Usage) GetCredentialAmount(owner Owner) int {
	if u.firstAmount != 0 && owner.Credential == u.firstCredential {
		return u.firstAmount
	}
	return u.credentials.Get(hashtable.ID(owner.Credential))
}

// GetCredentialCount returns the number of credentials that hold anything.
func (u *Usage) GetCredentialCount() int {
	if u.firstAmount != 0 {
		return u.credentials.Len() + 1
	}
	return u.credentials.Len()
}

// AddAmount adds change on the path of owner.
func (u *Usage) AddAmount(owner Owner, change int) {
	switch u.totalAmount += change; {
	case u.firstAmount != 0 && owner.Credential == u.firstCredential:
		u.firstAmount += change
	case u.firstAmount == 0 && u.credentials.Len() == 0:
		u.firstCredential, u.firstAmount = owner.Credential, change
	default:
		addAmount(&u.credentials, hashtable.ID(owner.Credential), change)
	}
	if owner.Caller != 0 {
		addAmount(&u.callers, owner, change)
	}
}

func addAmount[Key hashtable.Key](amounts *hashtable.Table[Key, int], key Key, change int) {
	switch amount := amounts.Find(key); {
	case amount != nil && *amount+change != 0:
		*amount += change
	case amount != nil:
		amounts.Delete(key)
	case change != 0:
		amounts.Set(key, change)
	}
}

// HasCapacity reports whether limit admits amount more for owner.
func (u *Usage) HasCapacity(owner Owner, amount int, limit *Limit) bool {
	return u.totalAmount+amount <= limit.Base && limit.CallerMax == 0 || u.hasShare(owner, amount, limit)
}

func (u *Usage) hasShare(owner Owner, amount int, limit *Limit) bool {
	// A credential counts as one caller in a class that does not count them.
	credentialAmount := u.GetCredentialAmount(owner)
	callerAmount, excessAmount := credentialAmount, u.totalAmount+amount-limit.Base
	if owner.Caller != 0 {
		callerAmount = u.callers.Get(owner)
	}
	switch {
	case limit.CallerMax != 0 && callerAmount+amount > limit.CallerMax:
		return false
	case excessAmount <= 0 || excessAmount+callerAmount <= limit.CallerReserve:
		return true
	case limit.HalvesRepeats && callerAmount > 0:
		return excessAmount+3*credentialAmount <= limit.Reserve
	}
	return excessAmount+credentialAmount <= limit.Reserve
}
