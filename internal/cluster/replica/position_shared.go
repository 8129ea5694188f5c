//go:build unix

package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	sharedMemoryDirectory = "/dev/shm"
	positionFormatVersion = 1
	positionSlotBytes     = 32
)

// SharedPositionStore is a PositionStore in a mapped file in shared memory. It writes two checksummed
// slots in turn, so a process that is killed inside Store leaves the previous position intact.
type SharedPositionStore struct {
	// Path is the mapped file.
	Path       string
	memory     []byte
	storeCount uint64
}

// SharedPositionPath returns the file that holds the position of the node with dataDirectory. Deleting
// the file while the node is stopped has the effect of a reboot.
func SharedPositionPath(dataDirectory string) (string, error) {
	absolutePath, err := filepath.Abs(dataDirectory)
	if err != nil {
		return "", fmt.Errorf("resolve data directory %q: %w", dataDirectory, err)
	}
	name := fmt.Sprintf("meridian-%d-%016x.position", os.Getuid(), xxh3.HashString(absolutePath))
	return filepath.Join(sharedMemoryDirectory, name), nil
}

// OpenSharedPositionStore maps the position file of the node with dataDirectory, and creates it if needed.
// It fails on a system without /dev/shm, where the node runs without a PositionStore.
func OpenSharedPositionStore(dataDirectory string) (*SharedPositionStore, error) {
	path, err := SharedPositionPath(dataDirectory)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	memory, err := mapPositionFile(file)
	if err != nil {
		// A record that this process cannot update must not be trusted by the next one.
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), os.Remove(path))
	}
	return &SharedPositionStore{Path: path, memory: memory}, nil
}

func mapPositionFile(file *os.File) ([]byte, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return nil, err
	}
	if int(stat.Uid) != os.Getuid() {
		return nil, fmt.Errorf("owner is user %d, expected %d", stat.Uid, os.Getuid())
	}
	if stat.Size != 2*positionSlotBytes {
		// A write allocates the page, so a store to the mapping cannot fault on a full file system.
		if _, err := file.WriteAt(make([]byte, 2*positionSlotBytes), 0); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, 2*positionSlotBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Load implements PositionStore.
func (s *SharedPositionStore) Load() Position {
	var position Position
	for offset := 0; offset < len(s.memory); offset += positionSlotBytes {
		slot := s.memory[offset : offset+positionSlotBytes]
		storeCount := binary.LittleEndian.Uint64(slot)
		if storeCount >= s.storeCount && binary.LittleEndian.Uint64(slot[24:]) == xxh3.HashSeed(slot[:24], positionFormatVersion) {
			s.storeCount = storeCount
			position = Position{Incarnation: binary.LittleEndian.Uint64(slot[8:]), Sequence: binary.LittleEndian.Uint64(slot[16:])}
		}
	}
	return position
}

// Store implements PositionStore. Load must have been called once before.
func (s *SharedPositionStore) Store(position Position) {
	s.storeCount++
	slot := s.memory[s.storeCount%2*positionSlotBytes:]
	binary.LittleEndian.PutUint64(slot, s.storeCount)
	binary.LittleEndian.PutUint64(slot[8:], position.Incarnation)
	binary.LittleEndian.PutUint64(slot[16:], position.Sequence)
	binary.LittleEndian.PutUint64(slot[24:], xxh3.HashSeed(slot[:24], positionFormatVersion))
}

// Close unmaps the file and keeps it. The host that uses the store must have closed.
func (s *SharedPositionStore) Close() error { return unix.Munmap(s.memory) }
