package steering

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

// pollInterval is the period at which an Adviser with followers looks for a change of the gateways.
const pollInterval = 50 * time.Millisecond

// Stream is a client's connection.
type Stream interface {
	// PushResponse sends an encoded Response with tag. It never blocks.
	PushResponse(tag uint64, response []byte)
}

// Adviser answers FollowCluster, and tells its followers when their advice changes. It is safe for concurrent use.
type Adviser struct {
	ownAddress   string
	listGateways func() []Gateway

	mutex     sync.Mutex
	followers map[Stream]*follower
	isPolling bool
}

type follower struct {
	stream         Stream
	tag, clientKey uint64
	// mutex orders the pushes of advice, which is the latest.
	mutex  sync.Mutex
	advice *meridianv1.NodeAdvice
}

// NewAdviser returns the Adviser of the node at ownAddress. listGateways must not block, and its results are not modified.
func NewAdviser(ownAddress string, listGateways func() []Gateway) *Adviser {
	return &Adviser{ownAddress: ownAddress, listGateways: listGateways, followers: map[Stream]*follower{}}
}

// GetResponse returns the encoded Response with the present advice for clientKey.
func (a *Adviser) GetResponse(clientKey uint64) []byte {
	return encodeResponse(computeAdvice(a.listGateways(), a.ownAddress, clientKey, 0))
}

func encodeResponse(advice *meridianv1.NodeAdvice) []byte {
	return codec.AppendProto(nil, &meridianv1.Response{NodeAdvice: advice})
}

// AddFollower pushes the advice for clientKey to stream, now and after each change until ctx ends. It replaces an earlier call for stream.
func (a *Adviser) AddFollower(ctx context.Context, stream Stream, tag, clientKey uint64) {
	added := &follower{stream: stream, tag: tag, clientKey: clientKey}
	a.mutex.Lock()
	if a.followers[stream] == nil {
		context.AfterFunc(ctx, func() { a.removeFollower(stream) })
	}
	a.followers[stream] = added
	if !a.isPolling {
		a.isPolling = true
		go a.pollGateways()
	}
	followerCount := len(a.followers)
	a.mutex.Unlock()
	a.updateFollower(added, followerCount)
}

func (a *Adviser) removeFollower(stream Stream) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.followers, stream)
}

// updateFollower pushes the advice of updated, unless at most its window has changed.
func (a *Adviser) updateFollower(updated *follower, followerCount int) {
	updated.mutex.Lock()
	defer updated.mutex.Unlock()
	advice, previous := computeAdvice(a.listGateways(), a.ownAddress, updated.clientKey, followerCount), updated.advice
	if previous == nil || advice.ShouldLeave != previous.ShouldLeave || !slices.Equal(advice.Addresses, previous.Addresses) {
		updated.advice = advice
		updated.stream.PushResponse(updated.tag, encodeResponse(advice))
	}
}

// pollGateways runs until the Adviser has no follower.
func (a *Adviser) pollGateways() {
	for known := []Gateway(nil); ; {
		time.Sleep(pollInterval)
		gateways := a.listGateways()
		followers, isPolling := a.listFollowers(!slices.Equal(gateways, known))
		if known = gateways; !isPolling {
			return
		}
		for _, updated := range followers {
			a.updateFollower(updated, len(followers))
		}
	}
}

// listFollowers returns none unless hasChanged is set. It ends the polling if there is no follower.
func (a *Adviser) listFollowers(hasChanged bool) (followers []*follower, isPolling bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isPolling = len(a.followers) > 0; hasChanged {
		followers = slices.Collect(maps.Values(a.followers))
	}
	return followers, a.isPolling
}
