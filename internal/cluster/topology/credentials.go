package topology

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxCredentialCount bounds the credentials that are neither revoked nor expired. With that many records, the expired
// ones are deleted. It allows 100,000 instances to replace theirs.
const maxCredentialCount = 200_000

// FindCredential returns the credential with id, or nil.
func (s State) FindCredential(id uint64) *meridianv1.Credential {
	return findRecord(s.Credentials, getCredentialKey, id).GetCredential()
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
	case credential.GetRevoked() && isPermanentOperator(stored) && p.countCredentials(isPermanentOperator) == 1:
		return fmt.Errorf("credential %d is the last operator credential that never expires: create another one first", credential.Id)
	case stored == nil && !credential.GetRevoked() && len(p.Credentials) >= maxCredentialCount:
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
		return !credential.Revoked && !hasExpired(credential, now)
	})
	if validCount >= maxCredentialCount {
		return fmt.Errorf("the cluster has %d credentials that are neither revoked nor expired, which is the limit", validCount)
	}
	for _, record := range p.Credentials {
		if hasExpired(record.Credential, now) {
			p.DeletedExpireTime = max(p.DeletedExpireTime, record.Credential.ExpireTime)
		}
	}
	return nil
}

func isPermanentOperator(credential *meridianv1.Credential) bool {
	return credential.GetRole() == meridianv1.Role_ROLE_OPERATOR && !credential.Revoked && credential.ExpireTime == 0
}

func (s State) countCredentials(matches func(*meridianv1.Credential) bool) (count int) {
	for _, record := range s.Credentials {
		if matches(record.Credential) {
			count++
		}
	}
	return count
}
