package simulator

import (
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// forgottenChangeFault is enabled more often in TargetReplica, because it stands for every kind of change.
var forgottenChangeFault = fault{"forgotten-change", (*faultInjector).forgetChange}

// forgottenChange is one run of the fault in which disks return from before a change of a group's members:
//
//  1. In a healthy cluster, it saves an image of every disk. It then wipes a disk or starts a move.
//  2. At a random change that follows, some voters receive nothing once they have acknowledged its entry.
//  3. The others go on if they can. Their leader, and as many more as a minority allows, then reboot from the images
//     and meet the uninformed voters, while the remaining replicas are away.
//
// stopForStateLoss would refuse step 3 after a wipe, because the cluster has not been healthy since. It suffices that no
// group depends on a wiped replica any more, since a replica that reboots from its own image keeps its ID.
type forgottenChange struct {
	*faultInjector
	images map[*node]environment.Image
	// imageReplicas holds the replicas of each image.
	imageReplicas map[*node]map[replica.GroupID]replica.ID
	// wiped is nil after a move. lossTime is lastStateLoss after step 1.
	wiped    *node
	lossTime time.Duration
	// lastAppend is the last one for which step 2 was drawn.
	lastAppend replica.MessageInfo
}

func (f *faultInjector) forgetChange(target *node) {
	if f.updateStateLoss(); f.countNodesWithLostState() > 0 || !f.isHealthy() {
		f.scheduleDuringFaults(50*time.Millisecond, func() { f.forgetChange(target) })
		return
	}
	c := &forgottenChange{faultInjector: f, images: map[*node]environment.Image{}, imageReplicas: map[*node]map[replica.GroupID]replica.ID{}}
	for _, n := range f.nodes {
		c.images[n], c.imageReplicas[n] = n.Disk().SaveImage(), n.getReplicaIDs()
	}
	if f.DrawChance(0.6) {
		f.wipeDisk(target)
		c.wiped = target
	} else {
		f.system.changeMembership()
	}
	c.lossTime = f.lastStateLoss
	f.runAfterTrigger(triggerChangeSent, c.drawChange)
}

func (n *node) getReplicaIDs() map[replica.GroupID]replica.ID {
	ids := map[replica.GroupID]replica.ID{}
	for _, status := range n.listReplicas() {
		ids[status.Group] = status.Replica
	}
	return ids
}

// drawChange decides whether the change that leader sends is the one of step 2.
func (c *forgottenChange) drawChange(leader *node) (isDone bool) {
	sent, leaders := c.observer.sentMessage, c.findLeaders()
	status := leaders[sent.Group]
	if sent.Group == c.lastAppend.Group && sent.ChangeIndex == c.lastAppend.ChangeIndex || status.Replica != sent.From ||
		sent.ChangeIndex <= status.ConfigurationIndex || c.dependsOnWipedReplica(leaders, sent.Group) {
		return false
	}
	if c.lastAppend = sent; c.DrawChance(0.4) {
		return false
	}
	var followers []*node
	for _, index := range c.random.Perm(len(status.Members)) {
		if member := status.Members[index]; member.Replica != sent.From && !member.IsLearner {
			followers = append(followers, c.getNode(member.Replica.Node()))
		}
	}
	uninformedCount := min(len(followers), c.replicaCount/2)
	for _, n := range followers[:uninformedCount] {
		c.blockAfterAcknowledgement(n, sent)
	}
	forgetful := append([]*node{leader}, followers[uninformedCount:]...)
	c.scheduleDuringFaults(c.DrawDuration(0, 700*time.Millisecond), func() {
		c.Heal()
		c.restoreImages(forgetful[:min(len(forgetful), c.replicaCount/2)], followers[:uninformedCount])
	})
	return true
}

// dependsOnWipedReplica reports whether some group may still have, or return to, a configuration with a wiped replica.
// The leader of changingGroup has just proposed a change, so its last one is settled.
func (c *forgottenChange) dependsOnWipedReplica(leaders map[replica.GroupID]replica.GroupStatus, changingGroup replica.GroupID) bool {
	for group, wipedID := range c.imageReplicas[c.wiped] {
		status, hasLeader := leaders[group]
		if !hasLeader || status.IsChangingMembers && group != changingGroup ||
			slices.ContainsFunc(status.Members, func(member replica.MemberStatus) bool { return member.Replica == wipedID }) {
			return true
		}
	}
	return false
}

func (c *forgottenChange) blockAfterAcknowledgement(uninformed *node, change replica.MessageInfo) {
	c.runAfterTrigger(triggerAcknowledgement, func(n *node) bool {
		sent := c.observer.sentMessage
		if n != uninformed || sent.Group != change.Group || sent.Entry.Index < change.ChangeIndex {
			return false
		}
		for _, source := range c.nodes {
			c.BlockLink(source.ID(), n.ID())
		}
		c.Schedule(time.Second, c.Heal)
		return true
	})
}

// restoreImages is step 3. It does nothing if another disk has lost state since step 1, or if an image lacks a replica of its node.
func (c *forgottenChange) restoreImages(forgetful, uninformed []*node) {
	if c.lastStateLoss != c.lossTime || slices.ContainsFunc(forgetful, func(n *node) bool {
		return n.host == nil || !maps.Equal(n.getReplicaIDs(), c.imageReplicas[n])
	}) {
		return
	}
	c.counts["old disk after a change"]++
	for _, n := range c.nodes {
		switch {
		case slices.Contains(forgetful, n):
			n.downtime = 0
			n.PowerOff()
			c.recordStateLoss(n)
			n.Disk().RestoreImage(c.images[n])
		case !slices.Contains(uninformed, n) && c.DrawChance(0.8):
			n.downtime = c.DrawDuration(0, 3*time.Second)
			n.Kill()
		}
	}
}
