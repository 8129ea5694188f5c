package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Two histories that have both admitted nodes have given the same IDs to different ones. Those cannot be peers of the other history's nodes, so
// neither replicas nor topology messages meet. The join keys tell such nodes apart, and the topologies are compared outside the transport.

// GetJoinDigest identifies the join that gave node its ID, without disclosing the key. It is "" if s has no such key, as for the first node.
func (s State) GetJoinDigest(node uint32) string {
	key := s.FindNode(node).GetJoinKey()
	if key == 0 {
		return ""
	}
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, key))
	return hex.EncodeToString(digest[:8])
}

// findReusedID returns a node ID that s and other have given to different nodes, or 0.
func (s State) findReusedID(other State) uint32 {
	for _, node := range s.Nodes {
		if key := other.FindNode(node.Id).GetJoinKey(); key != 0 && node.JoinKey != 0 && key != node.JoinKey {
			return node.Id
		}
	}
	return 0
}

// CompareTopology takes the whole topology of a node that cannot be a peer, and adopts it if the State is older or obsolete. A conflict is
// treated like one with changed shards, because the replicas of the two histories cannot settle it.
func (a *Agent) CompareTopology(whole *meridianv1.Topology) {
	a.queue.Post(func() {
		own, other := a.State(), State{whole}
		reusedID := own.findReusedID(other)
		switch relation := own.compareHistory(other); {
		case relation == historyIsObsolete, relation == historyIsShared && reusedID == 0:
			a.adoptChanges(whole)
		case relation == historyConflicts:
			fork, _ := other.summarizeFork(own)
			fork.HasChangedShards = true
			// Without a reused ID, a member of the other topology group stands for the other history.
			source := cmp.Or(platform.NodeID(reusedID), ListHosts(other.FindGroup(topologyGroupID))[0])
			a.recordConflict(source, &meridianv1.TopologyMessage{Version: other.Version, Branches: other.Branches, Fork: fork})
		}
	})
}
