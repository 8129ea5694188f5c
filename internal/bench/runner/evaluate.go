package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/workload"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

const summarySuffix = ".summary"

// evaluate turns a finished run into its report, which worker 0 computes and all workers return.
func (r *run) evaluate(ctx context.Context) (*Report, error) {
	unknownCount, err := r.resolveUnknownActions(ctx)
	if err != nil {
		return nil, err
	}
	// Every worker uses the slot map of worker 0, since a shard may split at any time.
	status := &meridianv1.ClusterStatus{}
	if r.workers.index == 0 {
		if status, err = r.target.getStatus(ctx); err != nil {
			return nil, err
		}
	}
	shardLists, err := exchangeValues(ctx, r.workers, status.Shards)
	if err != nil {
		return nil, err
	}
	analysis := newAnalyzer(r.Workload, r.startTime, shardLists[0])
	faultReports, err := r.analyzeFaults(analysis)
	if err != nil {
		return nil, err
	}
	if err := r.mergeInstanceFaults(ctx, faultReports); err != nil {
		return nil, err
	}
	total, err := analysis.summarize(r.listBots())
	if err != nil {
		return nil, err
	}
	total.UnknownCount, total.BotCPUTime, total.RecordBytes = unknownCount, r.botUsage.cpuTime, measureDirectoryBytes(r.directories.records)
	// With several workers, collectResults deletes the bots' files.
	if err := r.stages.addBotEvents(r.listBots()); err != nil {
		return nil, err
	}
	if err := r.collectResults(ctx, total); err != nil {
		return nil, err
	}
	var report *Report
	if r.workers.index == 0 {
		report = r.buildReport(total, faultReports, status)
		if report.Stages = r.stages.buildReport(r.startTime); report.Stages == nil {
			report.StagesError = r.stages.explainMissingReport()
		} else {
			report.StagesError = r.stages.explainIncompleteReport()
		}
		if err := r.completeReport(ctx, report); err != nil {
			return nil, err
		}
	}
	reports, err := exchangeValues(ctx, r.workers, report)
	if err != nil {
		return nil, err
	}
	return reports[0], nil
}

// analyzeFaults reports each fault, and gives analysis the outages that node faults caused.
func (r *run) analyzeFaults(analysis *analyzer) ([]FaultReport, error) {
	reports := make([]FaultReport, len(r.faults))
	outages := map[*meridianv1.GroupStatus]*outage{}
	for _, fault := range r.faults {
		for _, shard := range fault.leaderlessShards {
			outages[shard] = analysis.addOutage(shard.FirstSlot, fault.beginTime, fault.injectedTime)
		}
	}
	if len(outages) > 0 {
		if err := visitSamples(r.listBots(), analysis.closeOutages); err != nil {
			return nil, err
		}
	}
	listOutageSeconds := func(shards []*meridianv1.GroupStatus) (seconds []float64) {
		for _, shard := range shards {
			endTime := min(outages[shard].endTime, time.Now().UnixNano())
			seconds = append(seconds, math.Round(float64(endTime-outages[shard].beginTime)/1e6)/1e3)
		}
		return seconds
	}
	for index, fault := range r.faults {
		reports[index] = FaultReport{
			Type: fault.Type, AtSeconds: fault.At.Seconds(), Nodes: fault.nodeNames,
			LeaderlessSeconds: listOutageSeconds(fault.leaderlessShards), NoQuorumSeconds: listOutageSeconds(fault.minorityShards),
		}
		if !fault.returnTime.IsZero() {
			meter := recoveryMeter{
				analysis: analysis, beginTime: fault.beginTime.UnixNano(), electedTime: fault.injectedTime.UnixNano(), returnTime: fault.returnTime.UnixNano(),
			}
			for _, shard := range fault.leaderlessShards {
				if !slices.Contains(fault.minorityShards, shard) {
					meter.electedTime = max(meter.electedTime, outages[shard].endTime)
				}
			}
			if err := visitSamples(r.listBots(), meter.addSample); err != nil {
				return nil, err
			}
			reports[index].RecoveryReport = meter.buildReport()
		}
		if fault.keepsNodes {
			meter := degradationMeter{beginTime: fault.beginTime.UnixNano(), returnTime: fault.returnTime.UnixNano()}
			if err := visitSamples(r.listBots(), meter.addSample); err != nil {
				return nil, err
			}
			reports[index].DegradationReport = meter.buildReport()
		}
		if len(fault.victims) > 0 {
			if err := r.analyzeInstanceFault(fault, &reports[index]); err != nil {
				return nil, err
			}
		}
	}
	return reports, nil
}

func listFiles(directory, suffix string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == suffix {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// collectResults moves every worker's summary and records to worker 0, which merges the summaries into own.
func (r *run) collectResults(ctx context.Context, own *summary) error {
	if r.workers.count == 1 {
		return nil
	}
	if err := r.uploadResults(ctx, own); err != nil {
		return fmt.Errorf("upload the results: %w", err)
	}
	if _, err := exchangeValues(ctx, r.workers, "uploaded"); err != nil || r.workers.index != 0 {
		return err
	}
	paths, err := listFiles(r.directories.collected, summarySuffix)
	if err != nil {
		return err
	}
	for _, path := range paths {
		var other summary
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(encoded, &other)
		}
		if err != nil {
			return err
		}
		own.merge(&other)
	}
	return nil
}

// uploadResults compresses the records in parallel, and then frees their memory for the checker.
func (r *run) uploadResults(ctx context.Context, own *summary) error {
	paths, err := listFiles(r.directories.records, recordSuffix)
	if err != nil {
		return err
	}
	r.logf("Sending %d records to worker 0", len(paths))
	group, ctx := errgroup.WithContext(ctx)
	for _, path := range paths {
		group.Go(func() error {
			return r.workers.uploadFile(ctx, filepath.Base(path), func(output io.Writer) error { return checker.CompressRecord(output, path) })
		})
	}
	if r.workers.index != 0 {
		group.Go(func() error {
			name := fmt.Sprintf("worker-%d%s", r.workers.index, summarySuffix)
			return r.workers.uploadFile(ctx, name, func(output io.Writer) error { return json.NewEncoder(output).Encode(own) })
		})
	}
	if err := group.Wait(); err != nil || r.Keep {
		return err
	}
	return os.RemoveAll(r.directories.records)
}

// completeReport adds the parts of the report that need the ledger.
func (r *run) completeReport(ctx context.Context, report *Report) error {
	if r.isSearchStep && !report.WithinLimits {
		return nil
	}
	if report.HotBookPerSecond != nil {
		if err := r.measureSettlement(ctx, report); err != nil {
			return err
		}
	}
	return r.verify(ctx, report)
}

func (r *run) measureSettlement(ctx context.Context, report *Report) error {
	if err := sleep(ctx, settlementGraceTime); err != nil {
		return err
	}
	var commodities []uint32
	var total histogram
	for _, name := range workload.SortKeys(r.Workload.HotKeys) {
		commodity := r.Workload.HotKeys[name].Commodity
		if commodity == 0 || slices.Contains(commodities, commodity) {
			continue
		}
		commodities = append(commodities, commodity)
		delays, err := measureSettlementDelays(ctx, r.ledger, commodity, r.startTime)
		if err != nil {
			return err
		}
		total.merge(delays)
	}
	report.SettlementP99Ms = new(total.findQuantile(0.99))
	return nil
}
