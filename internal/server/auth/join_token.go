package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/dovetailforge/meridian/api/access"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

// ErrOtherCluster refuses a seed node whose certificate does not match the join token.
var ErrOtherCluster = errors.New("the seed node does not belong to the cluster of the join token")

// JoinTokenPrefix starts every join token.
const JoinTokenPrefix = "mj1."

// IssueJoinToken returns a token with which a new node can verify a seed node and call the services
// that require the join role. A lifetime of 0 means that it never expires.
func (a *Authority) IssueJoinToken(lifetime time.Duration) (string, error) {
	credential := &meridianv1.Credential{Name: "join", Role: meridianv1.Role_ROLE_JOIN}
	if lifetime != 0 {
		credential.ExpireTime = a.GetTime().Add(lifetime).UnixNano()
	}
	token, err := a.IssueToken(credential)
	if err != nil {
		return "", err
	}
	return FormatJoinToken(a.CertificatePEM(), token)
}

// FormatJoinToken combines the fingerprint of caCertificate, in PEM form, with a token of the join role.
func FormatJoinToken(caCertificate, token string) (string, error) {
	block, _ := pem.Decode([]byte(caCertificate))
	if block == nil {
		return "", errors.New("ca_certificate holds no PEM certificate")
	}
	return JoinTokenPrefix + computeFingerprint(block.Bytes) + "." + token, nil
}

func computeFingerprint(certificate []byte) string {
	digest := sha256.Sum256(certificate)
	return tokenEncoding.EncodeToString(digest[:])
}

// HasMemberForm reports whether credential has the form of the tokens that DialMember signs, in every release. No request creates such a one.
func HasMemberForm(credential *meridianv1.Credential) bool {
	return credential.GetRole() == meridianv1.Role_ROLE_JOIN && credential.ExpireTime == 0
}

// DialMember returns a gRPC connection to the client port of another node, with a token that this one signs for itself. That node
// may be a step of a rotation behind, so the server name selects the generation of its certificate. It may be a step ahead and lack
// that generation, so any trusted root is accepted.
func (a *Authority) DialMember(address string) (*grpc.ClientConn, error) {
	return a.dialMemberWithKeys(address, a.ring.Load().getSigningKeys())
}

// DialEarlierMember is DialMember with the earliest trusted keys, for a node that has missed the rotation in progress.
func (a *Authority) DialEarlierMember(address string) (*grpc.ClientConn, error) {
	return a.dialMemberWithKeys(address, a.ring.Load().trusted[0])
}

func (a *Authority) dialMemberWithKeys(address string, signing *keys) (*grpc.ClientConn, error) {
	token, err := signing.signCredential(&meridianv1.Credential{Id: generateCredentialID(), Name: "join", Role: meridianv1.Role_ROLE_JOIN})
	if err != nil {
		return nil, err
	}
	return dialPinnedRoot(address, a.formatGenerationName(signing), token, a.FormationID, func(root *x509.Certificate) bool {
		isTrusted, _ := a.CheckRoot(root)
		return isTrusted
	})
}

// DialSeed returns a gRPC connection to the client port of the node at address. It sends the token
// only to a node of the cluster that issued joinToken.
func DialSeed(address, joinToken string) (*grpc.ClientConn, error) {
	body, hasPrefix := strings.CutPrefix(strings.TrimSpace(joinToken), JoinTokenPrefix)
	fingerprint, token, hasToken := strings.Cut(body, ".")
	if !hasPrefix || !hasToken {
		return nil, errors.New("malformed join token: expected " + JoinTokenPrefix + "FINGERPRINT.TOKEN")
	}
	return dialPinnedRoot(address, "", token, "", func(root *x509.Certificate) bool { return computeFingerprint(root.Raw) == fingerprint })
}

// dialPinnedRoot sends token only to a node whose root isPinned accepts and, unless formationID is "", which is of that formation.
func dialPinnedRoot(address, serverName, token, formationID string, isPinned func(*x509.Certificate) bool) (*grpc.ClientConn, error) {
	return access.DialGRPC(address, &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: serverName,
		// The root may be known only by its fingerprint, so VerifyConnection replaces the default verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := verifyPinnedChain(state.PeerCertificates, isPinned); err != nil || formationID == "" {
				return err
			}
			return wire.VerifyFormation(state, formationID)
		},
	}, token)
}

func verifyPinnedChain(chain []*x509.Certificate, isPinned func(*x509.Certificate) bool) error {
	if len(chain) != 2 || !isPinned(chain[1]) {
		return ErrOtherCluster
	}
	roots := x509.NewCertPool()
	roots.AddCert(chain[1])
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, CurrentTime: validFrom})
	return err
}
