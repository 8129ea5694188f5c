package topology

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/protocol"
)

// An upgrade is finalized in two steps. The first raises the required protocol version, which each node stores, so that
// no older binary starts on its disk. The second, once every node has reported that, raises the active version.

// DescribeBinary returns the protocol versions of this executable, whose build has the version release.
func DescribeBinary(release string) *meridianv1.NodeBinary {
	return &meridianv1.NodeBinary{Release: release, ProtocolVersion: protocol.Version, MinProtocolVersion: protocol.MinVersion}
}

// GetActiveVersion returns the protocol version that the nodes write.
func (s State) GetActiveVersion() uint32 {
	return max(s.ActiveProtocolVersion, protocol.FirstRollingVersion)
}

// GetRequiredVersion returns the protocol version that every node's binary must support.
func (s State) GetRequiredVersion() uint32 {
	return max(s.RequiredProtocolVersion, protocol.FirstRollingVersion)
}

// VerifyBinary returns an error unless binary can run in the cluster.
func (s State) VerifyBinary(binary *meridianv1.NodeBinary) error {
	if active := s.GetActiveVersion(); binary.GetMinProtocolVersion() > active {
		return fmt.Errorf("this binary needs a cluster at protocol version %d or later, but the cluster is at version %d: "+
			"first upgrade all nodes to a binary of version %d and run `meridian finalize-upgrade`", binary.MinProtocolVersion, active, active+1)
	}
	return VerifyRequiredVersion(binary, s.GetRequiredVersion())
}

// VerifyRequiredVersion returns an error if binary, which is nil for the first release, is older than requiredVersion.
func VerifyRequiredVersion(binary *meridianv1.NodeBinary, requiredVersion uint32) error {
	if version := max(binary.GetProtocolVersion(), protocol.FirstReleaseVersion); version < requiredVersion {
		return fmt.Errorf("this binary has protocol version %d, but the cluster requires version %d, which cannot be undone: "+
			"start the node with a binary of version %d", version, requiredVersion, requiredVersion)
	}
	return nil
}

// verifyChanges stops the node and returns false if this binary cannot follow changes.
func (a *Agent) verifyChanges(changes *meridianv1.Topology) bool {
	err := VerifyRequiredVersion(a.options.Binary, changes.RequiredProtocolVersion)
	if err == nil {
		err = findUnknownEnum(changes)
	}
	if err != nil {
		a.options.Runtime.Fatal(err)
	}
	return err == nil
}

// recordBinaries keeps what each node runs, so that the status has it while the node is down.
func (p *planner) recordBinaries() {
	for _, node := range p.Nodes {
		if binary := p.observer.getReport(node.Id).GetBinary(); binary != nil && !binary.EqualVT(node.Binary) {
			p.editNode(node.Id).Binary = binary
		}
	}
}

// requireVersion takes the first step if every node is up and supports version.
func (p *planner) requireVersion(version uint32) error {
	if version <= p.GetRequiredVersion() {
		return nil
	}
	var downNodes, olderNodes []uint32
	for _, node := range p.Nodes {
		switch report := p.observer.getReport(node.Id); {
		case node.State == meridianv1.NodeState_NODE_STATE_REMOVED:
		case report == nil:
			downNodes = append(downNodes, node.Id)
		case report.Binary.GetProtocolVersion() < version:
			olderNodes = append(olderNodes, node.Id)
		}
	}
	if len(olderNodes) > 0 {
		return fmt.Errorf("nodes %v do not support protocol version %d: restart them with the new binary", olderNodes, version)
	}
	if len(downNodes) > 0 {
		return retryableError{fmt.Errorf("nodes %v are down: start them with the new binary, or remove them with `meridian node remove`", downNodes)}
	}
	p.RequiredProtocolVersion, p.changed = version, true
	p.logger.Info("finalizing the upgrade", "protocol_version", version)
	return nil
}

// activateVersion takes the second step if it is due.
func (p *planner) activateVersion() {
	if p.GetActiveVersion() < p.GetRequiredVersion() && len(p.listUnpreparedNodes(p.observer.getReport)) == 0 {
		p.ActiveProtocolVersion, p.changed = p.RequiredProtocolVersion, true
		p.logger.Info("the upgrade is finalized", "protocol_version", p.ActiveProtocolVersion)
	}
}

// listUnpreparedNodes returns the nodes that are not known to have stored the required version.
func (s State) listUnpreparedNodes(getReport func(node uint32) *meridianv1.NodeReport) (nodes []uint32) {
	for _, node := range s.Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED && getReport(node.Id).GetStoredProtocolVersion() < s.GetRequiredVersion() {
			nodes = append(nodes, node.Id)
		}
	}
	return nodes
}

// addUpgradeWarnings names the next step of an upgrade that is in progress.
func (b *statusBuilder) addUpgradeWarnings() {
	active, required := b.state.GetActiveVersion(), b.state.GetRequiredVersion()
	var olderNodes []uint32
	for _, node := range b.status.Nodes {
		if node.Binary.GetProtocolVersion() <= active {
			olderNodes = append(olderNodes, node.Id)
		}
		if node.Binary == nil {
			b.addWarning("node %d has only run the first release, which cannot run beside this one: stop it, and start it with the new binary", node.Id)
		}
	}
	switch {
	case active < required:
		if nodes := b.state.listUnpreparedNodes(func(node uint32) *meridianv1.NodeReport { return b.reports[node] }); len(nodes) > 0 {
			b.addWarning("the switch to protocol version %d waits for nodes %v to store it: start them with the new binary, or remove them", required, nodes)
		}
	case len(olderNodes) == 0:
		b.addWarning("all nodes support protocol version %d: run `meridian finalize-upgrade`, after which they cannot return to version %d", active+1, active)
	case len(olderNodes) < len(b.status.Nodes):
		b.addWarning("an upgrade is in progress: nodes %v do not support protocol version %d yet", olderNodes, active+1)
	}
}
