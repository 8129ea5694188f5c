package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// forkSchedule is one run of TargetFork:
//
//  1. It saves images of all voters' disks, while they run or after a power loss.
//  2. A majority of the voters moves to other nodes, which are then stopped or cut off.
//  3. The former voters start from the images. If those know the present voters' nodes, they must acknowledge nothing. Otherwise
//     their history may lose power too, and move to further nodes at any index.
//  4. All nodes meet, on a bad network. The present history must go on, with all that it has acknowledged. Only if both histories have resumed
//     from the images and then moved may they stop, for an operator who gives up the obsolete one.
type forkSchedule struct {
	*forkSystem
	injector *faultInjector
	// intactVoters are the present voters that are no former ones. spareNodes are those to which the obsolete history can move.
	formerVoters, presentVoters, intactVoters, spareNodes []*node
	images                                                []environment.Image
	// isSymmetric is set if the present history has had a recovery between the images and its move.
	isSymmetric bool
	// hasObsoleteMove is set once the obsolete history has been told to move.
	hasObsoleteMove bool
}

func (f *forkSystem) runSchedule() {
	count := f.replicaCount
	s := &forkSchedule{forkSystem: f, injector: &faultInjector{simulation: f.simulation}, formerVoters: f.nodes[:count], spareNodes: f.nodes[2*count:]}
	s.intactVoters = f.nodes[count+f.random.IntN(count/2+1) : 2*count]
	s.presentVoters = slices.Concat(s.formerVoters[:count-len(s.intactVoters)], s.intactVoters)
	s.startNodes(f.nodes)
	f.isBootstrapped = true
	f.scheduleWrite(drawElement[time.Duration](f.random, 10, 40, 200) * time.Millisecond)
	for _, step := range []func(){s.saveImages, s.moveVoters, s.runFormerVoters, s.reconnectNodes} {
		if !f.hasFailed() {
			step()
		}
	}
}

func (s *forkSchedule) startNodes(nodes []*node) {
	for _, n := range nodes {
		s.simulation.startNode(n)
	}
}

// stopNodes keeps nodes down until startNodes.
func (s *forkSchedule) stopNodes(nodes []*node, stop func(*environment.Node)) {
	for _, n := range nodes {
		n.downtime = time.Hour
		stop(n.Node)
		n.downtime = 0
	}
}

func (s *forkSchedule) rebootNodes(nodes []*node) {
	s.stopNodes(nodes, (*environment.Node).PowerOff)
	s.startNodes(nodes)
}

func (s *forkSchedule) runForUpTo(duration time.Duration) {
	s.RunUntil(s.hasFailed, s.DrawDuration(0, duration))
}

func (s *forkSchedule) placeVoters(informedNodes, voters []*node) {
	s.group.placement = listNodeIDs(voters)
	for _, n := range informedNodes {
		if n.host != nil {
			n.host.SetPlacement(s.group.id, s.group.placement)
		}
	}
}

func (s *forkSchedule) waitUntilPlaced(voters []*node) {
	previous := s.acknowledged
	s.waitUntil(fmt.Sprint("the group commits on the nodes ", listNodeIDs(voters)), func() bool {
		_, isPlaced := findPlacedLeader(voters)
		return isPlaced && s.acknowledged != previous
	})
}

func (s *forkSchedule) saveImages() {
	s.waitUntilPlaced(s.formerVoters)
	if s.DrawChance(0.3) {
		s.rebootNodes(s.formerVoters)
		s.waitUntilPlaced(s.formerVoters)
	}
	if s.isSymmetric = s.DrawChance(0.3); s.isSymmetric {
		s.counts["images after a power loss"]++
		s.stopNodes(s.formerVoters, (*environment.Node).PowerOff)
	}
	for _, n := range s.formerVoters {
		s.images = append(s.images, n.Disk().SaveImage())
		s.runForUpTo(drawElement(s.random, 0, 200*time.Millisecond))
	}
	s.startNodes(s.formerVoters)
	s.waitUntilPlaced(s.formerVoters)
	s.runForUpTo(drawElement(s.random, 0, 3*time.Second))
}

func (s *forkSchedule) moveVoters() {
	s.placeVoters(s.nodes, s.presentVoters)
	s.waitUntilPlaced(s.presentVoters)
	if s.DrawChance(0.3) {
		s.rebootNodes(s.presentVoters)
	}
	s.waitUntilPlaced(s.presentVoters)
	s.forkState = s.acknowledged
}

func (s *forkSchedule) runFormerVoters() {
	if s.DrawChance(0.3) {
		s.counts["present voters cut off"]++
		s.Partition(listNodeIDs(s.intactVoters)...)
	} else {
		s.stopNodes(s.intactVoters, drawElement(s.random, (*environment.Node).Kill, (*environment.Node).PowerOff))
	}
	s.stopNodes(s.formerVoters, (*environment.Node).PowerOff)
	obsoleteNodes := slices.Concat(s.formerVoters, s.spareNodes)
	if s.mayFork = s.DrawChance(0.75); s.mayFork {
		s.informNodes(obsoleteNodes, listNodeIDs(obsoleteNodes))
	}
	clockOffset := drawElement(s.random, 0, -time.Hour)
	for index, n := range s.formerVoters {
		n.Disk().RestoreImage(s.images[index])
		n.intactChecker = nil
		n.JumpClock(clockOffset)
	}
	s.placeVoters(obsoleteNodes, s.formerVoters)
	s.startNodes(s.formerVoters)
	s.runForUpTo(6 * time.Second)
	if !s.mayFork {
		s.counts["former voters that know the present ones"]++
	} else if s.hasForked && s.DrawChance(0.7) {
		s.moveObsoleteVoters(obsoleteNodes)
	}
	if s.DrawChance(0.3) {
		s.rebootNodes(obsoleteNodes)
		s.runForUpTo(time.Second)
	}
}

func (s *forkSchedule) moveObsoleteVoters(obsoleteNodes []*node) {
	s.hasObsoleteMove = true
	offset := 1 + s.random.IntN(s.replicaCount)
	voters := obsoleteNodes[offset : offset+s.replicaCount]
	s.placeVoters(obsoleteNodes, voters)
	s.runForUpTo(4 * time.Second)
	if status, isPlaced := findPlacedLeader(voters); isPlaced && status.ConfigurationIndex > s.forkState.count+20 {
		s.counts[fmt.Sprintf("obsolete history of %d voters that moved beyond the present log", s.replicaCount)]++
	}
}

func (s *forkSchedule) informNodes(nodes []*node, knownNodes []platform.NodeID) {
	for _, n := range nodes {
		s.topologies[n.ID()-1].nodes = knownNodes
	}
}

func (s *forkSchedule) reconnectNodes() {
	s.injector.degradeNetwork(nil)
	s.Heal()
	s.placeVoters(s.nodes, s.presentVoters)
	for _, n := range s.nodes {
		s.Schedule(s.DrawDuration(0, drawElement(s.random, 0, 2*time.Second)), func() { s.simulation.startNode(n) })
		s.Schedule(s.DrawDuration(0, 2*time.Second), func() { s.informNodes([]*node{n}, listNodeIDs(s.nodes)) })
	}
	s.RunUntil(s.hasFailed, 3*time.Second)
	s.SetConditions(environment.DefaultConditions)
	// After a power loss, the intact voters wait for those whose disks were replaced.
	if len(s.intactVoters) < s.replicaCount {
		s.Schedule(operatorDelay, s.confirmIntactVoters)
	}
	s.Schedule(operatorDelay/2, s.resolveConflict)
	s.verifyPresentHistory(s.presentVoters, s.intactVoters)
}

func hasConflict(n *node) bool {
	return slices.ContainsFunc(n.listReplicas(), func(status replica.GroupStatus) bool { return status.HasConflict })
}

// resolveConflict is the operator, who gives the nodes of the obsolete history empty disks.
func (s *forkSchedule) resolveConflict() {
	if !slices.ContainsFunc(s.nodes, hasConflict) {
		s.Schedule(time.Second, s.resolveConflict)
		return
	}
	if !s.isSymmetric || !s.hasObsoleteMove {
		s.fail("the histories stop for an operator, although their branches show which is obsolete")
	}
	s.counts["conflict of two histories"]++
	s.hasConflict = true
	obsoleteNodes := slices.Concat(s.formerVoters, s.spareNodes)
	s.stopNodes(obsoleteNodes, (*environment.Node).PowerOff)
	for _, n := range obsoleteNodes {
		n.Disk().Wipe()
		n.intactChecker = nil
	}
	s.startNodes(obsoleteNodes)
	s.placeVoters(s.nodes, s.presentVoters)
	s.Schedule(time.Second, s.confirmIntactVoters)
}

func (s *forkSchedule) confirmIntactVoters() {
	s.counts["operator confirmation"]++
	for _, n := range s.intactVoters {
		n.host.ConfirmDisk()
	}
}
