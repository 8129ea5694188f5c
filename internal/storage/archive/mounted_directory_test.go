package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func assertEmptyDirectory(t *testing.T, path string) {
	t.Helper()
	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		t.Fatalf("the mount point has the entries %v and error %v, expected none", entries, err)
	}
}

func TestOnlyANewArchiveStartsInADirectoryWithoutAMarker(t *testing.T) {
	for _, test := range []struct {
		name                                   string
		states                                 []NodeState
		hasArchivedSegments, hasObject, isUsed bool
		hasArchive                             bool
	}{
		{name: "first node", states: []NodeState{NodeUnformed}, isUsed: true},
		{name: "first node of a cluster that has an archive", states: []NodeState{NodeUnformed}, hasArchive: true},
		{name: "first use of the flag", states: []NodeState{NodeRestarting, NodeRestarting}, isUsed: true},
		{name: "archive of an earlier release", states: []NodeState{NodeJoining}, hasArchivedSegments: true, hasObject: true, isUsed: true},
		{name: "upgrade without the share", states: []NodeState{NodeRestarting}, hasArchivedSegments: true},
		{name: "new node without the share", states: []NodeState{NodeJoining}},
		{name: "restart of such a node", states: []NodeState{NodeJoining, NodeRestarting}},
		{name: "restart before the first segment", states: []NodeState{NodeUnformed, NodeRestarting}},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := Config{DataDirectory: t.TempDir()}
			var store *mountedDirectory
			var err error
			for _, config.NodeState = range test.states {
				if config.Location = t.TempDir(); test.hasObject {
					requireNoError(t, os.WriteFile(filepath.Join(config.Location, "0000000000-00.segment"), nil, 0o600))
				}
				store, err = openMountedDirectory(config, func() bool { return test.hasArchivedSegments })
				if requireNoError(t, err); config.NodeState == NodeUnformed {
					assertEmptyDirectory(t, config.Location)
					requireNoError(t, (&Archiver{directory: store}).RecordFormation(!test.hasArchive))
				}
			}
			if err := store.ReadObject("object", 0, 1, io.Discard); errors.Is(err, fs.ErrNotExist) != test.isUsed {
				t.Errorf("ReadObject returned %v, expected a missing object: %t", err, test.isUsed)
			}
			if err = store.PutObject("object", history.NewContentReader(nil)); !test.isUsed {
				if assertEmptyDirectory(t, config.Location); err == nil || !strings.Contains(err.Error(), markerFileName) {
					t.Fatalf("PutObject returned %v, expected an error that names the marker", err)
				}
				requireNoError(t, os.WriteFile(filepath.Join(config.Location, markerFileName), nil, 0o600))
				err = store.PutObject("object", history.NewContentReader(nil))
			}
			_, markerError := os.Stat(filepath.Join(config.Location, markerFileName))
			requireNoError(t, errors.Join(err, markerError))
		})
	}
}

func TestNodesStartAndCommitWhileTheShareIsUnmounted(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c, location := &agedCluster{t: t, hasOnlyOrderedIDs: true}, clustertest.CreateRedundantArchive(t)
	c.start(ctx, localcluster.Options{ShardCount: 1, NodeArguments: []string{"--archive=" + location, "--archive-redundant", "--archive-local-size=0", "--history-segment-size=16KiB"}})
	c.commitMints(ctx, 160)
	for countFiles(c.Directory(), "0000000000.segment") == len(c.Nodes()) {
		// An audit makes the leader take a checkpoint, for which each deletion waits.
		requireNoError(t, c.RunCommand(ctx, "audit"))
	}
	for _, node := range c.Nodes() {
		requireNoError(t, node.Kill())
	}
	requireNoError(t, os.Rename(location, location+".offline"))
	for _, node := range c.Nodes() {
		requireNoError(t, node.Restart())
	}
	c.commitMints(ctx, 2*agedAccountCount)

	requireNoError(t, os.Mkdir(location, 0o700))
	c.commitMints(ctx, 80)
	requireNoError(t, c.RunCommand(ctx, "audit"))
	_, err := c.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool {
		return strings.Count(strings.Join(status.Warnings, "\n"), "mount its share") == len(c.Nodes())
	})
	requireNoError(t, err)
	assertEmptyDirectory(t, location)

	requireNoError(t, errors.Join(os.Remove(location), os.Rename(location+".offline", location)))
	c.checkAnswers(ctx)
}

func TestRestoredClusterWritesNothingIntoAMountPoint(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	old, location, backupDirectory := &agedCluster{t: t, hasOnlyOrderedIDs: true}, clustertest.CreateRedundantArchive(t), ""
	options := localcluster.Options{ShardCount: 1, NodeArguments: []string{"--archive=" + location, "--archive-redundant", "--archive-local-size=0", "--history-segment-size=16KiB"}}
	old.start(ctx, options)
	old.commitMints(ctx, 160)
	for backupDirectory == "" || countFiles(backupDirectory, "0000000000.segment") > 0 {
		backupDirectory = t.TempDir()
		requireNoError(t, old.RunCommand(ctx, "backup", backupDirectory))
	}
	for _, node := range old.Nodes() {
		requireNoError(t, node.Kill())
	}
	requireNoError(t, errors.Join(os.Rename(location, location+".offline"), os.Mkdir(location, 0o700)))

	restored := &agedCluster{t: t, hasOnlyOrderedIDs: true, requests: old.requests, results: old.results}
	options.RestoreArguments = []string{backupDirectory, "--old-cluster-dead"}
	restored.start(ctx, options)
	_, err := restored.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool {
		assertEmptyDirectory(t, location)
		return strings.Count(strings.Join(status.Warnings, "\n"), "mount its share") == len(restored.Nodes())
	})
	requireNoError(t, err)

	requireNoError(t, errors.Join(os.Remove(location), os.Rename(location+".offline", location)))
	restored.checkAnswers(ctx)
}
