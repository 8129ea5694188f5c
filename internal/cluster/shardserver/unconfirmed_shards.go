package shardserver

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// addUnknownShards adds to the unconfirmed shards of result those that were split from them, as far as the node knows. The
// shard learns of a split only from another shard's message, so that a consistent backup never has it without that split.
func (s *Server) addUnknownShards(result *meridianv1.SessionResult, logged *command.SlotMap) {
	if len(result.GetUnconfirmedShards()) == 0 {
		return
	}
	latest := s.options.Cluster.GetSlotMap()
	if latest.Version <= logged.Version {
		return
	}
	for _, shardRange := range latest.Ranges {
		if parent := logged.FindShard(shardRange.Slots.First); parent != shardRange.Shard && slices.Contains(result.UnconfirmedShards, uint32(parent)) {
			result.UnconfirmedShards = append(result.UnconfirmedShards, uint32(shardRange.Shard))
		}
	}
}
