package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

const (
	// nodeBytes is the size of a local run's nodes.
	nodeBytes = 1024
	// A node's header is its seal, its height (0 for a leaf) and its number of entries.
	nodeHeaderBytes = sealBytes + 3
	// A branch entry is the last posting below a child, and the child's node number.
	branchEntryBytes = 20
	// A run ends with its summary and the summary's length.
	summaryLengthBytes = 4
)

// run is an immutable file, or a sequence of objects in the archive, that indexes a contiguous range of addresses. It has
// one B+ tree for each index. Only its summary is in memory.
type run struct {
	runSummary
	number    uint64
	nodeBytes int
	// Either file or objects is set.
	file    vfs.File
	objects *runObjects
	cache   *Cache
	// cacheID is unique among the runs that share the cache.
	cacheID uint64
	// isDamaged is true after a failed read of a copy of a filter.
	isDamaged atomic.Bool
	// referenceCount counts the versions that list the run.
	referenceCount atomic.Int32

	// lastSequence is that of the last state that lists the run, or 0. Log.mutex protects it and isMerging.
	lastSequence uint64
	isMerging    bool
}

type runSummary struct {
	// level is 0 for a memtable's run, and grows by 1 with each merge.
	level uint64
	// endAddress is above the run's addresses and not above those of the next run.
	endAddress   recordAddress
	maxTimestamp int64
	requests     requestFilter
	trees        [treeCount]tree
}

// tree locates the nodes of one index: those from firstNode to the root, which is the last.
type tree struct {
	minKey, maxKey     uint64
	firstNode, endNode uint32
	height             uint8
}

func (s *runSummary) encode(seed uint64) []byte {
	buffer := codec.AppendUint(make([]byte, sealBytes), s.level)
	buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(s.endAddress)), s.maxTimestamp)
	buffer = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, s.requests.horizon), s.requests.maxOrderedKey), s.requests.future)
	for _, current := range s.trees {
		buffer = codec.AppendUint(codec.AppendUint(buffer, current.minKey), current.maxKey)
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(current.firstNode)), uint64(current.endNode))
		buffer = append(buffer, current.height)
	}
	sealBlock(buffer, seed)
	return binary.LittleEndian.AppendUint32(buffer, uint32(len(buffer)))
}

func (s *runSummary) decode(block []byte, seed uint64) error {
	if err := verifyBlock(block, seed); err != nil {
		return err
	}
	reader := codec.NewReader(block[sealBytes:])
	s.level, s.endAddress, s.maxTimestamp = reader.Uint(), recordAddress(reader.Uint()), reader.Int()
	s.requests = requestFilter{horizon: reader.Uint(), maxOrderedKey: reader.Uint(), future: reader.Bytes()}
	for index := range treeCount {
		// The first four releases write and read only the trees of a memtable.
		if index < indexCount || reader.Len() > 0 {
			s.trees[index] = tree{reader.Uint(), reader.Uint(), uint32(reader.Uint()), uint32(reader.Uint()), reader.Byte()}
		}
	}
	if length := len(s.requests.future); reader.Err() != nil || length&(length-1) != 0 || length%filterWordBytes != 0 {
		return fmt.Errorf("malformed summary: %w", platform.ErrCorrupt)
	}
	return nil
}

// getNodeCount returns the number of nodes in all trees.
func (s *runSummary) getNodeCount() (nodeCount uint32) {
	for _, current := range s.trees {
		nodeCount = max(nodeCount, current.endNode)
	}
	return nodeCount
}

func newRun(number uint64, file vfs.File, cache *Cache) *run {
	return &run{number: number, nodeBytes: nodeBytes, file: file, cache: cache, cacheID: cache.lastRunID.Add(1)}
}

// readSummary loads the summary of an existing run.
func (r *run) readSummary() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	var length [summaryLengthBytes]byte
	end := info.Size() - summaryLengthBytes
	if err := readExactly(r.file, length[:], max(end, 0)); err != nil {
		return err
	}
	size := int64(binary.LittleEndian.Uint32(length[:]))
	if size > min(end, 2*maxFilterBytes) {
		return fmt.Errorf("summary length %d is impossible: %w", size, platform.ErrCorrupt)
	}
	block := make([]byte, size)
	if err := readExactly(r.file, block, end-size); err != nil {
		return err
	}
	if err := r.decode(block, r.number); err != nil {
		return err
	}
	// All later reads are of whole nodes.
	if file, isDeferred := r.file.(diskio.DeferredFile); isDeferred {
		file.SetSourceVerifier(func(nodes []byte, offset int64) error {
			return r.verifyNodeBlocks(nodes, uint32(offset/int64(r.nodeBytes)))
		})
	}
	return nil
}

// readExactly fills buffer. A file that is too short is corrupt.
func readExactly(file io.ReaderAt, buffer []byte, offset int64) error {
	length, err := file.ReadAt(buffer, offset)
	switch {
	case length == len(buffer):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("the file ends before offset %d: %w", offset+int64(len(buffer)), platform.ErrCorrupt)
	}
	return err
}

// getNodeSeed returns the checksum seed of a node.
func (r *run) getNodeSeed(number uint32) uint64 { return mixKey(r.number)>>32 + uint64(number) }

// readNodes fills buffer with verified nodes, starting at the node first.
func (r *run) readNodes(buffer []byte, first uint32) (err error) {
	if offset := int64(first) * int64(r.nodeBytes); r.objects == nil {
		err = readExactly(r.file, buffer, offset)
	} else {
		defer func() {
			if isObjectFault(err) {
				r.objects.failedReads.LoadOrStore(r.objects.id, failedRead{first, uint32(len(buffer) / r.nodeBytes)})
			}
		}()
		if err = r.objects.readBytes(buffer, offset); err != nil {
			return err
		}
	}
	if err == nil {
		err = r.verifyNodeBlocks(buffer, first)
	}
	if err != nil {
		return r.describeError(fmt.Errorf("from node %d: %w", first, err))
	}
	return nil
}

// verifyNodeBlocks checks the checksums of the nodes in buffer, which starts at the node first.
func (r *run) verifyNodeBlocks(buffer []byte, first uint32) (err error) {
	for offset := 0; err == nil && offset < len(buffer); offset += r.nodeBytes {
		err = verifyBlock(buffer[offset:][:r.nodeBytes], r.getNodeSeed(first+uint32(offset/r.nodeBytes)))
	}
	return err
}

// describeError adds the run's name to err. All replicas share an archived run, so its damage is not that of a replica.
func (r *run) describeError(err error) error {
	if r.objects != nil {
		return fmt.Errorf("%w: objects %s*: %s", errDamagedObject, r.objects.namePrefix, err.Error())
	}
	return fmt.Errorf("%s, %w", makeRunName(r.number), err)
}

func (r *run) getBranchCapacity() int { return (r.nodeBytes - nodeHeaderBytes) / branchEntryBytes }

func getNodeHeader(block []byte) (height uint8, entryCount int) {
	return block[sealBytes], int(binary.LittleEndian.Uint16(block[sealBytes+1:]))
}

// readCachedBlock returns nodeCount nodes from key.firstNode on.
func (r *run) readCachedBlock(key blockKey, nodeCount uint32, mode readMode) ([]byte, error) {
	if block := r.cache.blocks.findBlock(key); block != nil {
		return block, nil
	}
	if mode == readCached {
		return nil, errNotCached
	}
	// The concurrent reads of one query start at the same root.
	block, err, _ := r.cache.blockReads.Do(fmt.Sprint(key), func() (any, error) {
		block := make([]byte, int(nodeCount)*r.nodeBytes)
		err := r.readNodes(block, key.firstNode)
		if err == nil {
			r.cache.blocks.addBlock(key, block)
		}
		return block, err
	})
	return block.([]byte), err
}

// readCachedNode returns the node with number. mode applies only to an archived run.
func (r *run) readCachedNode(number uint32, mode readMode) ([]byte, error) {
	if r.objects != nil {
		return r.readCachedBlock(blockKey{r.cacheID, number}, 1, mode)
	}
	slot := r.cache.findSlot(r.cacheID, number)
	node := slot.Load()
	if node == nil || node.runID != r.cacheID || node.number != number {
		node = &cachedNode{runID: r.cacheID, number: number}
		if err := r.readNodes(node.block[:], number); err != nil {
			return nil, err
		}
		slot.Store(node)
	}
	return node.block[:], nil
}

// findLeaf returns the leaf with the first posting that is not before target, or the tree's endNode.
func (r *run) findLeaf(index Index, target posting, mode readMode) (uint32, error) {
	searched := &r.trees[index]
	number := searched.endNode - 1
	for range searched.height {
		block, err := r.readCachedNode(number, mode)
		if err != nil {
			return 0, err
		}
		_, childCount := getNodeHeader(block)
		childCount = min(childCount, r.getBranchCapacity())
		entries := block[nodeHeaderBytes:]
		child := sort.Search(childCount, func(child int) bool {
			entry := entries[child*branchEntryBytes:]
			return !posting{binary.LittleEndian.Uint64(entry), recordAddress(binary.LittleEndian.Uint64(entry[8:]))}.isBefore(target)
		})
		if child == childCount {
			return searched.endNode, nil
		}
		number = binary.LittleEndian.Uint32(entries[child*branchEntryBytes+16:])
	}
	return number, nil
}

// mayContain reports, from the summary alone, whether the run may have a key from minKey to maxKey.
func (r *run) mayContain(index Index, minKey, maxKey uint64) bool {
	searched := &r.trees[index]
	return searched.firstNode < searched.endNode && minKey <= searched.maxKey && maxKey >= searched.minKey &&
		(index != indexRequest || r.requests.mayContain(minKey))
}

var leafPool = sync.Pool{New: func() any { return new([nodeBytes]byte) }}

// visitPostings calls visit for the postings of a local run from the first that is not before from, up to maxKey. It
// returns false if visit did.
func (r *run) visitPostings(index Index, from posting, maxKey uint64, visit func(recordAddress) bool) (bool, error) {
	if index == indexRequest {
		if isPossible, err := r.mayContainRequest(from.key, readBlocking); !isPossible || err != nil {
			return true, err
		}
	}
	leaf, err := r.findLeaf(index, from, readBlocking)
	if err != nil {
		return false, err
	}
	buffer := leafPool.Get().(*[nodeBytes]byte)
	defer leafPool.Put(buffer)
	iterator := runIterator{run: r, nextNode: leaf, endNode: r.trees[index].endNode, buffer: buffer[:]}
	if index == indexRequest && leaf < iterator.endNode {
		// The requests of a backlog are from about the same time, so they search the same leaves.
		if iterator.unread, err = r.readCachedNode(leaf, readBlocking); err != nil {
			return false, err
		}
		iterator.nextNode++
	}
	for iterator.readNext() && iterator.current.key <= maxKey {
		if !iterator.current.isBefore(from) && !visit(iterator.current.address) {
			return false, nil
		}
	}
	return true, iterator.err
}

// runIterator walks the postings of consecutive leaves, and skips the branches between them.
type runIterator struct {
	run               *run
	nextNode, endNode uint32
	// buffer receives nodes. unread is the part of it that follows the current leaf.
	buffer, unread []byte
	leaf           []byte
	leafOffset     int
	remainingCount int
	current        posting
	err            error
}

// readNext moves to the next posting. It returns false at the end or after an error. A failed read can be repeated.
func (i *runIterator) readNext() bool {
	for i.remainingCount == 0 {
		if !i.readNode() {
			return false
		}
	}
	i.remainingCount--
	keyChange, addressChange, length := readVarintPair(i.leaf[i.leafOffset:])
	i.current = posting{i.current.key + keyChange, i.current.address + recordAddress(decodeZigzag(addressChange))}
	if i.leafOffset += length; length == 0 {
		i.err = i.run.describeError(fmt.Errorf("malformed leaf: %w", platform.ErrCorrupt))
		return false
	}
	return true
}

func (i *runIterator) readNode() bool {
	nodeBytes := i.run.nodeBytes
	if len(i.unread) == 0 {
		if i.nextNode >= i.endNode {
			return false
		}
		nodeCount := min(uint32(len(i.buffer)/nodeBytes), i.endNode-i.nextNode)
		nodes := i.buffer[:int(nodeCount)*nodeBytes]
		if i.err = i.run.readNodes(nodes, i.nextNode); i.err != nil {
			return false
		}
		i.unread, i.nextNode = nodes, i.nextNode+nodeCount
	}
	if height, entryCount := getNodeHeader(i.unread); height == 0 {
		i.leaf, i.leafOffset, i.remainingCount, i.current = i.unread[:nodeBytes], nodeHeaderBytes, entryCount, posting{}
	}
	i.unread = i.unread[nodeBytes:]
	return true
}
