package command

// The format versions of a log entry. An entry is executed by the rules of its own version, so that a replay
// repeats the state, the messages and the IDs of its first execution.
const (
	// EntryVersion2 is the version of the first release.
	EntryVersion2 byte = 2
	// EntryVersion3 is the version of new entries.
	EntryVersion3 byte = 3
)
