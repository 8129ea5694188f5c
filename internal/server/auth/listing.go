package auth

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

// credentialListing keeps the latest list, because a continuous backup asks for it every second. It is safe for concurrent use.
type credentialListing struct {
	mutex sync.Mutex
	// list was made from stored, when the verifier had revokedCount revocations and trusted the keys from trustedGeneration.
	list              *meridianv1.CredentialList
	stored            []*meridianv1.Credential
	revokedCount      int
	trustedGeneration uint32
}

// ListCredentials returns the credentials in order of creation. It includes the revocations that only the node's shards
// have, so a backup that asks a shard's leader after its cut gets every revocation that had succeeded.
func (s *Service) ListCredentials(ctx context.Context, request *meridianv1.ListCredentialsRequest) (*meridianv1.CredentialList, error) {
	// A node that may not answer says so here, without a wait for CatchUp.
	stored, err := s.registry.ListCredentials(ctx)
	if err == nil && !request.GetAllowStale() {
		if err = s.registry.CatchUp(ctx); err != nil {
			return nil, describeRegistryError(err, "list credentials")
		}
		stored, err = s.registry.ListCredentials(ctx)
	}
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "list credentials: %v", err)
	}
	list := s.listing.getList(stored, s.verifier)
	if list.Digest == request.GetKnownDigest() {
		return &meridianv1.CredentialList{Digest: list.Digest}, nil
	}
	return list, nil
}

// getList returns stored, with the revocations of verifier. A credential whose key has been replaced counts as revoked. The caller
// does not modify the result.
func (l *credentialListing) getList(stored []*meridianv1.Credential, verifier *Verifier) *meridianv1.CredentialList {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	revokedCount, trustedGeneration := len(verifier.ListRevoked()), verifier.authority.ring.Load().trusted[0].generation
	if l.list != nil && revokedCount == l.revokedCount && trustedGeneration == l.trustedGeneration && slices.Equal(stored, l.stored) {
		return l.list
	}
	list := &meridianv1.CredentialList{Credentials: slices.SortedFunc(slices.Values(stored), func(left, right *meridianv1.Credential) int {
		return cmp.Or(cmp.Compare(left.CreateTime, right.CreateTime), cmp.Compare(left.Id, right.Id))
	})}
	for index, credential := range list.Credentials {
		if !credential.Revoked && (verifier.isRevoked(credential.Id) || credential.KeyGeneration < trustedGeneration) {
			list.Credentials[index] = credential.CloneVT()
			list.Credentials[index].Revoked = true
		}
	}
	list.Digest = max(1, xxh3.Hash(codec.AppendProto(nil, list)))
	l.list, l.stored, l.revokedCount, l.trustedGeneration = list, stored, revokedCount, trustedGeneration
	return list
}
