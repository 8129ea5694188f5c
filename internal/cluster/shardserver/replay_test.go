package shardserver

import (
	"bytes"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
	"github.com/dovetailforge/meridian/internal/verify/storeddata"
)

const (
	storedLogsPattern         = "../../verify/simulator/testdata/logs-version%d.gob.gz"
	storedObservationsPattern = "testdata/replay-version%d.gob.gz"
	// entryCountBetweenReads is the interval at which a replay reads every account and book.
	entryCountBetweenReads = 64
)

var shouldWriteReplay = flag.Bool("write-replay", false, "store what this build computes for the logs of its entry version")

// observation is one result of a replay. Message is an encoded protobuf message, or empty.
type observation struct {
	Description string
	Message     []byte
}

// replayer applies the stored logs of one cluster, each to a replica that does not lead.
type replayer struct {
	*testCluster
	run storeddata.Run
	// restartInterval, if not 0, is the number of entries after which the replica is reopened from a checkpoint.
	restartInterval int
	observe         func(description string, message proto.Message)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func replayRun(t *testing.T, run storeddata.Run, restartInterval int, observe func(string, proto.Message)) {
	r := &replayer{&testCluster{t: t, environment: environment.New(1)}, run, restartInterval, observe}
	node := r.environment.AddNode(1)
	node.OnExit = func(err error) { t.Fatalf("the node stopped: %v", err) }
	process := node.Start()
	r.runtime, r.fs = process, process.FS()
	r.merges.Create = func(merged Merged, done func()) { r.createShard(merged.Merged, merged.Directory, done) }
	var frozenGroups []*testGroup
	for _, log := range run.Logs {
		// The parent of a merge stays open for its partner.
		if group := r.replayLog(log); group.server.shard.IsFrozen() {
			r.saveCheckpoint(group)
			frozenGroups = append(frozenGroups, group)
		} else {
			r.closeReplica(group)
		}
	}
	for _, group := range frozenGroups {
		r.closeReplica(group)
	}
}

// createShard moves the initial state in directory to that of the shard id, unless an earlier open of its parents has done so.
func (r *replayer) createShard(id command.ShardID, directory string, done func()) {
	if _, err := r.fs.Stat(getDirectory(id)); err != nil {
		requireNoError(r.t, r.fs.Rename(directory, getDirectory(id)))
	}
	done()
}

func (r *replayer) openReplica(log storeddata.Log) *testGroup {
	group := &testGroup{queue: r.runtime.NewQueue("apply")}
	options := Options{Runtime: r.runtime, FS: r.fs, Deterministic: true, MemoryLimitBytes: func() int64 { return 1 << 24 }}
	// These are the simulator's limits, which only entries from command.EntryVersion3 on obey.
	options.Limits = shard.Limits{MaxLoggedViewBytes: 64, MaxMessageBytes: 160}
	options.OnApplied = func(command.ShardID, uint64, uint64) {}
	options.OnSplit = func(child Child, done func()) { r.createShard(child.Child, child.Directory, done) }
	options.Merges = &r.merges
	var err error
	group.server, _, err = Open(options, replica.GroupID(log.Shard), getDirectory(command.ShardID(log.Shard)), log.Genesis, group)
	requireNoError(r.t, err)
	group.server.digester.History = observedHistory{group.server.digester.History, func(record *meridianv1.TransactionRecord) {
		r.observe(fmt.Sprintf("shard %d in entry %d: history record", log.Shard, group.index), record)
	}}
	return group
}

// observedHistory passes each appended record, rejections included, to onAppend.
type observedHistory struct {
	shard.History
	onAppend func(*meridianv1.TransactionRecord)
}

func (h observedHistory) Append(record *meridianv1.TransactionRecord) {
	h.onAppend(record)
	h.History.Append(record)
}

func (r *replayer) waitUntil(condition func() bool) {
	r.t.Helper()
	if !r.environment.RunUntil(condition, time.Minute) {
		r.t.Fatal("timeout after a minute of simulated time")
	}
}

func (r *replayer) saveCheckpoint(group *testGroup) {
	r.environment.RunFor(time.Second)
	group.RequestCheckpoint()
	r.environment.RunFor(time.Second)
}

func (r *replayer) closeReplica(group *testGroup) {
	r.saveCheckpoint(group)
	isClosed := false
	group.server.Close(func() { isClosed = true })
	r.waitUntil(func() bool { return isClosed })
}

// replayLog returns the open replica.
func (r *replayer) replayLog(log storeddata.Log) *testGroup {
	group := r.openReplica(log)
	for number, entry := range log.Entries {
		if r.restartInterval != 0 && number%r.restartInterval == r.restartInterval-1 {
			r.closeReplica(group)
			group = r.openReplica(log)
		}
		s, name := group.server, fmt.Sprintf("shard %d after entry %d", log.Shard, entry.Index)
		group.index = entry.Index
		s.Apply(entry.Index, entry.Data)
		r.waitUntil(func() bool { return s.appliedIndex == entry.Index && !s.isHandingOver })
		r.observe(fmt.Sprintf("%s: clock %d, closed timestamp %d, %d pending, hash of the channels and their messages %016x", name,
			s.shard.Clock(), s.shard.GetClosedTimestamp(), s.shard.PendingCount(), xxh3.Hash(s.shard.Channels().Append(nil))), nil)
		if number%entryCountBetweenReads == 0 || number == len(log.Entries)-1 {
			r.observeState(s, name)
		}
	}
	return group
}

func (r *replayer) observeState(s *Server, name string) {
	for _, account := range r.run.Accounts {
		reads := []*meridianv1.Request{storeddata.NewAccountRead(account)}
		for _, commodity := range r.run.Commodities {
			reads = append(reads, storeddata.NewBookRead(storeddata.Book{Commodity: commodity}, account))
		}
		for _, book := range r.run.RegionalBooks {
			reads = append(reads, storeddata.NewBookRead(book, account))
		}
		for _, read := range reads {
			compiled, refusal := new(command.Compiler).Compile(read, "")
			if refusal != nil {
				r.t.Fatal(refusal)
			}
			if response := (&meridianv1.Response{}); s.shard.Slots().Contains(compiled.Slot) {
				isAnswered := s.shard.TryRead(compiled, response)
				r.observe(fmt.Sprintf("%s: read of account %d, commodity %d, answered %t", name, account, compiled.Order.Commodity, isAnswered), response.Read)
			}
		}
	}
}

func makeObservation(t *testing.T, description string, message proto.Message) observation {
	encoded, err := proto.Marshal(message)
	requireNoError(t, err)
	return observation{description, encoded}
}

// Each release wrote its logs and computed the expected values. A change that makes this test fail makes
// an upgraded replica diverge from what its cluster acknowledged: apply it only to entries of a later version.
func TestEntriesOfEachReleaseReplayExactly(t *testing.T) {
	for _, version := range storeddata.ReleasedVersions {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { checkStoredLogs(t, version) })
	}
}

func checkStoredLogs(t *testing.T, version byte) {
	var runs []storeddata.Run
	requireNoError(t, storeddata.Load(fmt.Sprintf(storedLogsPattern, version), &runs))
	for _, run := range runs {
		for _, log := range run.Logs {
			for _, entry := range log.Entries {
				if entry.Data[0] != version {
					t.Fatalf("entry %d of shard %d has version %d, expected %d", entry.Index, log.Shard, entry.Data[0], version)
				}
			}
		}
	}
	storedObservationsPath := fmt.Sprintf(storedObservationsPattern, version)
	observations := make([][]observation, len(runs))
	if *shouldWriteReplay && version == shard.EntryVersion {
		for index, run := range runs {
			replayRun(t, run, 0, func(description string, message proto.Message) {
				observations[index] = append(observations[index], makeObservation(t, description, message))
			})
		}
		requireNoError(t, storeddata.Save(storedObservationsPath, observations))
	}
	requireNoError(t, storeddata.Load(storedObservationsPath, &observations))
	for index, run := range runs {
		for _, restartInterval := range []int{0, 97} {
			t.Run(fmt.Sprintf("run %d, restart interval %d", index, restartInterval), func(t *testing.T) {
				t.Parallel()
				checkReplay(t, run, version, restartInterval, observations[index])
			})
		}
	}
}

func checkReplay(t *testing.T, run storeddata.Run, version byte, restartInterval int, remaining []observation) {
	replayRun(t, run, restartInterval, func(description string, message proto.Message) {
		if len(remaining) == 0 {
			t.Fatalf("%s %v, expected nothing more", description, message)
		}
		actual, expected := makeObservation(t, description, message), remaining[0]
		if remaining = remaining[1:]; actual.Description == expected.Description && bytes.Equal(actual.Message, expected.Message) {
			return
		}
		var expectedMessage proto.Message
		if message != nil && actual.Description == expected.Description {
			expectedMessage = message.ProtoReflect().Type().New().Interface()
			requireNoError(t, proto.Unmarshal(expected.Message, expectedMessage))
			if read, isRead := message.(*meridianv1.ReadResult); isRead && version == command.EntryVersion2 && storeddata.MatchesFirstRelease(read, expectedMessage.(*meridianv1.ReadResult)) {
				return
			}
		}
		t.Fatalf("\nactual:   %s %v\nexpected: %s %v", description, message, expected.Description, expectedMessage)
	})
	if len(remaining) > 0 {
		t.Fatalf("the replay ended before %q", remaining[0].Description)
	}
}
