package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
)

// unknownRequests holds, by actor, the IDs of calls with an unknown outcome that their caller never saw, and so cannot resolve.
type unknownRequests struct {
	mutex      sync.Mutex
	requestIDs map[uint64]map[string]bool
}

func (u *unknownRequests) addIfUnknown(actor uint64, requestID []byte, err error) {
	if !errors.Is(err, ErrOutcomeUnknown) {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.requestIDs == nil {
		u.requestIDs = map[uint64]map[string]bool{}
	}
	if u.requestIDs[actor] == nil {
		u.requestIDs[actor] = map[string]bool{}
	}
	u.requestIDs[actor][string(requestID)] = true
}

// resolveRequests returns nil once no copy of the requests of actor can take effect any more.
func (u *unknownRequests) resolveRequests(ctx context.Context, resolver *Client, actor uint64) error {
	u.mutex.Lock()
	requestIDs := slices.Collect(maps.Keys(u.requestIDs[actor]))
	u.mutex.Unlock()
	for _, requestID := range requestIDs {
		if _, err := resolver.Resolve(ctx, actor, []byte(requestID)); err != nil && getCodeClass(GetCode(err)) != classRejected {
			return err
		}
		u.mutex.Lock()
		if delete(u.requestIDs[actor], requestID); len(u.requestIDs[actor]) == 0 {
			delete(u.requestIDs, actor)
		}
		u.mutex.Unlock()
	}
	return nil
}
