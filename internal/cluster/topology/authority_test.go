package topology

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// newRotatingPlanner returns a planner at step of a rotation, which every node has stored.
func newRotatingPlanner(t *testing.T, step uint32, credentials ...*meridianv1.Credential) *planner {
	p := newTestPlanner(t, 3, 3, 1, 3)
	p.Authority = &meridianv1.AuthorityState{Step: step}
	for _, node := range p.Nodes {
		p.observer.getReport(node.Id).Usage = &meridianv1.NodeUsage{AuthorityStep: step}
	}
	for _, credential := range credentials {
		p.putCredential(credential)
	}
	return p
}

func reissueCredential(credential *meridianv1.Credential) *meridianv1.Credential {
	credential.KeyGeneration = 1
	return credential
}

func TestLockedOutOperatorIsNotTheRemainingOne(t *testing.T) {
	p := newRotatingPlanner(t, 3, newOperator(1, 0, false), reissueCredential(newOperator(2, 0, false)))
	if p.storeCredential(reissueCredential(newOperator(2, 0, true))) == nil {
		t.Error("the only permanent operator of the present keys was revoked")
	}
	if err := p.storeCredential(newOperator(1, 0, true)); err != nil {
		t.Errorf("the revocation of the locked-out operator: %v", err)
	}
}

func TestFinishKeepsAPermanentOperator(t *testing.T) {
	p := newRotatingPlanner(t, 2, newOperator(1, 0, false), reissueCredential(newOperator(2, 99, false)))
	if p.setAuthority(&meridianv1.AuthorityState{Step: 3}) == nil {
		t.Fatal("the finish has locked out the only permanent operator")
	}
	// The second request is a delayed copy of the credential's creation.
	for _, credential := range []*meridianv1.Credential{reissueCredential(newOperator(1, 0, false)), newOperator(1, 0, false)} {
		if err := p.storeCredential(credential); err != nil {
			t.Fatal(err)
		}
	}
	if err := p.setAuthority(&meridianv1.AuthorityState{Step: 3}); err != nil || p.Authority.Step != 3 {
		t.Fatalf("after the reissue, the finish gives step %d and error %v, expected step 3", p.Authority.Step, err)
	}
}

func TestOnlyAStoredAndValidCredentialAdmitsANode(t *testing.T) {
	const validID, lockedOutID, revokedID, unknownID = 1, 2, 3, 4
	p := newRotatingPlanner(t, 3, &meridianv1.Credential{Id: validID, KeyGeneration: 1}, &meridianv1.Credential{Id: lockedOutID},
		&meridianv1.Credential{Id: revokedID, KeyGeneration: 1, Revoked: true})
	for _, caller := range []uint64{unknownID, revokedID, lockedOutID, validID} {
		request := newJoinRequest(newLocation(3, 3), 77)
		request.Caller = caller
		if _, err := p.applyRequest(request); (err == nil) != (caller == validID) {
			t.Errorf("the join of caller %d has error %v, expected a success only for %d", caller, err, validID)
		}
	}
}
