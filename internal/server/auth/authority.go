// Package auth holds a cluster's certificate authority, its TLS configurations and its credentials.
package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const authorityFormatVersion = 1

// Certificates are valid over any plausible clock reading, so that a clock jump cannot partition the cluster.
var (
	validFrom  = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	validUntil = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// Authority is the cluster's root secret: the key of its certificate authority and the key that signs
// its tokens. Every node holds it, because a node is trusted with the whole ledger anyway. Any node can
// therefore admit another and verify a token, also while the topology group is down. It is immutable once it is in use.
type Authority struct {
	// GetTime returns the time by which credentials are issued and expire. The default is time.Now.
	GetTime func() time.Time
	// FormationID is that of the node's topology, or "" before the cluster has formed. The node's certificate names it. It is not stored.
	FormationID string

	certificate    *x509.Certificate
	certificateKey *ecdsa.PrivateKey
	tokenKey       []byte
}

type storedAuthority struct {
	Version        int    `json:"version"`
	Certificate    []byte `json:"certificate"`
	CertificateKey []byte `json:"certificate_key"`
	TokenKey       []byte `json:"token_key"`
	Checksum       string `json:"checksum"`
}

func (s *storedAuthority) computeChecksum() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%x %x %x", s.Certificate, s.CertificateKey, s.TokenKey)))
}

// NewAuthority creates the authority of a new cluster, with a random cluster ID.
func NewAuthority() (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{"Meridian"}, CommonName: hex.EncodeToString(generateRandomBytes(8))},
		NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &Authority{GetTime: time.Now, certificate: certificate, certificateKey: key, tokenKey: generateRandomBytes(32)}, err
}

func generateRandomBytes(byteCount int) []byte {
	random := make([]byte, byteCount)
	_, _ = rand.Read(random) // crypto/rand.Read never returns an error.
	return random
}

// ClusterID returns the cluster's identifier: 16 hexadecimal digits.
func (a *Authority) ClusterID() string { return a.certificate.Subject.CommonName }

// CertificatePEM returns the public certificate of the certificate authority.
func (a *Authority) CertificatePEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.certificate.Raw}))
}

// Encode returns the authority, secrets included, for a file of mode 0600 or for a joining node.
func (a *Authority) Encode() ([]byte, error) {
	key, err := x509.MarshalECPrivateKey(a.certificateKey)
	if err != nil {
		return nil, err
	}
	stored := storedAuthority{Version: authorityFormatVersion, Certificate: a.certificate.Raw, CertificateKey: key, TokenKey: a.tokenKey}
	stored.Checksum = stored.computeChecksum()
	return json.MarshalIndent(stored, "", "  ")
}

// DecodeAuthority decodes what Encode returned. An error for damaged input wraps platform.ErrCorrupt.
func DecodeAuthority(encoded []byte) (*Authority, error) {
	var stored storedAuthority
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return nil, fmt.Errorf("authority: %w: %w", platform.ErrCorrupt, err)
	}
	if stored.Version != authorityFormatVersion {
		return nil, fmt.Errorf("authority: format version %d, expected %d", stored.Version, authorityFormatVersion)
	}
	if stored.Checksum != stored.computeChecksum() {
		return nil, fmt.Errorf("authority: checksum mismatch: %w", platform.ErrCorrupt)
	}
	certificate, certificateErr := x509.ParseCertificate(stored.Certificate)
	key, keyErr := x509.ParseECPrivateKey(stored.CertificateKey)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("authority: %w: %w", platform.ErrCorrupt, err)
	}
	return &Authority{GetTime: time.Now, certificate: certificate, certificateKey: key, tokenKey: stored.TokenKey}, nil
}
