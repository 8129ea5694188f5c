package shardserver

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/protocol"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// entryHeaderBytes is the size of an encoded entryHeader.
const entryHeaderBytes = 17

// entryHeader starts a log entry.
type entryHeader struct {
	// version is the protocol version by whose format and rules the entry is executed.
	version byte
	// leadership and wallTime are the proposer's.
	leadership replica.Leadership
	wallTime   int64
}

// hasTestFormat is constant false in a release. The format differs so that a test fails if a binary misreads a version.
func (h entryHeader) hasTestFormat() bool {
	return protocol.Version == protocol.TestVersion && h.version == protocol.TestVersion
}

func (h entryHeader) appendTo(entry []byte) []byte {
	if entry = append(entry, h.version); h.hasTestFormat() {
		return codec.AppendUint(codec.AppendInt(entry, h.wallTime), uint64(h.leadership))
	}
	return codec.AppendFixed64(codec.AppendFixed64(entry, uint64(h.leadership)), uint64(h.wallTime))
}

func readEntryHeader(reader *codec.Reader) (h entryHeader) {
	if h.version = reader.Byte(); h.hasTestFormat() {
		h.wallTime, h.leadership = reader.Int(), replica.Leadership(reader.Uint())
	} else {
		h.leadership, h.wallTime = replica.Leadership(reader.Fixed64()), int64(reader.Fixed64())
	}
	return h
}

// PeekWallTime returns the wall time of a shard's log entry.
func PeekWallTime(entry []byte) int64 { return readEntryHeader(new(codec.NewReader(entry))).wallTime }

// observeEntryVersion raises loggedVersion to that of a committed entry. If this binary cannot read the entry, it stops
// the node and returns false.
func (s *Server) observeEntryVersion(index uint64, entry []byte) bool {
	reader := codec.NewReader(entry)
	version := uint32(reader.Byte())
	if version < uint32(command.EntryVersion2) || version > protocol.Version {
		s.fail(fmt.Errorf("entry %d has format version %d, but this binary supports %d to %d: use a binary of that protocol version",
			index, version, command.EntryVersion2, protocol.Version))
		return false
	}
	if version > s.loggedVersion.Load() {
		s.loggedVersion.Store(version)
	}
	return true
}

// getWrittenVersion returns the protocol version of new entries and checkpoints. A node may learn of a switch later than
// the shard's previous leader, so the version of the log is a lower bound. It is safe on any goroutine.
func (s *Server) getWrittenVersion() byte {
	if s.options.GetActiveVersion == nil {
		return protocol.Version
	}
	return byte(max(s.options.GetActiveVersion(), s.loggedVersion.Load()))
}
