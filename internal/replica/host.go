package replica

import (
	"errors"

	"github.com/dovetailforge/meridian/internal/platform"
)

// ErrGroupExists reports a Bootstrap call for a group that this disk holds or once held.
var ErrGroupExists = errors.New("group was already created on this node")

// Host runs the replicas of a node. Its methods never block and are safe for concurrent use.
type Host struct{}

// OpenHost reads the write-ahead log and starts the replicas that it describes.
func OpenHost(HostOptions) (*Host, error) { return nil, errors.ErrUnsupported }

// Bootstrap creates an initial voter of a new group, and calls done on the host's queue once that is
// durable. It fails with ErrGroupExists if the disk holds or once held a replica of the group.
func (h *Host) Bootstrap(BootstrapOptions, func(error)) {}

// SetPlacement names the nodes that should hold the voters of group. While the local replica leads, it
// creates learners on the missing nodes, promotes them once they have caught up, and then removes the
// other members, which delete themselves. Without a placement it only replaces lost replicas on their nodes.
func (h *Host) SetPlacement(GroupID, []platform.NodeID) {}

// TransferLeadership moves the leadership of group to node, if the local replica leads and node has a
// voter that is caught up.
func (h *Host) TransferLeadership(GroupID, platform.NodeID) {}

// RemoveReplica deletes the local replica of group, and any data that was set aside for it, if
// configurationIndex, the index of a configuration without this node, is newer than the replica's own.
func (h *Host) RemoveReplica(GroupID, uint64) {}

// ConfirmDisk ends the suspect state of all local replicas on an operator's word that the disk is not old.
func (h *Host) ConfirmDisk() {}

// Status returns the host's status.
func (h *Host) Status() Status { return Status{} }

// Close closes the machines and the log, then calls done.
func (h *Host) Close(func()) {}
