package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

const (
	// adviceTag is the tag of FollowCluster, which is not in the call table.
	adviceTag = 2
	// returnDelay is the time before the client returns to a node that it left in a failover, or tries again to reach its best node.
	returnDelay = 10 * time.Second
	// returnWindowCount times NodeAdvice.move_within_ms replaces returnDelay if it is shorter.
	returnWindowCount = 4
)

var errNodeIsStopping = errors.New("the node is stopping")

// relocation is the part of Client, under its mutex, that moves a working home link to a better node. The old link keeps the
// calls that were sent on it, so none is interrupted. See journal/design/client-steering.md.
type relocation struct {
	// timer starts the next attempt. It is nil if none is planned.
	timer *time.Timer
	// generation invalidates the attempts that were planned earlier.
	generation uint64
	// leftAddress is that of the latest home link that ended other than by a relocation, at leftTime.
	leftAddress string
	leftTime    time.Duration
}

func newFollowRequest(clientKey uint64) *meridianv1.Request {
	return &meridianv1.Request{Tag: adviceTag, Body: &meridianv1.Request_FollowCluster{FollowCluster: &meridianv1.FollowCluster{ClientKey: clientKey}}}
}

// appendFollowRequest adds a FollowCluster to the first batch of target.
func (c *Client) appendFollowRequest(batch []byte, target *link) []byte {
	if target.isFollowing {
		return batch
	}
	target.isFollowing = true
	return wire.AppendElement(batch, codec.AppendProto(nil, newFollowRequest(c.book.clientKey)), nil)
}

// fetchAdvice sets the advice of a link that has no reader or writer yet. That stays nil if the node gives none.
func (c *Client) fetchAdvice(dialed *link) error {
	timer := time.AfterFunc(c.getProbeTimeout(), dialed.cancel)
	defer timer.Stop()
	err := dialed.stream.Send(c.appendFollowRequest(nil, dialed))
	var batch meridianv1.ResponseBatch
	for err == nil && len(batch.Responses) == 0 {
		var encoded []byte
		if encoded, err = dialed.stream.Receive(); err == nil {
			err = batch.UnmarshalVT(encoded)
		}
		if batch.IsStopping {
			err = errNodeIsStopping
		}
	}
	if err == nil {
		dialed.input.endFrame()
		dialed.advice = batch.Responses[len(batch.Responses)-1].NodeAdvice
	}
	return err
}

// handleAdvice takes a response to the FollowCluster of source. It ignores an error, such as that of an earlier release.
func (c *Client) handleAdvice(source *link, encoded []byte) {
	var response meridianv1.Response
	if response.UnmarshalVT(encoded) != nil || response.NodeAdvice == nil {
		return
	}
	if source.advice = response.NodeAdvice; source == c.link {
		c.planRelocation()
	} else if source.advice.ShouldLeave && !c.isRenewalLink(source) && !source.leader.isRetired {
		c.leaveLeader(source)
	}
}

func (l *link) mustBeLeft() bool { return l.isStopping || l.advice.GetShouldLeave() }

// planRelocation runs when the home link or what its node says has changed. It replaces any earlier plan.
func (c *Client) planRelocation() {
	c.cancelRelocation()
	home := c.link
	if home == nil {
		return
	}
	if home.advice != nil && !c.options.DisableRouting {
		c.book.advised, c.book.homeAddress = joinAddresses(home.advice.Addresses), home.advice.OwnAddress
		c.book.reachesAdvised = c.book.reachesAdvised || home.address == home.advice.OwnAddress
	}
	window := time.Duration(home.advice.GetMoveWithinMs()) * time.Millisecond
	best := c.book.getBest()
	switch {
	case home.isStopping:
		c.scheduleRelocation(rand.N(wire.MaxDepartureDelay), minDialStagger)
	case home.mustBeLeft():
		c.scheduleRelocation(rand.N(window+1), 2*minDialStagger)
	case best == home.address || best == home.advice.GetOwnAddress():
	case window == 0 || best == c.book.preferred:
		c.scheduleRelocation(addJitter(returnDelay), returnDelay)
	case best == c.relocation.leftAddress:
		// The node may have a fault that only this client sees. The more the move gains, the shorter is the window, and so the wait.
		remaining := c.relocation.leftTime + min(returnWindowCount*window, returnDelay) - c.getElapsedTime()
		c.scheduleRelocation(max(0, remaining)+rand.N(window), min(window, returnDelay))
	default:
		c.scheduleRelocation(rand.N(window), min(window, returnDelay))
	}
}

func (c *Client) cancelRelocation() {
	if c.relocation.generation++; c.relocation.timer != nil {
		c.relocation.timer.Stop()
		c.relocation.timer = nil
	}
}

// scheduleRelocation plans an attempt after delay, and if that fails another after retryDelay.
func (c *Client) scheduleRelocation(delay, retryDelay time.Duration) {
	generation := c.relocation.generation
	c.relocation.timer = time.AfterFunc(delay, func() {
		home, addresses := c.listRelocationTargets(generation)
		var next *link
		if len(addresses) > 0 {
			next = c.dialBetterNode(home, addresses)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch isCurrent := generation == c.relocation.generation; {
		case next != nil && c.link == home && (isCurrent || home.mustBeLeft()) && c.isBetter(next, home):
			c.switchHomeLink(home, next)
			return
		case isCurrent && home.isStopping:
			c.scheduleRelocation(addJitter(retryDelay), retryDelay)
		case isCurrent:
			c.scheduleRelocation(addJitter(retryDelay), min(2*retryDelay, returnDelay))
		}
		if next != nil {
			next.cancel()
		}
	})
}

// listRelocationTargets returns the home link and the addresses to try, unless the plan of generation is outdated.
func (c *Client) listRelocationTargets(generation uint64) (home *link, addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch home = c.link; {
	case generation != c.relocation.generation:
		return nil, nil
	case home.isStopping:
		// The node's own address is the last, for a load balancer.
		return home, append(c.book.listOthers(home.address), home.address)
	case c.hasLargeTransfer(): // It could outlast the old link, and would then start again.
		return home, nil
	case !home.mustBeLeft():
		return home, []string{c.book.getBest()}
	}
	// Only the new node's advice shows whether it is any better, so each attempt starts at another address.
	addresses = slices.DeleteFunc(c.book.listOthers(home.address), func(address string) bool { return address == home.advice.OwnAddress })
	if home.address != home.advice.OwnAddress {
		addresses = append(addresses, home.address)
	}
	home.departureCount++
	return home, addresses[(home.departureCount-1)%max(len(addresses), 1):]
}

// dialBetterNode returns a link whose node has caught up and has given its advice, or nil.
func (c *Client) dialBetterNode(home *link, addresses []string) *link {
	dialed, err := c.dialAnyAddress(home.lifetime, addresses, minDialStagger)
	if err != nil {
		return nil
	}
	c.mutex.Lock()
	isStopping := home.isStopping
	c.mutex.Unlock()
	// Any node is better than one that stops.
	if !isStopping && (dialed.exchangePing(c.getProbeTimeout()) != nil || c.fetchAdvice(dialed) != nil || dialed.lifetime.Err() != nil) {
		dialed.cancel()
		return nil
	}
	return dialed
}

// isBetter requires the consent of the node of next. So two nodes that disagree do not pass a client back and forth.
func (c *Client) isBetter(next, home *link) bool {
	advised := next.advice.GetAddresses()
	followsAdvice := c.book.preferred == "" && !c.options.DisableRouting && len(advised) > 0
	return home.isStopping || !next.mustBeLeft() && (home.mustBeLeft() || !followsAdvice || advised[0] == next.advice.OwnAddress)
}
