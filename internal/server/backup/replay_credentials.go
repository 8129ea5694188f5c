package backup

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// selectCredentials returns the credentials of increment as they were at the point. previous is the list before it.
// After an outage of the backup, increment is of a much later time than the point.
func (p *RestorePoint) selectCredentials(previous []*meridianv1.Credential, increment *meridianv1.BackupIncrement) []*meridianv1.Credential {
	isAfterPoint := increment.CompleteTime >= p.untilTime
	listed := slices.DeleteFunc(increment.Credentials.Credentials, func(credential *meridianv1.Credential) bool { return credential.CreateTime > p.untilTime })
	for _, credential := range listed {
		wasRevoked := func(other *meridianv1.Credential) bool { return other.Id == credential.Id && other.Revoked }
		if credential.RevokeTime > p.untilTime {
			credential.Revoked, credential.RevokeTime = false, 0
		} else if credential.Revoked && credential.RevokeTime == 0 && isAfterPoint && !slices.ContainsFunc(previous, wasRevoked) {
			p.Warnings = append(p.Warnings, fmt.Errorf("credential %q is not restored: the backup does not say whether it was revoked before or after --until", credential.Name))
		}
	}
	if min(p.untilTime, p.latestTime) <= p.base.getTime() {
		// The point is the base's cut. increment may precede that, and no later list may follow.
		return mergeCredentials(previous, listed)
	}
	return listed
}

// applyRevocations marks those of credentials as revoked whose revocation a shard has executed, which may follow the last listing.
func (r *replay) applyRevocations(credentials []*meridianv1.Credential) {
	isRevoked := map[uint64]bool{}
	for _, shard := range r.shards {
		for _, id := range shard.state.RevokedCredentialIDs {
			isRevoked[id] = true
		}
	}
	for _, credential := range credentials {
		credential.Revoked = credential.Revoked || isRevoked[credential.Id]
	}
}
