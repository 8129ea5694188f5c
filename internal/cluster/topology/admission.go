package topology

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"unicode/utf8"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const maxLocationFieldBytes = 255

// retryableError is a refusal that may end by itself.
type retryableError struct{ error }

// ValidateLocation checks the fields of location that a node declares.
func ValidateLocation(location *meridianv1.NodeLocation) error {
	fields := []struct{ name, value string }{
		{"peer address", location.GetPeerAddress()}, {"client address", location.GetClientAddress()},
		{"machine", location.GetMachine()}, {"rack", location.GetRack()},
	}
	for _, field := range fields {
		if field.value == "" || len(field.value) > maxLocationFieldBytes {
			return fmt.Errorf("%s %q: expected 1 to %d bytes", field.name, field.value, maxLocationFieldBytes)
		}
	}
	if site := location.Site; len(site) > maxLocationFieldBytes || !utf8.ValidString(site) || strings.ContainsAny(site, ", ") {
		return fmt.Errorf("site %q: expected up to %d bytes of UTF-8, without a comma or a space", site, maxLocationFieldBytes)
	}
	for _, field := range fields[:2] {
		if _, _, err := net.SplitHostPort(field.value); err != nil {
			return fmt.Errorf("%s %q: expected HOST:PORT", field.name, field.value)
		}
	}
	return nil
}

// applyRequest validates request and adds it to the draft. It changes nothing if it returns an error.
func (p *planner) applyRequest(request *meridianv1.TopologyRequest) (createdID uint32, err error) {
	if caller := p.FindCredential(request.Caller); caller.GetRevoked() {
		return 0, fmt.Errorf("the caller's credential %q (ID %d) is revoked", caller.Name, caller.Id)
	}
	switch body := request.Body.(type) {
	case *meridianv1.TopologyRequest_Barrier:
		return 0, nil
	case *meridianv1.TopologyRequest_Join:
		if err := p.CheckJoinCredential(request.Caller); err != nil && request.Caller != 0 {
			return 0, err
		}
		return p.addNode(body.Join, request.BaseVersion)
	case *meridianv1.TopologyRequest_SetNodeState:
		return 0, p.setNodeState(body.SetNodeState.GetId(), body.SetNodeState.GetState(), request.BaseVersion)
	case *meridianv1.TopologyRequest_PutCredential:
		return 0, p.storeCredential(body.PutCredential)
	case *meridianv1.TopologyRequest_RecordBackup:
		if body.RecordBackup > p.LastBackupTime {
			p.LastBackupTime, p.changed = body.RecordBackup, true
		}
		return 0, nil
	case *meridianv1.TopologyRequest_FinalizeUpgrade:
		return 0, p.requireVersion(body.FinalizeUpgrade)
	case *meridianv1.TopologyRequest_SplitShard:
		return p.startSplit(body.SplitShard.GetId(), body.SplitShard.GetLastSlot())
	case *meridianv1.TopologyRequest_MergeShards:
		return p.requestMerge(body.MergeShards)
	case *meridianv1.TopologyRequest_SetAuthority:
		return 0, p.setAuthority(body.SetAuthority)
	case *meridianv1.TopologyRequest_SetPolicy:
		return 0, p.setPolicy(body.SetPolicy)
	default:
		return 0, fmt.Errorf("request type %T is unknown to this version", body)
	}
}

// addNode admits a node. If it has the peer address of a node that is down, it is that node's successor
// with an empty disk, and the old node is removed without waiting for Tuning.DeadNodeTimeout.
func (p *planner) addNode(request *meridianv1.NodeRecord, baseVersion uint64) (uint32, error) {
	if err := ValidateLocation(request.GetLocation()); err != nil {
		return 0, err
	}
	if request.JoinKey == 0 {
		return 0, errors.New("join_key is 0, expected a random value")
	}
	if index := slices.IndexFunc(p.Nodes, func(node *meridianv1.NodeRecord) bool { return node.JoinKey == request.JoinKey }); index >= 0 {
		return p.Nodes[index].Id, nil
	}
	predecessor, err := p.checkLocation(request.Location)
	if err != nil {
		return 0, err
	}
	if predecessor != 0 {
		if err := checkRequestOrder(p.FindNode(predecessor), baseVersion); err != nil {
			return 0, retryableError{err}
		}
		p.storeNodeState(predecessor, meridianv1.NodeState_NODE_STATE_REMOVING)
	}
	id := p.Nodes[len(p.Nodes)-1].Id + 1
	p.putNode(&meridianv1.NodeRecord{Id: id, Location: p.getStoredLocation(request.Location), State: meridianv1.NodeState_NODE_STATE_ACTIVE, JoinKey: request.JoinKey, RequestVersion: p.Version})
	p.logger.Info("node joined", "joined_node", id, "peer_address", request.Location.PeerAddress, "rack", request.Location.Rack, "replaced_node", predecessor)
	return id, nil
}

// checkLocation checks a new node's location against the others, and returns the node that it replaces, or 0.
func (p *planner) checkLocation(location *meridianv1.NodeLocation) (predecessor uint32, err error) {
	nodeCount := 0
	for _, node := range p.Nodes {
		if node.State == meridianv1.NodeState_NODE_STATE_REMOVED {
			continue
		}
		nodeCount++
		switch {
		case node.Location == nil:
			return 0, retryableError{fmt.Errorf("node %d has not declared its location yet", node.Id)}
		case node.Location.PeerAddress == location.PeerAddress:
			if !p.observer.isDown(node.Id) {
				return 0, retryableError{fmt.Errorf("peer address %s belongs to node %d, which is not known to be down", location.PeerAddress, node.Id)}
			}
			predecessor = node.Id
		case node.Location.Machine == location.Machine && node.Location.Rack != location.Rack:
			err := fmt.Errorf("rack %q: node %d has declared that machine %q is in rack %q", location.Rack, node.Id, location.Machine, node.Location.Rack)
			if node.State == meridianv1.NodeState_NODE_STATE_REMOVING {
				return 0, retryableError{err}
			}
			return 0, err
		}
	}
	if nodeCount >= MaxNodeCount {
		return 0, fmt.Errorf("the cluster has %d nodes, which is the limit", nodeCount)
	}
	return predecessor, p.checkSite(location)
}

// checkRequestOrder refuses a request that was first sent at baseVersion, if another one has concerned node since. It
// may be a delayed copy, whose caller has long had an answer.
func checkRequestOrder(node *meridianv1.NodeRecord, baseVersion uint64) error {
	if node.RequestVersion > baseVersion {
		return fmt.Errorf("another request has set the state of node %d to %v meanwhile", node.Id, node.State)
	}
	return nil
}

func (p *planner) storeNodeState(id uint32, state meridianv1.NodeState) {
	node := p.editNode(id)
	node.State, node.RequestVersion = state, p.Version
}

func (p *planner) setNodeState(id uint32, state meridianv1.NodeState, baseVersion uint64) error {
	node := p.FindNode(id)
	switch {
	case node == nil:
		return fmt.Errorf("node %d does not exist", id)
	case state < meridianv1.NodeState_NODE_STATE_ACTIVE || state > meridianv1.NodeState_NODE_STATE_REMOVING:
		return fmt.Errorf("state %v: expected active, draining or removing", state)
	case node.State == state && node.RequestVersion <= baseVersion:
		// The record changes all the same, so that an earlier request that is still on its way is refused.
		p.storeNodeState(id, state)
		return nil
	case node.State == state || node.State == meridianv1.NodeState_NODE_STATE_REMOVED && state == meridianv1.NodeState_NODE_STATE_REMOVING:
		return nil
	case node.State == meridianv1.NodeState_NODE_STATE_REMOVED:
		return fmt.Errorf("node %d has been removed; it can join again with an empty data directory", id)
	}
	if err := checkRequestOrder(node, baseVersion); err != nil {
		return err
	}
	if state != meridianv1.NodeState_NODE_STATE_ACTIVE {
		if err := p.checkDrain(id); err != nil {
			return err
		}
	}
	p.storeNodeState(id, state)
	p.logger.Info("node state changed", "changed_node", id, "state", state)
	return nil
}

// countActiveRacks counts the racks that have an active node other than excluded.
func (s State) countActiveRacks(excluded uint32) int {
	racks := map[string]bool{}
	for _, node := range s.Nodes {
		if node.State == meridianv1.NodeState_NODE_STATE_ACTIVE && node.Id != excluded && node.Location != nil {
			racks[node.Location.Rack] = true
		}
	}
	return len(racks)
}
