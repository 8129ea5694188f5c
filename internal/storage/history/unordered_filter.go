package history

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// A run with request IDs that are not ordered by time has a Bloom filter of their keys, in the nodes of indexRequestFilter.
// All bits of a key are in one line, and the number of that line rises with the key. So the filter is written in one pass
// over the sorted keys, and a lookup needs one block of it, whatever the size of the run. See journal/design/request-id-lookups.md.
const (
	filterLineBytes = 64
	// filterKeysPerLine gives each key 16 bits, and makes about 1 in 1,100 lookups a false positive.
	filterKeysPerLine = 32
	// One in filterAdmissionDivisor misses of a full cache loads a block, and the others read one node. Filters that are much
	// larger than the cache would otherwise cost a block for each lookup.
	filterAdmissionDivisor = 16
)

// errNotCached is the error of a read with readCached that needs the disk or the archive.
var errNotCached = errors.New("the block is not in the cache")

// readMode says whether a read of a run may block.
type readMode bool

const (
	readCached   readMode = false
	readBlocking readMode = true
)

// getFilterLinesPerNode leaves the first line of a node to its header.
func (r *run) getFilterLinesPerNode() uint64 { return uint64(r.nodeBytes/filterLineBytes - 1) }

// locateFilterLine returns the node, counted from the first of nodeCount, and the offset in it of the line of key.
func (r *run) locateFilterLine(key uint64, nodeCount uint32) (node uint32, offset int) {
	linesPerNode := r.getFilterLinesPerNode()
	wholeNodes, fraction := bits.Mul64(key<<1, uint64(nodeCount))
	line, _ := bits.Mul64(fraction, linesPerNode)
	return uint32(wholeNodes), int(line+1) * filterLineBytes
}

// getFilterBit returns the bit of a key with hash in the word of its line that starts at offset.
func getFilterBit(hash uint64, offset int) uint64 { return 1 << (hash >> (16 + offset/8*6) % 64) }

// locateFilterBlock returns the block of the cache that holds the filter's node, and the number of nodes in that block.
func (r *run) locateFilterBlock(node uint32) (key blockKey, nodeCount uint32) {
	filter, nodesPerBlock := &r.trees[indexRequestFilter], uint32(cachedBlockBytes/r.nodeBytes)
	key = blockKey{r.cacheID, filter.firstNode + node - node%nodesPerBlock}
	return key, min(nodesPerBlock, filter.endNode-key.firstNode)
}

type filterLine [filterLineBytes]byte

func (l *filterLine) mayContain(key uint64) bool {
	hash, missingBits := mixKey(key), uint64(0)
	for offset := 0; offset < filterLineBytes; offset += 8 {
		missingBits |= getFilterBit(hash, offset) &^ binary.LittleEndian.Uint64(l[offset:])
	}
	return missingBits == 0
}

// findFilterLine returns the line of key, which has unorderedRequestBit. It returns nil after an error, and for a run of the
// first four releases, which has no filter.
func (r *run) findFilterLine(key uint64, mode readMode) (*filterLine, error) {
	if r.getFilterNodeCount() == 0 {
		return nil, nil
	}
	node, offset := r.locateFilterLine(key, r.getFilterNodeCount())
	data, err := r.readFilterNode(node, mode, key%filterAdmissionDivisor == 0)
	if err != nil {
		return nil, err
	}
	return (*filterLine)(data[offset:]), nil
}

// mayContainUnordered reports whether the run may have key, which has unorderedRequestBit.
func (r *run) mayContainUnordered(key uint64, mode readMode) (bool, error) {
	line, err := r.findFilterLine(key, mode)
	return line == nil || line.mayContain(key), err
}

// readFilterNode returns the filter's node. If a local run's block would evict another, it is read only with mayEvict.
func (r *run) readFilterNode(node uint32, mode readMode, mayEvict bool) (data []byte, err error) {
	key, nodeCount := r.locateFilterBlock(node)
	number := r.trees[indexRequestFilter].firstNode + node
	block, err := r.readCachedBlock(key, nodeCount, readCached)
	if err != nil && mode == readBlocking {
		if r.objects == nil && !mayEvict && !r.cache.blocks.hasFreeWay(key) {
			data = make([]byte, nodeBytes)
			return data, r.readNodes(data, number)
		}
		block, err = r.readCachedBlock(key, nodeCount, readBlocking)
	}
	if err != nil {
		return nil, err
	}
	return block[int(number-key.firstNode)*r.nodeBytes:], nil
}

// mayContainRequest reports whether the run may have the request key.
func (r *run) mayContainRequest(key uint64, mode readMode) (bool, error) {
	if isPossible := r.mayContain(indexRequest, key, key); !isPossible || key < unorderedRequestBit {
		return isPossible, nil
	}
	return r.mayContainUnordered(key, mode)
}

// evictFilter removes the filter of a run that is no longer used from the cache.
func (r *run) evictFilter() {
	filter := &r.trees[indexRequestFilter]
	for node := uint32(0); filter.firstNode+node < filter.endNode; {
		key, nodeCount := r.locateFilterBlock(node)
		r.cache.blocks.removeBlock(key)
		node += nodeCount
	}
}

// filterWriter is the state of a runWriter in indexRequestFilter.
type filterWriter struct {
	// keyCount is the number of postings with unorderedRequestBit in indexRequest.
	keyCount uint64
	// node is the unfinished node, and block the finished ones that are not in the cache yet.
	node, block []byte
}

// startFilter fixes the size of the filter.
func (w *runWriter) startFilter() {
	keysPerNode := w.run.getFilterLinesPerNode() * filterKeysPerLine
	w.run.trees[indexRequestFilter].endNode = w.nodeCount + uint32((w.filter.keyCount+keysPerNode-1)/keysPerNode)
	w.filter.node = make([]byte, w.run.nodeBytes)
}

// addFilterKey takes the keys of indexRequest again, in ascending order.
func (w *runWriter) addFilterKey(key uint64) {
	if key < unorderedRequestBit {
		return
	}
	filter := &w.run.trees[indexRequestFilter]
	node, offset := w.run.locateFilterLine(key, filter.endNode-filter.firstNode)
	w.writeFilterNodes(filter.firstNode + node)
	line, hash := w.filter.node[offset:][:filterLineBytes], mixKey(key)
	for offset := 0; offset < filterLineBytes; offset += 8 {
		binary.LittleEndian.PutUint64(line[offset:], binary.LittleEndian.Uint64(line[offset:])|getFilterBit(hash, offset))
	}
}

// writeFilterNodes writes the nodes before endNode. Those of a local run also go into the cache, because a duplicate check
// on the apply queue may need the newest runs.
func (w *runWriter) writeFilterNodes(endNode uint32) {
	for w.nodeCount < endNode {
		key, blockNodeCount := w.run.locateFilterBlock(w.nodeCount - w.run.trees[indexRequestFilter].firstNode)
		w.writeNode(0, 0, w.filter.node[nodeHeaderBytes:])
		if w.run.objects == nil {
			w.filter.block = append(slices.Grow(w.filter.block, int(blockNodeCount)*nodeBytes-len(w.filter.block)), w.filter.node...)
			if w.nodeCount == key.firstNode+blockNodeCount {
				w.run.cache.blocks.addBlock(key, w.filter.block)
				w.filter.block = nil
			}
		}
		clear(w.filter.node)
	}
}
