//go:build unix

package gateway_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const (
	benchmarkInstanceCount = 500
	tickMilliseconds       = 50
	delayWheelLength       = 1024
)

// delayedShards answers a read after half a consensus round, 60% of the actions after one round and the
// others after three, each times a log-normal factor.
type delayedShards struct {
	roundMilliseconds float64

	mutex    sync.Mutex
	position int
	wheel    [delayWheelLength][]routing.Call
}

func (s *delayedShards) Submit(calls []routing.Call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range calls {
		roundCount := 0.5
		if command.Type(call.Payload[0]).IsAction() {
			roundCount = []float64{1, 1, 1, 3, 3}[rand.N(5)]
		}
		delay := 1 + int(roundCount*s.roundMilliseconds*math.Exp(0.3*rand.NormFloat64()))
		due := &s.wheel[(s.position+min(delay, delayWheelLength/2))%delayWheelLength]
		*due = append(*due, call)
	}
}

// advanceMillisecond answers the calls that are due.
func (s *delayedShards) advanceMillisecond(response []byte) {
	s.mutex.Lock()
	s.position = (s.position + 1) % delayWheelLength
	due := s.wheel[s.position]
	s.wheel[s.position] = due[:0]
	s.mutex.Unlock()
	for _, call := range due {
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, response)
	}
}

// tickHandler collects the latencies of one tick's actions, or of its reads.
type tickHandler struct {
	startTime time.Time
	latencies *[]time.Duration
}

func (h *tickHandler) HandleResult(client.Result) {
	*h.latencies = append(*h.latencies, time.Since(h.startTime))
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkTicks sends game ticks through SDK clients and a gateway in one process. An iteration is 50 ms.
func BenchmarkTicks(b *testing.B) {
	for _, protocol := range []client.Protocol{client.ProtocolFramed, client.ProtocolGRPC} {
		for _, load := range []struct{ actionCount, roundMilliseconds int }{{1, 2}, {10, 6}} {
			b.Run(fmt.Sprintf("%s/actions=%d/round=%dms", protocol, load.actionCount, load.roundMilliseconds), func(b *testing.B) {
				runTicks(b, protocol, load.actionCount, &delayedShards{roundMilliseconds: float64(load.roundMilliseconds)})
			})
		}
	}
}

func runTicks(b *testing.B, protocol client.Protocol, actionCount int, shards *delayedShards) {
	cluster, node := startCluster(b, gateway.Options{Cluster: shards})
	var clients [benchmarkInstanceCount]*client.Client
	var actionLatencies, readLatencies [benchmarkInstanceCount][]time.Duration
	for index := range clients {
		clients[index] = cluster.Dial(client.Options{Protocol: protocol, ManualFlush: true})
	}
	action, read := gatewaytest.NewMint(7, 1), newWalletRead(0)
	response := mustSucceed((&meridianv1.Response{Timestamp: 1 << 60, Action: &meridianv1.ActionResult{CreatedItemIds: make([]uint64, 64)}}).MarshalVT())
	var startMemory, endMemory runtime.MemStats
	runtime.ReadMemStats(&startMemory)
	startCPUTime, nextTime := getProcessCPUTime(), time.Now()
	for b.Loop() {
		for phase := range tickMilliseconds {
			nextTime = nextTime.Add(time.Millisecond)
			time.Sleep(time.Until(nextTime))
			shards.advanceMillisecond(response)
			for index := phase; index < len(clients); index += tickMilliseconds {
				handlers := &[...]tickHandler{{time.Now(), &actionLatencies[index]}, {time.Now(), &readLatencies[index]}}
				for range actionCount {
					action.GetAction().RequestId = action.GetAction().RequestId[:0]
					if clients[index].Submit(action, &handlers[0]) != nil || clients[index].Submit(read, &handlers[1]) != nil {
						b.Fatal("Submit failed")
					}
				}
				clients[index].Flush()
			}
		}
	}
	tickCount := float64(b.N * len(clients))
	b.ReportMetric(float64((getProcessCPUTime()-startCPUTime).Microseconds())/tickCount, "cpu-µs/tick")
	b.ReportMetric(float64(node.Gateway.Stats().ResponseBatchCount)/tickCount, "writes/tick")
	runtime.ReadMemStats(&endMemory)
	b.ReportMetric(float64(endMemory.Mallocs-startMemory.Mallocs)/tickCount, "allocs/tick")
	for _, ledger := range clients {
		ledger.Close()
	}
	for name, latencies := range map[string][]time.Duration{"action": slices.Concat(actionLatencies[:]...), "read": slices.Concat(readLatencies[:]...)} {
		slices.Sort(latencies)
		for _, percentile := range []int{50, 99} {
			b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
		}
	}
}

// BenchmarkLoneCall measures the round trip of one caller through an otherwise idle gateway.
func BenchmarkLoneCall(b *testing.B) {
	cluster, _ := startCluster(b, gateway.Options{Cluster: echoingShards{}})
	ledger, read := cluster.Dial(client.Options{}), newWalletRead(0)
	for b.Loop() {
		mustSucceed(ledger.Call(b.Context(), read))
	}
}
