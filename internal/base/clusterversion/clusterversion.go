// Package clusterversion defines the cluster version: one number that selects the format of everything that a node
// writes for other nodes or for a later process. docs/upgrades.md has the rules for adding a version.
package clusterversion

import "fmt"

// Version is a cluster version.
type Version uint32

const (
	// FirstRolling is the first version that runs beside its successor. The releases before it report no version.
	FirstRolling Version = 4
	// Version5 is the first version after FirstRolling.
	Version5 Version = 5
	// Version6 is the version after Version5.
	Version6 Version = 6
	// Version7 is the version after Version6.
	Version7 Version = 7
	// Version8 is the version after Version7.
	Version8 Version = 8
	// released is the version of this source tree: the last row of table.
	released Version = 8
	// Latest is the newest version that this binary reads and writes. A new cluster starts at it.
	Latest = released + syntheticCount
	// Oldest is the oldest version that this binary writes. It reads the stored data of all earlier ones. Raising it needs a
	// migration for clusters below it, whose nodes refuse to start: see journal/design/cluster-version.md.
	Oldest = FirstRolling
	// HasSynthetic is true in a build with the tag nextversion, whose Latest is a version that exists only to test upgrades.
	// In a release, the compiler removes the code that depends on it.
	HasSynthetic = syntheticCount > 0
)

// Formats holds the format versions that the nodes of a cluster write. No field decreases from one Version to the next.
type Formats struct {
	// Protocol covers the connections between nodes, and their frames.
	Protocol byte
	// Entry is the first byte of a shard's log entry. It selects the entry's layout and the rules of the state machine.
	Entry byte
	// Data is stored in the write-ahead log, which an older binary then refuses to open. It covers all files of a node, and
	// rises with every Version.
	Data uint64
	// Checkpoint is the version of the manifest of a shard's checkpoint, and so of its snapshots.
	Checkpoint uint64
	// Backup is the format_version of a backup's manifest and increments.
	Backup uint32
	// Base is the format_version of the manifest of a continuous backup's base.
	Base uint32
}

var table = [released + 1]Formats{
	1: {Protocol: 2, Entry: 2, Checkpoint: 2},                              // 6646bba
	2: {Protocol: 3, Entry: 3, Checkpoint: 3, Backup: 1, Base: 1},          // a3c38c8
	3: {Protocol: 5, Entry: 4, Data: 1, Checkpoint: 3, Backup: 2, Base: 2}, // 6d71639
	4: {Protocol: 6, Entry: 5, Data: 2, Checkpoint: 4, Backup: 3, Base: 3}, // 3ff4562
	5: {Protocol: 7, Entry: 6, Data: 3, Checkpoint: 4, Backup: 3, Base: 3}, // 1093685
	6: {Protocol: 8, Entry: 7, Data: 4, Checkpoint: 4, Backup: 3, Base: 4}, // 57a4dd7e
	7: {Protocol: 8, Entry: 8, Data: 5, Checkpoint: 4, Backup: 3, Base: 4}, // b5ec0d01
	8: {Protocol: 8, Entry: 9, Data: 6, Checkpoint: 4, Backup: 3, Base: 4},
}

// Formats returns the formats of v, which must be from 1 to Latest.
func (v Version) Formats() Formats {
	if v.IsSynthetic() {
		formats := table[released]
		formats.Protocol++
		formats.Entry++
		formats.Data++
		formats.Checkpoint++
		return formats
	}
	return table[v]
}

// IsSynthetic reports whether v is the version that the build tag nextversion adds.
func (v Version) IsSynthetic() bool { return HasSynthetic && v == Latest }

// FindFirst returns the first version from FirstRolling whose formats meet condition, or Latest if none does.
func FindFirst(condition func(Formats) bool) Version {
	version := FirstRolling
	for version < Latest && !condition(version.Formats()) {
		version++
	}
	return version
}

// Range is the cluster versions in which a binary can run.
type Range struct{ Oldest, Latest Version }

// Supported is the Range of this binary.
var Supported = Range{Oldest, Latest}

// VerifyRequired returns an error if the binary is too old for a cluster that requires the version required.
func (r Range) VerifyRequired(required Version) error {
	if r.Latest < required {
		return fmt.Errorf("this binary supports cluster versions up to %d, but the cluster requires version %d, which cannot be undone: "+
			"use a binary that supports version %[2]d", r.Latest, required)
	}
	return nil
}

// VerifyActive returns an error if the binary is too new for a cluster whose active version is active.
func (r Range) VerifyActive(active Version) error {
	if r.Oldest > active {
		return fmt.Errorf("this binary needs cluster version %d or later, but the cluster is at version %d: "+
			"first upgrade all nodes to a binary of version %d and run `meridian finalize-upgrade`", r.Oldest, active, active+1)
	}
	return nil
}
