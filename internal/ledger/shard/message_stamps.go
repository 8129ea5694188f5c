package shard

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// getTimestampReader returns the argument of channel.Set.SetTimestampReader for an entry of entryVersion.
func getTimestampReader(entryVersion byte) func(message []byte) uint64 {
	if entryVersion < command.EntryVersion9 {
		return nil
	}
	return readMessageTimestamp
}

func readMessageTimestamp(message []byte) uint64 {
	reader := codec.NewReader(message)
	_, _, timestamp := readMessageHeader(&reader)
	return uint64(timestamp)
}
