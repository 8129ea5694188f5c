package node

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

func TestJoinLeavesAHungSeedAfterTheSeedTimeout(t *testing.T) {
	// The kernel accepts the connection, and nothing answers.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), joinAttemptTimeout)
	defer cancel()
	_, err = requestJoin(ctx, listener.Addr().String(), auth.JoinTokenPrefix+"fingerprint.token", &meridianv1.JoinRequest{}, 10*time.Millisecond)
	if deadline, _ := ctx.Deadline(); status.Code(err) != codes.DeadlineExceeded || time.Until(deadline) <= 0 {
		t.Errorf("error %v, expected the seed's timeout before that of the attempt", err)
	}
}
