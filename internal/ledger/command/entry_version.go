package command

// The format versions of a log entry. An entry is executed by the rules of its own version, so that a replay
// repeats the state, the messages and the IDs of its first execution.
const (
	// EntryVersion2 is the version of the first release, 6646bba.
	EntryVersion2 byte = 2
	// EntryVersion3 is the version of the second release, a3c38c8.
	EntryVersion3 byte = 3
	// EntryVersion4 is the version of the third release, 6d71639.
	EntryVersion4 byte = 4
	// EntryVersion5 is the version of the fourth release, 3ff4562, and of new entries until an upgrade from it is finalized.
	EntryVersion5 byte = 5
	// EntryVersion6 is the version of the fifth release, 1093685, and of new entries until an upgrade from it is finalized.
	EntryVersion6 byte = 6
	// EntryVersion7 is the version of the sixth release, 57a4dd7e, and of new entries until an upgrade from it is finalized.
	EntryVersion7 byte = 7
	// EntryVersion8 is the version of b5ec0d01, and of new entries until an upgrade from it is finalized.
	EntryVersion8 byte = 8
	// EntryVersion9 is the version of new entries.
	EntryVersion9 byte = 9
)
