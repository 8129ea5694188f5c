package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

var errProbePending = errors.New("the probe of the peer's current process has not finished")

// detectConflict reports whether history, of the process of node id at address, ends with a new lineage that does not
// descend from the current one, while that one still answers elsewhere. The original of a copy has such a history after a reboot.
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
	candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return candidate == "" || candidate == address })
	if len(candidates) == 0 {
		return false, nil
	}
	// A probe is a handshake too, so two nodes could otherwise probe each other without end.
	if !peer.isProbing.CompareAndSwap(false, true) {
		return false, errProbePending
	}
	defer peer.isProbing.Store(false)
	hasCurrentLineage := func(secured *tls.Conn) bool {
		if _, err := secured.Write(t.encodeHistory()); err != nil {
			return false
		}
		answered, _, err := readHistory(bufio.NewReader(secured))
		return err == nil && len(answered) > 0 && answered[len(answered)-1] == current
	}
	isRunning := slices.ContainsFunc(candidates, func(candidate string) bool { return probeNode(t.ctx, t.options, id, candidate, hasCurrentLineage) })
	return isRunning && t.options.Lineages.GetCurrent(id) == current, nil
}
