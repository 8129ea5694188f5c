package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// Any replica may know something that the history.ArchiveManifest lacks. It sends that to the leader as a query with
// command.BarrierArchiveManifest, again and again until it has applied the resulting inputArchiveManifest.

// manifestProposalInterval is the period of those queries, and their timeout.
const manifestProposalInterval = 250 * time.Millisecond

// startManifestProposals runs from Open on. A Replayer has no leader to send them to.
func (s *Server) startManifestProposals() {
	if !s.isReplayer() && s.options.Cluster != nil && s.history.MayProposeArchiveManifest() {
		s.post(s.proposeManifest)
	}
}

func (s *Server) proposeManifest() {
	s.postAfter(manifestProposalInterval, s.proposeManifest)
	// The slots of a frozen shard lead to its successor.
	s.history.SetLeader(s.leadership != 0 && !s.shard.IsFrozen())
	if proposal, isNew := s.history.ProposeArchiveManifest(); isNew && !s.shard.IsFrozen() {
		// The first slot stays with the shard in a split.
		query := command.Command{Type: command.TypeQuery, Barrier: command.BarrierArchiveManifest, Slot: s.shard.Slots().First, Payload: proposal.Append(nil)}
		s.options.Cluster.Submit([]routing.Call{{
			Slot: query.Slot, Class: routing.ClassSession, Deadline: s.options.Runtime.MonotonicTime() + manifestProposalInterval,
			Payload: query.Append(nil), Sink: discardingSink{},
		}})
	}
}

type discardingSink struct{}

// DeliverReply implements routing.Sink.
func (discardingSink) DeliverReply(uint64, routing.Status, []byte) {}

// logManifestProposal answers the query c, which has command.BarrierArchiveManifest.
func (s *Server) logManifestProposal(call routing.Call, c *command.Command) {
	reader := codec.NewReader(c.Payload)
	// The proposer may have learned of the switch to version 5 first.
	if proposal := history.ReadArchiveManifest(&reader); !proposal.HasRuns() || s.ClusterVersion() >= clusterversion.Version5 {
		s.proposer.addEncodedInput(appendInput(nil, inputArchiveManifest, c.Payload))
	}
	s.replies.add(call, routing.StatusAnswered)
}

func (s *Server) applyManifestProposal(encoded []byte) error {
	reader := codec.NewReader(encoded)
	proposal := history.ReadArchiveManifest(&reader)
	if reader.Err() != nil {
		return reader.Err()
	}
	if s.isReplayer() {
		// The base may be of a replica that lacked a segment, and no peer can repair it. Its restore needs the archive.
		proposal = proposal.WithoutInheritedLimit()
	}
	if s.history.MergeArchiveManifest(proposal) {
		s.group.RequestCheckpoint()
	}
	return nil
}

func (s *Server) isReplayer() bool {
	_, isReplayer := s.group.(*replayGroup)
	return isReplayer
}
