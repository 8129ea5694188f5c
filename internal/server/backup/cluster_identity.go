package backup

import (
	"cmp"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// ClusterIdentity has the IDs of ClusterStatus. Each is empty if it is not known.
type ClusterIdentity struct {
	ClusterID   string `json:"cluster_id"`
	FormationID string `json:"formation_id"`
}

// GetIdentity returns the cluster of which manifest is a backup.
func GetIdentity(manifest *meridianv1.BackupManifest) ClusterIdentity {
	return ClusterIdentity{manifest.ClusterId, manifest.FormationId}
}

// merge returns i with the IDs that only other knows.
func (i ClusterIdentity) merge(other ClusterIdentity) ClusterIdentity {
	return ClusterIdentity{cmp.Or(i.ClusterID, other.ClusterID), cmp.Or(i.FormationID, other.FormationID)}
}

// verifyEqual returns an error if an ID that both know differs.
func (i ClusterIdentity) verifyEqual(expected ClusterIdentity) error {
	switch actual, expected := i.merge(expected), expected.merge(i); {
	case actual.ClusterID != expected.ClusterID:
		return fmt.Errorf("the cluster has ID %s, expected %s", actual.ClusterID, expected.ClusterID)
	case actual != expected:
		return fmt.Errorf("the cluster has formation ID %s, expected %s: it was formed from a copy of the same data directory", actual.FormationID, expected.FormationID)
	}
	return nil
}

// verifyLocation returns a permanent error if a location that holds the backup of stored is not that of i.
func (i ClusterIdentity) verifyLocation(stored ClusterIdentity) error {
	if err := i.verifyEqual(stored); err != nil {
		return permanentError{fmt.Errorf("it is of another cluster: give each cluster, also a restored one, its own location: %w", err)}
	}
	return nil
}
