package auth

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Phase is the part of a rotation that an AuthorityState.step belongs to. The next step starts only once every node has stored
// the present one, so any two nodes accept each other. See journal/design/authority-rotation.md.
type Phase uint32

// The phases, in their cyclic order.
const (
	// PhaseSingle has one generation of keys.
	PhaseSingle Phase = iota
	// PhaseDistributing also trusts the next generation.
	PhaseDistributing
	// PhaseOverlapping signs tokens and the certificates for peers with the next generation. Clients still get the earlier certificate.
	PhaseOverlapping
	phaseCount
)

// GetPhase returns the phase of step.
func GetPhase(step uint32) Phase { return Phase(step % uint32(phaseCount)) }

// GetSigningGeneration returns the generation of the tokens that are issued at step.
func GetSigningGeneration(step uint32) uint32 { return (step + 1) / uint32(phaseCount) }

// keyring is the keys of one step. It is immutable.
type keyring struct {
	step uint32
	// trusted has one or two generations, the earlier first. That one signs the certificate of the client port.
	trusted []*keys
}

func (r *keyring) getSigningKeys() *keys {
	if GetPhase(r.step) == PhaseOverlapping {
		return r.trusted[1]
	}
	return r.trusted[0]
}

func (r *keyring) buildRoots() *x509.CertPool {
	roots := x509.NewCertPool()
	for _, trusted := range r.trusted {
		roots.AddCert(trusted.certificate)
	}
	return roots
}

// GetStep returns the step of the latest ApplyState, or 0.
func (a *Authority) GetStep() uint32 { return a.ring.Load().step }

// BuildNextState returns the state of the step after the present one.
func (a *Authority) BuildNextState() (*meridianv1.AuthorityState, error) {
	ring := a.ring.Load()
	next, trusted := &meridianv1.AuthorityState{Step: ring.step + 1}, ring.trusted
	switch GetPhase(next.Step) {
	case PhaseDistributing:
		generated, err := generateKeys(a.ClusterID(), trusted[0].generation+1)
		if err != nil {
			return nil, err
		}
		trusted = []*keys{trusted[0], generated}
	case PhaseSingle:
		trusted = trusted[1:]
	default:
	}
	for _, generation := range trusted {
		encoded, err := generation.encode()
		if err != nil {
			return nil, err
		}
		next.Keys = append(next.Keys, encoded)
	}
	return next, nil
}

// ApplyState replaces the keys, unless state is nil or of no later step. The calls must not be concurrent.
func (a *Authority) ApplyState(state *meridianv1.AuthorityState) error {
	if state.GetStep() <= a.GetStep() {
		return nil
	}
	ring := &keyring{step: state.Step}
	if expected := min(int(GetPhase(state.Step))+1, 2); len(state.Keys) != expected {
		return fmt.Errorf("authority: step %d has %d generations of keys, expected %d", state.Step, len(state.Keys), expected)
	}
	for index, encoded := range state.Keys {
		decoded, err := decodeKeys(encoded, state.Step/uint32(phaseCount)+uint32(index))
		if err != nil {
			return err
		}
		if decoded.certificate.Subject.CommonName != a.ClusterID() {
			return errors.New("authority: the keys belong to another cluster")
		}
		ring.trusted = append(ring.trusted, decoded)
	}
	a.ring.Store(ring)
	return nil
}

// CheckRoot reports whether the root of a peer's certificate is trusted, and whether it is at least of the signing generation.
func (a *Authority) CheckRoot(root *x509.Certificate) (isTrusted, isCurrent bool) {
	ring := a.ring.Load()
	index := slices.IndexFunc(ring.trusted, func(trusted *keys) bool { return trusted.certificate.Equal(root) })
	return index >= 0, index >= 0 && ring.trusted[index].generation >= ring.getSigningKeys().generation
}
