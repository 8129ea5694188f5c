package rows

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/tidwall/btree"
)

// Memory is a Reader and Writer without a disk, for running a state machine in tests.
type Memory struct {
	mutex     sync.RWMutex
	committed btree.Map[string, []byte]
	// pending holds the changes since Commit; a nil value is a deletion.
	pending map[string][]byte
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory { return &Memory{pending: map[string][]byte{}} }

// Get implements Reader.
func (m *Memory) Get(key, buffer []byte) ([]byte, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	value, found := m.committed.Get(string(key))
	return append(buffer, value...), found
}

// Scan implements Reader.
func (m *Memory) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	m.committed.Ascend(string(lower), func(key string, value []byte) bool {
		return (upper == nil || key < string(upper)) && visit([]byte(key), bytes.Clone(value))
	})
}

// Set implements Writer.
func (m *Memory) Set(key, value []byte) { m.addChange(key, append([]byte{}, value...)) }

// Delete implements Writer.
func (m *Memory) Delete(key []byte) { m.addChange(key, nil) }

// Patch implements Writer.
func (m *Memory) Patch(key, patch []byte, merge Merge) {
	stored, _ := m.Get(key, nil)
	value, err := merge(nil, stored, patch)
	if err != nil {
		panic(fmt.Sprintf("rows: patch of key %x: %v", key, err))
	}
	m.addChange(key, value)
}

func (m *Memory) addChange(key, value []byte) {
	if _, found := m.pending[string(key)]; found {
		panic("rows: a checkpoint wrote one key twice: " + string(key))
	}
	m.pending[string(key)] = value
}

// Commit makes the written changes visible to Get and Scan.
func (m *Memory) Commit() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, value := range m.pending {
		if value == nil {
			m.committed.Delete(key)
		} else {
			m.committed.Set(key, value)
		}
	}
	m.Discard()
}

// Discard drops the changes written since Commit, as a crash does.
func (m *Memory) Discard() { clear(m.pending) }
