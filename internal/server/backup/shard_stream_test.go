package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

// discardingStream accepts every reply.
type discardingStream struct {
	meridianv1.Backups_BackUpShardServer
}

func (discardingStream) Send(*meridianv1.BackupReply) error { return nil }

func TestVerificationTimesOutOnlyIfItHangs(t *testing.T) {
	const sizeBytes = 1 << 30
	for duration, expected := range map[time.Duration]codes.Code{10 * time.Minute: codes.OK, 24 * time.Hour: codes.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stream := &shardStream{stream: discardingStream{}, ctx: ctx}
			if err := stream.awaitVerification(func() error { return monotonic.Sleep(ctx, duration) }, sizeBytes); status.Code(err) != expected {
				t.Errorf("a verification of %v returned %v, expected code %v", duration, err, expected)
			}
		})
	}
}
