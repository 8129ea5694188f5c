// Package bot generates a workload's load. One process hosts many game instances and service clients,
// each with its own connection, and uses only the public SDK.
package bot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const (
	// maxPendingCount bounds a host's calls in flight. Further calls count as refused.
	maxPendingCount = 1 << 17
	wheelResolution = time.Millisecond
	// minSleepTime makes a wheel that is behind let the scheduler poll the sockets, which Gosched does not.
	minSleepTime = 50 * time.Microsecond
	pollInterval = 20 * time.Millisecond
)

// process is the state of one bot process.
//
// One goroutine turns a timer wheel and runs each host's tick, and the SDK's goroutines deliver
// results. One mutex guards the models of all hosts, which lets a player jump between two of them.
// The load scales over cores by processes, not by threads, so that mutex is not contended.
type process struct {
	spec            Spec
	world           *workload.World
	allStreams      []*stream
	isPoisson       bool
	record, samples *MappedFile
	recorder        *client.Recorder
	// eventLoop is nil on a system without one.
	eventLoop *client.EventLoop
	fail      context.CancelCauseFunc
	// clockOrigin makes readClock monotonic.
	clockOrigin time.Time

	hosts []*host
	// instances holds the hosts that have players, and instanceSampler draws one by its activity.
	instances       []*host
	instanceSampler *workload.WeightedSampler

	// rivals holds the other hosts that have submitted a call in the present tick. It belongs to the wheel.
	rivals []*host

	mutex          sync.Mutex
	random         *rand.Rand
	builder        *requestBuilder
	actionResponse *meridianv1.Response
	// startTime is 0 until it is known. tickTime is that of the latest tick.
	startTime, tickTime int64
	onlineAccounts      map[uint64]struct{}
	activeArrivalCount  int
	lastMovedItemID     uint64
	dueTradeReadCount   int
	restackCount        int
	// killItemCount is the size of the next kill, for which killDrawCount victims were too small.
	killItemCount, killDrawCount int
	freeCalls                    []*call
	sampleBuffer                 [SampleBytes]byte
	traceEvents                  []byte
	status                       Status
	errorCounts                  map[errorKey]int64
}

// Run runs one bot process. It reads a Spec and then Instructions from input, and writes two Status
// values to output. It calls reserveMemory once its players are online, before the run.
func Run(ctx context.Context, input io.Reader, output io.Writer, reserveMemory func()) (err error) {
	decoder := json.NewDecoder(input)
	var spec Spec
	if err := decoder.Decode(&spec); err != nil {
		return fmt.Errorf("read the bot's specification from standard input: %w", err)
	}
	if spec.Workload == nil {
		return errors.New("the bot's specification has no workload")
	}
	if err := spec.Workload.Prepare(); err != nil {
		return err
	}
	p := newProcess(spec)
	if spec.RecordPath != "" {
		if p.record, err = CreateMappedFile(spec.RecordPath); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.record.Close()) }()
		p.recorder = client.NewRecorder(p.record)
	}
	if p.samples, err = CreateMappedFile(spec.SamplePath); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.samples.Close()) }()
	if p.eventLoop, err = client.NewEventLoop(); err == nil {
		defer p.eventLoop.Close()
	} else if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	ctx, p.fail = context.WithCancelCause(ctx)
	defer p.fail(nil)
	defer p.closeClients()
	go p.readInstructions(decoder)
	return p.run(ctx, json.NewEncoder(output), reserveMemory)
}

func (p *process) run(ctx context.Context, output *json.Encoder, reserveMemory func()) error {
	if err := p.forEachHost(ctx, (*host).connect); err != nil {
		return err
	}
	go p.turnWheel(ctx)
	isOnline := func() bool { return !slices.ContainsFunc(p.hosts, func(h *host) bool { return h.startupCount > 0 }) }
	if err := p.waitUntil(ctx, isOnline); err != nil {
		return err
	}
	// A replacement has no time for this.
	if p.spec.Replacement == nil {
		reserveMemory()
		if err := p.reserveFiles(); err != nil {
			return err
		}
	}
	if err := output.Encode(Status{}); err != nil {
		return err
	}
	if err := p.waitUntil(ctx, func() bool { return p.startTime != 0 }); err != nil {
		return err
	}
	stopProfile, err := startProfile(p.spec.ProfilePath)
	if err != nil {
		return err
	}
	err = p.waitUntil(ctx, p.isFinished)
	if err = errors.Join(err, stopProfile(), p.writeTraceEvents()); err != nil {
		return err
	}
	status := p.getStatus()
	if err := p.forEachHost(ctx, (*host).closeSession); err != nil {
		return err
	}
	return output.Encode(status)
}

func (p *process) isFinished() bool {
	return p.tickTime >= p.startTime+int64(p.world.Duration) && p.activeArrivalCount == 0 &&
		!slices.ContainsFunc(p.hosts, func(h *host) bool { return h.pendingCount+len(h.deferred) > 0 })
}

func (p *process) getStatus() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.status
	status.ErrorCounts = map[string]int64{}
	for key, count := range p.errorCounts {
		status.ErrorCounts[fmt.Sprintf("%v %v", key.kind, key.code)] = count
	}
	return status
}

func startProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() error { pprof.StopCPUProfile(); return file.Close() }, pprof.StartCPUProfile(file)
}

// waitUntil polls condition, with the mutex held.
func (p *process) waitUntil(ctx context.Context, condition func() bool) error {
	for ctx.Err() == nil {
		p.mutex.Lock()
		isMet := condition()
		p.mutex.Unlock()
		if isMet {
			break
		}
		time.Sleep(pollInterval)
	}
	return context.Cause(ctx)
}

func (p *process) readInstructions(decoder *json.Decoder) {
	for {
		var instruction Instruction
		if err := decoder.Decode(&instruction); err != nil {
			p.fail(fmt.Errorf("read an instruction from standard input: %w", err))
			return
		}
		p.mutex.Lock()
		if !instruction.StartTime.IsZero() {
			p.startTime = instruction.StartTime.UnixNano()
		}
		for _, account := range instruction.Reclaim {
			h := p.drawInstance()
			h.waitingArrivals = append(h.waitingArrivals,
				&arrival{host: h, player: h.addPlayer(account), roster: &h.players, kind: workload.ReclaimCheckout})
		}
		p.mutex.Unlock()
	}
}

// turnWheel runs every tick at its time. A tick that is late still runs, with its original time as
// the intended send time of its calls.
func (p *process) turnWheel(ctx context.Context) {
	slotCount := 1
	for _, h := range p.hosts {
		slotCount = max(slotCount, int(h.interval/wheelResolution)+1)
	}
	slots := make([][]*host, slotCount)
	p.mutex.Lock()
	for _, h := range p.hosts {
		phase := p.random.IntN(int(h.interval / wheelResolution))
		slots[phase] = append(slots[phase], h)
	}
	p.mutex.Unlock()
	var wakeTime int64
	tickTime := p.readClock()
	if err := raiseTimerResolution(ctx, wheelResolution); err != nil {
		p.fail(err)
	}
	for index := 0; ctx.Err() == nil; index, tickTime = (index+1)%slotCount, tickTime+int64(wheelResolution) {
		if len(slots[index]) > 0 && tickTime > wakeTime {
			time.Sleep(max(minSleepTime, time.Duration(tickTime-p.readClock())))
			wakeTime = p.readClock()
		}
		for _, h := range slots[index] {
			cpucache.Prefetch(h)
		}
		for _, h := range slots[index] {
			p.mutex.Lock()
			p.tickTime = tickTime
			pendingCount := h.pendingCount
			h.runTick()
			hasSubmitted := h.pendingCount != pendingCount
			p.mutex.Unlock()
			if hasSubmitted {
				h.client.Flush()
			}
			for len(p.rivals) > 0 {
				removeAt(&p.rivals, 0).client.Flush()
			}
			next := (index + int(h.interval/wheelResolution)) % slotCount
			slots[next] = append(slots[next], h)
		}
		slots[index] = slots[index][:0]
	}
}

// readClock returns the time in Unix nanoseconds.
func (p *process) readClock() int64 {
	return p.clockOrigin.UnixNano() + int64(time.Since(p.clockOrigin))
}

func (p *process) drawInstance() *host { return p.instances[p.instanceSampler.Draw(p.random)] }

func (p *process) writeSample(sample *Sample) {
	sample.Encode(&p.sampleBuffer)
	if _, err := p.samples.Write(p.sampleBuffer[:]); err != nil {
		p.fail(err)
	}
}
