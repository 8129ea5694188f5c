package shardserver

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

type objectMap map[string][]byte

func (m objectMap) PutObject(name string, content *io.SectionReader) (err error) {
	m[name], err = io.ReadAll(content)
	return err
}

func (m objectMap) ReadObject(name string, offset, length int64, output io.Writer) error {
	if m[name] == nil {
		return fs.ErrNotExist
	}
	_, err := io.Copy(output, io.NewSectionReader(bytes.NewReader(m[name]), offset, length))
	return err
}

// reopenFirstShard restarts shard 1 from a new checkpoint, with historyOptions.
func (c *testCluster) reopenFirstShard(historyOptions history.Options, isEmpty bool) {
	group := c.groups[1]
	if !isEmpty {
		group.RequestCheckpoint()
		c.environment.RunFor(time.Second)
	}
	group.server.Close(func() {})
	c.environment.RunFor(time.Second)
	options := group.server.options
	options.History = historyOptions
	var err error
	if group.server, _, err = Open(options, 1, getDirectory(1), EncodeGenesis(c.slotMap), group); err != nil {
		c.t.Fatal(err)
	}
	group.server.SetLeadership(1)
}

// commitAndDropRequest returns a committed request whose record shard 1 has only in an archive.
func (c *testCluster) commitAndDropRequest() (account uint64, oldRequest *meridianv1.Request) {
	original := &history.Archive{Store: objectMap{}, IsRedundant: true}
	c.reopenFirstShard(history.Options{Archive: original, SegmentBytes: 4096}, true)
	account = c.newAccount(c.slotMap.Ranges[0].Slots)
	oldRequest = c.newMint(account, account)
	c.execute(oldRequest)
	c.archiveFirstSegments(original, account)
	return account, oldRequest
}

// archiveFirstSegments fills segments of shard 1 with mints of account, and advances archive until nothing is due.
func (c *testCluster) archiveFirstSegments(archive *history.Archive, account uint64) {
	for range 500 {
		c.execute(c.newMint(account, account))
	}
	c.groups[1].RequestCheckpoint()
	c.environment.RunFor(time.Second)
	c.drainArchive(archive)
}

// drainArchive advances archive until nothing is due, before and after the entry and the checkpoint that allow deletions.
func (c *testCluster) drainArchive(archive *history.Archive) {
	for range 2 {
		for hasAdvanced := true; hasAdvanced; {
			hasAdvanced, _ = archive.Advance()
		}
		c.environment.RunFor(time.Second)
	}
}

func TestRepeatOfAnArchivedRequestFailsAloneWithoutTheArchiveFlags(t *testing.T) {
	for name, archive := range map[string]*history.Archive{
		"no archive":                 nil,
		"unreachable, not redundant": {Store: objectMap{}, WaitBeforeRetry: func(error) bool { return false }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			account, oldRequest := c.commitAndDropRequest()
			c.reopenFirstShard(history.Options{Archive: archive}, false)
			if call := c.waitForReply(c.start(oldRequest), time.Second); call.response.Error.GetCode() != meridianv1.Code_CODE_UNAVAILABLE {
				t.Fatalf("the repeat has status %v and response %v, expected CODE_UNAVAILABLE", call.status, &call.response)
			}
			c.execute(c.newMint(account, account))
		})
	}
}

// corruptionRecorder keeps the error of ReportCorruption.
type corruptionRecorder struct {
	*testGroup
	err error
}

func (r *corruptionRecorder) ReportCorruption(err error) { r.err = err }

func TestLoggedRepeatFailsOnlyTheReplicaOfANodeWithoutItsArchive(t *testing.T) {
	c := newTestCluster(t)
	_, oldRequest := c.commitAndDropRequest()
	c.reopenFirstShard(history.Options{}, false)
	server, fatal := c.recordFatalError()
	corruption := &corruptionRecorder{testGroup: c.groups[1]}
	server.group = corruption
	compiled, _ := new(command.Compiler).Compile(oldRequest, "")
	// A leader that has all segments logs the repeat without a lookup.
	server.submitCalls([]routing.Call{{Slot: compiled.Slot, Class: routing.ClassInteractive, Deadline: maxDeadline, Payload: compiled.Append(nil), Sink: &testCall{}}})
	c.environment.RunFor(time.Second)
	if fatal.err != nil {
		t.Fatalf("the node has stopped: %v", fatal.err)
	}
	if corruption.err == nil || !strings.Contains(corruption.err.Error(), "--archive") {
		t.Errorf("the replica reported %v, expected an error that names --archive", corruption.err)
	}
	if count := server.Stats().CommittedCount; count != 0 {
		t.Errorf("the replica has committed %d actions, expected 0", count)
	}
}

func TestLeaderWithAllSegmentsLogsNoRepeatThatAFollowerMayHaveDropped(t *testing.T) {
	for name, keepsArchive := range map[string]bool{"no archive": false, "not redundant": true} {
		t.Run(name, func(t *testing.T) {
			c, archive := newTestCluster(t), &history.Archive{Store: objectMap{}}
			c.reopenFirstShard(history.Options{Archive: archive, SegmentBytes: 4096}, true)
			account, group := c.newAccount(c.slotMap.Ranges[0].Slots), c.groups[1]
			oldRequest := c.newMint(account, account)
			expected := c.execute(oldRequest).Action
			for range 500 {
				c.execute(c.newMint(account, account))
			}
			group.RequestCheckpoint()
			c.environment.RunFor(time.Second)
			c.drainArchive(archive)
			if !keepsArchive {
				archive = nil
			}
			c.reopenFirstShard(history.Options{Archive: archive}, false)
			recorder := &proposalRecorder{testGroup: group}
			group.server.group = recorder
			if actual := c.execute(oldRequest).Action; !actual.EqualVT(expected) {
				t.Fatalf("the repeat has result %v, expected %v", actual, expected)
			}
			if bytes.Contains(recorder.proposed, oldRequest.GetAction().RequestId) {
				t.Fatal("the leader has logged the repeat")
			}
		})
	}
}

// proposalRecorder concatenates the proposed entries.
type proposalRecorder struct {
	*testGroup
	proposed []byte
}

func (r *proposalRecorder) Propose(leadership replica.Leadership, data []byte) {
	r.proposed = append(r.proposed, data...)
	r.testGroup.Propose(leadership, data)
}

func TestOpenThatNeedsADeletedSegmentWithoutAnArchiveReportsDamage(t *testing.T) {
	c, archive := newTestCluster(t), &history.Archive{Store: objectMap{}}
	c.reopenFirstShard(history.Options{Archive: archive, SegmentBytes: 4096, MemtablePostingCount: 1 << 24}, true)
	c.archiveFirstSegments(archive, c.newAccount(c.slotMap.Ranges[0].Slots))
	group := c.groups[1]
	// An earlier release deleted segments that no run covered. This manifest allows the two pages of one to be missing.
	group.server.proposer.addEncodedInput(appendInput(nil, inputArchiveManifest, []byte{2, 0}))
	c.environment.RunFor(time.Second)
	group.RequestCheckpoint()
	c.environment.RunFor(time.Second)
	group.server.Close(func() {})
	c.environment.RunFor(time.Second)
	if err := c.fs.Remove(c.fs.PathJoin(getDirectory(1), historyDirectoryName, "0000000000.segment")); err != nil {
		t.Fatal(err)
	}
	options := group.server.options
	options.History.Archive = nil
	_, _, err := Open(options, 1, getDirectory(1), nil, group)
	if !errors.Is(err, platform.ErrCorrupt) || !errors.Is(err, history.ErrArchiveUnavailable) || !strings.Contains(err.Error(), "--archive") {
		t.Errorf("Open returned %v, expected ErrCorrupt and ErrArchiveUnavailable with the name --archive", err)
	}
	c.environment.RunFor(time.Second)
	if _, _, err := Open(group.server.options, 1, getDirectory(1), nil, group); err != nil {
		t.Errorf("Open with the archive returned %v, expected no error", err)
	}
}
