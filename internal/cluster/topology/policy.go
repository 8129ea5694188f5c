package topology

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// GetReplicaCount returns the number of replicas that each group should have.
func (s State) GetReplicaCount() int {
	return int(cmp.Or(s.Policy.GetReplicaCount(), s.Settings.ReplicaCount))
}

// hasPlacementFields reports whether every node measures its load, and keeps the sites, the policy and the descriptions of changes.
func (s State) hasPlacementFields() bool { return s.Active() >= clusterversion.Version5 }

// CheckPolicyVersion returns an error if requested sets a field that needs a later cluster version. It accepts an unchanged one,
// which a leader of an earlier release may have stored without knowing it.
func (s State) CheckPolicyVersion(requested *meridianv1.PlacementPolicy) error {
	if delay := requested.GetMergeDelayMs(); delay != 0 && delay != s.Policy.GetMergeDelayMs() && !s.supportsMerges() {
		return fmt.Errorf("the cluster is at version %d, and merge_delay_ms needs version %d: finish the upgrade with `meridian finalize-upgrade`", s.Active(), clusterversion.Version6)
	}
	return nil
}

// setPolicy replaces the policy with requested, which has the version that its caller changed.
func (p *planner) setPolicy(requested *meridianv1.PlacementPolicy) error {
	if !p.hasPlacementFields() {
		return fmt.Errorf("the cluster is at version %d, and a placement policy needs version %d: finish the upgrade with `meridian finalize-upgrade`",
			p.Active(), clusterversion.Version5)
	}
	present, next := cmp.Or(p.Policy, &meridianv1.PlacementPolicy{}), cmp.Or(requested.CloneVT(), &meridianv1.PlacementPolicy{})
	if next.Version = present.Version; next.EqualVT(present) {
		return nil
	}
	if requested.GetVersion() != present.Version {
		return fmt.Errorf("the policy has version %d, but the request changes version %d: read it again", present.Version, requested.GetVersion())
	}
	if err := p.CheckPolicyVersion(next); err != nil {
		return err
	}
	if count := cmp.Or(next.ReplicaCount, p.Settings.ReplicaCount); int(count) != p.GetReplicaCount() {
		if err := p.checkReplicaCount(count); err != nil {
			return err
		}
	}
	if !slices.Equal(next.LeaderSites, present.LeaderSites) {
		if err := p.checkLeaderSites(next.LeaderSites); err != nil {
			return err
		}
	}
	next.Version = p.Version
	p.Policy, p.changed = next, true
	p.logger.Info("placement policy changed", "paused", next.Paused, "splits_paused", next.SplitsPaused, "leader_sites", next.LeaderSites,
		"replica_count", p.GetReplicaCount(), "split_command_rate", next.SplitCommandRate, "merge_delay_ms", next.MergeDelayMs)
	return nil
}

func validateReplicaCount(count uint32) error {
	if count != 3 && count != 5 {
		return fmt.Errorf("replica count %d: expected 3 or 5", count)
	}
	return nil
}

func (s State) checkReplicaCount(count uint32) error {
	if err := validateReplicaCount(count); err != nil {
		return err
	}
	if len(s.Groups[0].Placement) == 0 {
		return errors.New("the replica count cannot change before the shards have started")
	}
	if rackCount := s.countActiveRacks(0); rackCount < int(count) {
		return fmt.Errorf("the active nodes are in %d racks, but %d replicas need %[2]d; add nodes first", rackCount, count)
	}
	return nil
}

func (s State) checkLeaderSites(sites []string) error {
	known := s.listActiveSites()
	for index, site := range sites {
		switch {
		case slices.Contains(known, ""):
			return errors.New("leader sites need a site on every active node: restart each node with --site")
		case !slices.Contains(known, site):
			return fmt.Errorf("leader site %q has no active node: expected one of %q", site, known)
		case slices.Contains(sites[:index], site):
			return fmt.Errorf("leader site %q is listed twice", site)
		}
	}
	return nil
}

// listActiveSites returns the sites of the active nodes, sorted. It includes "" if one has none.
func (s State) listActiveSites() []string {
	sites := map[string]bool{}
	for _, node := range s.Nodes {
		if node.State == meridianv1.NodeState_NODE_STATE_ACTIVE {
			sites[node.Location.GetSite()] = true
		}
	}
	return slices.Sorted(maps.Keys(sites))
}

// checkSite refuses the location of a new node if its rack is in another site, or if it lacks the site that all others have.
func (s State) checkSite(location *meridianv1.NodeLocation) error {
	if sites := s.listActiveSites(); location.Site == "" && len(sites) > 0 && sites[0] != "" {
		return fmt.Errorf("the node has no site, but all others have one of %q: start it with --site", sites)
	}
	for _, node := range s.Nodes {
		other := node.Location
		if node.State == meridianv1.NodeState_NODE_STATE_ACTIVE && other.GetRack() == location.Rack && other.Site != "" && location.Site != "" && other.Site != location.Site {
			return fmt.Errorf("site %q: node %d has declared that rack %q is in site %q; give the racks of different sites different names", location.Site, node.Id, other.Rack, other.Site)
		}
	}
	return nil
}

// getStoredLocation returns location, which may be nil, without what the cluster's version cannot store.
func (s State) getStoredLocation(location *meridianv1.NodeLocation) *meridianv1.NodeLocation {
	if location.GetSite() != "" && !s.hasPlacementFields() {
		location = location.CloneVT()
		location.Site = ""
	}
	return location
}
