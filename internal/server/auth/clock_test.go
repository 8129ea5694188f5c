package auth

import (
	"crypto/tls"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestCredentialsExpireByTheAuthorityClock(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, offset := range []time.Duration{year, -year} {
		authority := mustSucceed(NewAuthority())
		authority.GetTime = func() time.Time { return time.Now().Add(offset) }
		for lifetime, isValid := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
			credential := &meridianv1.Credential{Name: "test", Role: meridianv1.Role_ROLE_READER, ExpireTime: authority.GetTime().Add(lifetime).UnixNano()}
			_, release, err := NewVerifier(authority).Authenticate(t.Context(), mustSucceed(authority.IssueToken(credential)))
			if (err == nil) != isValid {
				t.Errorf("offset %v, lifetime %v: error %v, expected valid: %v", offset, lifetime, err, isValid)
			}
			if err == nil {
				release()
			}
		}
	}
}

func TestPeerCertificatesAreVerifiedWithoutTheSystemClock(t *testing.T) {
	identity := mustSucceed(mustSucceed(NewAuthority()).IssueNodeIdentity(1))
	for _, config := range []*tls.Config{identity.NewPeerClientConfig(0), identity.NewPeerServerConfig()} {
		if config.Time == nil || !config.Time().Equal(validFrom) {
			t.Error("a peer's TLS configuration reads the system clock")
		}
	}
}

func TestTokenOfADeletedCredentialStaysExpired(t *testing.T) {
	authority := mustSucceed(NewAuthority())
	verifier, deletedTime := NewVerifier(authority), time.Now().Add(time.Hour).UnixNano()
	verifier.RefuseExpired(deletedTime)
	for expireTime, isValid := range map[int64]bool{0: true, deletedTime: false, deletedTime + 1: true} {
		token := mustSucceed(authority.IssueToken(&meridianv1.Credential{Name: "web", Role: meridianv1.Role_ROLE_SERVICE, ExpireTime: expireTime}))
		_, release, err := verifier.Authenticate(t.Context(), token)
		if (err == nil) != isValid {
			t.Errorf("expire_time %d: error %v, expected acceptance: %t", expireTime, err, isValid)
		} else if isValid {
			release()
		}
	}
}
