package main

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestNodeServesAndStopsWhileItsStandardErrorIsFullOrClosed(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{ShardCount: 1})
	node := cluster.Nodes()[1]
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(node.Stop())
	for _, isClosed := range []bool{false, true} {
		check(errors.Join(os.Remove(node.LogPath), syscall.Mkfifo(node.LogPath, 0o600)))
		pipe, err := syscall.Open(node.LogPath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		check(err)
		for err == nil {
			_, err = syscall.Write(pipe, make([]byte, 4096))
		}
		// A regular file takes the pipe's name, because a failure reads the log.
		check(errors.Join(node.Restart(), os.Remove(node.LogPath), os.WriteFile(node.LogPath, nil, 0o600)))
		if isClosed {
			check(syscall.Close(pipe))
		} else {
			defer syscall.Close(pipe)
		}
		_, err = cluster.WaitUntilHealthy(ctx)
		check(errors.Join(err, node.Stop()))
	}
}
