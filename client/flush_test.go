package client_test

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// stalledRecordWriter blocks each Write until the channel is closed.
type stalledRecordWriter chan struct{}

func (w stalledRecordWriter) Write(data []byte) (int, error) {
	<-w
	return len(data), nil
}

func TestFlushDoesNotWaitForTheRecorder(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		const callCount = 20
		cluster, writer := startCluster(t, 1), make(stalledRecordWriter)
		ledger := cluster.Dial(client.Options{Protocol: protocol, EventLoop: loop, ManualFlush: true, Recorder: client.NewRecorder(writer)})
		timeout := time.AfterFunc(20*time.Second, func() { close(writer) })
		var results []gatewaytest.Results
		for range callCount {
			results = append(results, gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1)))
			ledger.Flush()
			// The connection moves to the loop shortly after Dial.
			time.Sleep(time.Millisecond)
		}
		if !timeout.Stop() {
			t.Fatal("Flush waited for the recorder")
		}
		close(writer)
		for range callCount {
			cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{})
		}
		for _, result := range results {
			result.Expect(t, client.OutcomeCommitted, codeOK)
		}
	})
}
