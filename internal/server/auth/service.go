package auth

import (
	"context"
	"fmt"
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
	// ListCredentials returns all stored credentials, which nobody modifies afterwards.
	ListCredentials(ctx context.Context) ([]*meridianv1.Credential, error)
	// CatchUp returns once ListCredentials includes every change that was stored before the call, through any node.
	CatchUp(ctx context.Context) error
	// EnforceRevocation follows the PutCredential that revoked id. It returns nil only once every shard refuses that credential.
	EnforceRevocation(ctx context.Context, id uint64) error
}

// Service implements the Credentials gRPC service. It must be registered with the operator role.
type Service struct {
	meridianv1.UnimplementedCredentialsServer
	verifier *Verifier
	registry Registry
	listing  credentialListing
}

// NewService returns a service that signs with the authority of verifier.
func NewService(verifier *Verifier, registry Registry) *Service {
	return &Service{verifier: verifier, registry: registry}
}

// CreateCredential returns a token only after the registry has stored its credential.
func (s *Service) CreateCredential(ctx context.Context, credential *meridianv1.Credential) (*meridianv1.CreatedCredential, error) {
	if HasMemberForm(credential) {
		return nil, status.Error(codes.InvalidArgument, "expire_time is 0, expected a time for the join role")
	}
	// The registry deletes the credentials that have expired at the CreateTime of a new one.
	if err := s.verifier.AwaitTime(ctx); err != nil {
		return nil, err
	}
	token, err := s.verifier.authority.IssueToken(credential)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.registry.PutCredential(ctx, credential); err != nil {
		return nil, describeRegistryError(err, "store credential %q", credential.Name)
	}
	return &meridianv1.CreatedCredential{Credential: credential, Token: token, CaCertificate: s.verifier.authority.CertificatePEM()}, nil
}

// ReissueCredential signs the stored credential, and not the claims of the token, which the holder of a leaked key could have made.
func (s *Service) ReissueCredential(ctx context.Context, request *meridianv1.ReissueCredentialRequest) (*meridianv1.CreatedCredential, error) {
	if err := s.registry.CatchUp(ctx); err != nil {
		return nil, describeRegistryError(err, "reissue a credential")
	}
	presented, release, err := s.verifier.Authenticate(ctx, request.Token)
	if err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "token: %v", err)
	}
	release()
	credential, err := s.findCredential(ctx, GetCredential(presented).Id)
	if err != nil {
		return nil, err
	}
	token, err := s.verifier.authority.signCredential(credential)
	if err != nil {
		return nil, err
	}
	if err := s.registry.PutCredential(ctx, credential); err != nil {
		return nil, describeRegistryError(err, "store credential %q", credential.Name)
	}
	return &meridianv1.CreatedCredential{Credential: credential, Token: token, CaCertificate: s.verifier.authority.CertificatePEM()}, nil
}

// findCredential returns a copy of the stored credential with id, or a gRPC status error. It follows CatchUp.
func (s *Service) findCredential(ctx context.Context, id uint64) (*meridianv1.Credential, error) {
	list, err := s.ListCredentials(ctx, &meridianv1.ListCredentialsRequest{AllowStale: true})
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(list.Credentials, func(stored *meridianv1.Credential) bool { return stored.Id == id })
	if index < 0 {
		return nil, status.Errorf(codes.NotFound, "id %d: no such credential", id)
	}
	return list.Credentials[index].CloneVT(), nil
}

// RevokeCredential succeeds only once every shard enforces the revocation, also if an earlier call stored it. It refuses the caller's own
// credential, and the registry refuses the last operator credential that never expires.
func (s *Service) RevokeCredential(ctx context.Context, request *meridianv1.RevokeCredentialRequest) (*meridianv1.Credential, error) {
	if request.Id == GetCredential(ctx).GetId() {
		return nil, status.Errorf(codes.FailedPrecondition, "id %d is the caller's credential: revoke it with another operator credential", request.Id)
	}
	if err := s.registry.CatchUp(ctx); err != nil {
		return nil, describeRegistryError(err, "revoke credential %d", request.Id)
	}
	credential, err := s.findCredential(ctx, request.Id)
	if err != nil {
		return nil, err
	}
	if !credential.Revoked {
		credential.Revoked, credential.RevokeTime = true, s.verifier.authority.GetTime().UnixNano()
	}
	if err := s.registry.PutCredential(ctx, credential); err != nil {
		return nil, describeRegistryError(err, "revoke credential %d", request.Id)
	}
	s.verifier.Revoke(request.Id)
	if err := s.registry.EnforceRevocation(ctx, request.Id); err != nil {
		return nil, status.Errorf(codes.Unavailable,
			"the revocation of credential %d is stored, but %v; the cluster completes it by itself, and a repeated request waits for that", request.Id, err)
	}
	return credential, nil
}

// describeRegistryError keeps the code of a refusal. After any other error the change may have been stored.
func describeRegistryError(err error, format string, arguments ...any) error {
	cause, code := status.Convert(err), codes.Unavailable
	if cause.Code() == codes.FailedPrecondition {
		code = cause.Code()
	}
	return status.Errorf(code, "%s: %s", fmt.Sprintf(format, arguments...), cause.Message())
}
