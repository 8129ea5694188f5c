package gateway

import (
	"context"
	"slices"
	"sync"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// maxPausedStreamCount bounds the gRPC streams that the node does not read until their callers do. gRPC buffers up to
// wire.WindowBytes of input for each, and does not tell how much.
const maxPausedStreamCount = 128

var errTooManyPausedStreams = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED,
	"more than %d gRPC streams wait for their callers to read, and the credential has the most", maxPausedStreamCount)}

type pausedStream struct {
	credentialID uint64
	cancel       context.CancelCauseFunc
}

// pausedStreamTable is safe for concurrent use.
type pausedStreamTable struct {
	mutex sync.Mutex
	// streams is in the order of their pauses.
	streams []*pausedStream
}

// pauseStream counts the stream of ctx until resume is called. Beyond the limit, it cancels the stream that has been paused
// longest, among those of the credential with the most.
func (g *Gateway) pauseStream(ctx context.Context, cancel context.CancelCauseFunc) (resume func()) {
	t, paused := &g.pausedStreams, &pausedStream{auth.GetCredential(ctx).GetId(), cancel}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.streams = append(t.streams, paused); len(t.streams) > maxPausedStreamCount {
		counts, maxCount := map[uint64]int{}, 0
		for _, stream := range t.streams {
			counts[stream.credentialID]++
			maxCount = max(maxCount, counts[stream.credentialID])
		}
		index := slices.IndexFunc(t.streams, func(stream *pausedStream) bool { return counts[stream.credentialID] == maxCount })
		t.streams[index].cancel(errTooManyPausedStreams)
		t.streams = slices.Delete(t.streams, index, index+1)
		g.counters.overloadedCount.Add(1)
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.streams = slices.DeleteFunc(t.streams, func(stream *pausedStream) bool { return stream == paused })
	}
}
