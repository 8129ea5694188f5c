package replica

import "sync"

// Position identifies the last synced write of a node's write-ahead log.
type Position struct {
	// Incarnation identifies a start of the node: a count of starts above startCountShift random bits. It is never 0.
	Incarnation uint64
	// Sequence counts the log's synced writes.
	Sequence uint64
}

const startCountShift = 40

func getStartCount(incarnation uint64) uint64 { return incarnation >> startCountShift }

// PositionStore keeps a Position in memory that survives the process but not a reboot, and that is not
// restored with an image of the disk. Its methods are never called concurrently.
type PositionStore interface {
	// Load returns the last stored position, or the zero Position if there is none.
	Load() Position
	// Store replaces the position. It is called after every sync, before any acknowledgement.
	Store(position Position)
}

// inheritingStore is a PositionStore whose first Load may return the position of another node.
type inheritingStore interface{ isInherited() bool }

// MemoryPositionStore is a PositionStore for simulations and tests. Its zero value has no record.
type MemoryPositionStore struct {
	mutex    sync.Mutex
	position Position
}

// Load implements PositionStore.
func (s *MemoryPositionStore) Load() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.position
}

// Store implements PositionStore.
func (s *MemoryPositionStore) Store(position Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.position = position
}
