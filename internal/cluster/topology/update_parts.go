package topology

import (
	"slices"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// maxPartBytes bounds the credentials of one message. It is below the size of the transport's queue, so other messages still pass.
	maxPartBytes = 3 << 20
	// wholeResendTickCount is the least time between two large updates for a node that accepts no parts.
	wholeResendTickCount = 10
	// partTimeoutTickCount is how long a node waits for a requested part. Each timeout doubles that, up to maxPartTimeoutCount times.
	partTimeoutTickCount = 50
	maxPartTimeoutCount  = 5
)

// updateTransfer moves changes whose credentials exceed maxPartBytes. It belongs to the Agent's queue.
//
// A node that has such changes offers them with an empty UpdatePart. The receiver requests each part with a report and an UpdatePart
// that has only its start. It has one request pending at a time, so that copies of a part do not fill a slow link.
//
// The receiver collects the credentials in the order of their IDs. Any node of the same history can continue from its cursor, even
// though its State has advanced. The receiver's State changes only with the last part, so it never has a version without all of
// that version's records.
type updateTransfer struct {
	agent *Agent
	// peers holds the nodes that have sent a message.
	peers map[platform.NodeID]*transferPeer

	// received is the credentials before cursor. They are from States of the history branches, up to lastVersion.
	received    []*meridianv1.CredentialRecord
	cursor      *meridianv1.UpdateCursor
	branches    []*meridianv1.TopologyBranch
	lastVersion uint64

	// supplier has the pending request, which was sent at requestStamp and times out in timeoutTick. It is 0 if there is none.
	supplier     platform.NodeID
	requestStamp uint64
	timeoutTick  int64
	timeoutCount int
	// hasSupplier is supplier != 0 as of the last tick. Only it may be used outside the Agent's queue.
	hasSupplier atomic.Bool
}

// IsReceivingParts reports whether the node awaits a part of large changes that a peer has offered.
func (a *Agent) IsReceivingParts() bool { return a.transfer.hasSupplier.Load() }

type transferPeer struct {
	// acceptsParts is false for an earlier release, which gets no large update before resendTick.
	acceptsParts bool
	resendTick   int64
	// requestedStart is the unanswered request in the node's last message, or nil.
	requestedStart *meridianv1.UpdateCursor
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
	if t.supplier != 0 && t.agent.tick >= t.timeoutTick {
		t.supplier, t.timeoutCount = 0, min(t.timeoutCount+1, maxPartTimeoutCount)
	}
	t.hasSupplier.Store(t.supplier != 0)
}

// endRequest allows the next request, if node has the pending one.
func (t *updateTransfer) endRequest(node platform.NodeID) {
	if t.supplier == node {
		t.supplier = 0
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
	if !peer.acceptsParts {
		if t.agent.tick < peer.resendTick {
			return false
		}
		message.Update, peer.resendTick = changes, t.agent.tick+wholeResendTickCount
		return true
	}
	start := peer.requestedStart
	if peer.requestedStart = nil; start == nil {
		message.Part = &meridianv1.UpdatePart{}
		return false
	}
	if start.AfterId == 0 || start.BaseVersion != changes.BaseVersion {
		start = &meridianv1.UpdateCursor{BaseVersion: changes.BaseVersion}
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
	peer, part, a := t.getPeer(source), message.Part, t.agent
	peer.acceptsParts, peer.requestedStart = message.Cursor != nil, nil
	if part != nil && message.Report != nil {
		peer.requestedStart, part = part.Start, nil
	}
	// A link keeps the order of its frames. If the supplier has received a later message than the request, no part is on its way.
	if now := a.freshness.getStamp(); now-message.EchoedStamp < now-t.requestStamp {
		t.endRequest(source)
	}
	if part == nil {
		return message.Update
	}
	if relation := a.State().compareHistory(message); relation != historyIsObsolete && (relation != historyIsShared || message.Version <= a.State().Version) {
		return nil
	}
	switch {
	case part.Start != nil && part.Start.AfterId == 0 && (len(t.received) == 0 || part.Start.BaseVersion != t.cursor.BaseVersion):
		// A supplier starts again if the State has advanced from the cursor's base.
		t.discardParts()
		t.cursor, t.branches = &meridianv1.UpdateCursor{BaseVersion: part.Start.BaseVersion, FirstVersion: message.Version}, message.Branches
	case part.Start == nil || !part.Start.EqualVT(t.cursor) || !t.canContinue(message):
		t.requestPart(source, message)
		return nil
	}
	t.received, t.lastVersion, t.supplier = append(t.received, part.Credentials...), message.Version, 0
	if changes := message.Update; changes != nil {
		changes.Credentials = deleteExpired(putRecords(t.received, getCredentialKey, changes.Credentials...), changes.DeletedExpireTime)
		t.discardParts()
		t.timeoutCount = 0
		return changes
	}
	t.cursor = &meridianv1.UpdateCursor{BaseVersion: t.cursor.BaseVersion, AfterId: getCredentialKey(t.received[len(t.received)-1]), FirstVersion: t.cursor.FirstVersion}
	t.requestPart(source, message)
	return nil
}

// canContinue reports whether the sender of message can supply the part after received.
func (t *updateTransfer) canContinue(message *meridianv1.TopologyMessage) bool {
	return len(t.received) == 0 || message.Version >= t.lastVersion && slices.EqualFunc(t.branches, message.Branches, (*meridianv1.TopologyBranch).EqualVT)
}

// requestPart asks source, which has sent message, for the part at cursor, unless a request is pending.
func (t *updateTransfer) requestPart(source platform.NodeID, message *meridianv1.TopologyMessage) {
	if t.supplier != 0 {
		return
	}
	a := t.agent
	if !t.canContinue(message) {
		// The nodes that can continue have one more timeout to offer the part.
		if a.tick < t.timeoutTick+partTimeoutTickCount {
			return
		}
		t.discardParts()
	}
	if a.sendMessage(source, &meridianv1.TopologyMessage{Report: a.buildReport(false), Part: &meridianv1.UpdatePart{Start: t.cursor}}) {
		t.supplier, t.requestStamp, t.timeoutTick = source, a.freshness.getStamp(), a.tick+partTimeoutTickCount<<t.timeoutCount
	}
}
