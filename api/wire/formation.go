package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
)

// ErrOtherFormation refuses a node with the right cluster ID and another history. A copy of the data directory of `meridian init`
// has formed its cluster, or it belongs to none yet.
var ErrOtherFormation = errors.New("the node belongs to another formation of the cluster")

// GetFormationID returns the formation that the peer's certificate names as its subject's serial number. It is "" for a node whose
// cluster has not formed.
func GetFormationID(state tls.ConnectionState) string {
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return state.PeerCertificates[0].Subject.SerialNumber
}

// VerifyFormation returns an error that wraps ErrOtherFormation unless the peer's certificate names expectedID.
func VerifyFormation(state tls.ConnectionState, expectedID string) error {
	if found := GetFormationID(state); found != expectedID {
		return fmt.Errorf("%w: formation_id %q, expected %q", ErrOtherFormation, found, expectedID)
	}
	return nil
}
