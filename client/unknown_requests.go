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
	if errors.Is(err, ErrOutcomeUnknown) {
		u.addRequest(actor, requestID)
	}
}

func (u *unknownRequests) addRequest(actor uint64, requestID []byte) {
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

// takeRequest removes and returns one of the IDs of actor, or nil.
func (u *unknownRequests) takeRequest(actor uint64) []byte {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for requestID := range u.requestIDs[actor] {
		u.removeRequest(actor, requestID)
		return []byte(requestID)
	}
	return nil
}

// removeRequest requires the mutex.
func (u *unknownRequests) removeRequest(actor uint64, requestID string) {
	if delete(u.requestIDs[actor], requestID); len(u.requestIDs[actor]) == 0 {
		delete(u.requestIDs, actor)
	}
}

// resolveRequests returns nil once no copy of the requests of actor can take effect any more.
func (u *unknownRequests) resolveRequests(ctx context.Context, resolver *Client, actor uint64) error {
	u.mutex.Lock()
	requestIDs := slices.Collect(maps.Keys(u.requestIDs[actor]))
	u.mutex.Unlock()
	for _, requestID := range requestIDs {
		if _, err := resolver.ResolveWithSession(ctx, actor, []byte(requestID)); err != nil && getCodeClass(GetCode(err)) != classRejected {
			return err
		}
		u.mutex.Lock()
		u.removeRequest(actor, requestID)
		u.mutex.Unlock()
	}
	return nil
}
