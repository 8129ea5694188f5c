package node

import (
	"crypto/tls"

	"github.com/dovetailforge/meridian/internal/server/auth"
)

// newGatewayTLS returns the TLS configuration of the client port.
func (c *Config) newGatewayTLS(identity *auth.NodeIdentity) *tls.Config {
	config := identity.NewGatewayConfig()
	if c.AllowsTLS12 {
		auth.AllowTLS12(config)
	}
	return config
}
