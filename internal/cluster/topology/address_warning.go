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
