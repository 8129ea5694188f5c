package topology

import (
	"errors"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

func TestKnownIssueImageTokensHideARevocationOfAnEarlierRelease(t *testing.T) {
	c := startUnformedCluster(t, 3)
	c.putJoinToken(1, false)
	image := c.nodes[1].agent
	// An earlier release makes no step to firstReplicatedVersion.
	released := newDraft(image.State())
	released.putCredential(&meridianv1.Credential{Id: 1, Role: meridianv1.Role_ROLE_JOIN, Revoked: true})
	c.putJoinToken(2, false)
	image.adoptState(released.State)
	c.RunFor(time.Second)
	var violation error
	if !image.State().FindCredential(1).GetRevoked() {
		violation = errors.New("the image ignored the revocation")
	}
	knownissue.ExpectFailure(t, violation)
}
