// Package protocol defines the protocol version: one number for everything that a node writes for other nodes or for
// a later process, such as frames, log entries and checkpoints. docs/upgrades.md has the rules for changing it.
package protocol

import "fmt"

const (
	// FirstReleaseVersion is that of the first release, which reports no version.
	FirstReleaseVersion = 2
	// FirstRollingVersion is the first version that runs beside its successor.
	FirstRollingVersion = 3
	// TestVersion follows the released version. Only a build with the tag nextversion supports it, to test upgrades.
	TestVersion = releasedVersion + 1

	releasedVersion = 3
	// Version is the newest version that this binary reads and writes.
	Version = releasedVersion + versionOffset
	// MinVersion is the oldest version that this binary writes. It reads the stored data of all earlier ones.
	MinVersion = max(FirstRollingVersion, Version-1)
)

// VerifyReadable returns an error if data of version is too new for this binary.
func VerifyReadable(version uint64) error {
	if version > Version {
		return fmt.Errorf("it has protocol version %d, but this binary supports at most version %d: use a newer binary", version, Version)
	}
	return nil
}
