package auth

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAuthoritySurvivesEncodingAndDetectsDamage(t *testing.T) {
	authority := mustSucceed(NewAuthority())
	token := mustSucceed(authority.IssueToken(&meridianv1.Credential{Name: "web", Role: meridianv1.Role_ROLE_SERVICE}))
	encoded := mustSucceed(authority.Encode())
	decoded := mustSucceed(DecodeAuthority(encoded))
	if credential, err := decoded.parseToken(token); err != nil || credential.Name != "web" || decoded.ClusterID() != authority.ClusterID() {
		t.Fatalf("credential %v, %v in cluster %s, expected web in %s", credential, err, decoded.ClusterID(), authority.ClusterID())
	}
	encoded[bytes.Index(encoded, []byte(`"token_key": "`))+20] ^= 1
	if _, err := DecodeAuthority(encoded); !errors.Is(err, platform.ErrCorrupt) {
		t.Errorf("damaged authority: %v, expected ErrCorrupt", err)
	}
}

func TestAlteredTokenIsRefused(t *testing.T) {
	authority := mustSucceed(NewAuthority())
	token := mustSucceed(authority.IssueToken(&meridianv1.Credential{Name: "analyst", Role: meridianv1.Role_ROLE_READER}))
	for index := range token {
		altered := []byte(token)
		altered[index] ^= 1
		for _, candidate := range []string{string(altered), token[:index]} {
			if _, err := authority.parseToken(candidate); !errors.Is(err, ErrUnauthenticated) {
				t.Fatalf("token altered or cut at index %d: %v, expected ErrUnauthenticated", index, err)
			}
		}
	}
}

func TestRevocationAndExpiryEndRunningContexts(t *testing.T) {
	authority := mustSucceed(NewAuthority())
	verifier := NewVerifier(authority)
	credential := &meridianv1.Credential{Name: "web", Role: meridianv1.Role_ROLE_SERVICE}
	token := mustSucceed(authority.IssueToken(credential))
	ctx, release, err := verifier.Authenticate(t.Context(), token)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if verifier.Revoke(credential.Id + 1); ctx.Err() != nil {
		t.Fatalf("revoking another credential ended the context: %v", context.Cause(ctx))
	}
	if verifier.Revoke(credential.Id); !errors.Is(context.Cause(ctx), ErrUnauthenticated) {
		t.Errorf("cause %v after revocation, expected ErrUnauthenticated", context.Cause(ctx))
	}
	credential.ExpireTime = time.Now().UnixNano() - 1
	for expectedText, refused := range map[string]string{"revoked": token, "expired": mustSucceed(authority.IssueToken(credential))} {
		if _, _, err := verifier.Authenticate(t.Context(), refused); !errors.Is(err, ErrUnauthenticated) || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("Authenticate: %v, expected %q", err, expectedText)
		}
	}
}

func TestInvalidCredentialNamesTheField(t *testing.T) {
	authority := mustSucceed(NewAuthority())
	for expectedText, credential := range map[string]*meridianv1.Credential{
		`name "a b"`:         {Name: "a b", Role: meridianv1.Role_ROLE_READER},
		"role 9":             {Name: "a", Role: 9},
		"locations has 0":    {Name: "a", Role: meridianv1.Role_ROLE_INSTANCE},
		"locations is set":   {Name: "a", Role: meridianv1.Role_ROLE_SERVICE, Locations: AllLocations()},
		"location range 5-4": {Name: "a", Role: meridianv1.Role_ROLE_INSTANCE, Locations: []*meridianv1.LocationRange{{First: 5, Last: 4}}},
		"money_quota -1":     {Name: "a", Role: meridianv1.Role_ROLE_SERVICE, MoneyQuota: -1},
	} {
		if _, err := authority.IssueToken(credential); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("IssueToken(%v): %v, expected %q", credential, err, expectedText)
		}
	}
}

// connectPeers returns the node that the server sees, or the error of either side.
func connectPeers(t *testing.T, clientConfig, serverConfig *tls.Config) (platform.NodeID, error) {
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := tls.Client(mustSucceed(net.Dial("tcp", listener.Addr().String())), clientConfig)
	defer dialed.Close()
	accepted := tls.Server(mustSucceed(listener.Accept()), serverConfig)
	defer accepted.Close()
	clientErrors := make(chan error, 1)
	go func() { clientErrors <- dialed.HandshakeContext(t.Context()) }()
	if err := errors.Join(accepted.HandshakeContext(t.Context()), <-clientErrors); err != nil {
		return 0, err
	}
	return GetPeerNodeID(accepted.ConnectionState())
}

func TestPeersAuthenticateEachOther(t *testing.T) {
	authority := mustSucceed(NewAuthority())
	first, second := mustSucceed(authority.IssueNodeIdentity(1)), mustSucceed(authority.IssueNodeIdentity(2, "ledger-2.example:7000"))
	if node, err := connectPeers(t, first.NewPeerClientConfig(2), second.NewPeerServerConfig()); err != nil || node != 1 {
		t.Fatalf("peer %d, %v, expected node 1", node, err)
	}
	anonymous, foreign := first.NewPeerClientConfig(2), first.NewPeerClientConfig(2)
	anonymous.GetClientCertificate = nil
	foreign.GetClientCertificate = mustSucceed(mustSucceed(NewAuthority()).IssueNodeIdentity(1)).NewPeerClientConfig(0).GetClientCertificate
	for name, config := range map[string]*tls.Config{"wrong node": first.NewPeerClientConfig(3), "no certificate": anonymous, "other cluster": foreign} {
		if _, err := connectPeers(t, config, second.NewPeerServerConfig()); err == nil {
			t.Errorf("%s: the handshake succeeded", name)
		}
	}
}

func TestLocationsRoundTripThroughText(t *testing.T) {
	if text := FormatRanges(mustSucceed(ParseLocations([]string{"7", " 10 - 19", "ALL"}))); text != "7,10-19,all" {
		t.Errorf("locations %q, expected 7,10-19,all", text)
	}
	for _, element := range []string{"", "-1", "1-", "1-2-3", "north"} {
		if _, err := ParseLocations([]string{element}); err == nil {
			t.Errorf("location %q was accepted", element)
		}
	}
}
