package runner

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const (
	// detectionTime is how long an instance has been frozen when the game decides to replace it.
	detectionTime          = 500 * time.Millisecond
	maxConcurrentReadCount = 1024
)

// playerDirectory stands in for the game's directory of online players. It follows the samples of processes.
type playerDirectory struct {
	processes []*botProcess
	// offsets is parallel to processes.
	offsets   []int64
	locations map[uint64]int
}

func (d *playerDirectory) update() (err error) {
	for index, process := range d.processes {
		if d.offsets[index], err = process.readSamples(d.offsets[index], d.addSample); err != nil {
			return err
		}
	}
	return nil
}

func (d *playerDirectory) addSample(sample *bot.Sample) {
	if sample.Outcome != bot.Succeeded || !workload.IsPlayer(sample.Actor) {
		return
	}
	switch sample.Kind {
	case workload.SetupCheckout, workload.Login, workload.Jump:
		d.locations[sample.Actor] = sample.Location
	case workload.Logout:
		delete(d.locations, sample.Actor)
	}
}

// injectInstanceFault runs one fault of bot processes from its beginning to its end.
func (r *run) injectInstanceFault(ctx context.Context, fault *injectedFault) error {
	directory := &playerDirectory{processes: fault.victims, offsets: make([]int64, len(fault.victims)), locations: map[uint64]int{}}
	victim, instanceCount := fault.victims[0], 0
	err := errors.Join(r.sleepUntil(ctx, fault.At-preparationTime), directory.update(), r.sleepUntil(ctx, fault.At))
	if err != nil {
		return err
	}
	fault.beginTime = time.Now()
	switch fault.Type {
	case workload.KillInstances:
		var kills sync.WaitGroup
		for _, killed := range fault.victims {
			instanceCount += len(killed.locations)
			kills.Go(killed.kill)
		}
		kills.Wait()
	case workload.FreezeInstance:
		victim.fencedTime.Store(fault.beginTime.UnixNano())
		err = victim.handle.Signal(syscall.SIGSTOP)
	default:
		victim.fencedTime.Store(fault.beginTime.UnixNano())
	}
	if err = errors.Join(err, directory.update()); err != nil {
		return err
	}
	fault.injectedTime, fault.players = time.Now(), slices.Sorted(maps.Keys(directory.locations))
	switch fault.Type {
	case workload.KillInstances:
		r.logf("Killed (SIGKILL) %d instances with %d players, and restarted them", instanceCount, len(fault.players))
		return r.reconnectPlayers(fault, directory, fault.ElsewhereFraction)
	case workload.FreezeInstance:
		err = r.replaceFrozenInstance(ctx, fault, directory)
	default:
		r.logf("Other instances take over the %d players of one that keeps playing under its old leases", len(fault.players))
		err = r.reconnectPlayers(fault, directory, 1)
	}
	if err != nil {
		return err
	}
	return r.logFirstStaleAction(ctx, victim)
}

// logFirstStaleAction waits, until the end of the run, for the ledger to fence an action of victim.
func (r *run) logFirstStaleAction(ctx context.Context, victim *botProcess) error {
	var refusal *meridianv1.Error
	for refusal == nil && victim.recordPath != "" && time.Since(r.startTime) < r.Workload.Duration-detectionTime {
		err := errors.Join(sleep(ctx, detectionTime), readEvents(victim.recordPath, func(event *meridianv1.ClientEvent) {
			if failure := event.GetResponse().GetError(); refusal == nil && failure.GetCode() == meridianv1.Code_CODE_STALE_LEASE {
				refusal = failure
			}
		}))
		if err != nil {
			return err
		}
	}
	if refusal != nil {
		r.logf("The ledger refuses the old instance's actions: %v: %s", refusal.Code, refusal.Message)
	}
	return nil
}

func (r *run) replaceFrozenInstance(ctx context.Context, fault *injectedFault, directory *playerDirectory) error {
	if err := sleep(ctx, detectionTime); err != nil {
		return err
	}
	var err error
	if fault.heldItemCount, err = r.countItems(ctx, fault.players); err != nil {
		return err
	}
	r.logf("Froze (SIGSTOP) an instance with %d players and %d items, and started its replacement", len(fault.players), fault.heldItemCount)
	if err := r.reconnectPlayers(fault, directory, 0); err != nil {
		return err
	}
	if err := errors.Join(waitForEvent(ctx, fault.replacements[0].online), r.sleepUntil(ctx, fault.At+fault.Duration)); err != nil {
		return err
	}
	r.logf("Resumed the frozen instance")
	return fault.victims[0].handle.Signal(syscall.SIGCONT)
}

// countItems reads accounts concurrently, because the replacement of their instance waits for it.
func (r *run) countItems(ctx context.Context, accounts []uint64) (int64, error) {
	var itemCount atomic.Int64
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReadCount)
	for _, account := range accounts {
		reads.Go(func() error {
			view, err := r.ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: account, ItemLimit: 1})
			itemCount.Add(int64(view.GetItemCount()))
			return err
		})
	}
	err := reads.Wait()
	return itemCount.Load(), err
}

// reconnectPlayers sends elsewhereFraction of the victims' players to other processes. Unless the
// victims keep their sessions, it starts replacements for the rest.
func (r *run) reconnectPlayers(fault *injectedFault, directory *playerDirectory, elsewhereFraction float64) error {
	survivors := slices.DeleteFunc(slices.Clone(r.listBots()), func(process *botProcess) bool {
		return process.faultIndex >= 0 || len(process.locations) == 0
	})
	if len(survivors) == 0 {
		return errors.New("no bot process of this worker has an instance that survives the fault")
	}
	players := map[int][]uint64{}
	instructions := make([]bot.Instruction, len(survivors))
	random := rand.New(rand.NewPCG(r.Seed, uint64(fault.At)))
	for _, account := range fault.players {
		if location := directory.locations[account]; random.Float64() >= elsewhereFraction {
			players[location] = append(players[location], account)
		} else {
			instruction := &instructions[random.IntN(len(instructions))]
			instruction.Reclaim = append(instruction.Reclaim, account)
		}
	}
	fault.restartTime = time.Now()
	if fault.Type != workload.TakeOverPlayers {
		if err := r.startReplacements(fault, players); err != nil {
			return err
		}
	}
	for index, survivor := range survivors {
		if err := survivor.send(instructions[index]); err != nil {
			return err
		}
	}
	return nil
}

// startReplacements restarts the instances of each victim. players is keyed by location index.
func (r *run) startReplacements(fault *injectedFault, players map[int][]uint64) error {
	for _, victim := range fault.victims {
		replacement := &bot.Replacement{StartTime: r.startTime, Players: map[int][]uint64{}}
		for _, location := range victim.locations {
			replacement.Players[location] = players[location]
		}
		started, err := r.startBot(victim.assignment, replacement)
		if err != nil {
			return err
		}
		fault.replacements = append(fault.replacements, started)
	}
	return nil
}

// analyzeInstanceFault adds to report how the players came back, and what a fenced victim attempted.
func (r *run) analyzeInstanceFault(fault *injectedFault, report *FaultReport) error {
	report.PlayerCount, report.HeldItemCount = len(fault.players), fault.heldItemCount
	reclaimTimes := map[uint64]int64{}
	err := visitSamples(r.listBots(), func(sample *bot.Sample) {
		isReclaim := sample.Kind == workload.ReclaimCheckout || sample.Kind == workload.ReclaimInventory
		if !isReclaim || sample.Outcome != bot.Succeeded || sample.EndTime() < fault.restartTime.UnixNano() {
			return
		}
		if _, isAffected := slices.BinarySearch(fault.players, sample.Actor); !isAffected {
			return
		}
		if sample.Kind == workload.ReclaimCheckout {
			reclaimTimes[sample.Actor] = sample.EndTime()
		}
		report.ReclaimedItemCount += int64(sample.ItemCount)
		report.ReclaimSeconds = max(report.ReclaimSeconds, time.Unix(0, sample.EndTime()).Sub(fault.restartTime).Seconds())
	})
	if report.ReclaimedPlayerCount = len(reclaimTimes); err != nil {
		return err
	}
	// An action is stale if it was due after another instance had the actor's next lease.
	return visitSamples(fault.victims, func(sample *bot.Sample) {
		reclaimTime, isReclaimed := reclaimTimes[sample.Actor]
		switch {
		case !isReclaimed || !sample.Kind.IsAction() || sample.EndTime() < reclaimTime:
		case sample.Kind == workload.Login && sample.Outcome == bot.Succeeded:
			delete(reclaimTimes, sample.Actor) // The player left the other instance and came back.
		case sample.Kind != workload.Login && sample.IntendedTime >= reclaimTime:
			report.StaleAttemptCount++
			if sample.Outcome == bot.Succeeded {
				report.StaleCommitCount++
			}
		}
	})
}
