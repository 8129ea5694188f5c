package routing

import "github.com/dovetailforge/meridian/internal/ledger/command"

// sessionSlotCount bounds the session calls of one shard, in a router and on the leader.
const sessionSlotCount = 8192

// Caller identifies the sender of a call by two hashes. Callers whose hashes collide only share their slots.
type Caller struct {
	credentialHash uint32
	// locationHash includes the type of the call, so that the renewals of an instance do not keep out its replacement.
	// SessionSlots.AdmitCall sets it, for session calls only.
	locationHash uint32
}

// MakeCaller returns the Caller of a session call of credentialID.
func MakeCaller(credentialID uint64) Caller { return Caller{credentialHash: hashID(credentialID)} }

func hashID(id uint64) uint32 {
	const multiplier = 0x9E3779B97F4A7C15
	return uint32(id * multiplier >> 32)
}

// SessionSlots shares sessionSlotCount slots among callers. The zero value is empty. It is not safe for concurrent use.
type SessionSlots struct {
	totalCount       int
	credentialCounts map[uint32]int
	locationCounts   map[Caller]int
}

// AdmitCall reports whether call gets a slot, which ReleaseCall must then return.
//
// A credential's share is half of the slots that the others leave. A location that already has a call of the type gets
// another only within half of that share, which leaves the rest to the credential's other locations.
func (s *SessionSlots) AdmitCall(call *Call) bool {
	header, shareDivisor := command.PeekHeader(call.Payload), 2
	call.Caller.locationHash = hashID(header.Actor) + uint32(header.Type)
	if s.locationCounts[call.Caller] > 0 {
		shareDivisor = 4
	}
	if ownCount := s.credentialCounts[call.Caller.credentialHash]; ownCount*shareDivisor >= sessionSlotCount-(s.totalCount-ownCount) {
		return false
	}
	if s.credentialCounts == nil {
		s.credentialCounts, s.locationCounts = map[uint32]int{}, map[Caller]int{}
	}
	s.addCalls(call.Caller, 1)
	return true
}

// ReleaseCall returns the slot of an admitted call. It does not need the call's payload.
func (s *SessionSlots) ReleaseCall(call *Call) { s.addCalls(call.Caller, -1) }

func (s *SessionSlots) addCalls(caller Caller, change int) {
	s.totalCount += change
	addCount(s.credentialCounts, caller.credentialHash, change)
	addCount(s.locationCounts, caller, change)
}

func addCount[Key comparable](counts map[Key]int, key Key, change int) {
	if counts[key] += change; counts[key] == 0 {
		delete(counts, key)
	}
}
