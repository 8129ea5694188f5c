package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	nodeNameFormat = "node-%d"
	// A node's certificate has its client address in this query parameter of its URI.
	clientAddressParameter = "address"
	joinDigestParameter    = "join"
)

// NodeIdentity is a node's certificate. A node issues itself a new one at each start and never stores it.
// It follows a rotation of its authority, and is safe for concurrent use.
type NodeIdentity struct {
	authority  *Authority
	serverName string
	template   *x509.Certificate
	key        *ecdsa.PrivateKey

	mutex sync.Mutex
	// certificates is keyed by the generation of the signing keys.
	certificates map[uint32]*tls.Certificate
}

// IssueNodeIdentity creates the certificate of node. It is also valid for loopback and for hosts (names,
// IP addresses or host:port pairs), so that curl and browsers accept it. The first of hosts is the node's client address.
func (a *Authority) IssueNodeIdentity(node platform.NodeID, hosts ...string) (*NodeIdentity, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	identity := &NodeIdentity{authority: a, serverName: wire.FormatServerName(a.ClusterID()), key: key, certificates: map[uint32]*tls.Certificate{}}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: fmt.Sprintf(nodeNameFormat, node), SerialNumber: a.FormationID},
		NotBefore: validFrom, NotAfter: validUntil,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{identity.serverName, wire.FormatFramedServerName(identity.serverName), identity.formatNodeName(node), "localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	if len(hosts) > 0 {
		parameters := url.Values{clientAddressParameter: hosts[:1], joinDigestParameter: {a.JoinDigest}}
		template.URIs = []*url.URL{{Scheme: "meridian", Opaque: "node", RawQuery: parameters.Encode()}}
	}
	for _, host := range hosts {
		if hostOnly, _, err := net.SplitHostPort(host); err == nil {
			host = hostOnly
		}
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	identity.template = template
	if _, err := identity.getCertificate(a.ring.Load().trusted[0]); err != nil {
		return nil, fmt.Errorf("certificate of node %d for hosts %q: %w", node, hosts, err)
	}
	return identity, nil
}

func (i *NodeIdentity) getCertificate(signing *keys) (*tls.Certificate, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.certificates[signing.generation] == nil {
		encoded, err := x509.CreateCertificate(rand.Reader, i.template, signing.certificate, i.key.Public(), signing.certificateKey)
		if err != nil {
			return nil, err
		}
		leaf, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		// The chain includes the authority, which a joining node knows only by its fingerprint.
		i.certificates[signing.generation] = &tls.Certificate{Certificate: [][]byte{encoded, signing.certificate.Raw}, PrivateKey: i.key, Leaf: leaf}
	}
	return i.certificates[signing.generation], nil
}

func (i *NodeIdentity) formatNodeName(node platform.NodeID) string {
	return fmt.Sprintf(nodeNameFormat+".%s", node, i.serverName)
}

// formatGenerationName returns the server name by which a member asks a client port for the certificate that signing has signed.
func (a *Authority) formatGenerationName(signing *keys) string {
	return fmt.Sprintf("generation-%d.%s", signing.generation, wire.FormatServerName(a.ClusterID()))
}

// NewGatewayConfig returns the configuration of the client port, where callers present tokens.
func (i *NodeIdentity) NewGatewayConfig() *tls.Config {
	return &tls.Config{
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			trusted := i.authority.ring.Load().trusted
			if len(trusted) > 1 && hello.ServerName == i.authority.formatGenerationName(trusted[1]) {
				return i.getCertificate(trusted[1])
			}
			return i.getCertificate(trusted[0])
		},
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		// A node whose clock was reset to 1970 must still reach its peers.
		Time: func() time.Time { return validFrom },
	}
}

// AllowTLS12 makes a result of NewGatewayConfig also accept TLS 1.2, with forward secrecy and authenticated encryption only.
func AllowTLS12(config *tls.Config) {
	config.MinVersion = tls.VersionTLS12
	config.CipherSuites = []uint16{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
	}
}

// NewPeerServerConfig returns the configuration of the peer port, which accepts only the cluster's nodes. Like that of
// NewPeerClientConfig, it has the keys of the time of the call.
func (i *NodeIdentity) NewPeerServerConfig() *tls.Config {
	config, ring := i.NewGatewayConfig(), i.authority.ring.Load()
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.getCertificate(ring.getSigningKeys()) }
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, ring.buildRoots()
	return config
}

// NewPeerClientConfig returns a configuration that accepts only the node peer, or any node if peer is 0.
func (i *NodeIdentity) NewPeerClientConfig(peer platform.NodeID) *tls.Config {
	config, ring := i.NewGatewayConfig(), i.authority.ring.Load()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return i.getCertificate(ring.getSigningKeys())
	}
	config.RootCAs, config.ServerName = ring.buildRoots(), i.serverName
	if peer != 0 {
		config.ServerName = i.formatNodeName(peer)
	}
	return config
}

// IdentifyPeer is GetPeerNodeID for a node of the same formation, and refuses any other.
func (a *Authority) IdentifyPeer(state tls.ConnectionState) (platform.NodeID, error) {
	node, err := GetPeerNodeID(state)
	if err == nil {
		err = wire.VerifyFormation(state, a.FormationID)
	}
	return node, err
}

// GetPeerClientAddress returns the client address in the verified certificate of a node, or "".
func GetPeerClientAddress(state tls.ConnectionState) string {
	return getPeerParameter(state, clientAddressParameter)
}

// GetPeerJoinDigest returns the Authority.JoinDigest in the verified certificate of a node. It is "" for an earlier release.
func GetPeerJoinDigest(state tls.ConnectionState) string {
	return getPeerParameter(state, joinDigestParameter)
}

func getPeerParameter(state tls.ConnectionState, name string) string {
	if len(state.VerifiedChains) == 0 || len(state.VerifiedChains[0][0].URIs) == 0 {
		return ""
	}
	return state.VerifiedChains[0][0].URIs[0].Query().Get(name)
}

// GetPeerNodeID returns the node at the other end of a connection whose handshake is complete.
func GetPeerNodeID(state tls.ConnectionState) (platform.NodeID, error) {
	if len(state.VerifiedChains) == 0 {
		return 0, errors.New("the peer presented no verified certificate")
	}
	name := state.VerifiedChains[0][0].Subject.CommonName
	var node platform.NodeID
	if _, err := fmt.Sscanf(name, nodeNameFormat, &node); err != nil {
		return 0, fmt.Errorf("peer certificate name %q: %w", name, err)
	}
	return node, nil
}
