package simulator

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// interruptSplit starts a membership change. If that is a split, it strikes the instant when one node has
// created the new shard: the other nodes stop for longer than the shard waits for them, and disks are lost.
func (f *faultInjector) interruptSplit(*node) {
	f.runAfterTrigger(triggerNewGroup, func(first *node) bool {
		f.scheduleDuringFaults(0, func() {
			for _, n := range f.nodes {
				if n != first || f.DrawChance(0.3) {
					drawElement(f.random, f.killProcess, f.cutPower, f.pauseProcess)(n)
				}
			}
		})
		for range 2 {
			f.scheduleDuringFaults(f.DrawDuration(0, 4*time.Second), func() {
				target := drawElement(f.random, first, drawElement(f.random, f.nodes...))
				drawElement(f.random, f.wipeDisk, f.corruptDisk, f.partitionNetwork, f.slowDownDisk)(target)
			})
		}
		return true
	})
	f.system.changeMembership()
}

// rollBackDuringOutage rolls back a disk while silent is down for so long that a quorum must stand in for it.
func (f *faultInjector) rollBackDuringOutage(silent *node) {
	silent.downtime = f.DrawDuration(2*time.Second, faultPhaseDuration)
	silent.Kill()
	f.rollBackDisk(f.drawTarget())
}

// loseAcknowledgements sets up the case that recovery exists for, which independent faults seldom reach.
// A leader commits with a bare majority. It is then cut off, while the followers of that majority come
// back with old or empty disks and meet the replicas that missed those commits.
func (f *faultInjector) loseAcknowledgements(*node) {
	leader, exists := f.findLeaders()[drawElement(f.random, f.observer.groupIDs...)]
	if !exists {
		return
	}
	majority := []platform.NodeID{leader.Leader.Node()}
	images := map[platform.NodeID]environment.Image{}
	for _, index := range f.random.Perm(len(leader.Members)) {
		if id := leader.Members[index].Replica.Node(); len(majority) <= f.replicaCount/2 && !slices.Contains(majority, id) {
			majority, images[id] = append(majority, id), f.getNode(id).Disk().SaveImage()
		}
	}
	f.Partition(majority...)
	f.scheduleDuringFaults(f.DrawDuration(0, 500*time.Millisecond), func() {
		for _, id := range majority[1:] {
			switch n := f.getNode(id); {
			case !f.stopForStateLoss(n):
			case f.DrawChance(0.3):
				n.Disk().Wipe()
			default:
				n.Disk().RestoreImage(images[id])
			}
		}
		f.Heal()
		// A leader that stays reachable for a moment can answer the probes of a recovery.
		f.scheduleDuringFaults(drawElement(f.random, 0, f.drawFaultDuration()), func() { f.partitionNetwork(f.getNode(majority[0])) })
	})
}
