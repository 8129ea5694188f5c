package auth

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Registry is the replicated list of credentials. It holds no secrets. Each node passes the IDs of the
// revoked ones to its Verifier.
type Registry interface {
	// PutCredential durably stores credential under its Id. A revoked credential stays revoked.
	PutCredential(ctx context.Context, credential *meridianv1.Credential) error
	// ListCredentials returns all stored credentials, which the caller does not modify.
	ListCredentials(ctx context.Context) ([]*meridianv1.Credential, error)
}

// Service implements the Credentials gRPC service. It must be registered with the operator role.
type Service struct {
	meridianv1.UnimplementedCredentialsServer
	verifier *Verifier
	registry Registry
}

// NewService returns a service that signs with the authority of verifier.
func NewService(verifier *Verifier, registry Registry) *Service {
	return &Service{verifier: verifier, registry: registry}
}

// CreateCredential returns a token only after the registry has stored its credential.
func (s *Service) CreateCredential(ctx context.Context, credential *meridianv1.Credential) (*meridianv1.CreatedCredential, error) {
	token, err := s.verifier.authority.IssueToken(credential)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.registry.PutCredential(ctx, credential); err != nil {
		return nil, status.Errorf(codes.Unavailable, "store credential %q: %v", credential.Name, err)
	}
	return &meridianv1.CreatedCredential{Credential: credential, Token: token}, nil
}

// RevokeCredential takes effect on this node before it returns, and on the others with their next
// topology update. It refuses the caller's own credential, so that one operator always remains.
func (s *Service) RevokeCredential(ctx context.Context, request *meridianv1.RevokeCredentialRequest) (*meridianv1.Credential, error) {
	if request.Id == GetCredential(ctx).GetId() {
		return nil, status.Errorf(codes.FailedPrecondition, "id %d is the caller's credential: revoke it with another operator credential", request.Id)
	}
	list, err := s.ListCredentials(ctx, nil)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(list.Credentials, func(stored *meridianv1.Credential) bool { return stored.Id == request.Id })
	if index < 0 {
		return nil, status.Errorf(codes.NotFound, "id %d: no such credential", request.Id)
	}
	credential := list.Credentials[index].CloneVT()
	credential.Revoked = true
	if err := s.registry.PutCredential(ctx, credential); err != nil {
		return nil, status.Errorf(codes.Unavailable, "revoke credential %d: %v", request.Id, err)
	}
	s.verifier.Revoke(request.Id)
	return credential, nil
}

// ListCredentials returns the credentials in order of creation.
func (s *Service) ListCredentials(ctx context.Context, _ *meridianv1.ListCredentialsRequest) (*meridianv1.CredentialList, error) {
	stored, err := s.registry.ListCredentials(ctx)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "list credentials: %v", err)
	}
	return &meridianv1.CredentialList{Credentials: slices.SortedFunc(slices.Values(stored), func(left, right *meridianv1.Credential) int {
		return cmp.Compare(left.CreateTime, right.CreateTime)
	})}, nil
}
