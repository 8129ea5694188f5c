package backup

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// idleServerStream receives no request, and passes its response headers to headers.
type idleServerStream struct {
	meridianv1.Backups_BackUpShardServer
	ctx     context.Context
	headers chan<- metadata.MD
}

func (s idleServerStream) Context() context.Context { return s.ctx }

func (s idleServerStream) SendHeader(header metadata.MD) error {
	s.headers <- header
	return nil
}

func (s idleServerStream) Recv() (*meridianv1.BackupRequest, error) {
	<-s.ctx.Done()
	return nil, s.ctx.Err()
}

type countingClientStream struct {
	meridianv1.Backups_BackUpShardClient
	headers      chan metadata.MD
	requestCount int
}

func (s *countingClientStream) Header() (metadata.MD, error) { return <-s.headers, nil }

func (s *countingClientStream) Send(*meridianv1.BackupRequest) error {
	s.requestCount++
	return nil
}

// A current node needs keepalives even before its first reply, which may take longer than streamIdleTimeout.
func TestKeepalivesAreSentOnlyToNodesThatAcceptThem(t *testing.T) {
	for _, isCurrentRelease := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), streamIdleTimeout/2)
			defer cancel()
			stream := &countingClientStream{headers: make(chan metadata.MD, 1)}
			if isCurrentRelease {
				go func() { _ = new(Service).BackUpShard(idleServerStream{ctx: ctx, headers: stream.headers}) }()
			} else {
				stream.headers <- metadata.Pairs("content-type", "application/grpc")
			}
			current := &attempt{ctx: ctx, leaders: make([]leader, 1), streams: []meridianv1.Backups_BackUpShardClient{stream}, sendMutexes: make([]sync.Mutex, 1)}
			if current.sendKeepalives(0); (stream.requestCount > 0) != isCurrentRelease {
				t.Errorf("%d keepalives were sent, expected any: %v", stream.requestCount, isCurrentRelease)
			}
		})
	}
}
