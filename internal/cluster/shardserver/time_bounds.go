package shardserver

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// getTimeBounds is Options.GetTimeBounds, or its default.
func (s *Server) getTimeBounds() (earliestTime, latestTime int64) {
	if s.options.GetTimeBounds != nil {
		return s.options.GetTimeBounds()
	}
	now := s.options.Runtime.WallTime()
	return now, now
}

// hasUsableTime reports whether the time allows an entry. The caller holds the mutex.
func (p *proposer) hasUsableTime() bool {
	if p.hasProposed {
		return true
	}
	// The first entry after a restore derives the floor of all new identifiers from its time, which must not be too low.
	earliestTime, latestTime := p.server.getTimeBounds()
	return earliestTime != 0 && (earliestTime == latestTime || !p.isRestored.Load())
}

// appendEntryStart appends the header of an entry and, while the time is uncertain, its inputLatestTime.
func (s *Server) appendEntryStart(entry []byte, leadership replica.Leadership) []byte {
	earliestTime, latestTime := s.getTimeBounds()
	if entry = appendEntryHeader(entry, s.version.getWritten().Formats().Entry, leadership, earliestTime); latestTime == earliestTime {
		return entry
	}
	return codec.AppendUint(append(entry, byte(inputLatestTime)), uint64(latestTime))
}

// PeekTimeBounds returns the interval that a shard's log entry gives for the cluster's time.
func PeekTimeBounds(entry []byte) (earliestTime, latestTime int64) {
	earliestTime = PeekWallTime(entry)
	if reader := codec.NewReader(convertSyntheticEntry(entry)[entryHeaderBytes:]); inputType(reader.Byte()) == inputLatestTime {
		return earliestTime, int64(reader.Uint())
	}
	return earliestTime, earliestTime
}

// getCutTime returns the time of a backup's cut. The lower bound of an uncertain time may be years before the
// shard's timestamps, and the retention of backups would take such a cut for an old one.
func (s *Server) getCutTime() int64 {
	earliestTime, latestTime := s.getTimeBounds()
	if earliestTime == latestTime {
		return earliestTime
	}
	return max(earliestTime, min(s.shard.Clock(), latestTime))
}
