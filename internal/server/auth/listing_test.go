package auth_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

type listedRegistry struct {
	auth.Registry
	credentials []*meridianv1.Credential
	// committed, unless it is nil, is the list of the topology group's leader.
	committed    []*meridianv1.Credential
	catchUpError error
}

func (r *listedRegistry) CatchUp(context.Context) error {
	if r.committed != nil && r.catchUpError == nil {
		r.credentials = r.committed
	}
	return r.catchUpError
}

func (r *listedRegistry) ListCredentials(context.Context) ([]*meridianv1.Credential, error) {
	return slices.Clone(r.credentials), nil
}

func TestListIsOmittedOnlyWhileItHasTheKnownDigest(t *testing.T) {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	verifier, registry := auth.NewVerifier(authority), &listedRegistry{credentials: []*meridianv1.Credential{{Id: 1}, {Id: 2}}}
	service, knownDigest := auth.NewService(verifier, registry), uint64(0)
	for _, step := range []struct {
		name          string
		apply         func()
		expectedCount int
	}{
		{"the first request", func() {}, 2},
		{"no change", func() {}, 0},
		{"another node", func() { service = auth.NewService(verifier, registry) }, 0},
		{"a revocation that only a shard has", func() { verifier.Revoke(2) }, 2},
		{"a reissue", func() { registry.credentials[0] = &meridianv1.Credential{Id: 1, KeyGeneration: 1} }, 2},
		{"a creation", func() { registry.credentials = append(registry.credentials, &meridianv1.Credential{Id: 3}) }, 3},
	} {
		step.apply()
		list, err := service.ListCredentials(t.Context(), &meridianv1.ListCredentialsRequest{KnownDigest: knownDigest})
		if err != nil || len(list.Credentials) != step.expectedCount || (list.Digest == knownDigest) != (step.expectedCount == 0) {
			t.Fatalf("after %s: list %v, %v, expected %d credentials; the known digest is %d", step.name, list, err, step.expectedCount, knownDigest)
		}
		knownDigest = list.Digest
	}
}

func TestLaggingNodeListsEveryCommittedChange(t *testing.T) {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	registry := &listedRegistry{
		credentials: []*meridianv1.Credential{{Id: 1}}, committed: []*meridianv1.Credential{{Id: 1, Revoked: true}, {Id: 2}},
		catchUpError: errors.New("the topology group has no leader"),
	}
	service := auth.NewService(auth.NewVerifier(authority), registry)
	if list, err := service.ListCredentials(t.Context(), &meridianv1.ListCredentialsRequest{}); err == nil {
		t.Errorf("without a leader: list %v, expected an error", list)
	}
	if list, err := service.ListCredentials(t.Context(), &meridianv1.ListCredentialsRequest{AllowStale: true}); err != nil || len(list.Credentials) != 1 {
		t.Errorf("with allow_stale: list %v, error %v, expected the node's 1 credential", list, err)
	}
	registry.catchUpError = nil
	if list, err := service.ListCredentials(t.Context(), &meridianv1.ListCredentialsRequest{}); err != nil || len(list.Credentials) != 2 || !list.Credentials[0].Revoked {
		t.Errorf("list %v, error %v, expected 2 credentials, the first one revoked", list, err)
	}
}
