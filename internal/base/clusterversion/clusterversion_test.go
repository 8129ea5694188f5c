package clusterversion

import (
	"strings"
	"testing"
)

func TestNoFormatDecreasesAndDataVersionRises(t *testing.T) {
	for version := FirstRolling; version <= Latest; version++ {
		previous, next := (version - 1).Formats(), version.Formats()
		if next.Protocol < previous.Protocol || next.Entry < previous.Entry || next.Data <= previous.Data ||
			next.Checkpoint < previous.Checkpoint || next.Backup < previous.Backup || next.Base < previous.Base {
			t.Errorf("version %d has the formats %+v after %+v, expected none lower and a higher Data", version, next, previous)
		}
	}
}

func TestGateNeverDecreases(t *testing.T) {
	var gate Gate
	if gate.Active() != Oldest || gate.Required() != Oldest {
		t.Fatalf("the zero Gate has the versions %d and %d, expected %d", gate.Active(), gate.Required(), Oldest)
	}
	gate.Raise(Oldest, Oldest+1)
	gate.Raise(0, 0)
	if gate.Active() != Oldest || gate.Required() != Oldest+1 {
		t.Errorf("active version %d and required version %d, expected %d and %d", gate.Active(), gate.Required(), Oldest, Oldest+1)
	}
}

func TestRangeNamesVersionToInstall(t *testing.T) {
	binary := Range{Oldest: 6, Latest: 7}
	if binary.VerifyRequired(7) != nil || binary.VerifyActive(6) != nil {
		t.Error("a binary is refused for a version in its range")
	}
	if err := binary.VerifyRequired(8); err == nil || !strings.Contains(err.Error(), "a binary that supports version 8") {
		t.Errorf("VerifyRequired returned %v, expected an error that names version 8", err)
	}
	if err := binary.VerifyActive(4); err == nil || !strings.Contains(err.Error(), "a binary of version 5") {
		t.Errorf("VerifyActive returned %v, expected an error that names version 5", err)
	}
}
