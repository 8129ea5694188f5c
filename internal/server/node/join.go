package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/durable"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	joinAttemptTimeout = 2 * requestTimeout
	// minSeedTimeout is how long each seed has for its first answer in the first round. It doubles after a round with a timeout, up to joinAttemptTimeout.
	minSeedTimeout    = time.Second
	minJoinRetryDelay = 10 * time.Millisecond
	maxJoinRetryDelay = time.Second
	// joinTimeout lets the nodes of a new cluster be started before its first node. It does not limit the wait for the other nodes.
	joinTimeout = 5 * time.Minute
	// joinNonceFileName exists from a node's first attempt to join until it has an identity.
	joinNonceFileName = "join-nonce"
)

// loadJoinKey returns the same key in each process that joins from this directory at this location. A new cluster counts on its
// initial voters from the moment of its formation, so they must get their identities even if they restart before the answer.
func (p *process) loadJoinKey() (uint64, error) {
	path := filepath.Join(p.config.DataDirectory, joinNonceFileName)
	nonce, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		nonce = []byte(rand.Text())
		err = durable.WriteFile(path, nonce)
	}
	if err != nil {
		return 0, err
	}
	location, err := p.location.MarshalVT()
	return xxh3.Hash(append(nonce, location...)) | 1, err
}

func (p *process) newJoinRequest(joinKey uint64, seeds []string) *meridianv1.JoinRequest {
	return &meridianv1.JoinRequest{
		Location: p.location, JoinKey: joinKey, Seeds: seeds, Incarnation: p.incarnation, Binary: topology.DescribeBinary(p.config.Release),
	}
}

// joinCluster asks seeds in turn to admit the node, until one does or refuses for good.
func (p *process) joinCluster(ctx context.Context, seeds []string, token string) (*meridianv1.NodeIdentity, error) {
	joinKey, err := p.loadJoinKey()
	if err != nil {
		return nil, err
	}
	request, deadline := p.newJoinRequest(joinKey, seeds), monotonic.GetTime()+joinTimeout
	var reportWait sync.Once
	warningTime, seedTimeout := monotonic.GetTime(), minSeedTimeout
	for delay := minJoinRetryDelay; ; delay = min(2*delay, maxJoinRetryDelay) {
		var lastError error
		foreignCount, hasTimedOut := 0, false
		for _, seed := range seeds {
			startTime := monotonic.GetTime()
			identity, err := requestJoin(ctx, seed, token, request, seedTimeout)
			for ; status.Code(err) == codes.Aborted; identity, err = requestJoin(ctx, seed, token, request, joinAttemptTimeout) {
				reportWait.Do(func() { p.logger.Info(awaitingFormationMessage, "cause", status.Convert(err).Message()) })
				deadline = monotonic.GetTime() + joinTimeout
			}
			if err == nil {
				return identity, nil
			}
			if monotonic.GetTime()-startTime > delay {
				// The first node ends the open joins when the cluster forms, and its leader soon replaces a voter that does not start.
				delay = minJoinRetryDelay
			}
			lastError = fmt.Errorf("join through %s: %s", seed, status.Convert(err).Message())
			hasTimedOut = hasTimedOut || status.Code(err) == codes.DeadlineExceeded
			if isOtherCluster(err) {
				// A stale DNS record may lead there, while the other seeds are right.
				foreignCount++
			}
			if code := status.Code(err); foreignCount == len(seeds) || code != codes.DeadlineExceeded && code != codes.Unavailable {
				return nil, lastError
			}
		}
		if monotonic.GetTime() >= deadline {
			return nil, lastError
		}
		if hasTimedOut {
			seedTimeout = min(2*seedTimeout, joinAttemptTimeout)
		}
		if now := monotonic.GetTime(); now-warningTime >= maxJoinRetryDelay {
			p.logger.Warn("cannot join yet", "error", lastError)
			warningTime = now
		}
		select {
		case <-ctx.Done():
			return nil, lastError
		case <-time.After(delay):
		}
	}
}

// isOtherCluster reports whether the seed's certificate is not that of the join token. gRPC reports a failed TLS verification
// as unavailability, with only its text.
func isOtherCluster(err error) bool {
	return strings.Contains(err.Error(), auth.ErrOtherCluster.Error())
}

// requestJoin gives seed seedTimeout for the check of the binary, which needs no other node, and so shows whether the seed hangs.
func requestJoin(ctx context.Context, seed, token string, request *meridianv1.JoinRequest, seedTimeout time.Duration) (*meridianv1.NodeIdentity, error) {
	connection, err := auth.DialSeed(seed, token)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, joinAttemptTimeout)
	defer cancel()
	membership := meridianv1.NewMembershipClient(connection)
	verifyContext, cancelVerify := context.WithTimeout(ctx, seedTimeout)
	defer cancelVerify()
	if err := verifyJoin(verifyContext, membership, request.Binary); err != nil {
		return nil, err
	}
	return membership.Join(ctx, request)
}
