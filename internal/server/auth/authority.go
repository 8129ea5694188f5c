// Package auth holds a cluster's certificate authority, its TLS configurations and its credentials.
package auth

import (
	"encoding/hex"
	"sync/atomic"
	"time"
)

// Certificates are valid over any plausible clock reading, so that a clock jump cannot partition the cluster.
var (
	validFrom  = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	validUntil = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// Authority is the cluster's root secret: the key of its certificate authority and the key that signs
// its tokens. Every node holds it, because a node is trusted with the whole ledger anyway. Any node can
// therefore admit another and verify a token, also while the topology group is down. Once it is in use, only ApplyState changes it.
type Authority struct {
	// GetTime returns the time by which credentials are issued and expire. The default is time.Now.
	GetTime func() time.Time
	// FormationID is that of the node's topology, or "" before the cluster has formed. The node's certificate names it. It is not stored.
	FormationID string
	// JoinDigest is the node's topology.State.GetJoinDigest. The node's certificate names it. It is not stored.
	JoinDigest string

	clusterID string
	// ring is shared with the copies of the Authority.
	ring *atomic.Pointer[keyring]
}

func newAuthority(first *keys, err error) (*Authority, error) {
	if err != nil {
		return nil, err
	}
	a := &Authority{GetTime: time.Now, clusterID: first.certificate.Subject.CommonName, ring: new(atomic.Pointer[keyring])}
	a.ring.Store(&keyring{trusted: []*keys{first}})
	return a, nil
}

// NewAuthority creates the authority of a new cluster, with a random cluster ID.
func NewAuthority() (*Authority, error) {
	return newAuthority(generateKeys(hex.EncodeToString(generateRandomBytes(8)), 0))
}

// DecodeAuthority decodes what Encode returned. After a rotation, ApplyState must follow. An error for damaged input wraps platform.ErrCorrupt.
func DecodeAuthority(encoded []byte) (*Authority, error) { return newAuthority(decodeKeys(encoded, 0)) }

// Encode returns the earliest trusted keys, secrets included, for a file of mode 0600 or for a joining node.
func (a *Authority) Encode() ([]byte, error) { return a.ring.Load().trusted[0].encode() }

// ClusterID returns the cluster's identifier: 16 hexadecimal digits.
func (a *Authority) ClusterID() string { return a.clusterID }

// CertificatePEM returns the public certificates of the trusted certificate authorities. The first signs those of the client ports.
func (a *Authority) CertificatePEM() (certificates string) {
	for _, trusted := range a.ring.Load().trusted {
		certificates += trusted.formatCertificate()
	}
	return certificates
}
