//go:build s3

package pathcost

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/bench/runner"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

var (
	agedSteps        = flag.String("aged-steps", "5,25,100,200", "the millions of actions at each measurement; the last default has a year's segments of a shard at 5,000 actions/s")
	agedSegmentSize  = flag.String("aged-segment-size", "34KiB", "the nodes' --history-segment-size")
	agedLocalSize    = flag.String("aged-local-size", "16MiB", "the nodes' --archive-local-size")
	agedRate         = flag.Float64("aged-rate", 5_000, "actions per second of the workload; the default is the share of one of 12 shards")
	agedStepDuration = flag.Duration("aged-duration", 20*time.Second, "the duration of the workload at each step")
)

const (
	agedScale        = 0.02
	storeReadLatency = 20 * time.Millisecond
	oldPageCount     = 30
	startSampleCount = 5
	// filesSettleTime exceeds the interval between two checkpoints, each of which allows deletions.
	filesSettleTime = 50 * time.Second
)

// agedFixture is a fixture of one shard, with a redundant archive behind a proxy.
type agedFixture struct {
	*fixture
	storeLatency atomic.Int64
	actionCount  float64
}

// BenchmarkAged grows the history of one shard in steps. After each it runs the workload aged, and prints what must not grow.
func BenchmarkAged(b *testing.B) {
	f := &agedFixture{}
	location, err := url.Parse(clustertest.StartBucket(b))
	requireNoError(b, err)
	location.Host = f.startDelayingProxy(b, location.Host)
	f.fixture = startFixtureWithOptions(b, localcluster.Options{ShardCount: 1, NodeArguments: []string{
		"--archive=" + location.String(), "--archive-redundant", "--memory-limit=1GiB",
		"--history-segment-size=" + *agedSegmentSize, "--archive-local-size=" + *agedLocalSize,
	}})
	requireNoError(b, f.cluster.RunCommand(b.Context(), "placement", "pause", "--splits-only"))
	var oldTime time.Time
	for step := range strings.SplitSeq(*agedSteps, ",") {
		millions, err := strconv.ParseFloat(step, 64)
		requireNoError(b, err)
		addedCount := millions*1e6 - f.actionCount
		agingTime := timeCall(func() { f.ageHistory(b, int(addedCount)) })
		fmt.Printf("aged at %.0f actions/s\n", addedCount/agingTime.Seconds())
		isFirst := oldTime.IsZero()
		if isFirst {
			oldTime = time.Now().Add(-agingTime / 3)
		}
		report := f.applyLoad(b, isFirst)
		rssBytes := f.findMaxRSS(b)
		usage := f.waitUntilFilesSettle(b)
		pageTimes := f.timeOldPages(b, oldTime)
		fmt.Printf("%.1f million actions, %d segments: %d files, %.1f MiB of history, %.1f MiB of filters, %.1f MiB of rows, RSS %d MiB; "+
			"old page: first %v, median %v, slowest %v; load: %.0f/s, p50 %.1f ms, p99 %.1f ms, worst window %.1f ms\n",
			f.actionCount/1e6, usage.segmentCount, usage.fileCount, float64(usage.sizeBytes)/(1<<20), float64(usage.filterBytes)/(1<<20), float64(usage.rowBytes)/(1<<20), rssBytes>>20,
			pageTimes[0], getMedian(pageTimes), slices.Max(pageTimes), report.CommittedPerSecond, report.P50Ms, report.P99Ms, report.WorstWindowP99Ms)
		fmt.Printf("  restart: %s\n", f.measureStarts(b, f.prepareReadyRestart))
		fmt.Printf("  rebuild: %s\n", f.measureStarts(b, f.prepareRebuild))
	}
}

// measureStarts describes the medians of startSampleCount starts of the last node. Unlike their time, the processor time and
// the bytes hardly depend on the machine's other load.
func (f *agedFixture) measureStarts(b *testing.B, prepare func(*testing.B) sample) string {
	var times, processorTimes []time.Duration
	var readSizes []int64
	for range startSampleCount {
		times = append(times, timeCall(prepare(b).run))
		node := f.cluster.Nodes()[2]
		processorTime, err := node.GetCPUTime()
		requireNoError(b, err)
		counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID()))
		requireNoError(b, err)
		var readBytes int64
		_, err = fmt.Sscanf(string(counters), "rchar: %d", &readBytes)
		requireNoError(b, err)
		processorTimes, readSizes = append(processorTimes, processorTime.Round(time.Millisecond)), append(readSizes, readBytes)
	}
	return fmt.Sprintf("%v of %v, %v of processor time, %.1f MiB read", getMedian(times), times, getMedian(processorTimes), float64(getMedian(readSizes))/(1<<20))
}

func getMedian[Value cmp.Ordered](values []Value) Value {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func timeCall(call func()) time.Duration {
	startTime := time.Now()
	call()
	return time.Since(startTime).Round(time.Millisecond)
}

// startDelayingProxy returns the address of a TCP proxy that delays what it sends to target by f.storeLatency.
func (f *agedFixture) startDelayingProxy(b *testing.B, target string) string {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	requireNoError(b, err)
	b.Cleanup(func() { listener.Close() })
	forwardBytes := func(output io.Writer, input net.Conn, other net.Conn) {
		_, _ = io.Copy(output, input) // Either error ends the connection.
		input.Close()
		other.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			outbound, err := new(net.Dialer).DialContext(b.Context(), "tcp", target)
			if err != nil {
				inbound.Close()
				continue
			}
			go forwardBytes(delayingWriter{outbound, &f.storeLatency}, inbound, outbound)
			go forwardBytes(inbound, outbound, inbound)
		}
	}()
	return listener.Addr().String()
}

type delayingWriter struct {
	output io.Writer
	delay  *atomic.Int64
}

func (w delayingWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(w.delay.Load()))
	return w.output.Write(data)
}

// applyLoad runs the workload, which ends with an audit.
func (f *agedFixture) applyLoad(b *testing.B, needsImport bool) *runner.Report {
	aged, err := workload.Load("aged")
	requireNoError(b, err)
	aged.Scale(agedScale)
	aged.ScaleStoredAccounts(0)
	aged.SetDuration(*agedStepDuration)
	aged.Rate = *agedRate
	report, err := runner.Run(b.Context(), runner.Options{
		Workload: aged, Seed: uint64(time.Now().UnixNano()), Log: io.Discard, Binary: clustertest.GetBinary(b), SkipVerification: true, BotProcessCount: 2,
		Remote: &runner.Remote{ClusterDirectory: f.cluster.Directory(), Addresses: f.cluster.Addresses(), SkipImport: !needsImport, WorkerCount: 1},
	})
	requireNoError(b, err)
	requireNoError(b, report.Err())
	f.actionCount += report.CommittedPerSecond * agedStepDuration.Seconds()
	return report
}

func (f *agedFixture) findMaxRSS(b *testing.B) (rssBytes uint64) {
	status, err := f.cluster.GetStatus(b.Context())
	requireNoError(b, err)
	for _, node := range status.Nodes {
		rssBytes = max(rssBytes, node.Usage.GetRssBytes())
	}
	return rssBytes
}

// historyUsage describes the history files of a node. segmentCount includes the archived segments, and sizeBytes omits the
// copies of filters.
type historyUsage struct {
	fileCount, segmentCount          int
	sizeBytes, filterBytes, rowBytes int64
}

func (f *agedFixture) measureHistoryFiles() (usage historyUsage) {
	// A file may be deleted meanwhile.
	_ = filepath.WalkDir(f.cluster.Nodes()[0].DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch parent := filepath.Base(filepath.Dir(path)); {
		case err != nil || parent != "history" && parent != "rows":
			return nil //nolint:nilerr // See above.
		case parent == "rows":
			usage.rowBytes += info.Size()
		case filepath.Ext(path) == ".filter":
			usage.filterBytes += info.Size()
		default:
			usage.fileCount, usage.sizeBytes = usage.fileCount+1, usage.sizeBytes+info.Size()
		}
		if number, isSegment := strings.CutSuffix(entry.Name(), ".segment"); isSegment {
			_, _ = fmt.Sscanf(number, "%d", &usage.segmentCount)
		}
		return nil
	})
	return usage
}

// waitUntilFilesSettle returns once the first node has deleted no file for filesSettleTime.
func (f *agedFixture) waitUntilFilesSettle(b *testing.B) historyUsage {
	settled, changeTime := f.measureHistoryFiles(), time.Now()
	for time.Since(changeTime) < filesSettleTime && b.Context().Err() == nil {
		time.Sleep(time.Second)
		if usage := f.measureHistoryFiles(); usage.fileCount != settled.fileCount {
			settled, changeTime = usage, time.Now()
		}
	}
	return settled
}

// prepareReadyRestart times a node from its start, after a kill, until its replica votes and has caught up.
func (f *agedFixture) prepareReadyRestart(b *testing.B) sample {
	node, _ := f.killLastNode(b)
	return sample{run: func() {
		requireNoError(b, node.Restart())
		requireNoError(b, node.WaitUntilReady(b.Context()))
	}}
}

// timeOldPages restarts the nodes, which empties their caches, and times a page before oldTime of several accounts.
func (f *agedFixture) timeOldPages(b *testing.B, oldTime time.Time) (times []time.Duration) {
	accounts, before := f.listActors(b, oldTime), &meridianv1.Position{Timestamp: oldTime.UnixNano()}
	for _, node := range f.cluster.Nodes() {
		requireNoError(b, node.Stop())
		requireNoError(b, node.Restart())
		requireNoError(b, node.WaitUntilReady(b.Context()))
	}
	f.waitUntilSettled(b)
	f.storeLatency.Store(int64(storeReadLatency))
	defer f.storeLatency.Store(0)
	call := f.newCallFunc(b, "sdk")
	call(client.NewTransaction(client.Party{Account: accounts[0]}, "connect").MintMoney(accounts[0], currency, 1).Request())
	for _, account := range accounts {
		request := &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: account, Before: before}}}
		times = append(times, timeCall(func() {
			if page := call(request).History; len(page.Records) == 0 || page.Next != nil && len(page.Records) < 50 {
				b.Fatalf("account %d has a page of %d records with next %v, expected a full or a last one", account, len(page.Records), page.Next)
			}
		}))
	}
	return times
}

// listActors returns oldPageCount accounts that acted a second before oldTime, from the feed.
func (f *agedFixture) listActors(b *testing.B, oldTime time.Time) (accounts []uint64) {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	err := f.operator.Feed(ctx, &meridianv1.FeedRequest{StartTimestamp: oldTime.Add(-time.Second).UnixNano()}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			if record.Kind == agingKind && len(accounts) < oldPageCount && !slices.Contains(accounts, record.Actor) {
				accounts = append(accounts, record.Actor)
			}
		}
		if len(accounts) == oldPageCount {
			cancel()
		}
		return nil
	})
	if len(accounts) < oldPageCount {
		b.Fatalf("the feed has %d actors with error %v, expected %d", len(accounts), err, oldPageCount)
	}
	return accounts
}
