package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

// connectToFormation returns the state of a verified connection to node 2 of the formation formationID.
func connectToFormation(t *testing.T, authority Authority, formationID string) tls.ConnectionState {
	authority.FormationID = formationID
	identity, err := authority.IssueNodeIdentity(2, "[::1]:7400")
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(identity.certificates[0].Certificate[0])
	if err != nil {
		t.Fatal(err)
	}
	chain := []*x509.Certificate{certificate, authority.ring.Load().trusted[0].certificate}
	return tls.ConnectionState{PeerCertificates: chain, VerifiedChains: [][]*x509.Certificate{chain}}
}

func TestNodeRefusesAnotherFormation(t *testing.T) {
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	authority.FormationID = "first"
	for formationID, expected := range map[string]error{"first": nil, "second": wire.ErrOtherFormation, "": wire.ErrOtherFormation} {
		state := connectToFormation(t, *authority, formationID)
		if node, err := authority.IdentifyPeer(state); node != 2 || !errors.Is(err, expected) || GetPeerClientAddress(state) != "[::1]:7400" {
			t.Errorf("formation %q: node %d at %q with error %v, expected node 2 and %v", formationID, node, GetPeerClientAddress(state), err, expected)
		}
	}
}

func TestClientPinsOneFormation(t *testing.T) {
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	// The client meets these formations in turn.
	formationIDs := [...]string{"", "first", "second", "", "first"}
	for pinnedID, expected := range map[string][len(formationIDs)]bool{"": {true, true, false, false, true}, "second": {false, false, true, false, false}} {
		credentials, err := authority.IssueCredentials(&meridianv1.Credential{Name: "web", Role: meridianv1.Role_ROLE_READER}, nil)
		if err != nil {
			t.Fatal(err)
		}
		credentials.FormationID = pinnedID
		config, err := credentials.NewTLSConfig()
		if err != nil {
			t.Fatal(err)
		}
		var accepted [len(formationIDs)]bool
		for index, formationID := range formationIDs {
			accepted[index] = config.VerifyConnection(connectToFormation(t, *authority, formationID)) == nil
		}
		if accepted != expected {
			t.Errorf("formation_id %q accepts %v of %q, expected %v", pinnedID, accepted, formationIDs, expected)
		}
	}
}
