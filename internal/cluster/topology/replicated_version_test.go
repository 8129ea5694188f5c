package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

func TestVersionStepOfALargeTopologyFitsInAnEntry(t *testing.T) {
	upgraded := newDraft(startUnformedCluster(t, 3).nodes[1].agent.State())
	name := strings.Repeat("x", 1<<20)
	for id := range uint64(70) {
		upgraded.putCredential(&meridianv1.Credential{Id: id + 1, Name: name})
	}
	leader := controller{agent: startTestCluster(t, 3, 1, 3).findAgent(), state: upgraded.State}
	if changes := leader.createDraft().GetChanges(upgraded.Version); changes.Version != firstReplicatedVersion || changes.SizeVT() > 1<<20 {
		t.Errorf("the entry has version %d and %d bytes, expected version %d and at most 1 MiB", changes.Version, changes.SizeVT(), firstReplicatedVersion)
	}
}

// earlierReleaseGroup converts the proposals of controller to those of a release that makes no step to firstReplicatedVersion.
type earlierReleaseGroup struct {
	replica.Group
	controller *controller
}

// renumberRecords removes the records that only repeat one of committed, and gives the others version.
func renumberRecords[Record interface {
	GetVersion() uint64
	EqualVT(Record) bool
}](records, committed []Record, version uint64, setVersion func(Record, uint64)) []Record {
	return slices.DeleteFunc(records, func(record Record) bool {
		defer setVersion(record, version)
		return slices.ContainsFunc(committed, func(other Record) bool {
			setVersion(record, other.GetVersion())
			return record.EqualVT(other)
		})
	})
}

func (g earlierReleaseGroup) Propose(leadership replica.Leadership, data []byte) {
	changes, state := &meridianv1.Topology{}, g.controller.state
	if err := changes.UnmarshalVT(data); err != nil {
		panic(err)
	}
	changes.Version = state.Version + 1
	changes.Nodes = renumberRecords(changes.Nodes, state.Nodes, changes.Version, func(record *meridianv1.NodeRecord, version uint64) { record.Version = version })
	changes.Groups = renumberRecords(changes.Groups, state.Groups, changes.Version, func(record *meridianv1.GroupRecord, version uint64) { record.Version = version })
	changes.Credentials = renumberRecords(changes.Credentials, state.Credentials, changes.Version, func(record *meridianv1.CredentialRecord, version uint64) { record.Version = version })
	if len(changes.Nodes)+len(changes.Groups)+len(changes.Credentials) == 0 {
		g.controller.handleCommit(state)
		return
	}
	g.Group.Propose(leadership, encodeMessage(changes))
}

func emulateEarlierRelease(c *testCluster) {
	leader := c.nodes[1].agent.controller
	leader.group = earlierReleaseGroup{leader.group, leader}
}

// The image's version is below, equal to and above that of the real cluster in turn.
func TestImageTokensHideNoRevocationOfAnEarlierRelease(t *testing.T) {
	for tokenCount := uint64(1); tokenCount <= 15; tokenCount++ {
		scenario := imageScenario{tokenCount: tokenCount, prepareRealCluster: func(c *testCluster) {
			emulateEarlierRelease(c)
			// The revocation has the version of the image's first token.
			c.putJoinToken(1, true)
		}}
		t.Run(fmt.Sprintf("%d tokens, with a leader", tokenCount), scenario.checkImageIsRebuilt)
		t.Run(fmt.Sprintf("%d tokens, without a leader", tokenCount), func(t *testing.T) {
			c := scenario.startCluster(t)
			c.nodes[3].Kill()
			c.RunFor(time.Second)
			if state := c.nodes[1].agent.State(); !state.FindCredential(1).GetRevoked() || state.Version >= firstReplicatedVersion {
				t.Fatalf("node 1 has version %d and %v, expected a revocation before the step", state.Version, state.FindCredential(1))
			}
		})
	}
}

func TestImageTokensHideNoRevocationOfALargeTopology(t *testing.T) {
	imageScenario{tokenCount: 1, prepareRealCluster: func(c *testCluster) {
		c.putJoinToken(1, true)
		_, err := c.sendRequest(0, newPutRequest(&meridianv1.Credential{Id: 100, Name: strings.Repeat("x", maxRepeatedStateBytes)}))
		c.check(err)
	}}.checkImageIsRebuilt(t)
}

func TestLeaderOfAnEarlierReleaseOvertakesAdoptedImageTokens(t *testing.T) {
	c := imageScenario{tokenCount: 30, prepareRealCluster: emulateEarlierRelease}.startCluster(t)
	for id := uint32(2); id <= 3; id++ {
		// This is the answer to a node that has the image among its seeds.
		agent := c.nodes[id].agent
		agent.MergeChanges(c.nodes[1].agent.State().GetChanges(agent.GetBaseVersion()), func() {})
	}
	c.RunFor(5 * time.Second)
	c.putJoinToken(2000, false)
	if c.waitUntilSettled(time.Minute); !c.nodes[1].agent.State().FindCredential(1).GetRevoked() {
		t.Fatal("node 1 lacks the revocation")
	}
}
