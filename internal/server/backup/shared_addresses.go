package backup

import (
	"fmt"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// An address that several nodes advertise, such as a load balancer's, leads to any one of them. Each of those is instead called at an
// address at which it has answered a status, as its certificate shows.

// recordAnsweringNode notes which node answered at address. Behind a proxy that ends TLS, none is known.
func (c *Cluster) recordAnsweringNode(address string, answering *peer.Peer) {
	session, _ := answering.AuthInfo.(credentials.TLSInfo)
	id, _ := auth.GetPeerNodeID(session.State)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.answeringNodes[address] = uint32(id)
}

// findOwnAddress returns an address at which the node listed has last answered, if possible not the one that it advertises.
func (c *Cluster) findOwnAddress(listed *meridianv1.NodeStatus) (found string, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	advertised := listed.Location.GetClientAddress()
	for _, address := range c.addresses {
		if c.answeringNodes[address] == listed.Id && (found == "" || found == advertised) {
			found = address
		}
	}
	if found == "" {
		return advertised, fmt.Errorf("node %d advertises the address %s, as another node does: correct its --advertise, or add its own address to --address", listed.Id, advertised)
	}
	return found, nil
}
