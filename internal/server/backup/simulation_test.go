package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// operation is a kind of call to a store.
type operation string

const (
	operationCreate operation = "create"
	// operationReply follows a creation that has taken effect.
	operationReply  operation = "reply"
	operationRead   operation = "read"
	operationList   operation = "list"
	operationDelete operation = "delete"
)

// storeFault returns the error with which a call fails, or nil. It may sleep.
type storeFault func(called operation, name string) error

// failCalls fails each call of failed whose name starts with one of prefixes.
func failCalls(failed operation, err error, prefixes ...string) storeFault {
	return func(called operation, name string) error {
		if called == failed && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return err
		}
		return nil
	}
}

type memoryObjects struct {
	mutex    sync.Mutex
	contents map[string][]byte
}

// memoryStore is one client's view of objects, with its own fault.
type memoryStore struct {
	archive.Store
	*memoryObjects
	fault atomic.Pointer[storeFault]
}

func newMemoryStore() *memoryStore {
	return &memoryStore{memoryObjects: &memoryObjects{contents: map[string][]byte{}}}
}

func (s *memoryStore) newClient(fault storeFault) *memoryStore {
	client := &memoryStore{memoryObjects: s.memoryObjects}
	client.setFault(fault)
	return client
}

func (s *memoryStore) setFault(fault storeFault) { s.fault.Store(&fault) }

func (s *memoryStore) call(called operation, name string, run func() error) error {
	if fault := s.fault.Load(); fault != nil && *fault != nil {
		if err := (*fault)(called, name); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return run()
}

func (s *memoryStore) CreateObject(name string, content []byte) error {
	err := s.call(operationCreate, name, func() error {
		if _, exists := s.contents[name]; exists {
			return fs.ErrExist
		}
		s.contents[name] = bytes.Clone(content)
		return nil
	})
	if err != nil {
		return err
	}
	return s.call(operationReply, name, func() error { return nil })
}

func (s *memoryStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	return s.call(operationRead, name, func() error {
		content, exists := s.contents[name]
		if !exists {
			return fs.ErrNotExist
		} else if int64(len(content)) < offset+length {
			return history.ErrTruncatedObject
		}
		_, err := output.Write(content[offset : offset+length])
		return err
	})
}

func (s *memoryStore) ListObjectsWithPrefix(prefix string) (objects []archive.Object, err error) {
	err = s.call(operationList, prefix, func() error {
		objects = s.listLockedObjects(prefix)
		return nil
	})
	if editListing, isIncomplete := errors.AsType[listingFault](err); isIncomplete {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return editListing(s.listLockedObjects(prefix)), nil
	}
	return objects, err
}

func (o *memoryObjects) listLockedObjects(prefix string) (objects []archive.Object) {
	for name, content := range o.contents {
		if strings.HasPrefix(name, prefix) {
			objects = append(objects, archive.Object{Name: name, SizeBytes: int64(len(content))})
		}
	}
	slices.SortFunc(objects, func(left, right archive.Object) int { return strings.Compare(left.Name, right.Name) })
	return objects
}

func (s *memoryStore) ListObjects(directory, startAfter string) ([]archive.Object, error) {
	objects, err := s.ListObjectsWithPrefix(directory + "/")
	return slices.DeleteFunc(objects, func(object archive.Object) bool { return object.Name <= startAfter }), err
}

func (s *memoryStore) DeleteObject(name string) error {
	return s.call(operationDelete, name, func() error {
		delete(s.contents, name)
		return nil
	})
}

func (*memoryStore) DeleteAbandonedFiles(string) error { return nil }

// listNames has no fault.
func (o *memoryObjects) listNames(prefix string) []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.contents)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// editObjects replaces the content of each of names with the result of edit, or deletes the object if that is nil.
func (o *memoryObjects) editObjects(edit func(content []byte) []byte, names ...string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, name := range names {
		if o.contents[name] = edit(o.contents[name]); o.contents[name] == nil {
			delete(o.contents, name)
		}
	}
}

func deleteContent([]byte) []byte { return nil }

func truncateContent(content []byte) []byte { return content[:len(content)/2] }

func changeLastByte(content []byte) []byte {
	content[len(content)-1] ^= 1
	return content
}

func newTestCut(time int64) *meridianv1.ShardCut {
	return &meridianv1.ShardCut{Shard: 1, LastSlot: command.SlotCount - 1, Time: time, ClusterVersion: uint32(clusterversion.Latest)}
}

// fakeSource is a cluster with one shard, whose log index is the time in milliseconds.
type fakeSource struct {
	ClusterIdentity
	// releasedIndex is the last entry that the log no longer has.
	releasedIndex atomic.Uint64
	// recordedTime is the metric of the last backup, in Unix nanoseconds.
	recordedTime atomic.Int64
	// historyStartTime, unless it is zero, gives the shard the files of listHistoryFiles. sentBytes counts what it has transferred of those.
	historyStartTime time.Time
	sentBytes        atomic.Int64
	// isRollbackPossible selects the format of cluster version 5.
	isRollbackPossible atomic.Bool
}

// longBaseInterval outlasts every test.
const longBaseInterval = 6 * time.Hour

// baseDuration is the time that the transfer of a base takes after its only part.
const baseDuration = 3 * time.Second

func getPresentCut() *meridianv1.ShardCut {
	cut := newTestCut(time.Now().UnixNano())
	cut.Index = uint64(time.Now().UnixMilli())
	return cut
}

func (s *fakeSource) readIncrement(_ context.Context, end chainEnd) (*meridianv1.BackupIncrement, error) {
	time.Sleep(time.Millisecond)
	cut := getPresentCut()
	log := &meridianv1.ShardLog{Shard: 1, AfterIndex: cut.Index - 1, LastIndex: cut.Index}
	increment := &meridianv1.BackupIncrement{FormatVersion: formatVersion, ClusterId: s.ClusterID, Logs: []*meridianv1.ShardLog{log}}
	if end == nil {
		return increment, nil
	}
	if log.AfterIndex = end[1].LastIndex; log.AfterIndex < s.releasedIndex.Load() {
		return nil, errLogReleased
	}
	increment.Cuts, increment.CompleteTime = []*meridianv1.ShardCut{cut}, cut.Time
	return increment, nil
}

func (s *fakeSource) copyBase(ctx context.Context, output transfer) (*meridianv1.BackupManifest, error) {
	shard, writer := &meridianv1.ShardBackup{Cut: getPresentCut()}, output.newWriter(1)
	err := s.sendHistory(writer, output.listsFiles)
	if err == nil {
		err = writer.writePart("rows/table", fmt.Appendf(nil, "the rows at index %d", shard.Cut.Index))
	}
	if err == nil {
		shard.Files, err = writer.finish()
	}
	if err == nil {
		err = monotonic.Sleep(ctx, baseDuration)
	}
	return &meridianv1.BackupManifest{
		FormatVersion: formatVersion, ClusterId: s.ClusterID, FormationId: s.FormationID, CompleteTime: shard.Cut.Time, Shards: []*meridianv1.ShardBackup{shard},
	}, err
}

func (s *fakeSource) getBaseFormatVersion() uint32 {
	if s.isRollbackPossible.Load() {
		return catalogFormatVersion
	}
	return formatVersion
}

func (*fakeSource) updateView(context.Context) error             { return nil }
func (*fakeSource) retainLogs(context.Context, uint64, chainEnd) {}
func (*fakeSource) readTime(context.Context) int64               { return time.Now().UnixNano() }

func (s *fakeSource) recordBackup(_ context.Context, completeTime time.Time) {
	s.recordedTime.Store(completeTime.UnixNano())
}

// simulation runs commands on one location in simulated time.
type simulation struct {
	*testing.T
	*memoryStore
	cluster *fakeSource
	options FollowOptions
}

func runSimulation(t *testing.T, run func(s *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		// The timer of each command's stopTimeout ends within the bubble.
		t.Cleanup(func() { time.Sleep(2 * stopTimeout) })
		run(&simulation{t, newMemoryStore(), &fakeSource{ClusterIdentity: ClusterIdentity{"own", "first"}}, FollowOptions{BaseInterval: longBaseInterval}})
	})
}

// runHistorySimulation is runSimulation with a cluster whose bases share parts.
func runHistorySimulation(t *testing.T, run func(s *simulation)) {
	runSimulation(t, func(s *simulation) {
		s.cluster.historyStartTime = time.Now().Add(-time.Minute)
		run(s)
	})
}

func (s *simulation) newLogger() *slog.Logger { return slog.New(slog.NewTextHandler(s.Output(), nil)) }

type simulatedCommand struct {
	store     *memoryStore
	interrupt context.CancelFunc
	// wait returns the result of the command.
	wait  func() error
	ended chan struct{}
}

func (s *simulation) startCommand(fault storeFault) *simulatedCommand {
	ctx, interrupt := context.WithCancel(s.Context())
	workContext, cancelWork := newWorkContext(ctx)
	started, options := &simulatedCommand{store: s.newClient(fault), interrupt: interrupt, ended: make(chan struct{})}, s.options
	options.Logger = s.newLogger()
	var err error
	go func(f *follower) {
		defer close(started.ended)
		defer cancelWork()
		err = f.run(ctx, workContext)
	}(newFollower(options, s.cluster, s.cluster.ClusterIdentity, started.store))
	started.wait = func() error {
		<-started.ended
		return err
	}
	s.Cleanup(func() { _ = started.wait() })
	return started
}

// runCommand returns a command that has run for duration.
func (s *simulation) runCommand(duration time.Duration) *simulatedCommand {
	started := s.startCommand(nil)
	time.Sleep(duration)
	return started
}

func (c *simulatedCommand) stop() error {
	c.interrupt()
	return c.wait()
}

// kill ends the command without a further effect on the store.
func (c *simulatedCommand) kill() {
	c.store.setFault(func(operation, string) error { return permanentError{errors.New("killed")} })
	_ = c.stop()
}

func (s *simulation) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// restoreTo reads all that a restore to untilTime needs, and returns an error unless that has each entry up to expectedTime.
func (s *simulation) restoreTo(store archive.Store, untilTime, expectedTime int64) (*RestorePoint, error) {
	point, err := findRestorePointIn(s.Context(), store, untilTime)
	for err == nil {
		err = (&baseDownload{RestorePoint: point}).readShard(s.Context(), point.base.manifest.Shards[0], func(string, []byte) error { return nil })
		if !errors.Is(err, errUnusable) {
			break
		}
		point.skipBase(point.base, err)
		err = point.selectPlan()
	}
	if err != nil {
		return nil, err
	}
	index := point.base.manifest.Shards[0].Cut.Index
	err = point.readIncrements(func(increment *meridianv1.BackupIncrement, _ bool) (bool, error) {
		if log := increment.Logs[0]; log.AfterIndex > index {
			return false, fmt.Errorf("the entries %d to %d are missing", index+1, log.AfterIndex)
		}
		index = max(index, increment.Logs[0].LastIndex)
		return increment.CompleteTime >= untilTime, nil
	})
	if expectedIndex := uint64(expectedTime / int64(time.Millisecond)); err == nil && index < expectedIndex {
		err = fmt.Errorf("the restore ends at index %d, expected at least %d", index, expectedIndex)
	}
	return point, err
}

// stopAndRestore requires that stopped succeeds, and that a restore with its fault then has every earlier entry.
func (s *simulation) stopAndRestore(stopped *simulatedCommand) *RestorePoint {
	s.Helper()
	stopTime := time.Now().UnixNano()
	s.requireNoError(stopped.stop())
	point, err := s.restoreTo(stopped.store, LatestTime, stopTime)
	s.requireNoError(err)
	return point
}

func (s *simulation) assertObjectCount(directory string, expectedCount int) {
	s.Helper()
	if names := s.listNames(directory + "/"); len(names) != expectedCount {
		s.Fatalf("%s has the objects %v, expected %d", directory, names, expectedCount)
	}
}

// assertOneChain requires that the location has no gap.
func (s *simulation) assertOneChain() {
	s.Helper()
	if name := s.getLastName(incrementDirectory); !strings.HasPrefix(path.Base(name), "000001-") {
		s.Fatalf("the last increment is %s, expected one of the first chain", name)
	}
}

func (s *simulation) getLastName(directory string) string {
	names := s.listNames(directory + "/")
	return names[len(names)-1]
}

func (s *simulation) getMetricAge() time.Duration {
	return time.Since(time.Unix(0, s.cluster.recordedTime.Load()))
}
