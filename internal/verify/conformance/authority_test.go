package conformance

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"testing"
)

// copyWithNewKey returns an authority that differs from certificatePEM only in its key, and in its key ID unless keepsKeyID is set.
func copyWithNewKey(t *testing.T, certificatePEM string, keepsKeyID bool) string {
	block, _ := pem.Decode([]byte(certificatePEM))
	template, err := x509.ParseCertificate(block.Bytes)
	requireNoError(t, err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	if template.PublicKey = key.Public(); !keepsKeyID {
		template.SubjectKeyId = nil
	}
	block.Bytes, err = x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	return string(pem.EncodeToMemory(block))
}

func TestNodeNeedsTheSignatureOfItsAuthorityAndNotOnlyItsName(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		c.credentials.CACertificate = copyWithNewKey(t, c.credentials.CACertificate, true)
		command := message{Name: "connect", Options: &clientOptions{CredentialsPath: saveCredentials(t, c.credentials)}}
		if text := startDriver(t, tested).sendCommand(command).expectError(); !strings.Contains(text, "certificate") {
			t.Errorf("error %q, expected one that names the certificate", text)
		}
	})
}

func TestBothAuthoritiesOfARotationAreTrusted(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		present := c.credentials.CACertificate
		next := copyWithNewKey(t, present, false)
		for _, certificates := range []string{present + next, next + present} {
			c.credentials.CACertificate = certificates
			c.connectDriver(tested, clientOptions{})
		}
	})
}
