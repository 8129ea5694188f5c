package replica

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// dataVersion is the cluster version that the log requires of a binary. It covers the formats of the machines' files, which an
// older binary may take for damage, so a process stores it before it opens a machine. Unlike a file, a record needs no free disk space.
type dataVersion struct {
	// written is in the latest recordDataVersion, and durable in the latest one that is synced.
	written, durable clusterversion.Version
}

// parseDataVersion returns the cluster version that a recordDataVersion with data requires.
func parseDataVersion(data uint64) (clusterversion.Version, error) {
	if latest := clusterversion.Latest.Formats().Data; data > latest {
		return 0, fmt.Errorf("unsupported data version %d, expected at most %d: the cluster was switched to a version after %d, which cannot be undone; use a newer binary",
			data, latest, clusterversion.Latest)
	}
	return clusterversion.FindFirst(func(formats clusterversion.Formats) bool { return formats.Data >= data }), nil
}

// storeRequiredVersion writes the version that the cluster requires, if the log has a lower one.
func (h *Host) storeRequiredVersion() {
	required := h.runtime.ClusterVersion().Required()
	if required <= h.dataVersion.written {
		return
	}
	h.dataVersion.written = required
	h.writes.addRecords(func([]wal.Location) { h.dataVersion.durable = required }, encodeDataVersion(required.Formats().Data))
}
