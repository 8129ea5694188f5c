package bot

import (
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// Spec is the first JSON value on a bot process's standard input.
type Spec struct {
	Workload *workload.Workload
	Seed     uint64
	// InstanceCredentials and ServiceCredentials also hold the nodes' addresses.
	InstanceCredentials, ServiceCredentials *client.Credentials
	Protocol                                client.Protocol
	// Subscribes makes every instance subscribe to its notifications.
	Subscribes bool
	// Layout has the locations of the instances that the process runs.
	Layout         workload.Layout
	ServiceClients []ServiceClient
	// RecordPath and SamplePath are the files that the process creates. RecordPath may be empty.
	RecordPath, SamplePath string
	// TracePath receives, at the end of the run, the events of the actions whose keys are divisible by TraceDivisor, unless that is 0.
	TracePath    string
	TraceDivisor tracing.Key
	// ProfilePath, if not empty, receives a CPU profile of the run.
	ProfilePath string
	// Replacement is set if the process replaces a failed one in the middle of a run.
	Replacement *Replacement
}

// ServiceClient identifies one of the service clients of an actor group.
type ServiceClient struct {
	Group string
	Index int
}

// Replacement holds what a restarted game server would get from the game's player directory.
type Replacement struct {
	StartTime time.Time
	// Players holds the players that reconnect, by location index.
	Players map[int][]uint64
}

// Instruction is each further JSON value on standard input. The process exits when its input ends.
type Instruction struct {
	// StartTime, if not zero, is the start of the run.
	StartTime time.Time `json:",omitzero"`
	// Reclaim holds players that the process's instances take over from another instance.
	Reclaim []uint64 `json:",omitempty"`
}

// Status is a JSON value on standard output. A process writes one when all its players are online,
// and one when every call of the run has ended.
type Status struct {
	// SubstitutedCount counts actions that became loot because no player could do the drawn type.
	SubstitutedCount int64
	// UnknownCount counts actions that ended without a known outcome.
	UnknownCount int64
	// LostSessionCount counts sessions that the ledger revoked.
	LostSessionCount int64
	// ErrorCounts counts the calls that failed, by their kind and code.
	ErrorCounts map[string]int64
}
