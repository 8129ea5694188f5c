package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// addressCheckInterval is the pause between two passes over the peers, and addressCheckTimeout limits one handshake.
	addressCheckInterval = time.Second
	addressCheckTimeout  = 5 * time.Second
	// verifiedAddressLifetime is how long an address that led to its node is not tried again.
	verifiedAddressLifetime = time.Minute
)

// addressChecker connects to the client addresses that the node's peers advertise. A node cannot check its own: a loopback
// address would pass, and a published port may be unreachable only from its own host.
type addressChecker struct {
	// listPeers returns the client addresses of the peers that are running, by node.
	listPeers func() map[platform.NodeID]string
	// identifyNode returns the node that answers at address.
	identifyNode func(ctx context.Context, address string) (platform.NodeID, error)

	results map[platform.NodeID]addressResult
	wrong   atomic.Pointer[[]*meridianv1.WrongAddress]
}

type addressResult struct {
	address string
	time    time.Time
	// failureCount counts the consecutive failures.
	failureCount int
}

func (c *addressChecker) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(addressCheckInterval):
			c.checkPeers(ctx)
		}
	}
}

// checkPeers reports an address after two failures, between and after which its node was running.
func (c *addressChecker) checkPeers(ctx context.Context) {
	var wrong []*meridianv1.WrongAddress
	results := map[platform.NodeID]addressResult{}
	for node, address := range c.listPeers() {
		result := c.results[node]
		if result.address != address {
			result = addressResult{address: address}
		}
		if result.failureCount > 0 || time.Since(result.time) >= verifiedAddressLifetime {
			err := c.checkAddress(ctx, node, address)
			if result.time, result.failureCount = time.Now(), result.failureCount+1; err == nil {
				result.failureCount = 0
			} else if result.failureCount > 1 && c.listPeers()[node] == address {
				wrong = append(wrong, &meridianv1.WrongAddress{Node: uint32(node), ClientAddress: address, Cause: err.Error()})
			}
		}
		results[node] = result
	}
	c.results = results
	c.wrong.Store(&wrong)
}

func (c *addressChecker) checkAddress(ctx context.Context, node platform.NodeID, address string) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	found, err := c.identifyNode(ctx, address)
	if _, isForeign := errors.AsType[*tls.CertificateVerificationError](err); isForeign {
		return errors.New("a server of another cluster or product answers there")
	} else if err == nil && found != node {
		return fmt.Errorf("node %d answers there", found)
	}
	return err
}

func (c *addressChecker) listWrongAddresses() []*meridianv1.WrongAddress {
	if wrong := c.wrong.Load(); wrong != nil {
		return *wrong
	}
	return nil
}

// startAddressChecks takes a getConfig whose results accept any node of the cluster.
func (p *process) startAddressChecks(ctx context.Context, getConfig func() *tls.Config) {
	p.addressChecker.listPeers = func() map[platform.NodeID]string {
		addresses := map[platform.NodeID]string{}
		for _, record := range p.core.Agent().State().Nodes {
			if node := platform.NodeID(record.Id); p.core.Health().IsHealthyPeer(node) {
				addresses[node] = record.GetLocation().GetClientAddress()
			}
		}
		return addresses
	}
	p.addressChecker.identifyNode = func(ctx context.Context, address string) (platform.NodeID, error) {
		socket, err := dial.Dialer{}.DialContext(ctx, "tcp", address)
		if err != nil {
			return 0, err
		}
		defer socket.Close()
		secured := tls.Client(socket, getConfig())
		if err := secured.HandshakeContext(ctx); err != nil {
			return 0, err
		}
		return p.authority.IdentifyPeer(secured.ConnectionState())
	}
	go p.addressChecker.run(ctx)
}
