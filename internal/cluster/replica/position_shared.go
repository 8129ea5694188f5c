//go:build unix

package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A position file holds two slots, the lineage in 8 bytes, and a byte that is 1 if the lineage is superseded.
const (
	sharedMemoryDirectory = "/dev/shm"
	positionFileSuffix    = ".position"
	positionFormatVersion = 1
	positionSlotBytes     = 32
	lineageOffset         = 2 * positionSlotBytes
	supersededOffset      = lineageOffset + 8
	positionFileBytes     = supersededOffset + 1
)

// ErrPositionInUse reports that another process holds the position file of the same cluster, node and path.
var ErrPositionInUse = errors.New("another process holds the position file")

// SharedPositionStore is a PositionStore in a mapped file in shared memory. It writes two checksummed
// slots in turn, so a process that is killed inside Store leaves the previous position intact.
type SharedPositionStore struct {
	// Path is the mapped file. Deleting it while the node is stopped has the effect of a reboot.
	Path       string
	lockedFile *os.File
	memory     []byte
	storeCount uint64
	// inherited is the position in the file of the first release, which was named after the path alone.
	inherited Position
	// unnamedPath is that file, until it is deleted. It must be gone before this process acknowledges anything, because it
	// would then vouch for an old disk, and no earlier, because this process may end before it has stored a position.
	unnamedPath string
}

func getPositionPathPrefix(dataDirectory string) (string, error) {
	absolutePath, err := filepath.Abs(dataDirectory)
	if err != nil {
		return "", fmt.Errorf("resolve data directory %q: %w", dataDirectory, err)
	}
	return filepath.Join(sharedMemoryDirectory, fmt.Sprintf("meridian-%d-%016x", os.Getuid(), xxh3.HashString(absolutePath))), nil
}

// DeleteSharedPositions deletes the position files of all nodes that have run in dataDirectory.
func DeleteSharedPositions(dataDirectory string) error {
	prefix, err := getPositionPathPrefix(dataDirectory)
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(prefix + "*" + positionFileSuffix)
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// OpenSharedPositionStore locks and maps the position file of a node, and creates it if needed. Its name
// includes clusterID and node, because containers can share /dev/shm and have one dataDirectory path.
// It fails on a system without /dev/shm, where the node runs without a PositionStore.
func OpenSharedPositionStore(dataDirectory, clusterID string, node platform.NodeID) (_ *SharedPositionStore, err error) {
	prefix, err := getPositionPathPrefix(dataDirectory)
	if err != nil {
		return nil, err
	}
	s := &SharedPositionStore{Path: fmt.Sprintf("%s-%s-%d%s", prefix, clusterID, node, positionFileSuffix), unnamedPath: prefix + positionFileSuffix}
	defer func() {
		if err != nil || !s.isInherited() {
			s.deleteUnnamedFile()
		}
	}()
	if s.lockedFile, err = os.OpenFile(s.Path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600); err != nil {
		return nil, err
	}
	if err = verifyOwner(s.lockedFile); err == nil {
		err = unix.Flock(int(s.lockedFile.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("%w %s", ErrPositionInUse, s.Path), s.lockedFile.Close())
	} else if err == nil {
		err = verifyInMemory(s.lockedFile)
	}
	if err == nil {
		s.memory, err = mapPositionFile(s.Path)
	}
	if err != nil {
		// A record that this process cannot update must not be trusted by the next one.
		return nil, errors.Join(fmt.Errorf("map %s: %w", s.Path, err), os.Remove(s.Path), s.lockedFile.Close())
	}
	if stored, _ := decodePositionSlots(s.memory); stored == (Position{}) {
		s.inherited = readUnnamedPosition(s.unnamedPath)
	}
	return s, nil
}

func (s *SharedPositionStore) deleteUnnamedFile() {
	if s.unnamedPath != "" {
		_ = os.Remove(s.unnamedPath) // A file that this user cannot delete is missing or another user's, and is never read.
		s.unnamedPath = ""
	}
}

// readUnnamedPosition returns the position in the file at path, or the zero Position after any error.
func readUnnamedPosition(path string) Position {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return Position{}
	}
	defer file.Close()
	slots := make([]byte, 2*positionSlotBytes)
	if _, err := io.ReadFull(file, slots); errors.Join(err, verifyOwner(file)) != nil {
		return Position{}
	}
	position, _ := decodePositionSlots(slots)
	return position
}

func verifyOwner(file *os.File) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return err
	}
	if int(stat.Uid) != os.Getuid() {
		return fmt.Errorf("owner is user %d, expected %d", stat.Uid, os.Getuid())
	}
	return nil
}

// verifyInMemory refuses a file on a volume that is mounted at /dev/shm, which a snapshot could roll back with the data.
func verifyInMemory(file *os.File) error {
	const tmpfsType = 0x01021994
	var stat unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &stat); err != nil {
		return err
	}
	if stat.Type != tmpfsType {
		return fmt.Errorf("file system has type %#x, expected tmpfs", stat.Type)
	}
	return nil
}

// mapPositionFile opens path again. A mapping keeps its open file description, and any flock on that, until the
// address space is freed, which is after the process has been reaped if another one is reading its /proc files.
func mapPositionFile(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() != positionFileBytes {
		// A write allocates the page, so a store to the mapping cannot fault on a full file system.
		_, err = file.WriteAt(make([]byte, positionFileBytes), 0)
	}
	if err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, positionFileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// decodePositionSlots returns the valid slot with the highest store count.
func decodePositionSlots(slots []byte) (position Position, highestCount uint64) {
	for offset := 0; offset < 2*positionSlotBytes; offset += positionSlotBytes {
		slot := slots[offset : offset+positionSlotBytes]
		storeCount := binary.LittleEndian.Uint64(slot)
		if storeCount >= highestCount && binary.LittleEndian.Uint64(slot[24:]) == xxh3.HashSeed(slot[:24], positionFormatVersion) {
			highestCount = storeCount
			position = Position{Incarnation: binary.LittleEndian.Uint64(slot[8:]), Sequence: binary.LittleEndian.Uint64(slot[16:])}
		}
	}
	return position, highestCount
}

// Load implements PositionStore.
func (s *SharedPositionStore) Load() (position Position) {
	if position, s.storeCount = decodePositionSlots(s.memory); position == (Position{}) {
		return s.inherited
	}
	return position
}

func (s *SharedPositionStore) isInherited() bool { return s.inherited != Position{} }

// Store implements PositionStore. Load must have been called once before.
func (s *SharedPositionStore) Store(position Position) {
	s.storeCount++
	slot := s.memory[s.storeCount%2*positionSlotBytes:]
	binary.LittleEndian.PutUint64(slot, s.storeCount)
	binary.LittleEndian.PutUint64(slot[8:], position.Incarnation)
	binary.LittleEndian.PutUint64(slot[16:], position.Sequence)
	binary.LittleEndian.PutUint64(slot[24:], xxh3.HashSeed(slot[:24], positionFormatVersion))
	s.deleteUnnamedFile()
}

// GetLineage returns the lineage that the position belongs to, or 0. See package lineage.
func (s *SharedPositionStore) GetLineage() uint64 {
	return binary.LittleEndian.Uint64(s.memory[lineageOffset:])
}

// StartLineage erases the position, which makes the host's replicas suspect, and then records lineage.
func (s *SharedPositionStore) StartLineage(lineage uint64) {
	clear(s.memory)
	binary.LittleEndian.PutUint64(s.memory[lineageOffset:], lineage)
}

// MarkSuperseded records that another lineage has taken over the node. It is safe on any goroutine.
func (s *SharedPositionStore) MarkSuperseded() {
	_, _ = s.lockedFile.WriteAt([]byte{1}, supersededOffset) // Without the mark, the peers refuse the next process too.
}

// EndLineage makes the next process start a new lineage. It is safe on any goroutine.
func (s *SharedPositionStore) EndLineage() {
	_, _ = s.lockedFile.WriteAt(make([]byte, 8), lineageOffset) // If the lineage remains, so does the mark of MarkSuperseded.
}

// IsSuperseded reports whether MarkSuperseded was called since StartLineage.
func (s *SharedPositionStore) IsSuperseded() bool { return s.memory[supersededOffset] != 0 }

// Close unmaps and unlocks the file, and keeps it. The host that uses the store must have closed.
func (s *SharedPositionStore) Close() error {
	return errors.Join(unix.Munmap(s.memory), s.lockedFile.Close())
}
