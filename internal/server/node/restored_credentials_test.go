package node

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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
