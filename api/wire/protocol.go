package wire

import (
	"crypto/tls"
	"strings"
)

const framedNamePrefix = "framed."

// FormatFramedServerName returns the server name by which a TLS client without ALPN, such as that of Mono, selects
// FramedProtocolWithUploadReports. serverName is a result of FormatServerName.
func FormatFramedServerName(serverName string) string { return framedNamePrefix + serverName }

// GetProtocol returns the ALPN name of the protocol that a client has selected, through ALPN or its server name, or "".
func GetProtocol(state tls.ConnectionState) string {
	name := state.ServerName
	if state.NegotiatedProtocol == "" && strings.HasPrefix(name, framedNamePrefix) && strings.HasSuffix(name, FormatServerName("")) {
		return FramedProtocolWithUploadReports
	}
	return state.NegotiatedProtocol
}
