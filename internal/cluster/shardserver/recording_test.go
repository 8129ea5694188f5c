//go:build record

package shardserver

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/base/memory/hugepage"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

var (
	recordingPath    = flag.String("recording", "", "a file that a node with the build tag record wrote")
	measuredDuration = flag.Duration("measure", 6*time.Second, "how much of the recording before its last transaction is measured")
)

// replayHeapBytes holds the players of the workload peak at a quarter of its scale, without a collection.
const replayHeapBytes = 3 << 30

type recordedEntry struct {
	shard int
	data  []byte
}

// readRecording returns the entries up to the last one with a transaction, and the highest shard ID.
func readRecording(b *testing.B) (entries []recordedEntry, shardCount int) {
	content, err := os.ReadFile(*recordingPath)
	if err != nil {
		b.Fatalf("-recording: %v", err)
	}
	usedCount := 0
	for reader := codec.NewReader(content); reader.Len() > 0; {
		entry := recordedEntry{int(reader.Uint()), reader.Bytes()}
		if reader.Err() != nil {
			break // The node was stopped during a write.
		}
		entries, shardCount = append(entries, entry), max(shardCount, entry.shard)
		InspectEntry(entry.data, func(encoded []byte) {
			if command.PeekHeader(encoded).Type == command.TypeTransaction {
				usedCount = len(entries)
			}
		}, func([]byte) {})
	}
	if usedCount == 0 {
		b.Fatalf("%s has no transaction", *recordingPath)
	}
	return entries[:usedCount], shardCount
}

// recordedGroup is the group of a follower that takes no checkpoint.
type recordedGroup struct{ replayGroup }

func (*recordedGroup) RequestCheckpoint() {}

func (*recordedGroup) SetUrgent(bool) {}

// recordedNode has a new replica of each shard, at the index of its ID minus 1.
type recordedNode []*Server

func openRecordedNode(b *testing.B, shardCount int) (node recordedNode) {
	system := platform.NewSystem(func(err error) { panic(err) })
	options := Options{Runtime: system, FS: vfs.Default, Cache: store.NewCache(64 << 20), MemoryLimitBytes: func() int64 { return replayHeapBytes }}
	for id := range replica.GroupID(shardCount) {
		group := &recordedGroup{replayGroup{runtime: system, queue: system.NewQueue("recording")}}
		server, _, err := Open(options, id+1, b.TempDir(), EncodeGenesis(command.NewSlotMap(shardCount)), group)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() {
			closed := make(chan struct{})
			server.queue.Post(func() { server.Close(func() { close(closed) }) })
			<-closed
		})
		node = append(node, server)
	}
	return node
}

// applyEntries returns the number of actions that have committed since the node was opened.
func (n recordedNode) applyEntries(entries []recordedEntry) (actionCount uint64) {
	for _, entry := range entries {
		server := n[entry.shard-1]
		server.Apply(server.appliedIndex+1, entry.data)
	}
	for _, server := range n {
		actionCount += server.shard.Counters().CommittedCount
	}
	return actionCount
}

func getThreadTime(b *testing.B) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		b.Fatal(err)
	}
	return time.Duration(now.Nano())
}

// BenchmarkRecordedEntries executes the entries of all shards of a node in their recorded order, as a follower on one thread.
// It needs -benchtime 1x. The recording must start with the cluster, and have no split.
func BenchmarkRecordedEntries(b *testing.B) {
	hugepage.Enable(replayHeapBytes).Populate(replayHeapBytes)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	entries, shardCount := readRecording(b)
	startTime := PeekWallTime(entries[len(entries)-1].data) - int64(*measuredDuration)
	firstMeasured := slices.IndexFunc(entries, func(entry recordedEntry) bool { return PeekWallTime(entry.data) >= startTime })
	node := openRecordedNode(b, shardCount)
	earlierCount := node.applyEntries(entries[:firstMeasured])
	runtime.GC()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	b.ResetTimer()
	earlierTime := getThreadTime(b)
	actionCount := float64(node.applyEntries(entries[firstMeasured:]) - earlierCount)
	b.ReportMetric(float64(getThreadTime(b)-earlierTime)/actionCount, "cpu-ns/action")
	b.StopTimer()
	b.ReportMetric(actionCount/float64(len(entries)-firstMeasured), "actions/entry")
	var combined uint64
	for _, server := range node {
		combined = digest.HashPair(combined, server.digests.chain.value)
	}
	b.Logf("digest %016x", combined)
}
