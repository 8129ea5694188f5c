package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// maxPartBytes bounds the credentials of one message. It is below the size of the transport's queue, so other messages still pass.
	maxPartBytes = 3 << 20
	// partResendTickCount is the least time between two copies of a part for one node.
	partResendTickCount = 10
	// partTimeoutTickCount is how long a node keeps the parts of an update that does not advance.
	partTimeoutTickCount = 50
)

// updateTransfer moves changes whose credentials exceed maxPartBytes. It belongs to the Agent's queue.
//
// The receiver collects the credentials in the order of their IDs, states its cursor in every message, and asks for the next part
// when one arrives. Any node of the same history can continue from that cursor, even though its State has advanced. The
// receiver's State changes only with the last part, so it never has a version without all of that version's records.
type updateTransfer struct {
	agent *Agent
	// peers holds the nodes that have sent a message.
	peers map[platform.NodeID]*transferPeer

	// received is the credentials before cursor. They are from States of the history branches, up to lastVersion.
	received    []*meridianv1.CredentialRecord
	cursor      *meridianv1.UpdateCursor
	branches    []*meridianv1.TopologyBranch
	lastVersion uint64
	// timeoutTick is the tick in which received is discarded.
	timeoutTick int64
}

type transferPeer struct {
	// cursor is from the node's last message. sentCursor is the start of the last part for it, which is not repeated before resendTick.
	cursor, sentCursor *meridianv1.UpdateCursor
	resendTick         int64
}

// takePart returns the longest prefix of records that has at most maxBytes, but at least one record if there is any.
func takePart(records []*meridianv1.CredentialRecord, maxBytes int) []*meridianv1.CredentialRecord {
	for index, record := range records {
		if maxBytes -= record.SizeVT(); maxBytes < 0 && index > 0 {
			return records[:index]
		}
	}
	return records
}

// discardParts starts the next update from its beginning.
func (t *updateTransfer) discardParts() {
	t.received, t.cursor, t.branches, t.lastVersion = nil, &meridianv1.UpdateCursor{}, nil, 0
}

func (t *updateTransfer) runTick() {
	if len(t.received) > 0 && t.agent.tick >= t.timeoutTick {
		t.discardParts()
	}
}

func (t *updateTransfer) getPeer(node platform.NodeID) *transferPeer {
	if t.peers[node] == nil {
		t.peers[node] = &transferPeer{}
	}
	return t.peers[node]
}

// addChanges adds changes to message, or as much of them as destination can get now. It reports whether they are complete.
func (t *updateTransfer) addChanges(destination platform.NodeID, message *meridianv1.TopologyMessage, changes *meridianv1.Topology) (isComplete bool) {
	if len(takePart(changes.Credentials, maxPartBytes)) == len(changes.Credentials) {
		message.Update = changes
		return true
	}
	peer := t.getPeer(destination)
	start := peer.cursor
	if start.GetAfterId() == 0 || start.BaseVersion != changes.BaseVersion {
		start = &meridianv1.UpdateCursor{BaseVersion: changes.BaseVersion}
	}
	if start.EqualVT(peer.sentCursor) && t.agent.tick < peer.resendTick {
		return false
	}
	peer.sentCursor, peer.resendTick = start, t.agent.tick+partResendTickCount
	if peer.cursor == nil {
		// The node runs an earlier release.
		message.Update = changes
		return true
	}
	index, _ := searchRecords(changes.Credentials, getCredentialKey, start.AfterId+1)
	message.Part = &meridianv1.UpdatePart{Start: start, Credentials: takePart(changes.Credentials[index:], maxPartBytes)}
	if index+len(message.Part.Credentials) < len(changes.Credentials) {
		return false
	}
	changes.Credentials = selectChanged(changes.Credentials[:index], start.FirstVersion)
	message.Update = changes
	return true
}

// receiveChanges returns the changes that message has or completes, or nil.
func (t *updateTransfer) receiveChanges(source platform.NodeID, message *meridianv1.TopologyMessage) *meridianv1.Topology {
	t.getPeer(source).cursor = message.Cursor
	part, a := message.Part, t.agent
	if part == nil {
		return message.Update
	}
	if state := a.State(); supersedes(state, message) || message.Version <= state.Version && !supersedes(message, state) {
		return nil
	}
	switch {
	case len(t.received) == 0 && part.Start.GetAfterId() == 0:
		t.cursor, t.branches = &meridianv1.UpdateCursor{BaseVersion: part.Start.GetBaseVersion(), FirstVersion: message.Version}, message.Branches
	case !part.Start.EqualVT(t.cursor) || message.Version < t.lastVersion || !slices.EqualFunc(t.branches, message.Branches, (*meridianv1.TopologyBranch).EqualVT):
		return nil
	}
	t.received, t.lastVersion, t.timeoutTick = append(t.received, part.Credentials...), message.Version, a.tick+partTimeoutTickCount
	if changes := message.Update; changes != nil {
		changes.Credentials = deleteExpired(putRecords(t.received, getCredentialKey, changes.Credentials...), changes.DeletedExpireTime)
		t.discardParts()
		return changes
	}
	t.cursor = &meridianv1.UpdateCursor{BaseVersion: t.cursor.BaseVersion, AfterId: getCredentialKey(t.received[len(t.received)-1]), FirstVersion: t.cursor.FirstVersion}
	a.sendMessage(source, &meridianv1.TopologyMessage{Report: a.buildReport(false)})
	return nil
}
