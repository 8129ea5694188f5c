package runner

import (
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func loadWorkload(t *testing.T, name string) *workload.Workload {
	t.Helper()
	loaded, err := workload.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestHistogramQuantileIsAnUpperBoundWithinOnePercent(t *testing.T) {
	for microseconds := int64(0); microseconds < 4e9; microseconds += 1 + microseconds/37 {
		var latencies histogram
		latencies.add(time.Duration(microseconds) * time.Microsecond)
		expected := float64(microseconds) / 1000
		if actual := latencies.findQuantile(0.99); actual < expected || actual > 1.01*expected {
			t.Fatalf("quantile %g ms, expected %g ms to 1%% more", actual, expected)
		}
	}
}

func TestUnansweredCallsHaveInfiniteLatency(t *testing.T) {
	var calls tally
	for range 99 {
		calls.add(&bot.Sample{Latency: 100 * time.Microsecond}, true)
	}
	calls.add(&bot.Sample{Outcome: bot.Refused}, true)
	if p99 := calls.Latency.findQuantile(0.99); p99 != 0.1 {
		t.Errorf("p99 with 1 of 100 refused is %g, expected 0.1", p99)
	}
	calls.add(&bot.Sample{Outcome: bot.Unanswered}, true)
	if p99 := calls.Latency.findQuantile(0.99); p99 != InfiniteMilliseconds {
		t.Errorf("p99 with 2 of 101 failed is %g, expected infinity", p99)
	}
}

// The second of two shards commits nothing from 1 s to 1.7 s, while the first goes on.
func TestAnalysisAttributesAStallToItsShard(t *testing.T) {
	const healthyAccount, stalledAccount = 2, 1
	startTime := time.Unix(1000, 0)
	shards := []*meridianv1.GroupStatus{{LastSlot: command.SlotCount/2 - 1}, {FirstSlot: command.SlotCount / 2, LastSlot: command.SlotCount - 1}}
	analysis := newAnalyzer(loadWorkload(t, "peak"), startTime, shards)
	stall := analysis.addOutage(shards[1].FirstSlot, startTime.Add(time.Second), startTime.Add(time.Second))
	var samples []bot.Sample
	for elapsed := time.Duration(0); elapsed < 3*time.Second; elapsed += time.Millisecond {
		sample := bot.Sample{Kind: workload.Loot, Actor: healthyAccount, IntendedTime: startTime.Add(elapsed).UnixNano(), Latency: 100 * time.Microsecond}
		samples = append(samples, sample)
		if sample.Kind, sample.OtherAccount = workload.Transfer, stalledAccount; elapsed >= time.Second {
			sample.Latency = max(sample.Latency, 1700*time.Millisecond-elapsed)
		}
		samples = append(samples, sample)
	}
	for index := range samples {
		analysis.closeOutages(&samples[index])
	}
	total := &summary{}
	for half := range slices.Chunk(samples, len(samples)/2) {
		part := &summary{Shards: make([]shardActivity, len(shards))}
		for index := range half {
			analysis.addSample(part, &half[index])
		}
		total.merge(part)
	}
	if healthy, stalled := total.Shards[0].findLongestStall(), total.Shards[1].findLongestStall(); healthy != 0 || stalled != 700 {
		t.Errorf("stalls of %d and %d ms, expected 0 and 700", healthy, stalled)
	}
	if length := time.Duration(stall.endTime - stall.beginTime); length != 700*time.Millisecond {
		t.Errorf("outage of %v, expected 700ms", length)
	}
	var background histogram
	for index := range total.BackgroundSeconds {
		background.merge(&total.BackgroundSeconds[index].Latency)
	}
	if background.Count != 5300 || background.findQuantile(1) != 0.1 {
		t.Errorf("%d background actions of at most %g ms, expected 5300 and 0.1", background.Count, background.findQuantile(1))
	}
	if total.CrossShardCount != 3000 {
		t.Errorf("%d cross-shard actions, expected 3000", total.CrossShardCount)
	}
}

func TestSettlementIsMatchedToFillsByAmount(t *testing.T) {
	fill := &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED, Account: 1, Side: meridianv1.Side_SIDE_BUY, Quantity: 5}
	settlement := &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED, Account: 1, Quantity: 5}
	matcher := &settlementMatcher{deliveries: map[payableKey][]delivery{}}
	// The settlement at 30 was built before the fill at 20, which therefore waits until 100.
	for _, record := range []*meridianv1.TransactionRecord{
		{Timestamp: 100_000, Effects: []*meridianv1.Effect{settlement}}, {Timestamp: 30_000, Effects: []*meridianv1.Effect{settlement}},
		{Timestamp: 20_000, Effects: []*meridianv1.Effect{fill}}, {Timestamp: 10_000, Effects: []*meridianv1.Effect{fill}},
	} {
		matcher.addRecord(record)
	}
	if shortest, longest := matcher.delays.findQuantile(0.5), matcher.delays.findQuantile(1); shortest != 0.02 || longest != 0.08 {
		t.Errorf("delays of %g and %g ms, expected 0.02 and 0.08", shortest, longest)
	}
}

func TestUsageMeterCountsRestartedProcesses(t *testing.T) {
	var meter usageMeter
	meter.add(map[int]processUsage{1: {cpuTime: 100, rssBytes: 1}, 2: {cpuTime: 200, rssBytes: 1}})
	meter.add(map[int]processUsage{1: {cpuTime: 110, rssBytes: 9}})
	meter.add(map[int]processUsage{1: {cpuTime: 120, rssBytes: 2}, 2: {cpuTime: 3, rssBytes: 2}, 3: {cpuTime: 4, rssBytes: 2}})
	if meter.cpuTime != 27 || meter.maxRSSBytes != 9 {
		t.Errorf("CPU time %d and memory %d, expected 27 and 9", meter.cpuTime, meter.maxRSSBytes)
	}
}

func TestPlanHostsEachLocationOnceAndSizesTheVictims(t *testing.T) {
	const workerCount = 3
	w := loadWorkload(t, "rack-loss")
	w.Faults = append(w.Faults, loadWorkload(t, "frozen-instance").Faults...)
	world := workload.NewWorld(w)
	hostCounts, victimPlayerCounts := make([]int, len(world.Locations)), make([]int, len(w.Faults))
	for workerIndex := range workerCount {
		for _, process := range planProcesses(world, workerIndex, workerCount, 4) {
			for _, location := range process.locations {
				hostCounts[location]++
				if process.faultIndex >= 0 {
					victimPlayerCounts[process.faultIndex] += len(world.Locations[location].SeatWeights)
				}
			}
		}
	}
	if slices.Min(hostCounts) != 1 || slices.Max(hostCounts) != 1 {
		t.Errorf("locations have %d to %d hosts, expected 1", slices.Min(hostCounts), slices.Max(hostCounts))
	}
	if victimPlayerCounts[1] < 40_000 || math.Abs(float64(60*victimPlayerCounts[2])-9600) > 1000 {
		t.Errorf("victims have %v players, expected 40,000 or more in the rack and about 160 in the frozen instance", victimPlayerCounts)
	}
}

func TestPlanGivesWorkerZeroInstancesThatSurviveItsFaults(t *testing.T) {
	world := workload.NewWorld(loadWorkload(t, "rack-loss"))
	for _, workerCount := range []int{1, 16, 64} {
		survivorCount := 0
		for _, process := range planProcesses(world, 0, workerCount, 4) {
			if process.faultIndex < 0 {
				survivorCount += len(process.locations)
			}
		}
		if survivorCount == 0 {
			t.Errorf("worker 0 of %d has no instance outside the fault", workerCount)
		}
	}
}

func TestPlanDividesManyRestartingInstancesAmongProcesses(t *testing.T) {
	w := loadWorkload(t, "many-instances-restart")
	w.Scale(0.12)
	w.ScaleStoredAccounts(0)
	world := workload.NewWorld(w)
	var instanceCounts []int
	for _, process := range planProcesses(world, 0, 1, 4) {
		for index, location := range workload.NewPartialWorld(w, world.ExtractLayout(process.locations)).Locations {
			if expected := slices.Contains(process.locations, index); (len(location.SeatWeights) == 40) != expected {
				t.Fatalf("location %d has %d players in a process, expected 40: %v", index, len(location.SeatWeights), expected)
			}
		}
		if process.faultIndex == 0 {
			instanceCounts = append(instanceCounts, len(process.locations))
		}
	}
	if len(instanceCounts) != 3 || slices.Max(instanceCounts) > maxInstancesPerVictim || instanceCounts[0]+instanceCounts[1]+instanceCounts[2] != 1200 {
		t.Errorf("the victims have %v instances, expected 1,200 in three processes", instanceCounts)
	}
}

func TestParseCPUList(t *testing.T) {
	if cpus, err := ParseCPUList("0-2,7"); err != nil || !slices.Equal(cpus, []int{0, 1, 2, 7}) {
		t.Errorf("CPUs %v and error %v, expected [0 1 2 7]", cpus, err)
	}
	for _, list := range []string{"a", "3-1", "1,", "-1", "0-99999"} {
		if _, err := ParseCPUList(list); err == nil {
			t.Errorf("list %q has no error", list)
		}
	}
}
