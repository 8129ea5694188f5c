package gateway

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

// resetStream is reset during SendMsg, and then drops the message without freeing it, as grpc-go does.
type resetStream struct {
	grpc.ServerStream
	ctx    context.Context
	cancel context.CancelFunc
}

func (s resetStream) Context() context.Context { return s.ctx }

func (s resetStream) SendMsg(any) error {
	s.cancel()
	return nil
}

type constantClock struct{ platform.Runtime }

func (constantClock) MonotonicTime() time.Duration { return 0 }

func TestMessageThatIsDroppedAtAResetIsNotCharged(t *testing.T) {
	for name, send := range map[string]func(*grpcCall, []byte) error{"call": (*grpcCall).sendUnary, "stream": (*grpcCall).Send} {
		g := New(Options{Runtime: constantClock{}, TLS: &tls.Config{MinVersion: tls.VersionTLS13}})
		t.Cleanup(g.Close)
		caller := &peer.Peer{LocalAddr: connectionAddress{connection: &clientConnection{ctx: t.Context()}}}
		ctx, cancel := context.WithCancel(peer.NewContext(t.Context(), caller))
		_ = send(&grpcCall{ServerStream: resetStream{ctx: ctx, cancel: cancel}, gateway: g, ctx: ctx}, make([]byte, 1<<20))
		if usedBytes := g.admission.GetStats().UsedBytes[admission.PoolResponses]; usedBytes != 0 {
			t.Errorf("%s: %d bytes are charged, expected 0", name, usedBytes)
		}
	}
}
