package topology

import (
	"errors"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// rotationStepCount is the number of steps of one rotation. The last removes the earlier generation of keys.
const rotationStepCount = 3

// getTrustedGeneration returns the earliest generation of keys that authority, which may be nil, has.
func getTrustedGeneration(authority *meridianv1.AuthorityState) uint32 {
	return authority.GetStep() / rotationStepCount
}

// setAuthority takes the next step of a rotation, once every node has stored the present one. It ignores a step that has been taken.
func (p *planner) setAuthority(next *meridianv1.AuthorityState) error {
	step := p.Authority.GetStep()
	if p.Active() < clusterversion.Version5 {
		return fmt.Errorf("a rotation needs cluster version %d: run `meridian finalize-upgrade` first", clusterversion.Version5)
	}
	if next.GetStep() != step+1 {
		return nil
	}
	if p.countPermanentOperators(next) == 0 && p.countPermanentOperators(p.Authority) > 0 {
		return errors.New("every operator credential that never expires would be locked out: reissue or create one first")
	}
	var awaited []uint32
	for _, node := range p.Nodes {
		if report := p.observer.getReport(node.Id); node.State != meridianv1.NodeState_NODE_STATE_REMOVED && (report == nil || report.Usage.GetAuthorityStep() != step) {
			awaited = append(awaited, node.Id)
		}
	}
	if len(awaited) > 0 {
		return retryableError{fmt.Errorf("nodes %v are down, or have not stored the present keys: start them, or remove them with `meridian node remove`", awaited)}
	}
	p.Authority, p.changed = &meridianv1.AuthorityState{Version: p.Version, Step: next.Step, Keys: next.Keys}, true
	p.logger.Info("the authority takes the next step of its rotation", "step", next.Step)
	return nil
}
