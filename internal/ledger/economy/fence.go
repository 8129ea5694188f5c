package economy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/economy/writeback"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// maxResidentFenceCount is the number of fences above which none is preloaded, and those of open sessions are evicted unless they
// were used since the previous checkpoint.
const maxResidentFenceCount = 1 << 15

// errEnoughFences ends the scan of loadFences.
var errEnoughFences = errors.New("maxResidentFenceCount fences are loaded")

// sessionStatus is what this shard knows of a session.
type sessionStatus uint8

const (
	// sessionUnknown means that the opening of the session has not reached this shard.
	sessionUnknown sessionStatus = iota
	sessionOpen
	// sessionDraining means that its leases are still live, but nothing new may depend on them.
	sessionDraining
	sessionRevoked
)

// fence is the state of one location's sessions on this shard. A lease is live only while its
// incarnation is above revoked, so raising that one value revokes any number of leases.
type fence struct {
	location uint64
	// The highest incarnation that has opened, started draining, and finished draining.
	opened, draining, revoked uint64
	// isUsed is set by findFence, and cleared by evictFences. It is not replicated state.
	isUsed bool
	// partial is set only while an incarnation is draining.
	partial partialRevocation
	// dependents counts the reserved plans that rely on an incarnation's leases. Reserve rebuilds it.
	dependents []dependentCount
	// dependentsBuffer keeps the usual single element of dependents next to the other fields.
	dependentsBuffer [1]dependentCount
	state            writeback.State
}

// sessionReference is a session with the fence of its location.
type sessionReference struct {
	fence       *fence
	incarnation uint64
}

type dependentCount struct {
	incarnation uint64
	planCount   int
}

// AppendKey implements writeback.Row.
func (f *fence) AppendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(rows.AppendPrefix(buffer, rows.ShardSlot, fenceTable), f.location)
}

// AppendValue implements writeback.Row.
func (f *fence) AppendValue(buffer []byte, _ *paged.Store) []byte {
	buffer = append(buffer, formatVersion)
	for _, value := range [...]uint64{f.location, f.opened, f.draining, f.revoked} {
		buffer = codec.AppendUint(buffer, value)
	}
	return f.partial.append(buffer)
}

func (f *fence) readValue(reader *codec.Reader) {
	f.location, f.opened, f.draining, f.revoked = reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint()
	f.partial = readPartialRevocation(reader)
}

func (f *fence) addDependents(incarnation uint64, planCount int) {
	if f.dependents == nil {
		f.dependents = f.dependentsBuffer[:0]
	}
	index := slices.IndexFunc(f.dependents, func(entry dependentCount) bool { return entry.incarnation == incarnation })
	if index < 0 {
		f.dependents = append(f.dependents, dependentCount{incarnation, planCount})
	} else if f.dependents[index].planCount += planCount; f.dependents[index].planCount == 0 {
		last := len(f.dependents) - 1
		f.dependents[index], f.dependents = f.dependents[last], f.dependents[:last]
	}
}

// scanOpenFences calls visit for each stored fence that is not closed.
func (e *Economy) scanOpenFences(visit func(*fence) error) error {
	return scanTable(e.reader, rows.ShardSlot, fenceTable, func(_, value []byte) error {
		loaded := new(fence)
		if err := decodeValue(value, loaded.readValue); err != nil || loaded.isClosed() {
			return err
		}
		return visit(loaded)
	})
}

func (e *Economy) loadFences() error {
	err := e.scanOpenFences(func(loaded *fence) error {
		if e.fences.Set(hashtable.ID(loaded.location), loaded); e.fences.Len() == maxResidentFenceCount {
			return errEnoughFences
		}
		return nil
	})
	if errors.Is(err, errEnoughFences) {
		return nil
	}
	return err
}

// getStatus returns the status of the session for accountID. The fence may be nil.
func (s sessionReference) getStatus(accountID uint64) sessionStatus {
	switch {
	case s.fence == nil:
		return sessionUnknown
	case s.incarnation <= s.fence.revoked:
		return sessionRevoked
	case s.incarnation <= s.fence.draining:
		if s.incarnation <= s.fence.partial.getIncarnation(command.AccountSlot(accountID)) {
			return sessionRevoked
		}
		return sessionDraining
	case s.incarnation <= s.fence.opened:
		return sessionOpen
	}
	return sessionUnknown
}

// findFence returns the fence of location, which it loads if necessary, or nil if it has none.
func (e *Economy) findFence(location uint64) *fence {
	if resident := e.fences.Get(hashtable.ID(location)); resident != nil {
		if !resident.isUsed {
			resident.isUsed = true
		}
		return resident
	}
	loaded := &fence{location: location, isUsed: true}
	if !mustLoadRow(e.reader, loaded) {
		return nil
	}
	e.fences.Set(hashtable.ID(location), loaded)
	return loaded
}

// isClosed reports whether all sessions of the location are revoked.
func (f *fence) isClosed() bool { return f.revoked >= max(f.opened, f.draining) }

func (e *Economy) evictFences() {
	isOverLimit := e.fences.Len() > maxResidentFenceCount
	e.fences.DeleteFunc(func(resident *fence) bool {
		isIdle := !resident.isUsed && len(resident.dependents) == 0
		resident.isUsed = false
		return (resident.isClosed() || isOverLimit && isIdle) && e.tracker.IsClean(&resident.state)
	})
}

func (e *Economy) findSession(session command.Session) sessionReference {
	return sessionReference{e.findFence(session.Location), session.Incarnation}
}

// getLeaseHolder returns the session of a lease that was not released.
func (a account) getLeaseHolder() sessionReference { return a.economy.findSession(a.session) }

// getLeaseStatus returns the status of the session that holds the lease, or sessionRevoked if there is none.
func (a account) getLeaseStatus() sessionStatus {
	if a.session.Location == 0 {
		return sessionRevoked
	}
	return a.getLeaseHolder().getStatus(a.id)
}

// FenceSessions records that the incarnations of location up to opened have opened, and starts draining
// those up to revoked. Values below earlier ones have no effect.
func (e *Economy) FenceSessions(location, opened, revoked uint64) {
	known := cmp.Or(e.findFence(location), &fence{})
	e.setFence(location, max(known.opened, opened), max(known.draining, revoked), known.revoked, known.partial)
}

func (e *Economy) setFence(location, opened, draining, revoked uint64, partial partialRevocation) {
	changed := e.findFence(location)
	if changed == nil {
		changed = &fence{location: location}
		e.fences.Set(hashtable.ID(location), changed)
	}
	e.tracker.Modify(&changed.state, changed, 0)
	changed.opened, changed.draining, changed.revoked, changed.partial = opened, draining, revoked, partial
}

// ListOpenSessions returns, in location order, the latest session of each location unless it is draining
// or revoked.
func (e *Economy) ListOpenSessions() (sessions []command.Session) {
	fences := map[hashtable.ID]*fence{}
	if err := e.scanOpenFences(func(stored *fence) error {
		fences[hashtable.ID(stored.location)] = stored
		return nil
	}); err != nil {
		panicCorrupt(err)
	}
	maps.Insert(fences, e.fences.All())
	for _, location := range slices.Sorted(maps.Keys(fences)) {
		if known := fences[location]; known.opened > known.draining {
			sessions = append(sessions, command.Session{Location: known.location, Incarnation: known.opened})
		}
	}
	return sessions
}

// DecidesCheckout reports whether this shard can decide a checkout of the local account accountID under session. It cannot
// before the session has reached it nor, from command.EntryVersion5 on, after its revocation.
func (e *Economy) DecidesCheckout(session command.Session, accountID uint64) bool {
	status := e.findSession(session).getStatus(accountID)
	return status != sessionUnknown && (status != sessionRevoked || e.entryVersion < command.EntryVersion5)
}

// GetRevokedIncarnation returns the highest incarnation of location whose revocation is complete, or 0.
func (e *Economy) GetRevokedIncarnation(location uint64) uint64 {
	if known := e.findFence(location); known != nil {
		return known.revoked
	}
	return 0
}

// IsDraining reports whether location has incarnations that await CompleteRevocation.
func (e *Economy) IsDraining(location uint64) bool {
	known := e.findFence(location)
	return known != nil && known.draining > known.revoked
}

// CompleteRevocation revokes the leases of the draining incarnations of location, in O(1), and returns
// the highest of them. It returns 0 if none is draining or a reserved plan still depends on one.
func (e *Economy) CompleteRevocation(location uint64) (revoked uint64) {
	if !e.IsDraining(location) {
		return 0
	}
	changed := e.findFence(location)
	for _, entry := range changed.dependents {
		if entry.incarnation <= changed.draining {
			return 0
		}
	}
	e.setFence(location, changed.opened, changed.draining, changed.draining, partialRevocation{})
	return changed.revoked
}
