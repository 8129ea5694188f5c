package backup

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// A backup must go on while the topology group is down, and cannot tell whether the silent nodes know of a revocation.
func TestKnownIssueBackupWithoutTheTopologyGroupMayLackARevocation(t *testing.T) {
	stale := &meridianv1.CredentialList{Credentials: []*meridianv1.Credential{{Id: 9, CreateTime: 1}}}
	view := startCredentialServers(t, stale, nil, nil, stale)
	var violation error
	if credentials, err := view.collectCredentials(t.Context(), view.leaders[0].node); err == nil && len(credentials) == 1 && !credentials[0].Revoked {
		violation = errors.New("credential 9 is stored as valid, although no majority of the topology group has confirmed that")
	}
	knownissue.ExpectFailure(t, violation)
}
