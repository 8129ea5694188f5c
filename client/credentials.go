package client

import (
	"crypto/tls"

	"google.golang.org/grpc"

	"github.com/dovetailforge/meridian/api/access"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Credentials is the content of a credentials file: everything that a caller needs to reach a cluster.
type Credentials = access.Credentials

// LoadCredentials reads a credentials file.
func LoadCredentials(path string) (*Credentials, error) { return access.LoadCredentials(path) }

// DialGRPC returns a gRPC connection to address that verifies the node with config and presents token.
func DialGRPC(address string, config *tls.Config, token string) (*grpc.ClientConn, error) {
	return access.DialGRPC(address, config, token)
}

// Role returns the role that the client's token claims.
func (c *Client) Role() meridianv1.Role { return c.events.role }
