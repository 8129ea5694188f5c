package eventloop_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestBacklogLastsUntilACycleReadsAllInput(t *testing.T) {
	server := startEchoServer(t)
	var isStepping atomic.Bool
	hasRead, mayContinue := make(chan struct{}), make(chan struct{})
	server.loop.Close()
	server.loop = mustSucceed(eventloop.New(time.Millisecond, func() {
		if isStepping.Load() {
			hasRead <- struct{}{}
			<-mayContinue
		}
	}))
	// One cycle reads from 128 connections.
	peers := make([]*peer, 130)
	for index := range peers {
		peers[index] = server.connectPeer()
	}
	isStepping.Store(true)
	peers[0].sendFrames("wake")
	gatewaytest.Receive(t, hasRead)
	for _, p := range peers {
		p.sendFrames("request")
		for deadline := time.Now().Add(gatewaytest.Timeout); !p.handler.connection.HasUnreadInput(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("a connection has no unread input while its loop is blocked")
			}
		}
	}
	// Each step ends one cycle, and stops after the reads of the next.
	for step, expectsBacklog := range []bool{false, true, false} {
		mayContinue <- struct{}{}
		peers[0].handler.connection.ResumeReading() // A task wakes an idle loop.
		gatewaytest.Receive(t, hasRead)
		if duration := server.loop.GetBacklogDuration(); (duration > 0) != expectsBacklog {
			t.Errorf("step %d: backlog of %v, expected one: %t", step, duration, expectsBacklog)
		}
	}
	isStepping.Store(false)
	close(mayContinue)
}
