package replica

import (
	"errors"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// Corruption would set the log aside, so an unknown value must be another error, which stops the node.
func TestUnknownStoredEnumIsAnErrorButNotCorruption(t *testing.T) {
	for expected, record := range map[string]wal.Record{
		"record kind 9": {Header: beginRecord(9, 1)},
		"origin 3":      encodeDescriptor(1, descriptor{replica: InitialID(1), origin: 3}),
		"type 9":        encodeEntry(1, newEntry(entryID{2, 5}, 9, nil)),
	} {
		err := newReplayState().applyRecord(record.Header, wal.Location{})
		if err == nil || errors.Is(err, platform.ErrCorrupt) || !strings.Contains(err.Error(), expected) {
			t.Errorf("replay returned %v, expected an error that names %s and is not ErrCorrupt", err, expected)
		}
	}
}
