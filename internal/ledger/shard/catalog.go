package shard

import (
	"fmt"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	kindCatalogEnforcement = ".enforce_catalog"
	// maxRepeatOutboxBytes is the size of an outbox above which it may still hold the previous copy of a large catalog.
	maxRepeatOutboxBytes = command.MaxCatalogBytes / 4
)

// CatalogSlot is the slot whose shard publishes catalogs.
var CatalogSlot = command.AccountSlot(command.ReservedAccount)

// catalogManager keeps the shard's catalog, and on the shard of CatalogSlot publishes it.
//
//  1. A command.TypePublishCatalog commits on that shard alone, which sends the catalog to every other.
//  2. A shard installs a newer version at once, and confirms its slots when its earlier votes are decided.
//  3. When every slot is confirmed, the publisher records that and answers the callers. The confirmations have advanced its
//     clock, so that record follows every transaction that was checked against an earlier version.
//
// Confirmations name slots instead of shards, and requests are repeated, so no split, merge or restore needs to carry the progress.
type catalogManager struct {
	*sharedState
	fragments *fragmentTable

	// rules is nil until the first catalog. installClock is at least the clock of every vote under an earlier version.
	rules        *catalog.Rules
	installClock int64
	// requester is the shard that awaits this one's confirmation, or 0.
	requester command.ShardID

	// The remaining fields are the publisher's.
	enforcedVersion uint64
	confirmedSlots  slotSet
	// requestedShards have been sent the present version, and have not answered.
	requestedShards map[command.ShardID]struct{}
	// responses is not replicated.
	responses []heldPublication
}

type heldPublication struct {
	heldResponse
	version uint64
}

// slotSet is a bit for each slot.
type slotSet [command.SlotCount / 8]byte

func (set *slotSet) addRange(slots command.SlotRange) {
	for slot := slots.First; slot <= min(slots.Last, command.SlotCount-1); slot++ {
		set[slot/8] |= 1 << (slot % 8)
	}
}

func (set *slotSet) containsRange(slots command.SlotRange) bool {
	for slot := slots.First; slot <= slots.Last; slot++ {
		if set[slot/8]&(1<<(slot%8)) == 0 {
			return false
		}
	}
	return true
}

// GetCatalog returns the shard's encoded meridianv1.Catalog, or nil, which any goroutine may read. On the shard of
// CatalogSlot, every shard enforces enforcedVersion or a later one.
func (s *Shard) GetCatalog() (encoded []byte, enforcedVersion uint64) {
	return s.catalogs.rules.Encoded(), s.catalogs.enforcedVersion
}

func (m *catalogManager) isPublishing() bool {
	return m.enforcedVersion < m.rules.Version() && m.slots.Contains(CatalogSlot)
}

// checkPublication returns the reason why the command.TypePublishCatalog c must not commit, or nil.
func (m *catalogManager) checkPublication(c *command.Command) *meridianv1.Error {
	if m.entryVersion < command.EntryVersion7 {
		return newUnavailableError("shard %d has not switched to cluster version 6, which a catalog needs", m.id)
	}
	if c.Number <= m.rules.Version() {
		return newError(meridianv1.Code_CODE_PRECONDITION_FAILED, "catalog.version is %d, expected more than the present version %d", c.Number, m.rules.Version())
	}
	return nil
}

// startPublication follows the commit of f, and takes over its callers.
func (m *catalogManager) startPublication(f *fragment, timestamp int64) {
	m.installCatalog(f.command.Payload)
	for _, waiter := range append(f.joiners, f.waiter) {
		m.holdResponse(waiter, timestamp, f.id, f.command.Number)
	}
	f.waiter, f.joiners = 0, nil
	m.sendRequests()
}

func (m *catalogManager) installCatalog(encoded []byte) {
	if rules, err := catalog.Decode(encoded); err != nil {
		m.fail(fmt.Errorf("logged %w", err))
	} else {
		m.setRules(rules)
	}
}

func (m *catalogManager) setRules(rules *catalog.Rules) {
	// The new timestamp separates the later votes from the earlier ones.
	m.rules, m.installClock = rules, m.clock.IssueTimestamp()-1
	m.economy.SetCatalog(rules)
	m.market.SetCatalog(rules)
	m.confirmedSlots, m.requestedShards = slotSet{}, nil
}

// mergeFrom takes over the catalog of a parent of a Merge, which has no undecided vote. Like read, it precedes the opening of the economy.
func (m *catalogManager) mergeFrom(other *catalogManager) {
	if other.rules.Version() > m.rules.Version() {
		m.rules, m.installClock = other.rules, other.installClock
	}
	m.enforcedVersion = max(m.enforcedVersion, other.enforcedVersion)
}

// sendRequests sends the catalog to the shards with unconfirmed slots, up to maxOutboxBytes for all that answer.
func (m *catalogManager) sendRequests() {
	encoded, sentBytes := m.rules.Encoded(), 0
	for shard := range m.requestedShards {
		if m.channels.GetSilenceMs(shard) == 0 {
			sentBytes += len(encoded)
		}
	}
	for _, shard := range m.listUnconfirmedShards() {
		if _, isRequested := m.requestedShards[shard]; shard == m.id {
			m.requester = m.id
		} else if !isRequested && sentBytes < maxOutboxBytes {
			m.sendMessage(shard, append(m.beginMessage(messageCatalog, m.rules.Version(), m.clock.Value()), encoded...))
			m.markRequested(shard)
			sentBytes += len(encoded)
		}
	}
}

func (m *catalogManager) markRequested(shard command.ShardID) {
	if m.requestedShards == nil {
		m.requestedShards = map[command.ShardID]struct{}{}
	}
	m.requestedShards[shard] = struct{}{}
}

func (m *catalogManager) listUnconfirmedShards() (shards []command.ShardID) {
	for _, shardRange := range m.slotMap.Ranges {
		if !m.confirmedSlots.containsRange(shardRange.Slots) {
			shards = append(shards, shardRange.Shard)
		}
	}
	return shards
}

// handleCatalog executes a messageCatalog. A shard whose entries have an earlier version waits for the repeat.
func (m *catalogManager) handleCatalog(source command.ShardID, version uint64, encoded []byte) {
	if m.entryVersion < command.EntryVersion7 {
		return
	}
	if version > m.rules.Version() {
		m.installCatalog(encoded)
	}
	m.requester = source
}

// confirmCatalog ends an entry. It answers the requester once no vote under an earlier version is undecided.
func (m *catalogManager) confirmCatalog() {
	if m.requester == 0 || m.fragments.hasUndecidedVote(m.installClock) {
		return
	}
	requester := m.requester
	if m.requester = 0; requester == m.id {
		m.handleConfirmation(m.id, m.rules.Version(), m.slots)
	} else if _, isKnown := m.slotMap.FindSlots(requester); isKnown {
		m.sendMessage(requester, appendSlotRange(m.beginMessage(messageCatalogConfirmed, m.rules.Version(), m.clock.Value()), m.slots))
	}
}

// handleConfirmation executes a messageCatalogConfirmed.
func (m *catalogManager) handleConfirmation(source command.ShardID, version uint64, slots command.SlotRange) {
	if !m.isPublishing() || version != m.rules.Version() {
		return
	}
	delete(m.requestedShards, source)
	if m.confirmedSlots.addRange(slots); !m.confirmedSlots.containsRange(command.SlotRange{Last: command.SlotCount - 1}) {
		return
	}
	m.enforcedVersion, m.confirmedSlots, m.requestedShards = version, slotSet{}, nil
	m.scratch.effects.Reset()
	m.scratch.effects.Add(meridianv1.EffectType_EFFECT_TYPE_CATALOG_ENFORCED, command.ReservedAccount).Key = version
	m.recordOwnTransaction(kindCatalogEnforcement)
	m.answerCallers()
}

// continuePublication follows each tick. With isRetryDue it repeats the requests, whose answers a split or a merge may have lost.
func (m *catalogManager) continuePublication(isRetryDue bool) {
	if m.answerCallers(); !m.isPublishing() {
		return
	}
	maps.DeleteFunc(m.requestedShards, func(shard command.ShardID, _ struct{}) bool {
		return isRetryDue && m.channels.GetSilenceMs(shard) == 0 && m.channels.GetOutboxBytes(shard) <= maxRepeatOutboxBytes
	})
	m.sendRequests()
}

// findPublishedVersion returns the version that the transaction of record has published, or 0.
func findPublishedVersion(record *meridianv1.TransactionRecord) uint64 {
	if effects := record.GetEffects(); len(effects) == 1 && effects[0].Type == meridianv1.EffectType_EFFECT_TYPE_CATALOG_PUBLISHED {
		return effects[0].Key
	}
	return 0
}

// holdStoredResponse reports whether record is of a publication that is not enforced, and then answers waiter later.
func (m *catalogManager) holdStoredResponse(waiter Waiter, record *meridianv1.TransactionRecord) bool {
	version := findPublishedVersion(record)
	if version > m.enforcedVersion {
		m.holdResponse(waiter, record.Timestamp, record.TransactionId, version)
	}
	return version > m.enforcedVersion
}

func (m *catalogManager) holdResponse(waiter Waiter, timestamp int64, transactionID, version uint64) {
	if waiter != 0 {
		m.responses = append(m.responses, heldPublication{heldResponse{waiter, timestamp, transactionID, m.elapsedMs + confirmationTimeoutMs}, version})
	}
}

// answerCallers answers the callers whose version is enforced, or whose deadline has passed.
func (m *catalogManager) answerCallers() {
	m.responses = slices.DeleteFunc(m.responses, func(held heldPublication) bool {
		switch {
		case held.version <= m.enforcedVersion:
			m.sendHeldResponse(held.heldResponse)
		case held.deadlineMs <= m.elapsedMs:
			m.respondWithError(held.waiter, 0, newUnavailableError(
				"version %d of the catalog is published, but the shards %v have not confirmed it", held.version, m.listUnconfirmedShards()))
		default:
			return false
		}
		return true
	})
}

func (m *catalogManager) append(buffer []byte) []byte {
	if m.rules == nil {
		return buffer
	}
	buffer = appendUints(codec.AppendBytes(buffer, m.rules.Encoded()), uint64(m.installClock), uint64(m.requester), m.enforcedVersion)
	if m.confirmedSlots == (slotSet{}) && len(m.requestedShards) == 0 {
		return buffer
	}
	buffer = append(buffer, m.confirmedSlots[:]...)
	for _, shard := range slices.Sorted(maps.Keys(m.requestedShards)) {
		buffer = codec.AppendUint(buffer, uint64(shard))
	}
	return buffer
}

// read precedes the opening of the economy, which Open then gives the rules.
func (m *catalogManager) read(reader *codec.Reader) {
	var err error
	if m.rules, err = catalog.Decode(reader.Bytes()); err != nil {
		reader.Fail()
	}
	m.installClock, m.requester, m.enforcedVersion = int64(reader.Uint()), command.ShardID(reader.Uint()), reader.Uint()
	if reader.Len() > 0 {
		copy(m.confirmedSlots[:], reader.Raw(len(m.confirmedSlots)))
	}
	for reader.Len() > 0 && reader.Err() == nil {
		m.markRequested(command.ShardID(reader.Uint()))
	}
}
