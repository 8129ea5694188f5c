package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/bench/bot"
)

const recordSuffix = ".record"

// botProcess is one `meridian bot` child.
type botProcess struct {
	assignment
	recordPath, samplePath, tracePath string
	handle                            *os.Process

	inputMutex sync.Mutex
	input      *json.Encoder
	// online is closed when the process's players are online, and exited when it has ended.
	online, exited chan struct{}
	// status is valid once exited is closed, unless isKilled is set.
	status   bot.Status
	isKilled atomic.Bool
	// fencedTime, if not 0, is the Unix nanosecond at which a fault took the process's players away
	// while it kept running.
	fencedTime atomic.Int64
}

// startBot starts a process. If it fails at any time, the run ends with its error message.
func (r *run) startBot(load assignment, replacement *bot.Replacement) (*botProcess, error) {
	r.botMutex.Lock()
	defer r.botMutex.Unlock()
	name := fmt.Sprintf("bot-%d-%d", r.workers.index, len(r.bots))
	path := filepath.Join(r.directories.records, name)
	process := &botProcess{
		assignment: load, recordPath: path + recordSuffix, samplePath: path + ".samples", tracePath: path + ".stages",
		online: make(chan struct{}), exited: make(chan struct{}),
	}
	if r.SkipVerification {
		process.recordPath = ""
	}
	spec := bot.Spec{
		Workload: r.Workload, Seed: r.Seed ^ uint64(r.workers.index)<<48 ^ uint64(len(r.bots))<<32, Protocol: r.Protocol, Subscribes: r.WithNotifications,
		InstanceCredentials: r.target.instance, ServiceCredentials: r.target.service,
		Layout: r.world.ExtractLayout(load.locations), ServiceClients: load.serviceClients,
		RecordPath: process.recordPath, SamplePath: process.samplePath, Replacement: replacement,
		TracePath: process.tracePath, TraceDivisor: r.stages.divisor,
	}
	if r.ProfileDirectory != "" {
		spec.ProfilePath = filepath.Join(r.ProfileDirectory, name+".cpu.pprof")
	}
	command := exec.Command(r.Binary, "bot")
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, outputWriter := io.Pipe()
	var errorOutput strings.Builder
	command.Stdout, command.Stderr = outputWriter, &errorOutput
	err = localcluster.StartProcess(command, r.BotCPUs, func(exitError error) {
		if exitError != nil && !process.isKilled.Load() {
			r.fail(fmt.Errorf("%s: %w: %.4000s", name, exitError, errorOutput.String()))
		}
		outputWriter.Close()
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	process.handle, process.input = command.Process, json.NewEncoder(input)
	r.bots = append(r.bots, process)
	go process.readOutput(json.NewDecoder(output))
	return process, process.send(spec)
}

func (p *botProcess) readOutput(decoder *json.Decoder) {
	for statusCount := 1; decoder.Decode(&p.status) == nil; statusCount++ {
		if statusCount == 1 {
			close(p.online)
		}
	}
	close(p.exited)
}

func (p *botProcess) send(message any) error {
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	return p.input.Encode(message)
}

// kill sends SIGKILL, unless the process has ended, and waits for the exit.
func (p *botProcess) kill() {
	select {
	case <-p.exited:
	default:
		p.isKilled.Store(true)
		_ = p.handle.Kill() // Kill fails only if the process has just exited.
		<-p.exited
	}
}

// readSamples is bot.ReadSamples. A process that has not created its file yet has no samples.
func (p *botProcess) readSamples(offset int64, visit func(*bot.Sample)) (int64, error) {
	offset, err := bot.ReadSamples(p.samplePath, offset, visit)
	if errors.Is(err, os.ErrNotExist) {
		return offset, nil
	}
	return offset, err
}

// isLoad reports whether a sample counts as load. What a fenced process does counts as stale attempts.
func (p *botProcess) isLoad(sample *bot.Sample) bool {
	fencedTime := p.fencedTime.Load()
	return fencedTime == 0 || sample.EndTime() < fencedTime
}

// listBots returns every process that was started, running or not.
func (r *run) listBots() []*botProcess {
	r.botMutex.Lock()
	defer r.botMutex.Unlock()
	return r.bots[:len(r.bots):len(r.bots)]
}

// waitForEvent waits until event is closed or ctx ends.
func waitForEvent(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// sleep waits for delay or until ctx ends.
func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
