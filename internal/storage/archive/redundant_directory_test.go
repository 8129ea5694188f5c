package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// runAuditsUntil repeats an audit, which makes the leader take the checkpoint for which each copy and deletion waits.
func (c *agedCluster) runAuditsUntil(ctx context.Context, isDone func() bool) {
	for !isDone() {
		requireNoError(c.t, c.RunCommand(ctx, "audit"))
	}
}

// hasDeletedFirstSegment excludes a replica that has yet to replay its log, which has no segment.
func (c *agedCluster) hasDeletedFirstSegment() bool {
	return slices.ContainsFunc(c.Nodes(), func(node *localcluster.Node) bool {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/*/history/*.segment"))
		return len(paths) > 0 && countFiles(node.DataDirectory, "0000000000.segment") == 0
	})
}

func TestMountPointNeverBecomesARedundantArchive(t *testing.T) {
	for _, test := range []struct {
		name string
		// startsWithoutArchive and startsWithoutRedundancy omit flags until the nodes restart.
		startsWithoutArchive, startsWithoutRedundancy bool
	}{
		{name: "new cluster"},
		{name: "first start of nodes that have archived nothing", startsWithoutArchive: true},
		{name: "mount point with a marker and objects", startsWithoutRedundancy: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			c, location := &agedCluster{t: t}, t.TempDir()
			arguments := []string{"--history-segment-size=16KiB", "--archive-local-size=0", "--archive=" + location, "--archive-redundant"}
			options := localcluster.Options{ShardCount: 1, NodeArguments: arguments}
			if test.startsWithoutArchive {
				options.NodeArguments = arguments[:2]
			} else if test.startsWithoutRedundancy {
				options.NodeArguments = arguments[:3]
			}
			c.start(ctx, options)
			c.commitMints(ctx, 160)
			c.runAuditsUntil(ctx, func() bool {
				return !test.startsWithoutRedundancy || countFiles(c.Directory(), "0000000003.receipt") > 0
			})
			if len(options.NodeArguments) < len(arguments) {
				for _, node := range c.Nodes() {
					requireNoError(t, node.Kill())
					node.SetArguments(arguments...)
					requireNoError(t, node.Restart())
					_, err := c.WaitUntilSettled(ctx)
					requireNoError(t, err)
				}
			}
			c.runAuditsUntil(ctx, func() bool {
				status, err := c.WaitUntil(ctx, func(*meridianv1.ClusterStatus) bool { return true })
				requireNoError(t, err)
				return c.hasDeletedFirstSegment() || strings.Count(strings.Join(status.Warnings, "\n"), "mount its share") == len(c.Nodes())
			})
			c.commitMints(ctx, 80)
			requireNoError(t, c.RunCommand(ctx, "audit"))
			if c.hasDeletedFirstSegment() {
				t.Fatal("a replica deleted segment 0, whose only object is in the mount point")
			}
			if !test.startsWithoutRedundancy {
				assertEmptyDirectory(t, location)
			}

			// The mount hides the files of the mount point.
			requireNoError(t, errors.Join(os.Rename(location, filepath.Join(t.TempDir(), "hidden")), os.Rename(clustertest.CreateRedundantArchive(t), location)))
			c.runAuditsUntil(ctx, c.hasDeletedFirstSegment)
			c.checkAnswers(ctx)
		})
	}
}

// A share may be unmounted during a step of the archiver, and its mount point may have an equal object from an earlier release.
func TestObjectOfAnUnconfirmedDirectoryIsReadableButNotDurable(t *testing.T) {
	const name = "0000000000-00.segment"
	config := Config{Location: clustertest.CreateRedundantArchive(t), DataDirectory: t.TempDir(), IsRedundant: true, NodeState: NodeJoining}
	store, err := openMountedDirectory(config, func() bool { return false })
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.PutObject(name, history.NewContentReader([]byte("content"))), store.SyncObject(name)))

	requireNoError(t, os.Remove(filepath.Join(config.Location, "meridian-archive-redundant")))
	var content strings.Builder
	if err := store.ReadObject(name, 0, 7, &content); err != nil || content.String() != "content" {
		t.Errorf("ReadObject returned %q and error %v, expected the content", &content, err)
	}
	for method, err := range map[string]error{"SyncObject": store.SyncObject(name), "PutObject": store.PutObject(name, history.NewContentReader(nil))} {
		if err == nil || !strings.Contains(err.Error(), "meridian-archive-redundant") {
			t.Errorf("%s returned %v, expected an error that names the confirmation file", method, err)
		}
	}
}
