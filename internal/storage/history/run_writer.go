package history

import (
	"cmp"
	"encoding/binary"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

const (
	// ioChunkBytes is the size of sequential reads and writes.
	ioChunkBytes = 64 << 10
	// writebackBytes is how much a growing file may hold before its write-back is started. A larger burst
	// at the next fsync would delay the fsyncs of the WAL.
	writebackBytes  = 1 << 20
	maxPostingBytes = 2 * binary.MaxVarintLen64
)

// runWriter writes the trees of a run bottom up, one index after another, in constant memory.
type runWriter struct {
	run      *run
	requests requestFilterBuilder
	filter   filterWriter
	// output holds the nodes that are not in the file yet. The owner of an archived run's writer takes them.
	output    []byte
	nodeCount uint32
	err       error
	// segmentPostings has those of indexSegment, for the copy of an archived run's catalog.
	segmentPostings []posting

	index Index
	// leaf and branches are the unfinished nodes of the current tree, without their headers.
	leaf         []byte
	leafBytes    int
	postingCount int
	branches     [][]byte
	// last is the last posting of the tree. base is the same, but zero at the start of a leaf.
	last, base posting
}

// newRunWriter starts the first tree of output, whose summary lacks only the trees and the filter.
func newRunWriter(output *run) *runWriter {
	return &runWriter{
		run: output, requests: newRequestFilterBuilder(output.maxTimestamp),
		output: make([]byte, 0, ioChunkBytes), leaf: make([]byte, output.nodeBytes-nodeHeaderBytes),
	}
}

// addPosting appends a posting to the current tree. It drops a repetition of the last one.
func (w *runWriter) addPosting(added posting) {
	switch {
	case w.index == indexRequestFilter:
		w.addFilterKey(added.key)
		return
	case w.postingCount == 0:
		w.run.trees[w.index].minKey = added.key
	case added == w.last:
		return
	case w.leafBytes > len(w.leaf)-maxPostingBytes:
		w.finishLeaf()
	}
	if w.index == indexRequest {
		w.requests.addKey(added.key)
		w.filter.keyCount += added.key / unorderedRequestBit
	}
	if w.index == indexSegment {
		w.segmentPostings = append(w.segmentPostings, added)
	}
	w.leafBytes += putVarintPair(w.leaf[w.leafBytes:], added.key-w.base.key, encodeZigzag(int64(added.address-w.base.address)))
	w.last, w.base = added, added
	w.postingCount++
}

func (w *runWriter) finishLeaf() {
	w.writeNode(0, w.postingCount, w.leaf[:w.leafBytes])
	w.leafBytes, w.postingCount, w.base = 0, 0, posting{}
	w.addChild(0)
}

// addChild enters the last written node, of the given height, in its parent.
func (w *runWriter) addChild(height int) {
	if height == len(w.branches) {
		w.branches = append(w.branches, nil)
	}
	branch := codec.AppendFixed64(codec.AppendFixed64(w.branches[height], w.last.key), uint64(w.last.address))
	w.branches[height] = binary.LittleEndian.AppendUint32(branch, w.nodeCount-1)
	if len(w.branches[height]) == w.run.getBranchCapacity()*branchEntryBytes {
		w.finishBranch(height + 1)
	}
}

func (w *runWriter) finishBranch(height int) {
	branch := w.branches[height-1]
	w.writeNode(height, len(branch)/branchEntryBytes, branch)
	w.branches[height-1] = branch[:0]
	w.addChild(height)
}

// finishTree writes the unfinished nodes of the current tree and starts the tree of the next index.
func (w *runWriter) finishTree() {
	finished := &w.run.trees[w.index]
	if w.index == indexRequestFilter {
		w.writeFilterNodes(finished.endNode)
	} else if w.postingCount > 0 {
		w.finishLeaf()
		// The root is the only child of the topmost unfinished branch.
		for height := 1; height < len(w.branches) || len(w.branches[height-1]) > branchEntryBytes; height++ {
			if len(w.branches[height-1]) > 0 {
				w.finishBranch(height)
			}
		}
		finished.maxKey, finished.height = w.last.key, uint8(len(w.branches)-1)
	}
	finished.endNode, w.branches = w.nodeCount, nil
	if w.index++; w.index < treeCount {
		w.run.trees[w.index].firstNode = w.nodeCount
	}
	if w.index == indexRequestFilter {
		w.startFilter()
	}
}

func (w *runWriter) writeNode(height, entryCount int, entries []byte) {
	w.output = append(w.output, make([]byte, w.run.nodeBytes)...)
	block := w.output[len(w.output)-w.run.nodeBytes:]
	block[sealBytes] = byte(height)
	binary.LittleEndian.PutUint16(block[sealBytes+1:], uint16(entryCount))
	copy(block[nodeHeaderBytes:], entries)
	sealBlock(block, w.run.getNodeSeed(w.nodeCount))
	if w.nodeCount++; w.run.objects != nil {
		return
	}
	if len(w.output) == ioChunkBytes {
		w.writeOutput()
	}
	if size := int64(w.nodeCount) * nodeBytes; size%writebackBytes == 0 && w.err == nil {
		_, w.err = w.run.file.SyncTo(size)
	}
}

func (w *runWriter) writeOutput() {
	if w.err == nil {
		_, w.err = w.run.file.Write(w.output)
	}
	w.output = w.output[:0]
}

// finishRun writes the summary after the last tree. The file is synced when a state first lists it. The summary of an
// archived run goes into the ArchiveManifest instead.
func (w *runWriter) finishRun() error {
	if w.run.objects != nil {
		w.run.requests = w.requests.buildFilter(archivedFilterBytesPerKey, maxArchivedFilterBytes)
		return nil
	}
	w.run.requests = w.requests.buildFilter(filterBytesPerKey, maxFilterBytes)
	w.output = append(w.output, w.run.encode(w.run.number)...)
	w.writeOutput()
	return w.err
}

// getSourceIndex returns the index whose postings the current tree takes, and whether it takes any.
func (w *runWriter) getSourceIndex() (source Index, hasPostings bool) {
	if w.index == indexRequestFilter {
		return indexRequest, w.filter.keyCount > 0
	}
	return w.index, w.index < indexCount || w.run.objects != nil
}

// writeMemtable writes all trees from the postings of a frozen memtable.
func (w *runWriter) writeMemtable(table *memtable) error {
	sorter := cmp.Or(w.run.cache.sorters.take(), new(postingSorter))
	defer w.run.cache.sorters.put(sorter)
	for ; w.index < treeCount; w.finishTree() {
		if source, hasPostings := w.getSourceIndex(); hasPostings && source < indexCount {
			for _, sorted := range sorter.sortPostings(table.postings[source]) {
				w.addPosting(sorted)
			}
		}
	}
	return w.finishRun()
}
