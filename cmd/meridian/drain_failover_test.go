package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestDrainContinuesOnAnotherNode(t *testing.T) {
	runWhileFirstNodeDies(t, 5, "node", "drain", "2")
}

func TestStatusFromBeforeADrainDoesNotEndIt(t *testing.T) {
	// A stale node may not know of the drained one yet.
	status := &meridianv1.ClusterStatus{TopologyVersion: 7}
	if isNodeEmpty(status, 4, 8) || !isNodeEmpty(status, 4, 7) {
		t.Fatal("expected a status of version 7 without node 4 to end a drain of version 7, but not one of version 8")
	}
}

func TestGroupWithoutALeaderDoesNotEndADrain(t *testing.T) {
	// The only running replica may have missed the move to node 4.
	shard := &meridianv1.GroupStatus{Placement: []uint32{1, 2, 5}, Replicas: []*meridianv1.ReplicaStatus{{Node: 1}, {Node: 2}, {Node: 3}}}
	status := &meridianv1.ClusterStatus{
		Nodes:  []*meridianv1.NodeStatus{{Id: 4, State: meridianv1.NodeState_NODE_STATE_DRAINING}},
		Shards: []*meridianv1.GroupStatus{shard}, TopologyGroup: &meridianv1.GroupStatus{Leader: 1},
	}
	if isNodeEmpty(status, 4, 0) {
		t.Error("the drain ended although no leader confirms the shard's members")
	}
	if shard.Leader = 1; !isNodeEmpty(status, 4, 0) {
		t.Error("the drain did not end although the leader's members lack node 4")
	}
}

// The credentials file can be read only once, as a pipe can. The only address is silent until a poll has failed.
func TestDrainOutlastsItsCredentialsFileAndAPauseOfItsOnlyAddress(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 4, ShardCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	reportError := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	credentials, err := cluster.LoadCredentials("operator")
	if err != nil {
		t.Fatal(err)
	}
	path, polledNode := filepath.Join(t.TempDir(), "operator.json"), cluster.Nodes()[0]
	reportError(credentials.Save(path))
	pauseNode := sync.OnceFunc(func() { reportError(errors.Join(os.Remove(path), polledNode.Pause())) })
	resumeNode := sync.OnceFunc(func() { reportError(polledNode.Resume()) })
	defer resumeNode()
	root := newRootCommand()
	root.SetOut(writerFunc(func(string) { pauseNode() }))
	root.SetErr(writerFunc(func(text string) {
		if strings.Contains(text, "no node answers") {
			resumeNode()
		}
	}))
	root.SetArgs([]string{"node", "drain", "4", "--credentials", path, "--address", cluster.Addresses()[0]})
	reportError(root.ExecuteContext(ctx))
}
