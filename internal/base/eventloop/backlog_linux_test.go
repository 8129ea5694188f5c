package eventloop_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// sendUnreadFrame returns once the frame has arrived at the socket of a blocked loop.
func (p *peer) sendUnreadFrame() {
	p.sendFrames("request")
	for deadline := time.Now().Add(gatewaytest.Timeout); !p.handler.connection.HasUnreadInput(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatal("a connection has no unread input while its loop is blocked")
		}
	}
}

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
		p.sendUnreadFrame()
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

// With one processor, a goroutine that always yields runs between two cycles if the loop yields. A preemption rarely falls there.
func TestOnlyALoopWithAfterReadsYieldsDuringABacklog(t *testing.T) {
	const cycleCount, cycleFrameCount = 6, 128
	for name, afterReads := range map[string]func(){"client": nil, "gateway": func() {}} {
		t.Run(name, func(t *testing.T) {
			server := startEchoServer(t)
			server.loop.Close()
			server.loop = mustSucceed(eventloop.New(time.Millisecond, afterReads))
			var competitorRunCount atomic.Int64
			isBlocked, mayContinue, runCounts := make(chan struct{}), make(chan struct{}), make(chan int64, cycleCount*cycleFrameCount)
			hasBlocked := false
			server.onFrame = func() {
				if hasBlocked {
					runCounts <- competitorRunCount.Load()
					return
				}
				hasBlocked = true
				isBlocked <- struct{}{}
				<-mayContinue
			}
			peers := make([]*peer, cap(runCounts))
			for index := range peers {
				peers[index] = server.connectPeer()
			}
			peers[0].sendFrames("block")
			gatewaytest.Receive(t, isBlocked)
			for _, p := range peers {
				p.sendUnreadFrame()
			}
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			close(mayContinue)
			for deadline := time.Now().Add(gatewaytest.Timeout); len(runCounts) < cap(runCounts) && time.Now().Before(deadline); runtime.Gosched() {
				competitorRunCount.Add(1)
			}
			yieldCount, previousRunCount := 0, int64(0)
			for index := range peers {
				runCount := gatewaytest.Receive(t, runCounts)
				if index > 0 && index%cycleFrameCount == 0 && runCount != previousRunCount {
					yieldCount++
				}
				previousRunCount = runCount
			}
			if expectsYields := afterReads != nil; (yieldCount >= cycleCount/2) != expectsYields {
				t.Errorf("the loop yielded after %d of %d cycles, expected it after most: %t", yieldCount, cycleCount-1, expectsYields)
			}
		})
	}
}
