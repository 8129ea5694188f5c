// Package access holds the credentials file, and the TLS and gRPC connections that it authenticates. The SDK reads that file,
// and the nodes issue it.
package access

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/base/durable"
)

// Credentials is the content of a credentials file: everything that a caller needs to reach a cluster.
type Credentials struct {
	// Addresses holds the host:port of any number of nodes.
	Addresses []string `json:"addresses"`
	// ClusterID is pinned: a node of another cluster, such as a restored copy, is refused.
	ClusterID string `json:"cluster_id"`
	// FormationID, if not empty, is pinned too. It tells the cluster from another that a copy of the data directory of `meridian init`
	// has formed. The files from `meridian init` precede the formation, and a client then pins the first one that it reaches.
	FormationID string `json:"formation_id,omitempty"`
	// CACertificate is the cluster's certificate authority, in PEM form.
	CACertificate string `json:"ca_certificate"`
	// Token is the secret that carries the caller's name and role.
	Token string `json:"token"`
}

// LoadCredentials reads a credentials file.
func LoadCredentials(path string) (*Credentials, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	loaded := &Credentials{}
	if err = json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), loaded); err == nil {
		_, err = loaded.NewTLSConfig()
	}
	if err != nil {
		return nil, fmt.Errorf("credentials file %s: %w", path, err)
	}
	return loaded, nil
}

// Save atomically and durably writes a credentials file that only its owner can read.
func (c *Credentials) Save(path string) error {
	content, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	if err := durable.WriteFile(path, append(content, '\n')); err != nil {
		return fmt.Errorf("save credentials: %w", err)
	}
	return nil
}

// NewTLSConfig returns a configuration that accepts only the nodes of this cluster, and of one formation.
func (c *Credentials) NewTLSConfig() (*tls.Config, error) {
	if c.ClusterID == "" {
		return nil, errors.New("cluster_id is empty")
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(c.CACertificate)) {
		return nil, errors.New("ca_certificate holds no PEM certificate")
	}
	return &tls.Config{
		RootCAs: roots, ServerName: wire.FormatServerName(c.ClusterID), MinVersion: tls.VersionTLS13, VerifyConnection: pinFormation(c.FormationID),
	}, nil
}

// pinFormation returns a check that accepts only the formation pinnedID, or with "" any node until the first of a formed cluster.
func pinFormation(pinnedID string) func(tls.ConnectionState) error {
	var mutex sync.Mutex
	return func(state tls.ConnectionState) error {
		mutex.Lock()
		defer mutex.Unlock()
		pinnedID = cmp.Or(pinnedID, wire.GetFormationID(state))
		return wire.VerifyFormation(state, pinnedID)
	}
}

// DialGRPC returns an authenticated gRPC connection to the node at address, for any of its services.
func (c *Credentials) DialGRPC(address string) (*grpc.ClientConn, error) {
	config, err := c.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	return DialGRPC(address, config, c.Token)
}

// A gRPC call fails if its node, after keepaliveInterval of silence, does not answer a ping within keepaliveTimeout.
// A node that loses power closes no connection. The library accepts no shorter interval.
const (
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
)

// DialGRPC returns a gRPC connection to address that verifies the node with config and presents token.
func DialGRPC(address string, config *tls.Config, token string) (*grpc.ClientConn, error) {
	rotation := &dial.Rotation{}
	return DialGRPCWithTransport(address, rotatingCredentials{credentials.NewTLS(config), rotation, address}, token, dial.Dialer{Rotation: rotation})
}

// rotatingCredentials makes gRPC reconnect to the next IP address of address after a failed handshake.
type rotatingCredentials struct {
	credentials.TransportCredentials
	rotation *dial.Rotation
	address  string
}

// ClientHandshake implements credentials.TransportCredentials.
func (c rotatingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		c.rotation.ReportFailure(c.address)
	}
	return connection, info, err
}

// DialGRPCWithTransport limits each TCP connection attempt to dialer.Timeout, or to gRPC's timeout if that is 0.
func DialGRPCWithTransport(address string, transport credentials.TransportCredentials, token string, dialer dial.Dialer) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}),
		grpc.WithTransportCredentials(transport),
		grpc.WithPerRPCCredentials(bearerToken(token)),
		grpc.WithNoProxy(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithStaticStreamWindowSize(wire.WindowBytes),
		grpc.WithStaticConnWindowSize(wire.WindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{}), grpc.MaxCallRecvMsgSize(wire.MaxResponseBatchBytes)))
}

type bearerToken string

// GetRequestMetadata also states the receive limit of DialGRPCWithTransport.
func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t), wire.ReceiveLimitKey: strconv.Itoa(wire.MaxResponseBatchBytes)}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return true }
