package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/tracing"
)

// stageReadInterval is well below the time after which a node overwrites its events.
const stageReadInterval = time.Second

// stageMeter joins the tracing events of the nodes and of this worker's bots.
type stageMeter struct {
	divisor tracing.Key
	mutex   sync.Mutex
	traces  map[tracing.Key]*locatedTrace
	// addresses has the nodes in the order of their sources, from firstNodeSource.
	addresses []string
	// readError is that of the last failed request to a node.
	readError error
}

func (m *stageMeter) setReadError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readError = err
}

// explainIncompleteReport returns "" if every read of a node's events has succeeded.
func (m *stageMeter) explainIncompleteReport() string {
	if m.readError == nil {
		return ""
	}
	return "the stages of a node that was not read count toward later ones: " + m.readError.Error()
}

// explainMissingReport says why no trace is complete.
func (m *stageMeter) explainMissingReport() string {
	var botCount, gatewayCount int
	for _, trace := range m.traces {
		if trace.Trace[tracing.StageResponse] != 0 {
			botCount++
		}
		if trace.Trace[tracing.StageLinger] != 0 {
			gatewayCount++
		}
	}
	explanation := fmt.Sprintf("worker 0's bots timed %d actions and the gateways %d, but none of the run was timed by both", botCount, gatewayCount)
	if m.readError != nil {
		explanation += ": " + m.readError.Error()
	}
	return explanation
}

// addEvents adds the encoded events of source, whose clock is clockOffset ahead of this machine's.
func (m *stageMeter) addEvents(source eventSource, encoded []byte, clockOffset time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tracing.VisitEvents(encoded, func(event tracing.Event) {
		if event.Key%m.divisor != 0 {
			return
		}
		trace := m.traces[event.Key]
		if trace == nil {
			trace = &locatedTrace{}
			m.traces[event.Key] = trace
		}
		trace.addEvent(source, event.Stage, event.Time-int64(clockOffset))
	})
}

// addBotEvents adds the events of the processes that have ended normally.
func (m *stageMeter) addBotEvents(processes []*botProcess) error {
	for _, process := range processes {
		encoded, err := os.ReadFile(process.tracePath)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if process.fencedTime.Load() == 0 {
			m.addEvents(botSource, encoded, 0)
		}
	}
	return nil
}

// stageReader reads the event log of one node.
type stageReader struct {
	client     *http.Client
	url, token string
	position   string
	// clockOffset comes from the request with the shortest roundTrip. It is 0 unless it exceeds the error of that estimate.
	clockOffset, roundTrip time.Duration
}

func (s *stageReader) readEvents(ctx context.Context) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"?position="+s.position, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.token)
	startTime := time.Now()
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	roundTrip := time.Since(startTime)
	nodeTime, err := strconv.ParseInt(response.Header.Get(tracing.TimeHeader), 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", s.url, response.Status)
	}
	if roundTrip < s.roundTrip {
		if s.roundTrip, s.clockOffset = roundTrip, time.Duration(nodeTime-startTime.UnixNano())-roundTrip/2; s.clockOffset.Abs() <= roundTrip/2 {
			s.clockOffset = 0
		}
	}
	encoded, err := io.ReadAll(response.Body)
	if err == nil {
		s.position = response.Header.Get(tracing.PositionHeader)
	}
	return encoded, err
}

// startStageMeter reads each node's events until stop is called, and once more then. A node that does not answer has none.
func (r *run) startStageMeter(ctx context.Context) (stop func(), err error) {
	config, err := r.target.operator.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	addresses, err := r.target.listNodeAddresses(ctx)
	if err != nil {
		return nil, err
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config}, Timeout: statusTimeout}
	pollContext, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	r.stages.addresses = addresses
	for index, address := range r.stages.addresses {
		reader := &stageReader{client: httpClient, url: "https://" + address + tracing.Path, token: r.target.operator.Token, position: "0", roundTrip: math.MaxInt64}
		readers.Go(func() {
			const clockProbeCount = 8
			for readCount, isLast := 0, false; !isLast; readCount++ {
				isLast = readCount >= clockProbeCount && sleep(pollContext, stageReadInterval) != nil
				encoded, err := reader.readEvents(ctx)
				if err != nil {
					readCount = clockProbeCount
					r.stages.setReadError(err)
				}
				r.stages.addEvents(firstNodeSource+eventSource(index), encoded, reader.clockOffset)
			}
		})
	}
	return func() { cancel(); readers.Wait(); httpClient.CloseIdleConnections() }, nil
}
