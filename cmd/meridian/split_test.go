package main

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestSplitContinuesOnAnotherNode(t *testing.T) {
	runWhileFirstNodeDies(t, 4, "split", "--to", "4")
}

// runWhileFirstNodeDies kills the first of nodeCount nodes at the first output of a command, which must succeed.
func runWhileFirstNodeDies(t *testing.T, nodeCount int, arguments ...string) {
	t.Helper()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: nodeCount, ShardCount: 2, NodeArguments: []string{"--dead-node-timeout", "3s"}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	root, killFirstNode := newRootCommand(), sync.OnceValue(cluster.Nodes()[0].Kill)
	root.SetErr(io.Discard)
	root.SetOut(writerFunc(func(string) {
		if err := killFirstNode(); err != nil {
			t.Error(err)
		}
	}))
	root.SetArgs(append(arguments, "--cluster-dir", cluster.Directory(), "--address", strings.Join(cluster.Addresses(), ",")))
	if err := root.ExecuteContext(ctx); err != nil {
		t.Fatal(err)
	}
}
