package node

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestLimitInitialInstanceCredentialHasNoLimits(t *testing.T) {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	_, credentials, err := issueInitialCredentials(authority, InitOptions{Addresses: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	for _, credential := range credentials {
		if credential.Role == meridianv1.Role_ROLE_INSTANCE && credential.Scope == nil && credential.MoneyQuota == 0 && !credential.ForbidMoneyMints {
			violation = fmt.Errorf("credential %q has no scope and no quota", credential.Name)
		}
	}
	knownissue.ExpectFailure(t, violation)
}
