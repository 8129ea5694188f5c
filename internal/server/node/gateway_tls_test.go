package node

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

func TestTLS12NeedsTheOptionAndAuthenticatedEncryption(t *testing.T) {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	identity, err := authority.IssueNodeIdentity(1)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(authority.CertificatePEM()))
	for _, test := range []struct {
		allowsTLS12, isAccepted bool
		cipherSuite             uint16
	}{
		{false, false, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256},
		{true, true, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256},
		{true, false, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA},
	} {
		serverSocket, clientSocket := net.Pipe()
		go func() {
			defer serverSocket.Close()
			_ = tls.Server(serverSocket, (&Config{AllowsTLS12: test.allowsTLS12}).newGatewayTLS(identity)).Handshake()
		}()
		err := tls.Client(clientSocket, &tls.Config{
			RootCAs: roots, ServerName: wire.FormatFramedServerName(wire.FormatServerName(authority.ClusterID())),
			MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{test.cipherSuite},
		}).Handshake()
		if clientSocket.Close(); (err == nil) != test.isAccepted {
			t.Errorf("%+v: handshake error %v", test, err)
		}
	}
}
