package topology

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// checkDrain refuses to drain or remove a node whose replicas would have nowhere to go.
func (p *planner) checkDrain(id uint32) error {
	replicaCount := p.GetReplicaCount()
	// A node that is down, or shares its rack, adds no rack that the cluster could use.
	if rackCount := p.countActiveRacks(id); rackCount < replicaCount && rackCount < p.countActiveRacks(0) && !p.observer.isDown(id) {
		return fmt.Errorf("without node %d the active nodes are in %d racks, but %d replicas need %d; add a node first", id, rackCount, replicaCount, replicaCount)
	}
	if err := p.checkTargets(id, func(node uint32) bool { return !p.observer.isDead(node) }); err != nil {
		return err
	}
	// The others may be about to start.
	if err := p.checkTargets(id, func(node uint32) bool { return canTakeReplicas(p.observer.getReport(node)) }); err != nil {
		return retryableError{err}
	}
	return nil
}

// canTakeReplicas reports whether the node of report, which is nil if that does not answer, is up and has space on a disk that works.
func canTakeReplicas(report *meridianv1.NodeReport) bool {
	return report != nil && !isDiskUnwritable(report) && !report.Usage.GetLacksSpace()
}

// isDiskUnwritable reports whether the disk of the node of report, which may be nil, is full or hangs.
func isDiskUnwritable(report *meridianv1.NodeReport) bool {
	return report.GetUsage().GetDiskFull() || report.GetUsage().GetSyncLatencyUs() >= uint64(hungDiskTimeout.Microseconds())
}

// checkTargets returns an error if a placement names the node id, and the other active nodes that isUsable accepts
// are neither in its rack nor in enough racks.
func (s State) checkTargets(id uint32, isUsable func(node uint32) bool) error {
	racks, unusable := map[string]bool{}, []uint32(nil)
	for _, node := range s.Nodes {
		switch {
		case node.Id == id || node.State != meridianv1.NodeState_NODE_STATE_ACTIVE || node.Location == nil:
		case isUsable(node.Id):
			racks[node.Location.Rack] = true
		default:
			unusable = append(unusable, node.Id)
		}
	}
	isPlaced := slices.ContainsFunc(s.Groups, func(group *meridianv1.GroupRecord) bool { return slices.Contains(group.Placement, id) })
	if !isPlaced || racks[s.FindNode(id).Location.GetRack()] || len(racks) >= s.GetReplicaCount() {
		return nil
	}
	advice := "add a node first"
	if len(unusable) > 0 {
		advice = fmt.Sprintf("nodes %v are down or lack disk space, or their disks hang: repair them, or add a node", unusable)
	}
	return fmt.Errorf("without node %d the usable nodes are in %d racks, but %d replicas need %d; %s",
		id, len(racks), s.GetReplicaCount(), s.GetReplicaCount(), advice)
}
