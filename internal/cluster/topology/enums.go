package topology

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// findUnknownEnum returns an error for the first stored enum value in records that this version does not know.
func findUnknownEnum(records *meridianv1.Topology) error {
	for _, node := range records.Nodes {
		if _, isKnown := meridianv1.NodeState_name[int32(node.State)]; !isKnown {
			return fmt.Errorf("topology version %d: node %d has the unknown state %d; a later release may have written it", records.Version, node.Id, node.State)
		}
	}
	for _, record := range records.Credentials {
		if role := record.Credential.GetRole(); meridianv1.Role_name[int32(role)] == "" {
			return fmt.Errorf("topology version %d: credential %d has the unknown role %d; a later release may have written it", records.Version, record.Credential.GetId(), role)
		}
	}
	return nil
}

// acceptRecords stops the node and returns false if records has an unknown enum value, or requires a later cluster version.
// Otherwise it passes their versions to the node's Gate.
func (a *Agent) acceptRecords(records *meridianv1.Topology) bool {
	err := State{records}.ApplyVersions(a.options.Runtime.ClusterVersion())
	if err == nil {
		err = findUnknownEnum(records)
	}
	if err != nil {
		a.options.Runtime.Fatal(err)
	}
	return err == nil
}
