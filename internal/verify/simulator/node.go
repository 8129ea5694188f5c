package simulator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/durability"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const dataDirectory = "/data"

// node is a simulated machine, with a supervisor that restarts its process.
type node struct {
	*environment.Node
	// host belongs to the running process, or is nil.
	host *replica.Host
	// shutDown closes the running process's replicas as SIGTERM does. It is nil once that has begun.
	shutDown func(done func())
	// checker belongs to the latest process, and intactChecker to the latest that opened the log, unless the disk
	// has been damaged since.
	checker, intactChecker *durability.Process
	// release, if set, frees what the ended process holds outside the simulation.
	release func()
	// downtime is the delay before the next restart.
	downtime time.Duration

	positions     *replica.MemoryPositionStore
	positionsBoot int
	images        []environment.Image
	// hasLostState is true from a wipe, rollback or corruption of the disk until the cluster is healthy.
	hasLostState bool
	// hasCorruptFile is true once a bit was flipped. The node may notice that at any later time.
	hasCorruptFile bool
	hasFailedSync  bool
	hasHadFullDisk bool
	// minClockOffset and maxClockOffset bound the errors that the node's clock has had.
	minClockOffset, maxClockOffset time.Duration
}

func (s *simulation) addNode(id platform.NodeID) *node {
	n := &node{Node: s.AddNode(id), positions: &replica.MemoryPositionStore{}}
	n.Disk().HasDirectIO, n.Disk().HasWriteBack = s.DrawChance(0.75), s.DrawChance(0.75)
	n.Disk().GarblesBlocks = true
	n.OnExit = func(err error) { s.handleExit(n, err) }
	s.nodes = append(s.nodes, n)
	return n
}

func (s *simulation) getNode(id platform.NodeID) *node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.ID() == id })]
}

func (s *simulation) startNode(n *node) {
	if n.Process() != nil {
		return
	}
	if n.positionsBoot != n.BootCount() {
		n.positions, n.positionsBoot = &replica.MemoryPositionStore{}, n.BootCount()
	}
	s.logger.Info("start process", "node", n.ID())
	process := n.Start()
	if s.durability == nil {
		s.durability = durability.NewChecker(s.replicaCount, s.failDurability)
		s.outputs = durability.NewOutputChecker(s.durability)
	}
	n.checker = s.durability.AddProcess(n.Node, n.listReplicas)
	if err := s.system.startNode(n); err != nil {
		process.Fatal(err)
		return
	}
	if n.intactChecker != nil && !n.hasCorruptFile {
		n.checker.CheckReplay(n.intactChecker)
	}
	n.intactChecker = n.checker
}

func (s *simulation) handleExit(n *node, err error) {
	s.logger.Info("process exited", "node", n.ID(), "error", err)
	isExpected := errors.Is(err, syscall.ENOSPC) || n.hasCorruptFile && errors.Is(err, platform.ErrCorrupt) ||
		n.hasFailedSync && strings.Contains(fmt.Sprint(err), syscall.EIO.Error())
	if err != nil && !isExpected {
		s.fail("node %d stopped without a disk fault: %v", n.ID(), err)
	} else if err != nil {
		s.counts["node stopped by a disk error"]++
	}
	n.releaseProcess()
	s.Schedule(max(n.downtime, 20*time.Millisecond), func() { s.startNode(n) })
	n.downtime = 0
}

func (n *node) releaseProcess() {
	if n.release != nil {
		n.release()
	}
	n.host, n.shutDown, n.release = nil, nil, nil
}

func (s *simulation) releaseNodes() {
	for _, n := range s.nodes {
		n.OnExit = nil
		n.Kill()
		n.releaseProcess()
	}
}

// drawTuning returns sizes small enough that a run rotates log segments and sends snapshots.
func (s *simulation) drawTuning() replica.Tuning {
	segmentBytes := drawElement[int64](s.random, 32<<10, 128<<10)
	tuning := replica.Tuning{
		CheckpointInterval: drawElement(s.random, 500*time.Millisecond, 2*time.Second, 30*time.Second),
		CheckpointLogBytes: drawElement[int64](s.random, 8<<10, 1<<20),
		SegmentBytes:       segmentBytes,
		MaxLogBytes:        segmentBytes * drawElement[int64](s.random, 3, 64),
		EntryCacheBytes:    drawElement[int64](s.random, 512, 1<<20),
		SnapshotChunkBytes: drawElement[int64](s.random, 2<<10, 64<<10),
	}
	if s.hasCollections {
		tuning.MaxApplyingCount, tuning.IsCollecting = 2, func() bool { return s.Now()%time.Second < 300*time.Millisecond }
	}
	return tuning
}

// getPositionStore returns the position store for the node's running process.
func (n *node) getPositionStore() replica.PositionStore {
	return processPositionStore{n.positions, n.Process()}
}

// processPositionStore ignores what a process stores after it has stopped.
type processPositionStore struct {
	replica.PositionStore
	process *environment.Process
}

func (p processPositionStore) Store(position replica.Position) {
	if p.process.IsAlive() {
		p.PositionStore.Store(position)
	}
}

// listReplicas returns the status of the replicas of the node's running process.
func (n *node) listReplicas() []replica.GroupStatus {
	if n.host == nil {
		return nil
	}
	return n.host.Status().Groups
}

// findLeaders returns the status of each group's leader of the highest term.
func (s *simulation) findLeaders() map[replica.GroupID]replica.GroupStatus {
	leaders := map[replica.GroupID]replica.GroupStatus{}
	for _, n := range s.nodes {
		for _, status := range n.listReplicas() {
			if status.State == replica.StateLeader && status.Term > leaders[status.Group].Term {
				leaders[status.Group] = status
			}
		}
	}
	return leaders
}

// isHealthy reports whether every node runs, and every group has a leader and exactly its number of
// voters, all caught up in that leader's term.
func (s *simulation) isHealthy() bool {
	leaders := s.findLeaders()
	for _, group := range s.observer.groupIDs {
		leader, hasLeader := leaders[group]
		if !hasLeader || leader.IsChangingMembers {
			return false
		}
		for _, member := range leader.Members {
			if member.IsLearner || !member.IsCaughtUp || !s.isFollowing(member.Replica, leader) {
				return false
			}
		}
	}
	for _, n := range s.nodes {
		if n.shutDown == nil {
			return false
		}
	}
	return len(leaders) > 0 && s.system.isPlacementComplete()
}

func (s *simulation) isFollowing(id replica.ID, leader replica.GroupStatus) bool {
	for _, status := range s.getNode(id.Node()).listReplicas() {
		if status.Group == leader.Group && status.Replica == id {
			return status.Term == leader.Term && status.Leader == leader.Replica && status.ConfigurationIndex == leader.ConfigurationIndex
		}
	}
	return false
}

func (s *simulation) describeReplicas() string {
	var description strings.Builder
	for _, n := range s.nodes {
		fmt.Fprintf(&description, "node %d: running %t, lost state %t\n", n.ID(), n.host != nil, n.hasLostState)
		for _, status := range n.listReplicas() {
			fmt.Fprintf(&description, "  %+v\n", status)
		}
	}
	return description.String()
}

func hasMemberOn(group replica.GroupStatus, id platform.NodeID) bool {
	return slices.ContainsFunc(group.Members, func(member replica.MemberStatus) bool { return member.Replica.Node() == id })
}
