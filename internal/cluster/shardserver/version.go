package shardserver

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// shardVersion selects the cluster version of a shard's new entries and checkpoints. It is safe on any goroutine.
//
// A node may learn of a switch later than the shard's previous leader did. So the version of the log is a lower bound, and no
// entry has a lower version than an earlier one.
type shardVersion struct {
	gate *clusterversion.Gate
	// entryVersion is the highest version of an applied entry. A checkpoint stores it.
	entryVersion atomic.Uint32
}

// observeEntry takes the version of a committed entry, and returns an error if this binary cannot execute that.
func (v *shardVersion) observeEntry(version byte) error {
	if latest := clusterversion.Latest.Formats().Entry; version < command.EntryVersion2 || version > latest {
		return fmt.Errorf("has format version %d, expected %d to %d: use a newer binary", version, command.EntryVersion2, latest)
	}
	if uint32(version) > v.entryVersion.Load() {
		v.entryVersion.Store(uint32(version))
	}
	return nil
}

// getWritten returns the version whose formats the shard writes.
func (v *shardVersion) getWritten() clusterversion.Version {
	return max(v.gate.Active(), findVersionOfEntry(byte(v.entryVersion.Load())))
}

func findVersionOfEntry(entryVersion byte) clusterversion.Version {
	return clusterversion.FindFirst(func(formats clusterversion.Formats) bool { return formats.Entry >= entryVersion })
}

// ClusterVersion returns the version whose formats the replica's state may have. It is safe on any goroutine.
func (s *Server) ClusterVersion() clusterversion.Version { return s.version.getWritten() }

// convertSynthetic converts data between a released format and that of the synthetic version, in either direction. It returns
// data itself unless isSynthetic is set. A binary that misread the version of an entry or a manifest would so fail.
func convertSynthetic(data []byte, isSynthetic bool) []byte {
	if !clusterversion.HasSynthetic || !isSynthetic {
		return data
	}
	// The first byte is the version.
	converted := slices.Clone(data)
	slices.Reverse(converted[1:])
	return converted
}

// convertSyntheticEntry is convertSynthetic for a log entry.
func convertSyntheticEntry(entry []byte) []byte {
	return convertSynthetic(entry, clusterversion.HasSynthetic && len(entry) > 0 && entry[0] == clusterversion.Latest.Formats().Entry)
}
