package topology

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

const (
	presentVersion = uint32(clusterversion.Latest)
	nextVersion    = presentVersion + 1
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error %v, expected one with %q", err, expected)
	}
}

func (p *planner) reportVersions(node, latestVersion, storedVersion uint32) {
	binary := &meridianv1.NodeBinary{OldestVersion: latestVersion - 1, LatestVersion: latestVersion}
	p.observer.recordReport(node, &meridianv1.NodeReport{Incarnation: 1, Binary: binary, StoredVersion: storedVersion})
}

func newUpgradedPlanner(t *testing.T) *planner {
	p := newTestPlanner(t, 4, 3, 1, 3)
	for _, node := range p.Nodes {
		p.reportVersions(node.Id, nextVersion, presentVersion)
	}
	return p
}

func TestFinalizationNeedsNewBinaryOnEveryNodeThatIsNotRemoved(t *testing.T) {
	p := newUpgradedPlanner(t)
	p.reportVersions(4, presentVersion, presentVersion)
	requireErrorText(t, p.requireVersion(nextVersion), "nodes [4] do not support")
	p.observer.recordDisconnect(4)
	requireErrorText(t, p.requireVersion(nextVersion), "nodes [4] are down")
	if p.RequiredVersion != presentVersion {
		t.Fatalf("required version %d after two refusals, expected %d", p.RequiredVersion, presentVersion)
	}
	p.editNode(4).State = meridianv1.NodeState_NODE_STATE_REMOVED
	if err := p.requireVersion(nextVersion); err != nil || p.RequiredVersion != nextVersion {
		t.Fatalf("error %v and required version %d, expected none and %d", err, p.RequiredVersion, nextVersion)
	}
}

func TestSwitchWaitsUntilEveryNodeHasStoredTheVersion(t *testing.T) {
	p := newUpgradedPlanner(t)
	if err := p.requireVersion(nextVersion); err != nil {
		t.Fatal(err)
	}
	for _, node := range p.Nodes {
		if p.planUpgrade(); p.ActiveVersion != presentVersion {
			t.Fatalf("active version %d before node %d has stored it, expected %d", p.ActiveVersion, node.Id, presentVersion)
		}
		p.reportVersions(node.Id, nextVersion, nextVersion)
	}
	if p.planUpgrade(); p.ActiveVersion != nextVersion {
		t.Fatalf("active version %d, expected %d", p.ActiveVersion, nextVersion)
	}
}

func TestJoinNeedsBinaryThatSupportsClusterVersion(t *testing.T) {
	p := newUpgradedPlanner(t)
	requireErrorText(t, p.VerifyBinary(nil), "a release without rolling upgrades")
	requireErrorText(t, p.VerifyBinary(&meridianv1.NodeBinary{OldestVersion: nextVersion, LatestVersion: nextVersion + 1}), "first upgrade all nodes")
	p.RequiredVersion = nextVersion
	requireErrorText(t, p.VerifyBinary(DescribeBinary("")), "but the cluster requires version")
}

func TestCredentialLimitOfVersion6AppliesOnlyAfterTheSwitch(t *testing.T) {
	const version5Limit = 20_000
	p := newTestPlanner(t, 3, 3, 1, 3)
	for id := range uint64(version5Limit) {
		p.putCredential(&meridianv1.Credential{Id: 1 + id})
	}
	for _, version := range []clusterversion.Version{clusterversion.Version5, clusterversion.Version6} {
		p.ActiveVersion = uint32(version)
		if err := p.storeCredential(&meridianv1.Credential{Id: version5Limit + 1}); (err == nil) != (version == clusterversion.Version6) {
			t.Errorf("at version %d, one more credential has error %v", version, err)
		}
	}
}

func TestMergeDelayThatAnEarlierLeaderStoredBlocksNoOtherChange(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 1, 3)
	p.ActiveVersion, p.Policy = uint32(clusterversion.Version5), &meridianv1.PlacementPolicy{MergeDelayMs: 1000}
	if p.setPolicy(&meridianv1.PlacementPolicy{MergeDelayMs: 2000}) == nil {
		t.Error("merge_delay_ms has changed at version 5")
	}
	if err := p.setPolicy(&meridianv1.PlacementPolicy{MergeDelayMs: 1000, Paused: true}); err != nil || !p.Policy.Paused {
		t.Errorf("the pause gives policy %v and error %v", p.Policy, err)
	}
}
