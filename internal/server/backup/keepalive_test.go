package backup

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// loopbackClientStream passes each request to requests, and gets no reply.
type loopbackClientStream struct {
	meridianv1.Backups_BackUpShardClient
	requests chan<- *meridianv1.BackupRequest
}

func (s loopbackClientStream) Send(request *meridianv1.BackupRequest) error {
	s.requests <- request
	return nil
}

type loopbackServerStream struct {
	meridianv1.Backups_BackUpShardServer
	ctx      context.Context
	requests <-chan *meridianv1.BackupRequest
}

func (s loopbackServerStream) Context() context.Context { return s.ctx }

func (s loopbackServerStream) Recv() (*meridianv1.BackupRequest, error) {
	select {
	case request := <-s.requests:
		return request, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

// A node needs keepalives even before its first reply, which may take longer than streamIdleTimeout.
func TestKeepalivesKeepAStreamOpenBeforeItsFirstReply(t *testing.T) {
	for _, sendsKeepalives := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*streamIdleTimeout)
			defer cancel()
			requests := make(chan *meridianv1.BackupRequest, 1)
			if sendsKeepalives {
				streams := []meridianv1.Backups_BackUpShardClient{loopbackClientStream{requests: requests}}
				go (&attempt{ctx: ctx, leaders: make([]leader, 1), streams: streams, sendMutexes: make([]sync.Mutex, 1)}).sendKeepalives(0)
			}
			err := new(Service).BackUpShard(loopbackServerStream{ctx: ctx, requests: requests})
			if hasStayedOpen := ctx.Err() != nil; hasStayedOpen != sendsKeepalives {
				t.Errorf("the stream stayed open: %t, expected %t; it ended with %v", hasStayedOpen, sendsKeepalives, err)
			}
		})
	}
}
