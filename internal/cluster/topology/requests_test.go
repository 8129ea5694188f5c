package topology

import (
	"errors"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	stateActive   = meridianv1.NodeState_NODE_STATE_ACTIVE
	stateDraining = meridianv1.NodeState_NODE_STATE_DRAINING
	stateRemoving = meridianv1.NodeState_NODE_STATE_REMOVING
)

func newStateRequest(id uint32, state meridianv1.NodeState) *meridianv1.TopologyRequest {
	return &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SetNodeState{SetNodeState: &meridianv1.NodeRecord{Id: id, State: state}}}
}

// deliverCopy gives request, which node 4 has sent before, to every node.
func (c *testCluster) deliverCopy(request *meridianv1.TopologyRequest) {
	for id := range uint32(len(c.nodes)) {
		c.nodes[id+1].agent.receiveFrame(4, encodeMessage(&meridianv1.TopologyMessage{Request: request}))
	}
	c.RunFor(time.Second)
}

func TestDelayedCopyDoesNotUndoALaterNodeState(t *testing.T) {
	for _, test := range []struct {
		earlier, later meridianv1.NodeState
		// isLost means that no copy of the earlier request arrives before the later one.
		isLost bool
	}{{stateDraining, stateActive, false}, {stateRemoving, stateActive, false}, {stateActive, stateDraining, false}, {stateRemoving, stateActive, true}} {
		c := startTestCluster(t, 4, 4, 3)
		request := newStateRequest(4, test.earlier)
		if test.isLost {
			c.Partition(4)
		}
		if _, err := c.sendRequest(0, request); errors.Is(err, ErrUnavailable) != test.isLost {
			t.Fatalf("%+v: error %v", test, err)
		}
		c.Heal()
		c.check(c.setNodeState(4, test.later))
		c.deliverCopy(request)
		if state := c.findAgent().State().FindNode(4).State; state != test.later {
			t.Errorf("%+v: the node is %v", test, state)
		}
	}
}

func TestDelayedJoinDoesNotReplaceALaterNode(t *testing.T) {
	c := startTestCluster(t, 4, 2, 3)
	location := newLocation(4, 3)
	request := newJoinRequest(location, 1)
	request.BaseVersion = c.findAgent().State().Version
	id := c.joinNode(location)
	c.RunFor(time.Second)
	c.nodes[id].Kill()
	c.RunFor(3 * time.Second)
	c.deliverCopy(request)
	if state := c.findAgent().State(); len(state.Nodes) != 5 || state.FindNode(id).State != stateActive {
		t.Errorf("nodes %v, expected 5 active ones", state.Nodes)
	}
}

func TestDelayedConfirmationDoesNotReachALaterProcess(t *testing.T) {
	c := startTestCluster(t, 4, 4, 3)
	request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_ConfirmDisk{ConfirmDisk: true}, Incarnation: c.nodes[1].agent.incarnation}
	_, err := c.sendRequest(1, request)
	c.check(err)
	c.nodes[1].PowerOff()
	c.nodes[1].positions = &replica.MemoryPositionStore{}
	c.Partition(1)
	c.startNode(1)
	c.RunFor(time.Second)
	c.deliverCopy(request)
	groups := c.nodes[1].agent.host.Status().Groups
	if len(groups) == 0 || slices.ContainsFunc(groups, func(group replica.GroupStatus) bool { return group.State != replica.StateSuspect }) {
		t.Errorf("replicas %+v, expected all to be suspect", groups)
	}
}

func TestDeposedLeaderAcknowledgesNothing(t *testing.T) {
	c := startTestCluster(t, 4, 2, 3)
	_, err := c.sendRequest(0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_RecordBackup{RecordBackup: 2}})
	c.check(err)
	leader := c.getStatus().TopologyGroup.Leader
	c.Partition(platform.NodeID(leader))
	isDone := false
	request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_RecordBackup{RecordBackup: 1}}
	c.nodes[leader].agent.SendRequest(0, request, time.Second, func(_ *meridianv1.TopologyResponse, failure error) { isDone, err = true, failure })
	if c.RunUntil(func() bool { return isDone }, time.Minute); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a request that changes nothing ended with error %v on a leader without a majority", err)
	}
}

func newOperator(id uint64, expireTime int64, isRevoked bool) *meridianv1.Credential {
	return &meridianv1.Credential{Id: id, Role: meridianv1.Role_ROLE_OPERATOR, ExpireTime: expireTime, Revoked: isRevoked}
}

func TestOneOperatorAlwaysRemains(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 1, 3)
	for index, step := range []struct {
		caller     uint64
		credential *meridianv1.Credential
		isRefused  bool
	}{
		{0, newOperator(1, 0, false), false}, {1, newOperator(2, 0, false), false}, {1, newOperator(3, 0, false), false}, {1, newOperator(4, 99, false), false},
		{1, newOperator(2, 0, true), false},
		{2, newOperator(1, 0, true), true}, // The caller has been revoked.
		{4, newOperator(1, 0, true), false},
		{4, newOperator(3, 0, true), true}, // Only the caller would remain, and it expires.
		{3, newOperator(4, 99, true), false},
	} {
		request := newPutRequest(step.credential)
		request.Caller = step.caller
		if _, err := p.applyRequest(request); (err != nil) != step.isRefused {
			t.Errorf("step %d: error %v, expected a refusal: %t", index, err, step.isRefused)
		}
	}
}

func TestOnlyValidCredentialsCountTowardTheLimit(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 1, 3)
	for id := uint64(1); id <= maxCredentialCount; id++ {
		p.putCredential(&meridianv1.Credential{Id: id, ExpireTime: []int64{0, 100, 200, 300}[id%4]})
	}
	cached := p.State
	p.advance()
	create := func(id uint64, now int64) error {
		return p.storeCredential(&meridianv1.Credential{Id: maxCredentialCount + id, CreateTime: now})
	}
	if create(1, 99) == nil {
		t.Fatal("a credential was created beyond the limit")
	}
	if err := errors.Join(p.storeCredential(&meridianv1.Credential{Id: 4, Revoked: true}), create(2, 99), create(3, 250)); err != nil {
		t.Fatal(err)
	}
	merged := cached.merge(p.GetChanges(cached.Version))
	if expected := maxCredentialCount/2 + 2; len(p.Credentials) != expected || !merged.EqualVT(p.Topology) || merged.DeletedExpireTime != 200 {
		t.Errorf("the leader has %d credentials and a cache %d, deleted up to %d; expected %d and 200", len(p.Credentials), len(merged.Credentials), merged.DeletedExpireTime, expected)
	}
}
