package topology

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

const (
	// maxCredentialCount bounds the credentials that are neither revoked nor expired. With that many records, the expired
	// ones are deleted. It allows 100,000 instances to replace theirs.
	maxCredentialCount = 200_000
	// maxVersion5CredentialCount is the limit of the releases to which a cluster can return before cluster version 6.
	maxVersion5CredentialCount = 20_000
)

func (s State) getMaxCredentialCount() int {
	if s.Active() < clusterversion.Version6 {
		return maxVersion5CredentialCount
	}
	return maxCredentialCount
}

// FindCredential returns the credential with id, or nil.
func (s State) FindCredential(id uint64) *meridianv1.Credential {
	return findRecord(s.Credentials, getCredentialKey, id).GetCredential()
}

// IsRefused reports whether credential is revoked, or has been locked out by a rotation for which it was not reissued.
func (s State) IsRefused(credential *meridianv1.Credential) bool {
	return isRefused(credential, s.Authority)
}

func isRefused(credential *meridianv1.Credential, authority *meridianv1.AuthorityState) bool {
	return credential.Revoked || credential.KeyGeneration < getTrustedGeneration(authority)
}

// CheckJoinCredential returns an error unless the credential with id may receive the authority. Only a stored one can be revoked.
func (s State) CheckJoinCredential(id uint64) error {
	switch credential := s.FindCredential(id); {
	case credential == nil:
		return fmt.Errorf("the cluster has no record of the join token (ID %d): print a new one with `meridian node join-token`", id)
	case s.IsRefused(credential):
		return fmt.Errorf("the caller's credential %q (ID %d) is revoked", credential.Name, id)
	}
	return nil
}

func hasExpired(credential *meridianv1.Credential, time int64) bool {
	return credential.GetExpireTime() != 0 && credential.GetExpireTime() <= time
}

// deleteExpired removes the credentials that have expired at time from records, in place.
func deleteExpired(records []*meridianv1.CredentialRecord, time int64) []*meridianv1.CredentialRecord {
	if time == 0 {
		return records
	}
	return slices.DeleteFunc(records, func(record *meridianv1.CredentialRecord) bool { return hasExpired(record.Credential, time) })
}

func (p *planner) storeCredential(credential *meridianv1.Credential) error {
	stored := p.FindCredential(credential.GetId())
	switch {
	case stored.GetRevoked() || stored.EqualVT(credential) || hasExpired(credential, p.DeletedExpireTime):
		return nil
	case !credential.GetRevoked() && credential.GetKeyGeneration() < stored.GetKeyGeneration():
		// A delayed request must not undo a reissue.
		return nil
	case credential.GetRevoked() && isPermanentOperator(stored, p.Authority) && p.countPermanentOperators(p.Authority) == 1:
		return fmt.Errorf("credential %d is the last operator credential that never expires: create another one first", credential.Id)
	case stored == nil && !credential.GetRevoked() && len(p.Credentials) >= p.getMaxCredentialCount():
		if err := p.makeRoomForCredential(credential.CreateTime); err != nil {
			return err
		}
	}
	p.putCredential(credential)
	p.Credentials = deleteExpired(p.Credentials, p.DeletedExpireTime)
	return nil
}

// makeRoomForCredential marks the credentials that have expired at now for deletion, unless too many are valid.
func (p *planner) makeRoomForCredential(now int64) error {
	validCount := p.countCredentials(func(credential *meridianv1.Credential) bool {
		return !p.IsRefused(credential) && !hasExpired(credential, now)
	})
	if validCount >= p.getMaxCredentialCount() {
		return fmt.Errorf("the cluster has %d credentials that are neither revoked nor expired, which is the limit at cluster version %d", validCount, p.Active())
	}
	for _, record := range p.Credentials {
		if hasExpired(record.Credential, now) {
			p.DeletedExpireTime = max(p.DeletedExpireTime, record.Credential.ExpireTime)
		}
	}
	return nil
}

// isPermanentOperator reports whether credential, which may be nil, is an operator's that never expires and that authority accepts.
func isPermanentOperator(credential *meridianv1.Credential, authority *meridianv1.AuthorityState) bool {
	return credential.GetRole() == meridianv1.Role_ROLE_OPERATOR && !isRefused(credential, authority) && credential.ExpireTime == 0
}

func (s State) countPermanentOperators(authority *meridianv1.AuthorityState) int {
	return s.countCredentials(func(credential *meridianv1.Credential) bool { return isPermanentOperator(credential, authority) })
}

func (s State) countCredentials(matches func(*meridianv1.Credential) bool) (count int) {
	for _, record := range s.Credentials {
		if matches(record.Credential) {
			count++
		}
	}
	return count
}
