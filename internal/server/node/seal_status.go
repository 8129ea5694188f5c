package node

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// addSealStatus sets Sealed and UnsealedShards of status from the usage of its nodes, and warns of an incomplete seal.
func addSealStatus(status *meridianv1.ClusterStatus) {
	isSealed := map[uint32]bool{}
	for _, node := range status.Nodes {
		for _, shardID := range node.Usage.GetSealedShards() {
			isSealed[shardID] = true
		}
	}
	if status.Sealed = len(isSealed) > 0; !status.Sealed {
		return
	}
	for _, shard := range status.Shards {
		if !isSealed[shard.Id] {
			status.UnsealedShards = append(status.UnsealedShards, shard.Id)
		}
	}
	if len(status.UnsealedShards) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("shards %v are not known to be sealed: repeat `meridian seal` until it succeeds", status.UnsealedShards))
	}
}
