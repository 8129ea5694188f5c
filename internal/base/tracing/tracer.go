package tracing

import (
	"math/bits"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// BucketCount is the length of Histogram.Counts.
	BucketCount      = 16
	firstBucketBound = 125 * time.Microsecond
	// recentActionCount exceeds the sampled actions that a node has in flight.
	recentActionCount = 4096
	// maxLogEventCount is the length of the event log. It lasts over 3 s on a node with 200,000 actions a second.
	maxLogEventCount = 1 << 17
)

// The HTTP interface of the event log.
const (
	// Path takes the query parameter `position`, which is the PositionHeader of the previous response.
	Path           = "/debug/stages"
	PositionHeader = "Meridian-Position"
	// TimeHeader is the time of the response, on the clock of the events.
	TimeHeader = "Meridian-Time"
)

// Histogram counts the durations of one stage. Counts[i] is for those below GetBucketBound(i), and the last also for all above.
type Histogram struct {
	Counts [BucketCount]uint64
	Sum    time.Duration
}

// GetBucketBound returns the upper bound of an element of Histogram.Counts.
func GetBucketBound(index int) time.Duration { return firstBucketBound << index }

// Tracer holds a node's events: a histogram of each local stage and, once it has been read, a log of the latest events.
// It is safe for concurrent use. A nil Tracer ignores Record.
type Tracer struct {
	getTime func() time.Duration
	// origin is the Unix time in nanoseconds at which getTime was 0.
	origin int64

	mutex sync.Mutex
	// recent has the last event of each action, at its key modulo the length.
	recent     [recentActionCount]Event
	histograms [StageCount]Histogram
	// log has event number i at i modulo its length, and eventCount is the next number.
	log        []Event
	eventCount uint64
}

// NewTracer returns a Tracer for readings of the monotonic clock getTime.
func NewTracer(getTime func() time.Duration) *Tracer {
	return &Tracer{getTime: getTime, origin: time.Now().UnixNano() - int64(getTime())}
}

// Record notes that consecutive stages of the action key, from first on, ended at endTimes. It ignores key 0.
func (t *Tracer) Record(key Key, first Stage, endTimes ...time.Duration) {
	if t == nil || key == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, endTime := range endTimes {
		t.addEvent(Event{key, t.origin + int64(endTime), first + Stage(index)})
	}
}

func (t *Tracer) addEvent(event Event) {
	previous := &t.recent[event.Key%recentActionCount]
	if previous.Key == event.Key && previous.Stage == event.Stage-1 && event.Stage.IsLocal() {
		duration, histogram := time.Duration(max(0, event.Time-previous.Time)), &t.histograms[event.Stage]
		histogram.Counts[min(bits.Len64(uint64(duration/firstBucketBound)), BucketCount-1)]++
		histogram.Sum += duration
	}
	if *previous = event; t.log != nil {
		t.log[t.eventCount%maxLogEventCount] = event
		t.eventCount++
	}
}

// GetHistograms returns the totals since the start. Only those of local stages have counts.
func (t *Tracer) GetHistograms() [StageCount]Histogram {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.histograms
}

// readEvents returns the encoded events from position on that the log still has, and the position after them. It holds the mutex
// for only a chunk at a time, because the commit path takes it too.
func (t *Tracer) readEvents(position uint64) (encoded []byte, nextPosition uint64) {
	const chunkEventCount = 512
	t.mutex.Lock()
	if t.log == nil {
		t.log = make([]Event, maxLogEventCount)
	}
	end := t.eventCount
	t.mutex.Unlock()
	if position > end {
		position = 0 // It is that of an earlier process.
	}
	encoded = make([]byte, 0, min(end-position, maxLogEventCount)*EventBytes)
	for position < end {
		t.mutex.Lock()
		position = max(position, t.eventCount-min(t.eventCount, maxLogEventCount))
		for chunkEnd := min(end, position+chunkEventCount); position < chunkEnd; position++ {
			encoded = t.log[position%maxLogEventCount].Append(encoded)
		}
		t.mutex.Unlock()
	}
	return encoded, position
}

// ServeHTTP serves Path. The first request starts the log.
func (t *Tracer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	position, err := strconv.ParseUint(request.URL.Query().Get("position"), 10, 64)
	if err != nil {
		http.Error(writer, "the parameter position must be 0 or the "+PositionHeader+" of an earlier response", http.StatusBadRequest)
		return
	}
	writer.Header().Set(TimeHeader, strconv.FormatInt(t.origin+int64(t.getTime()), 10))
	encoded, position := t.readEvents(position)
	writer.Header().Set(PositionHeader, strconv.FormatUint(position, 10))
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(encoded) // The reader asks again after a failure.
}
