package simulator

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// logQueueName names the queue that writes the write-ahead log.
const logQueueName = "wal-write"

func (f *faultInjector) slowDownDisk(n *node) {
	n.Disk().SyncLatency = f.DrawDuration(5*time.Millisecond, drawElement[time.Duration](f.random, 20, 400)*time.Millisecond)
	f.Schedule(f.drawFaultDuration(), func() { n.Disk().SyncLatency = environment.DefaultSyncLatency })
}

// stallLog blocks the writer of the write-ahead log while the rest of the node goes on. Unlike on a slow disk,
// nothing becomes durable meanwhile.
func (f *faultInjector) stallLog(n *node) { n.StallQueues(logQueueName, f.drawFaultDuration()) }

// stallQueue blocks one of the other kinds of work that wait for the disk.
func (f *faultInjector) stallQueue(n *node) {
	namePrefix := drawElement(f.random, "apply-", fmt.Sprint("apply-", drawElement(f.random, f.observer.groupIDs...)),
		"wal-segments", "raft-entries", "replica-files", "snapshot-send", "topology", environment.BackgroundQueueName)
	f.logger.Warn("stall queues", "node", n.ID(), "name_prefix", namePrefix)
	n.StallQueues(namePrefix, f.drawFaultDuration())
}

func (f *faultInjector) fillDisk(n *node) {
	n.Disk().SetFull(true)
	n.hasHadFullDisk = true
	f.siteObserver.excludeNode(n.ID())
	f.Schedule(f.drawFaultDuration(), func() { n.Disk().SetFull(false) })
}

// failSync fails one sync, in half of the cases not of the write-ahead log, whose syncs are most of all.
// It spares Pebble's directories, because Pebble answers some failed syncs with a panic on its own goroutine.
func (f *faultInjector) failSync(n *node) {
	sparesLog := f.DrawChance(0.5)
	n.hasFailedSync = true
	n.Disk().FailNextSync(func(path string) bool {
		return !strings.Contains(path, "/rows") && (!sparesLog || !strings.HasSuffix(path, ".wal"))
	})
}

func (f *faultInjector) wipeDisk(n *node) {
	if f.stopForStateLoss(n) {
		n.Disk().Wipe()
	}
}

// rollBackDisk saves an image of the disk, and some time later restores it or an earlier one.
func (f *faultInjector) rollBackDisk(n *node) {
	n.images = append(n.images, n.Disk().SaveImage())
	f.scheduleDuringFaults(f.drawFaultDuration(), func() {
		if f.stopForStateLoss(n) {
			n.Disk().RestoreImage(drawElement(f.random, n.images...))
		}
	})
}

// corruptDisk flips a bit in a random file. The node may not notice until it next reads that file, so
// it counts as having lost state for the rest of the run.
func (f *faultInjector) corruptDisk(n *node) {
	if !f.stopForStateLoss(n) {
		return
	}
	files := listFiles(n.Disk().Files(), dataDirectory)
	if len(files) == 0 {
		return
	}
	file := drawElement(f.random, files...)
	offset := int64(f.random.Float64() * f.random.Float64() * float64(file.sizeBytes))
	n.hasCorruptFile = true
	f.flipBit(n, file.path, offset)
}

// corruptMachines makes every machine fail to open on up to all but one of the replicas of each group, with or without
// a power loss of all nodes. Their logs stay intact. It waits until every replica holds the state.
func (f *faultInjector) corruptMachines(target *node) {
	if f.countNodesWithLostState() > 0 {
		return
	}
	if !f.isHealthy() || f.hasReplicaBeyondLog() {
		f.scheduleDuringFaults(50*time.Millisecond, func() { f.corruptMachines(target) })
		return
	}
	if f.DrawChance(0.5) {
		applyToAllNodes((*faultInjector).cutPower)(f, target)
	}
	f.counts["corrupt machines"]++
	for _, index := range f.random.Perm(len(f.nodes))[:f.replicaCount-1] {
		n := f.nodes[index]
		f.stopForDamage(n)
		n.hasCorruptFile = true
		for _, file := range listFiles(n.Disk().Files(), dataDirectory) {
			if machineRootPattern.MatchString(file.path) {
				f.flipBit(n, file.path, 0)
			}
		}
	}
}

// hasReplicaBeyondLog reports whether a member needs an entry that its leader's log has dropped. It can count as caught up for a second more.
func (f *faultInjector) hasReplicaBeyondLog() bool {
	for group, leader := range f.findLeaders() {
		stored := f.getNode(leader.Replica.Node()).checker.Mirror.GetReplica(group)
		if slices.ContainsFunc(leader.Members, func(member replica.MemberStatus) bool { return member.MatchIndex < stored.ReleasedIndex }) {
			return true
		}
	}
	return false
}

// machineRootPattern matches the files that a machine reads whenever it opens.
var machineRootPattern = regexp.MustCompile(`/replicas/\d+-\w+-\w+/([^/]+|rows/MANIFEST-\d+)$`)

func (f *faultInjector) flipBit(n *node, path string, offset int64) {
	f.logger.Warn("flip bit", "node", n.ID(), "path", path, "offset", offset)
	if err := n.Disk().FlipBit(path, offset); err != nil {
		f.fail("corrupt %s on node %d: %v", path, n.ID(), err)
	}
}

// stopForStateLoss calls stopForDamage. It returns false and does nothing unless the nodes that have lost state
// would be a minority of every group.
func (f *faultInjector) stopForStateLoss(n *node) bool {
	lostCount := f.countNodesWithLostState()
	if !n.hasLostState {
		lostCount++
	}
	if 2*lostCount >= f.replicaCount {
		return false
	}
	f.stopForDamage(n)
	return true
}

// stopForDamage stops n, with or without a reboot, so that its disk can be damaged.
func (f *faultInjector) stopForDamage(n *node) {
	if f.DrawChance(0.5) {
		f.cutPower(n)
	} else {
		f.killProcess(n)
	}
	f.recordStateLoss(n)
}

func (f *faultInjector) recordStateLoss(n *node) {
	f.logger.Warn("damage disk", "node", n.ID())
	f.counts["state loss"]++
	n.hasLostState, n.intactChecker, f.lastStateLoss = true, nil, f.Now()
}

func (f *faultInjector) countNodesWithLostState() int {
	count := 0
	for _, n := range f.nodes {
		if n.hasLostState {
			count++
		}
	}
	return count
}

// updateStateLoss clears hasLostState once the cluster has replaced what was lost.
func (f *faultInjector) updateStateLoss() {
	// A replica's status can describe a time up to a second ago.
	const statusDelay = 1200 * time.Millisecond
	if f.Now() > f.lastStateLoss+statusDelay && f.isHealthy() {
		for _, n := range f.nodes {
			n.hasLostState = n.hasCorruptFile
		}
	}
}

type storedFile struct {
	path      string
	sizeBytes int64
}

// listFiles returns the files below directory that are not empty, in the order of their paths.
func listFiles(fs vfs.FS, directory string) []storedFile {
	names, _ := fs.List(directory) // A missing directory has no files.
	slices.Sort(names)
	var files []storedFile
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		switch info, err := fs.Stat(path); {
		case err != nil:
		case info.IsDir():
			files = append(files, listFiles(fs, path)...)
		case info.Size() > 0:
			files = append(files, storedFile{path, info.Size()})
		}
	}
	return files
}
