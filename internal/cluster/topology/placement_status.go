package topology

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/placement"
)

// minSaturatedFraction is the use of its core from which the status names a shard that no split can relieve.
const minSaturatedFraction = 0.9

// addPlacementWarnings names what the planner cannot or may not repair.
func (b *statusBuilder) addPlacementWarnings() {
	if b.state.Policy.GetPaused() {
		b.addWarning("placement is paused, so no replica or leader moves for balance or for a site, and no shard is split: run `meridian placement resume`")
	}
	for _, record := range b.state.Shards() {
		measured := b.leaders[record.Id].GetLoad()
		load := placement.Load{Slots: convertSlotLoads(record, measured.GetSlots())}
		if hot, isFound := load.FindHotSlot(); isFound && measured.BusyFraction >= minSaturatedFraction {
			b.addWarning("shard %d uses %.0f%% of one core, and slot %d has %.0f%% of its load: a book or an account cannot use more than one core",
				record.Id, 100*measured.BusyFraction, hot.First, 100*hot.Share)
		}
	}
	b.addSplitWarning()
	b.addMergeWarning()
	b.addSiteWarnings()
}

// addSplitWarning names the first split while any shard is unavailable, since its parent may have a transaction with that one.
func (b *statusBuilder) addSplitWarning() {
	parents := b.state.listSplittingShards()
	index := slices.IndexFunc(b.status.Shards, func(shard *meridianv1.GroupStatus) bool { return shard.Leader == 0 || shard.Stalled })
	if len(parents) == 0 || index < 0 {
		return
	}
	unavailableID := cmp.Or(b.state.findStalledSplit(b.leaders).GetId(), b.status.Shards[index].Id)
	b.addWarning("%d split(s), first that of shard %d, may wait until shard %d is available: merges and a change of the replica count wait for them",
		len(parents), parents[0].Id, unavailableID)
}

func (b *statusBuilder) addMergeWarning() {
	getReport := func(node uint32) *meridianv1.NodeReport { return b.reports[node] }
	switch upper := b.state.findMergingShard(); {
	case upper == nil:
	case upper.Merge.Merged != nil:
		if failure := describeMergeFailure(upper, getReport); failure != "" {
			b.addWarning("the merge of shards %d and %d has started, and waits for %s: the node retries every second", upper.Merge.Lower, upper.Id, failure)
		}
	case !upper.Merge.Automatic:
		if obstacle := b.state.findMergeObstacle(upper, b.leaders, getReport); obstacle != "" {
			b.addWarning("the merge of shards %d and %d waits for %s: `meridian merge --cancel` ends it", upper.Merge.Lower, upper.Id, obstacle)
		}
	}
}

func (b *statusBuilder) addSiteWarnings() {
	sites := b.state.listActiveSites()
	if len(sites) < 2 {
		return
	}
	if sites[0] == "" {
		b.addWarning("only some nodes have a site, so placement ignores the sites: restart the others with --site")
		return
	}
	for _, site := range sites {
		var groups []string
		for _, group := range append(slices.Clip(b.status.Shards), b.status.TopologyGroup) {
			if b.dependsOnSite(group.Id, site) {
				groups = append(groups, describeGroup(group.Id))
			}
		}
		if len(groups) > 0 {
			b.addWarning("the loss of site %q would stop %d group(s), such as %s: if this lasts, add nodes in other sites; three sites are enough", site, len(groups), groups[0])
		}
	}
}

// dependsOnSite reports whether the voters outside site are no majority of one of the group's voter sets.
func (b *statusBuilder) dependsOnSite(group uint32, site string) bool {
	// A joint configuration has two sets: without the joining voters, and without the leaving ones.
	for _, isExcluded := range []func(*meridianv1.MemberReport) bool{(*meridianv1.MemberReport).GetJoining, (*meridianv1.MemberReport).GetLeaving} {
		voterCount, siteCount := 0, 0
		for _, member := range b.leaders[group].GetMembers() {
			if member.Learner || isExcluded(member) {
				continue
			}
			if voterCount++; b.state.FindNode(getReplicaNode(member.ReplicaId)).GetLocation().GetSite() == site {
				siteCount++
			}
		}
		if voterCount > 0 && 2*siteCount >= voterCount {
			return true
		}
	}
	return false
}
