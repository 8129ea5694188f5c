package topology

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// An upgrade is finalized in two steps. The first raises the required version, which each node stores in its log, so that
// no older binary opens its data. The second, once every node has reported that, raises the active version.

// DescribeBinary returns the cluster versions of this executable, whose build has the version release.
func DescribeBinary(release string) *meridianv1.NodeBinary {
	return &meridianv1.NodeBinary{Release: release, OldestVersion: uint32(clusterversion.Oldest), LatestVersion: uint32(clusterversion.Latest)}
}

// Active returns the cluster version whose formats the nodes write.
func (s State) Active() clusterversion.Version {
	return max(clusterversion.Version(s.ActiveVersion), clusterversion.FirstRolling)
}

// Required returns the cluster version that every node's binary must support.
func (s State) Required() clusterversion.Version {
	return max(clusterversion.Version(s.RequiredVersion), clusterversion.FirstRolling)
}

// VerifyBinary returns an error unless binary can run in the cluster.
func (s State) VerifyBinary(binary *meridianv1.NodeBinary) error {
	supported := clusterversion.Range{Oldest: clusterversion.Version(binary.GetOldestVersion()), Latest: clusterversion.Version(binary.GetLatestVersion())}
	if supported.Latest < clusterversion.FirstRolling {
		return fmt.Errorf("this binary is of a release without rolling upgrades, but the cluster is at version %d: use the binary of the other nodes", s.Active())
	}
	if err := supported.VerifyActive(s.Active()); err != nil {
		return err
	}
	return supported.VerifyRequired(s.Required())
}

// ApplyVersions raises gate to the versions of the State. It returns an error instead if this binary is too old for them.
func (s State) ApplyVersions(gate *clusterversion.Gate) error {
	if err := clusterversion.Supported.VerifyRequired(s.Required()); err != nil {
		return err
	}
	gate.Raise(s.Active(), s.Required())
	return nil
}

// planUpgrade records what each node runs, so that the status has it while the node is down, and takes the second step if it is due.
func (p *planner) planUpgrade() {
	for _, node := range p.Nodes {
		if binary := p.observer.getReport(node.Id).GetBinary(); binary != nil && !binary.EqualVT(node.Binary) {
			p.editNode(node.Id).Binary = binary
		}
	}
	// ActiveVersion is 0 until every node has left the releases that have no cluster version.
	if required := uint32(p.Required()); p.ActiveVersion < required && len(p.listUnpreparedNodes(p.observer.getReport)) == 0 {
		p.ActiveVersion, p.RequiredVersion, p.changed = required, required, true
		p.logger.Info("the upgrade is finalized", "cluster_version", p.ActiveVersion)
	}
}

// requireVersion takes the first step if every node is up and supports version.
func (p *planner) requireVersion(version uint32) error {
	if clusterversion.Version(version) <= p.Required() {
		return nil
	}
	var downNodes, olderNodes []uint32
	for _, node := range p.Nodes {
		switch report := p.observer.getReport(node.Id); {
		case node.State == meridianv1.NodeState_NODE_STATE_REMOVED:
		case report == nil:
			downNodes = append(downNodes, node.Id)
		case report.Binary.GetLatestVersion() < version:
			olderNodes = append(olderNodes, node.Id)
		}
	}
	if len(olderNodes) > 0 {
		return fmt.Errorf("nodes %v do not support cluster version %d: restart them with the new binary", olderNodes, version)
	}
	if len(downNodes) > 0 {
		return retryableError{fmt.Errorf("nodes %v are down: start them with the new binary, or remove them with `meridian node remove`", downNodes)}
	}
	p.RequiredVersion, p.changed = version, true
	p.logger.Info("finalizing the upgrade", "cluster_version", version)
	return nil
}

// listUnpreparedNodes returns the nodes that are not known to have stored the required version.
func (s State) listUnpreparedNodes(getReport func(node uint32) *meridianv1.NodeReport) (nodes []uint32) {
	for _, node := range s.Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED && getReport(node.Id).GetStoredVersion() < uint32(s.Required()) {
			nodes = append(nodes, node.Id)
		}
	}
	return nodes
}

// addUpgradeWarnings names the next step of an upgrade that is in progress.
func (b *statusBuilder) addUpgradeWarnings() {
	active, required := b.state.Active(), b.state.Required()
	target := uint32(active) + 1
	for _, node := range b.status.Nodes {
		target = max(target, node.Binary.GetLatestVersion())
	}
	var olderNodes []uint32
	for _, node := range b.status.Nodes {
		if node.Binary.GetLatestVersion() < target {
			olderNodes = append(olderNodes, node.Id)
		}
		if node.Binary == nil && b.state.ActiveVersion == 0 {
			b.addWarning("node %d has only run an earlier release, which cannot run beside this one: start it with the new binary", node.Id)
		}
	}
	switch {
	case active < required:
		if nodes := b.state.listUnpreparedNodes(func(node uint32) *meridianv1.NodeReport { return b.reports[node] }); len(nodes) > 0 {
			b.addWarning("the switch to cluster version %d waits for nodes %v to store it: start them with the new binary, or remove them", required, nodes)
		}
	case len(olderNodes) == 0:
		b.addWarning("all nodes support cluster version %d: run `meridian finalize-upgrade`, after which they cannot return to version %d", target, active)
	case len(olderNodes) < len(b.status.Nodes):
		b.addWarning("an upgrade is in progress: nodes %v do not support cluster version %d yet", olderNodes, target)
	}
}
