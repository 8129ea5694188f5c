package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const keysFormatVersion = 1

// keys is one generation of a cluster's secrets. It is immutable.
type keys struct {
	generation     uint32
	certificate    *x509.Certificate
	certificateKey *ecdsa.PrivateKey
	tokenKey       []byte
}

type storedKeys struct {
	Version        int    `json:"version"`
	Certificate    []byte `json:"certificate"`
	CertificateKey []byte `json:"certificate_key"`
	TokenKey       []byte `json:"token_key"`
	Checksum       string `json:"checksum"`
}

func (s *storedKeys) computeChecksum() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%x %x %x", s.Certificate, s.CertificateKey, s.TokenKey)))
}

func generateKeys(clusterID string, generation uint32) (*keys, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{"Meridian"}, CommonName: clusterID},
		NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	// Some TLS libraries find an issuer by its name alone.
	if generation > 0 {
		template.Subject.OrganizationalUnit = []string{fmt.Sprint("generation ", generation)}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &keys{generation: generation, certificate: certificate, certificateKey: key, tokenKey: generateRandomBytes(32)}, err
}

func generateRandomBytes(byteCount int) []byte {
	random := make([]byte, byteCount)
	_, _ = rand.Read(random) // crypto/rand.Read never returns an error.
	return random
}

func (k *keys) formatCertificate() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: k.certificate.Raw}))
}

func (k *keys) signClaims(claims []byte) []byte {
	signer := hmac.New(sha256.New, k.tokenKey)
	signer.Write(claims)
	return signer.Sum(nil)
}

// encode omits the generation.
func (k *keys) encode() ([]byte, error) {
	key, err := x509.MarshalECPrivateKey(k.certificateKey)
	if err != nil {
		return nil, err
	}
	stored := storedKeys{Version: keysFormatVersion, Certificate: k.certificate.Raw, CertificateKey: key, TokenKey: k.tokenKey}
	stored.Checksum = stored.computeChecksum()
	return json.MarshalIndent(stored, "", "  ")
}

func decodeKeys(encoded []byte, generation uint32) (*keys, error) {
	var stored storedKeys
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return nil, fmt.Errorf("authority: %w: %w", platform.ErrCorrupt, err)
	}
	if stored.Version != keysFormatVersion {
		return nil, fmt.Errorf("authority: format version %d, expected %d", stored.Version, keysFormatVersion)
	}
	if stored.Checksum != stored.computeChecksum() {
		return nil, fmt.Errorf("authority: checksum mismatch: %w", platform.ErrCorrupt)
	}
	certificate, certificateErr := x509.ParseCertificate(stored.Certificate)
	key, keyErr := x509.ParseECPrivateKey(stored.CertificateKey)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("authority: %w: %w", platform.ErrCorrupt, err)
	}
	return &keys{generation: generation, certificate: certificate, certificateKey: key, tokenKey: stored.TokenKey}, nil
}
