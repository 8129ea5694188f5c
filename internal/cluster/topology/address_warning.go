package topology

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// addAddressWarning reports the first other node that does not find the live node at its client address.
func (b *statusBuilder) addAddressWarning(node *meridianv1.NodeStatus) {
	for _, observer := range b.status.Nodes {
		for _, wrong := range observer.Usage.GetWrongAddresses() {
			if wrong.Node == node.Id && wrong.ClientAddress == node.Location.GetClientAddress() {
				b.addWarning("node %d advertises the client address %s, at which node %d does not find it (%s): "+
					"correct --advertise, or clients cannot spread to it", node.Id, wrong.ClientAddress, observer.Id, wrong.Cause)
				return
			}
		}
	}
}

// addSharedAddressWarnings reports each client address of several live nodes. The nodes' own checks can miss a load
// balancer, which sometimes leads to the right node.
func (b *statusBuilder) addSharedAddressWarnings() {
	nodeIDs := map[string][]uint32{}
	for _, node := range b.status.Nodes {
		if address := node.Location.GetClientAddress(); node.Live {
			nodeIDs[address] = append(nodeIDs[address], node.Id)
		}
	}
	for _, node := range b.status.Nodes {
		address := node.Location.GetClientAddress()
		if ids := nodeIDs[address]; len(ids) > 1 && ids[0] == node.Id {
			b.addWarning("%d nodes, the first of which are %d and %d, advertise the same client address %s, so backups need their own addresses and clients cannot reach a shard's leader: "+
				"give each its own --advertise, and name a load balancer with --certificate-host", len(ids), ids[0], ids[1], address)
		}
	}
}
