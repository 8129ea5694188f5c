package dial

import (
	"slices"
	"sync"
)

// Rotation makes a caller's dials leave an IP address that accepts TCP connections but does not serve. The order changes
// only after ReportFailure, so an IP address that serves stays first. The zero value is ready, and safe for concurrent use.
type Rotation struct {
	mutex sync.Mutex
	// histories is keyed by the dialed host:port.
	histories map[string]targetHistory
}

// targetHistory holds the IP:port of the latest connection, and that of the latest one that failed.
type targetHistory struct{ connectedTarget, failedTarget string }

// ReportFailure makes later dials of address try the IP address of its latest connection last.
func (r *Rotation) ReportFailure(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if history, hasConnected := r.histories[address]; hasConnected {
		history.failedTarget = history.connectedTarget
		r.histories[address] = history
	}
}

func (r *Rotation) recordConnection(address, target string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.histories == nil {
		r.histories = map[string]targetHistory{}
	}
	r.histories[address] = targetHistory{target, r.histories[address].failedTarget}
}

// orderTargets returns targets in cyclic order from the one after the failed target, so that repeated failures try all.
func (r *Rotation) orderTargets(address string, targets []string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	firstIndex := slices.Index(targets, r.histories[address].failedTarget) + 1
	return slices.Concat(targets[firstIndex:], targets[:firstIndex])
}
