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
		"record kind 99":  {Header: beginRecord(99, 1)},
		"data version 99": encodeDataVersion(99),
		"origin 3":        encodeDescriptor(1, descriptor{replica: InitialID(1), origin: 3}),
		"type 9":          encodeEntry(1, newEntry(entryID{2, 5}, 9, nil)),
	} {
		err := newReplayState().applyRecord(record.Header, wal.Location{})
		if err == nil || errors.Is(err, platform.ErrCorrupt) || !strings.Contains(err.Error(), expected) {
			t.Errorf("replay returned %v, expected an error that names %s and is not ErrCorrupt", err, expected)
		}
	}
}

// The release a3c38c8 refuses a log with a record kind above recordFormerReplicas, and otherwise takes this version's stores for damaged.
func TestLogThatEarlierReleasesRefuseIsDurableBeforeAMachineOpens(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	n := c.nodes[0]
	checkLog := func() {
		t.Helper()
		isRefused := false
		log, err := wal.Open(wal.Options{
			FS: n.Disk().Files(), Directory: testDirectory + "/" + logDirectoryName, SegmentBytes: c.tuning.SegmentBytes,
			Replay: func(record []byte, _ wal.Location) error {
				isRefused = isRefused || recordKind(record[0]) > recordCheckpointDescriptor
				return nil
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		if log.Discard(); !isRefused {
			t.Fatal("the log has no record, apart from those of checkpoints, that an earlier release refuses")
		}
	}
	c.cutPower(n)
	checkLog()
	c.startNodes(n)
	c.truncateLogs()
	c.cutPower(n)
	checkLog()
}
