package node

import (
	"errors"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestInitialCredentialReplacesOnlyOneOfTheBackup(t *testing.T) {
	newService := func(id uint64, isRevoked bool) *meridianv1.Credential {
		return &meridianv1.Credential{Id: id, Name: "service", Role: meridianv1.Role_ROLE_SERVICE, Revoked: isRevoked}
	}
	old := []*meridianv1.Credential{newService(1, true), newService(2, false), newService(3, false)}
	selected := selectRestoredCredentials(old, []*meridianv1.Credential{newService(9, false)}, time.Now())
	if len(selected) != 1 || selected["service+3"] == nil {
		t.Fatalf("the restored credentials are %v, expected only service+3", selected)
	}
}

func TestInitialCredentialReplacesOneThatWasReissued(t *testing.T) {
	old := []*meridianv1.Credential{{Id: 1, Name: "service", Role: meridianv1.Role_ROLE_SERVICE, KeyGeneration: 1}}
	if selected := selectRestoredCredentials(old, []*meridianv1.Credential{{Id: 9, Name: "service", Role: meridianv1.Role_ROLE_SERVICE}}, time.Now()); len(selected) > 0 {
		t.Fatalf("the restored credentials are %v, expected none beside the initial one", selected)
	}
}

// The nodes of 57a4dd7e list a credential as valid after a forced finish of a rotation, and a manifest does not record that finish.
func TestKnownIssueOldBackupRevivesALockedOutCredential(t *testing.T) {
	old := []*meridianv1.Credential{
		{Id: 1, Name: "operator", Role: meridianv1.Role_ROLE_OPERATOR, KeyGeneration: 1}, {Id: 2, Name: "vendor", Role: meridianv1.Role_ROLE_SERVICE},
	}
	var violation error
	if selectRestoredCredentials(old, nil, time.Now())["vendor"] != nil {
		violation = errors.New("the restore issues a token for a credential of key generation 0, which the finish of the rotation had locked out")
	}
	knownissue.ExpectFailure(t, violation)
}
