package runner

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// outage is the time for which a shard lacked a leader after a fault: until the acknowledgement of
// the first action that was due after the fault. Times are in Unix nanoseconds.
type outage struct{ beginTime, injectedTime, endTime int64 }

// analyzer turns samples into a summary. Unlike the bots, it knows the placement of slots.
type analyzer struct {
	workload  *workload.Workload
	startTime int64
	// shardIndexes maps a slot to the index of its shard.
	shardIndexes [command.SlotCount]uint16
	// outages is indexed by shard.
	outages        [][]*outage
	hotAccounts    []uint64
	hotCommodities []uint32
}

func newAnalyzer(w *workload.Workload, startTime time.Time, shards []*meridianv1.GroupStatus) *analyzer {
	a := &analyzer{workload: w, startTime: startTime.UnixNano(), outages: make([][]*outage, len(shards))}
	for index, shard := range shards {
		for slot := shard.FirstSlot; slot <= shard.LastSlot; slot++ {
			a.shardIndexes[slot] = uint16(index)
		}
	}
	for _, key := range w.HotKeys {
		if key.Commodity != 0 {
			a.hotCommodities = append(a.hotCommodities, key.Commodity)
		} else {
			a.hotAccounts = append(a.hotAccounts, workload.CorporationAccount(key.Corporation))
		}
	}
	return a
}

// findShards returns the shards of the two things that an action touches, or one shard twice.
func (a *analyzer) findShards(sample *bot.Sample) [2]uint16 {
	actorSlot := command.AccountSlot(sample.Actor)
	otherSlot := actorSlot
	if sample.OtherAccount != 0 {
		otherSlot = command.AccountSlot(sample.OtherAccount)
	} else if sample.Commodity != 0 {
		otherSlot = command.BookSlot(sample.Commodity)
	}
	return [2]uint16{a.shardIndexes[actorSlot], a.shardIndexes[otherSlot]}
}

// addOutage records that the shard with firstSlot lost its leader. closeOutages finds the end.
func (a *analyzer) addOutage(firstSlot uint32, beginTime, injectedTime time.Time) *outage {
	added, shard := &outage{beginTime.UnixNano(), injectedTime.UnixNano(), math.MaxInt64}, a.shardIndexes[firstSlot]
	a.outages[shard] = append(a.outages[shard], added)
	return added
}

func (a *analyzer) closeOutages(sample *bot.Sample) {
	if !sample.Kind.IsAction() || sample.Outcome != bot.Succeeded {
		return
	}
	for _, shard := range a.findShards(sample) {
		for _, open := range a.outages[shard] {
			if sample.IntendedTime > open.injectedTime {
				open.endTime = min(open.endTime, sample.EndTime())
			}
		}
	}
}

func (a *analyzer) isBackground(sample *bot.Sample, shards [2]uint16) bool {
	if slices.Contains(a.hotCommodities, sample.Commodity) ||
		slices.Contains(a.hotAccounts, sample.Actor) || slices.Contains(a.hotAccounts, sample.OtherAccount) {
		return false
	}
	for _, shard := range shards {
		for _, candidate := range a.outages[shard] {
			if sample.IntendedTime < candidate.endTime && sample.EndTime() >= candidate.beginTime {
				return false
			}
		}
	}
	return true
}

func (a *analyzer) addSample(s *summary, sample *bot.Sample) {
	intended := time.Duration(sample.IntendedTime - a.startTime)
	if intended < 0 || intended >= a.workload.Duration {
		return
	}
	if sample.Kind == workload.Notification || sample.Kind == workload.NotificationGap {
		s.findTally(int(intended/a.workload.Window), sample.Kind).add(sample, true)
	}
	if !sample.Kind.IsAction() && !sample.Kind.IsRead() {
		return
	}
	end := intended + sample.Latency
	isPunctual := end <= a.workload.Duration+a.workload.LatencyLimit
	s.findTally(int(intended/a.workload.Window), sample.Kind).add(sample, isPunctual)
	if sample.Kind.IsRead() {
		s.ReadSeconds = extend(s.ReadSeconds, int(intended/time.Second)+1)
		s.ReadSeconds[intended/time.Second].add(sample, isPunctual)
		return
	}
	s.Seconds = extend(s.Seconds, int(intended/time.Second)+1)
	s.Seconds[intended/time.Second].add(sample, isPunctual)
	shards := a.findShards(sample)
	if a.isBackground(sample, shards) {
		s.BackgroundSeconds = extend(s.BackgroundSeconds, len(s.Seconds))
		s.BackgroundSeconds[intended/time.Second].add(sample, isPunctual)
	}
	if sample.Outcome == bot.Refused {
		return
	}
	endMillisecond := int(end / time.Millisecond)
	for _, shard := range shards {
		s.Shards[shard].Waiting.setRange(int(intended/time.Millisecond), endMillisecond)
		if sample.Outcome == bot.Succeeded {
			s.Shards[shard].Committed.setRange(endMillisecond, endMillisecond)
		}
	}
	if sample.Outcome == bot.Succeeded {
		s.CommitCounts = extend(s.CommitCounts, int(end/time.Second)+1)
		s.CommitCounts[end/time.Second]++
		if shards[0] != shards[1] {
			s.CrossShardCount++
		}
	}
}

// summarize reads the samples of all processes in parallel.
func (a *analyzer) summarize(processes []*botProcess) (*summary, error) {
	summaries := make([]summary, len(processes))
	var group errgroup.Group
	for index, process := range processes {
		s := &summaries[index]
		s.Shards = make([]shardActivity, len(a.outages))
		if process.fencedTime.Load() == 0 {
			s.Status = process.status
		}
		group.Go(func() error {
			_, err := process.readSamples(0, func(sample *bot.Sample) {
				if process.isLoad(sample) {
					a.addSample(s, sample)
				}
			})
			return err
		})
	}
	err := group.Wait()
	total := &summary{}
	for index := range summaries {
		total.merge(&summaries[index])
	}
	return total, err
}

// visitSamples calls visit for every sample of processes, on the calling goroutine.
func visitSamples(processes []*botProcess, visit func(*bot.Sample)) error {
	for _, process := range processes {
		if _, err := process.readSamples(0, visit); err != nil {
			return err
		}
	}
	return nil
}
