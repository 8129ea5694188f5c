package simulator

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/verify/simulator/durability"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// messageTriggers has the trigger that sending each type of message is.
var messageTriggers = map[replica.MessageType]trigger{ // No fault waits for the other messages.
	replica.MessageAcknowledgement: triggerAcknowledgement,
	replica.MessagePreVoteRequest:  triggerPreVoteRequest,
	replica.MessageVoteRequest:     triggerVoteRequest,
	replica.MessageVote:            triggerVote,
	replica.MessageTransfer:        triggerTransfer,
	replica.MessageProbeReply:      triggerProbeReply,
	replica.MessageSnapshotOffer:   triggerSnapshotOffer,
	replica.MessageSnapshotDone:    triggerSnapshotDone,
}

// sendObserver is the platform.Network of a process. It checks each frame before the network gets it.
type sendObserver struct {
	platform.Network
	process    *environment.Process
	simulation *simulation
	node       *node
	checker    *durability.Process
	frame      []byte
	// configurations holds what checkConfigurations last saw of each local replica.
	configurations map[replica.GroupID]observedConfiguration
}

// observeSends wraps a network of the running process of n.
func (s *simulation) observeSends(n *node, network platform.Network) platform.Network {
	return &sendObserver{Network: network, process: n.Process(), simulation: s, node: n, checker: n.checker, configurations: map[replica.GroupID]observedConfiguration{}}
}

func (o *sendObserver) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	o.frame = o.frame[:0]
	for _, part := range parts {
		o.frame = append(o.frame, part...)
	}
	switch s := o.simulation; {
	case !o.process.IsAlive():
	case service == platform.ServiceRaft || service == platform.ServiceCatchUp:
		if err := replica.InspectFrame(o.frame, o.checkMessage); err != nil {
			s.fail("node %d sends a malformed Raft frame: %v", o.node.ID(), err)
		}
		o.checkConfigurations()
	case s.observer.skipsEntries:
	case service == platform.ServiceChannel:
		reader := codec.NewReader(o.frame)
		destinationShard, packet := command.ShardID(reader.Uint()), reader.Rest()
		if s.outputs.CheckPacket(destinationShard, packet); shard.HasHandoff(packet) {
			s.observer.reportTrigger(triggerHandoffSent, o.node)
		}
	}
	return o.Network.Send(destination, service, o.frame)
}

func (o *sendObserver) checkMessage(m replica.MessageInfo) {
	observer := o.simulation.observer
	if observer.sentMessage = m; m.ChangeIndex != 0 {
		observer.reportTrigger(triggerChangeSent, o.node)
	}
	if o.checker.CheckMessage(m) {
		observer.reportTrigger(triggerElection, o.node)
	} else if sent, exists := messageTriggers[m.Type]; exists {
		observer.reportTrigger(sent, o.node)
	}
}
