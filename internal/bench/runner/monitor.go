package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/bench/bot"
)

const (
	// remoteUsageInterval limits the status requests to a cluster that may have a thousand nodes.
	remoteUsageInterval = 5 * time.Second
	// reportDelay is how old the usage in a remote cluster's status can be.
	reportDelay    = 2 * time.Second
	maxProfileTime = 30 * time.Second
	// sampleDelay is the time that a bot may take to write the sample of a call that has ended.
	sampleDelay = 500 * time.Millisecond
)

// monitor meters the processes from the start of the load to its end, and logs each second's figures.
func (r *run) monitor(ctx context.Context) error {
	offsets := map[*botProcess]int64{}
	for elapsed := time.Duration(0); ; elapsed = min(elapsed+time.Second, r.Workload.Duration) {
		if err := r.sleepUntil(ctx, elapsed); err != nil {
			return err
		}
		isLast := elapsed == r.Workload.Duration
		r.meterBots()
		if r.target.local != nil || (r.workers.index == 0 && elapsed%remoteUsageInterval == 0) {
			r.ledgerUsage.add(r.target.readUsage(ctx))
		}
		r.rssBytes = append(r.rssBytes, r.ledgerUsage.rssBytes)
		if elapsed > 0 {
			if err := r.logProgress(elapsed, offsets); err != nil {
				return err
			}
		}
		if r.isSearchStep && r.target.local != nil {
			if err := r.checkEndedWindows(elapsed); err != nil {
				return err
			}
		}
		if isLast {
			break
		}
	}
	if r.target.local == nil && r.workers.index == 0 && sleep(ctx, reportDelay) == nil {
		r.ledgerUsage.add(r.target.readUsage(ctx))
	}
	return context.Cause(ctx)
}

// checkEndedWindows returns a *limitError if a window has missed the latency limit. It waits until the calls of the
// window that have no sample yet are late, so they can only raise its p99.
func (r *run) checkEndedWindows(elapsed time.Duration) error {
	endedCount := int(max(0, elapsed-r.Workload.LatencyLimit-sampleDelay) / r.Workload.Window)
	ended := summary{Windows: r.progress.Windows[:min(endedCount, len(r.progress.Windows))]}
	if worstMs := ended.findWorstWindowP99(); worstMs > 1000*r.Workload.LatencyLimit.Seconds() {
		return &limitError{worstMs}
	}
	return nil
}

func (r *run) meterBots() {
	var pids []int
	for _, process := range r.listBots() {
		pids = append(pids, process.handle.Pid)
	}
	r.botUsage.add(readUsageByPID(pids))
}

// logProgress logs the actions of this worker that ended since the previous call.
func (r *run) logProgress(elapsed time.Duration, offsets map[*botProcess]int64) (err error) {
	var actions tally
	for _, process := range r.listBots() {
		offsets[process], err = process.readSamples(offsets[process], func(sample *bot.Sample) {
			if !process.isLoad(sample) {
				return
			}
			if sample.Kind.IsAction() {
				actions.add(sample, true)
			}
			if intended := time.Duration(sample.IntendedTime - r.startTime.UnixNano()); r.isSearchStep && intended >= 0 {
				r.progress.findTally(int(intended/r.Workload.Window), sample.Kind).add(sample, true)
			}
		})
		if err != nil {
			return err
		}
	}
	r.logf("%4.0f s  %8d committed  %5d rejected  p50 %9s  p99 %9s", elapsed.Seconds(), actions.SucceededCount, actions.RejectedCount,
		formatMilliseconds(actions.Latency.findQuantile(0.5)), formatMilliseconds(actions.Latency.findQuantile(0.99)))
	return nil
}

// watchNodes ends the run if a local node exits by itself.
func (r *run) watchNodes(ctx context.Context) {
	for sleep(ctx, 200*time.Millisecond) == nil {
		if err := r.target.checkProcesses(); err != nil {
			r.fail(err)
		}
	}
}

// profileNode saves a CPU profile of the middle of the run, between two heap profiles. Each of those forces a collection, without which
// it would describe the import. A node that a fault interrupts has none, which is no reason to end the run.
func (r *run) profileNode(ctx context.Context, node *localcluster.Node) {
	length := max(time.Second, min(maxProfileTime, r.Workload.Duration*3/4)).Truncate(time.Second)
	if r.sleepUntil(ctx, (r.Workload.Duration-length)/2) != nil {
		return
	}
	url, path := "http://"+node.ProfileAddress+"/debug/pprof/", filepath.Join(r.ProfileDirectory, node.Name)
	err := errors.Join(
		downloadFile(ctx, url+"heap?gc=1", path+".base.pprof"),
		downloadFile(ctx, fmt.Sprintf("%sprofile?seconds=%.0f", url, length.Seconds()), path+".cpu.pprof"),
		downloadFile(ctx, url+"heap?gc=1", path+".heap.pprof"))
	if err != nil {
		r.logf("No profile of %s: %v", node.Name, err)
	}
}

func downloadFile(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	content, err := sendHTTPRequest(request)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// directClient ignores the proxy settings of the environment.
var directClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// sendHTTPRequest returns the body of a successful response.
func sendHTTPRequest(request *http.Request) ([]byte, error) {
	response, err := directClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", request.URL, response.Status, content)
	}
	return content, err
}
