package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// failedProbeRetention is how long a probe that found no process counts for the candidate's next handshakes.
const failedProbeRetention = 10 * time.Second

// failedProbe says that the lineage current did not answer when candidate asked to supersede it.
type failedProbe struct {
	current, candidate uint64
	endTime            time.Duration
}

var errProbePending = errors.New("the probe of the peer's current process had not finished when the handshake began")

// detectConflict reports whether history, of the process of node id at address, ends with a new lineage that does not
// descend from the current one, while that one still answers elsewhere. The original of a copy has such a history after a reboot.
//
// The handshake that started a probe never admits its process. Another peer may have refused that meanwhile, so that it has ended.
func (t *Transport) detectConflict(id platform.NodeID, history []uint64, address string) (bool, error) {
	known := t.options.Lineages.GetHistory(id)
	if id == t.options.NodeID || len(history) == 0 || len(known) == 0 {
		return false, nil
	}
	current := known[len(known)-1]
	if slices.Contains(history, current) || slices.Contains(known, history[len(history)-1]) {
		return false, nil
	}
	peer, candidates := t.getPeer(id), []string{t.options.ResolveAddress(id)}
	if declared := peer.declaredAddress.Load(); declared != nil {
		candidates = slices.Compact(append(candidates, *declared))
	}
	candidates = slices.DeleteFunc(candidates, func(other string) bool { return other == "" || other == address })
	if len(candidates) == 0 {
		return false, nil
	}
	candidate, lastProbe := history[len(history)-1], &peer.links[laneMain].failedProbe
	if last := lastProbe.Load(); last != nil && last.current == current && last.candidate == candidate && t.getElapsedTime()-last.endTime < failedProbeRetention {
		return false, nil
	}
	// A probe is a handshake too, so two nodes could otherwise probe each other without end.
	if !peer.isProbing.CompareAndSwap(false, true) {
		return false, errProbePending
	}
	defer peer.isProbing.Store(false)
	hasCurrentLineage := func(secured *tls.Conn) bool {
		if _, err := secured.Write(t.encodeIntroduction(t.options.getGate().Active())); err != nil {
			return false
		}
		if _, err := readGreeting(secured); err != nil {
			return false
		}
		answered, _, err := readHistory(bufio.NewReader(secured))
		return err == nil && len(answered) > 0 && answered[len(answered)-1] == current
	}
	if !slices.ContainsFunc(candidates, func(other string) bool { return probeNode(t.ctx, t.options, id, other, hasCurrentLineage) }) {
		lastProbe.Store(&failedProbe{current, candidate, t.getElapsedTime()})
		return false, errProbePending
	}
	if t.options.Lineages.GetCurrent(id) != current {
		return false, errProbePending
	}
	return true, nil
}
