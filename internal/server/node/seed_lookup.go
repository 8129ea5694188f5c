package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxDownloadTimeout is also how long a seed that hangs can delay the download from another.
const maxDownloadTimeout = 10 * time.Minute

// seedLookup asks other nodes, at their client addresses, for peer addresses and changes of the topology. The credentials among those
// changes can be too large for any fixed timeout. So all seeds are asked without them, and one at a time with them.
type seedLookup struct {
	askSeed func(ctx context.Context, seed string, request *meridianv1.PeerAddresses) (*meridianv1.PeerAddresses, error)
	logger  *slog.Logger

	// downloadMutex is held during a download. It guards downloadTimeout, which doubles each time that it expires.
	downloadMutex   sync.Mutex
	downloadTimeout time.Duration
}

// askSeeds sends request to all seeds at once, without the credentials. It returns when receive has handled the responses, which it does concurrently.
func (l *seedLookup) askSeeds(ctx context.Context, seeds []string, request *meridianv1.PeerAddresses, timeout time.Duration,
	receive func(seed string, response *meridianv1.PeerAddresses),
) {
	request = request.CloneVT()
	request.OmitsCredentials = true
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, seed := range seeds {
		calls.Go(func() {
			if response, err := l.askSeed(ctx, seed, request); err != nil {
				l.logger.Debug("cannot exchange peer addresses", "seed", seed, "error", err)
			} else {
				receive(seed, response)
			}
		})
	}
	calls.Wait()
}

// fetchChanges passes the responses of askSeeds to receiveResponse. Unless a download is in progress, it then downloads the whole changes
// of a seed that has any, and passes them to receiveChanges.
func (l *seedLookup) fetchChanges(ctx context.Context, seeds []string, request *meridianv1.PeerAddresses,
	receiveResponse func(*meridianv1.PeerAddresses), receiveChanges func(*meridianv1.Topology),
) {
	l.askSeeds(ctx, seeds, request, rendezvousTimeout, func(seed string, response *meridianv1.PeerAddresses) {
		if receiveResponse(response); response.TopologyChanges == nil || !l.downloadMutex.TryLock() {
			return
		}
		defer l.downloadMutex.Unlock()
		deadline := time.Now().Add(l.downloadTimeout)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		response, err := l.askSeed(ctx, seed, request)
		if err == nil {
			receiveChanges(response.TopologyChanges)
			return
		}
		l.logger.Debug("cannot download the topology", "seed", seed, "timeout", l.downloadTimeout, "error", err)
		if !time.Now().Before(deadline) {
			l.downloadTimeout = min(2*l.downloadTimeout, maxDownloadTimeout)
		}
	})
}
