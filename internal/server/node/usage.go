package node

import (
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// measureUsage leaves at 0 the figures that the operating system does not provide.
func (p *process) measureUsage(usage *meridianv1.NodeUsage) {
	usage.DuplicateProcesses, usage.WrongAddresses = p.lineages.ListDuplicates(), p.addressChecker.listWrongAddresses()
	stats := p.transport.Stats()
	usage.ConnectionCount, usage.FramesSentTotal, usage.BytesSentTotal = uint32(stats.ConnectionCount), stats.FramesSent, stats.BytesSent
	usage.OutdatedCredentials = p.verifier.ListOutdatedCredentials(maxListedCredentialCount)
	usage.ArchiveError = p.archiver.GetLastError()
	// The core polls only once it runs, but that may be before the gateway exists.
	if served := p.served.Load(); served != nil {
		for shardID, server := range served.core.Servers() {
			shardStats := server.Stats()
			usage.ActionsCommittedTotal += shardStats.LeaderCommittedCount
			usage.ReadsTotal += shardStats.ReadCount
			if err := server.FindMissingHistory(); err != nil && usage.ArchiveError == "" {
				usage.ArchiveError = err.Error()
			}
			if shardStats.IsSealed {
				usage.Sealed, usage.SealedShards = true, append(usage.SealedShards, uint32(shardID))
			}
		}
		for _, peer := range served.core.detours.ListDetours() {
			confirmed := &meridianv1.ConfirmedRelays{Peer: uint32(peer)}
			for _, relay := range served.core.detours.ListConfirmedRelays(peer) {
				confirmed.Relays = append(confirmed.Relays, uint32(relay))
			}
			usage.DetouredPeers, usage.ConfirmedRelays = append(usage.DetouredPeers, uint32(peer)), append(usage.ConfirmedRelays, confirmed)
		}
		clientStats := served.gateway.Stats()
		usage.PacketsTotal = stats.WriteCount + uint64(clientStats.RequestBatchCount+clientStats.ResponseBatchCount)
		for _, count := range clientStats.LatencyCounts {
			usage.LatencyCounts = append(usage.LatencyCounts, uint64(count))
		}
	}
	usage.CpuNsTotal = uint64(readCPUTime())
	if disk, err := vfs.Default.GetDiskUsage(p.config.DataDirectory); err == nil {
		usage.DiskAvailableBytes = disk.AvailBytes
		usage.HistoryDaysLeft = float32(p.archiver.EstimateDaysLeft(disk.AvailBytes))
	}
	if content, err := os.ReadFile("/proc/self/statm"); err == nil {
		var totalPageCount, residentPageCount uint64
		if _, err := fmt.Sscan(string(content), &totalPageCount, &residentPageCount); err == nil {
			usage.RssBytes = residentPageCount * uint64(os.Getpagesize())
		}
	}
}

// extendReport adds to every report. measureUsage adds only to those that are polled.
func (p *process) extendReport(report *meridianv1.NodeReport) {
	p.cpuMeter.measureLoad(report)
	report.Usage.AuthorityStep = p.authorityStore.storedStep.Load()
	// A status that lacked it would let the operator delete the backup.
	report.Usage.DeferredHistoryBytes = uint64(p.files.GetRemainingBytes())
}

// measureHistorySizes returns the size of each replica's history, by shard.
func (p *process) measureHistorySizes() map[uint32]uint64 {
	sizes := map[uint32]uint64{}
	if served := p.served.Load(); served != nil {
		for shardID, server := range served.core.Servers() {
			sizes[uint32(shardID)] = server.EstimateHistoryBytes()
		}
	}
	return sizes
}
