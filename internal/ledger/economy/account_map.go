package economy

import (
	"sync"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

// accountMap maps account IDs to resident accounts. One goroutine changes it; others may call mayContain meanwhile.
//
// It and the other lists of all accounts hold addresses in states, which the garbage collector does not follow.
type accountMap struct {
	states    slab.Allocator[accountState]
	addresses hashtable.Table[hashtable.ID, slab.Address]
	// mutex excludes mayContain from the changes of addresses. The changing goroutine reads without it.
	mutex sync.RWMutex
}

func (m *accountMap) get(accountID uint64) *accountState {
	if address := m.addresses.Get(hashtable.ID(accountID)); address != (slab.Address{}) {
		return m.getState(address)
	}
	return nil
}

func (m *accountMap) getState(address slab.Address) *accountState {
	return m.states.GetElement(address, 0)
}

func (m *accountMap) prefetchEntry(accountID uint64) { m.addresses.Prefetch(hashtable.ID(accountID)) }

// mayContain is safe on any goroutine, and never waits: during a change, which may be a rehash, it reports false.
func (m *accountMap) mayContain(accountID uint64) bool {
	if !m.mutex.TryRLock() {
		return false
	}
	defer m.mutex.RUnlock()
	return m.addresses.Get(hashtable.ID(accountID)) != slab.Address{}
}

func (m *accountMap) add(added *accountState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addresses.Set(hashtable.ID(added.id), added.address)
}

func (m *accountMap) remove(accountID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addresses.Delete(hashtable.ID(accountID))
}
