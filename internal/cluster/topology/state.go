// Package topology keeps the cluster's nodes, slot map, replica placement and credentials in a small
// Raft group, distributes them to every node, and moves replicas and leaders as nodes come and go.
//
// Every node runs an Agent, which caches the State and applies it to the local replicas. The Agent of
// the group's leader also runs the controller, which decides all changes. No action waits for either.
package topology

import (
	"cmp"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// MaxShardCount is the most shards that a cluster can have.
	MaxShardCount = 4096
	// MaxNodeCount is the most nodes that a cluster can have, not counting removed ones.
	MaxNodeCount = 4096

	topologyGroupID = uint32(replica.TopologyGroupID)
)

// State is one version of the topology. It and its records are immutable.
type State struct{ *meridianv1.Topology }

// NewInitialState returns the first version of a cluster's topology. The nodes get the IDs 1, 2, and
// so on, and those in the first ReplicaCount racks create the topology group.
func NewInitialState(settings *meridianv1.ClusterSettings, nodes []*meridianv1.NodeLocation, credentials []*meridianv1.Credential) (State, error) {
	if err := validateSettings(settings); err != nil {
		return State{}, err
	}
	return buildInitialState(settings, nodes, credentials), nil
}

func buildInitialState(settings *meridianv1.ClusterSettings, nodes []*meridianv1.NodeLocation, credentials []*meridianv1.Credential) State {
	slotMap := BuildInitialSlotMap(settings)
	draft := newDraft(State{&meridianv1.Topology{
		Settings: settings, SlotMapVersion: slotMap.Version, ActiveVersion: uint32(clusterversion.Latest), RequiredVersion: uint32(clusterversion.Latest),
	}})
	for _, shardRange := range slotMap.Ranges {
		draft.putGroup(&meridianv1.GroupRecord{
			Id: uint32(shardRange.Shard), FirstSlot: uint32(shardRange.Slots.First), LastSlot: uint32(shardRange.Slots.Last),
		})
	}
	group := &meridianv1.GroupRecord{Id: topologyGroupID}
	for index, location := range nodes {
		id := uint32(index + 1)
		draft.putNode(&meridianv1.NodeRecord{Id: id, Location: location, State: meridianv1.NodeState_NODE_STATE_ACTIVE})
		if len(group.Placement) < int(settings.ReplicaCount) && !draft.sharesRack(id, group.Placement) {
			group.Placement = append(group.Placement, id)
			group.InitialVoters = append(group.InitialVoters, &meridianv1.InitialVoter{Node: id})
		}
	}
	draft.putGroup(group)
	for _, credential := range credentials {
		draft.putCredential(credential)
	}
	return draft.State
}

// BuildInitialSlotMap returns the slot map with which a new or a restored cluster starts.
func BuildInitialSlotMap(settings *meridianv1.ClusterSettings) *command.SlotMap {
	if settings.Restore == nil {
		return command.NewSlotMap(int(settings.InitialShardCount))
	}
	return command.ReadSlotMap(new(codec.NewReader(settings.Restore.SlotMap)))
}

func validateSettings(settings *meridianv1.ClusterSettings) error {
	if err := validateReplicaCount(settings.ReplicaCount); err != nil && !settings.Sandbox {
		return err
	}
	switch {
	case settings.InitialNodeCount < settings.ReplicaCount || settings.InitialNodeCount > MaxNodeCount:
		return fmt.Errorf("node count %d: expected %d (the replica count) to %d", settings.InitialNodeCount, settings.ReplicaCount, MaxNodeCount)
	case settings.InitialShardCount < 1 || settings.InitialShardCount > MaxShardCount:
		return fmt.Errorf("shard count %d: expected 1 to %d", settings.InitialShardCount, MaxShardCount)
	}
	return nil
}

// FindNode returns the record of the node with id, or nil.
func (s State) FindNode(id uint32) *meridianv1.NodeRecord { return findRecord(s.Nodes, getNodeKey, id) }

// FindGroup returns the record of the group with id, or nil.
func (s State) FindGroup(id uint32) *meridianv1.GroupRecord {
	return findRecord(s.Groups, getGroupKey, id)
}

// Shards returns the records of all groups but the topology group.
func (s State) Shards() []*meridianv1.GroupRecord { return s.Groups[:len(s.Groups)-1] }

// BuildSlotMap returns the slot map.
func (s State) BuildSlotMap() *command.SlotMap {
	slotMap := &command.SlotMap{Version: s.SlotMapVersion}
	for _, shard := range s.Shards() {
		slots := command.SlotRange{First: command.Slot(shard.FirstSlot), Last: command.Slot(shard.LastSlot)}
		slotMap.Ranges = append(slotMap.Ranges, command.ShardRange{Shard: command.ShardID(shard.Id), Slots: slots})
	}
	slices.SortFunc(slotMap.Ranges, func(a, b command.ShardRange) int { return cmp.Compare(a.Slots.First, b.Slots.First) })
	return slotMap
}

// ListHosts returns the nodes that hold a replica of group or are about to, the preferred leader first.
func ListHosts(group *meridianv1.GroupRecord) []platform.NodeID {
	hosts := convertNodeIDs(group.Placement)
	for _, member := range group.Members {
		if !slices.Contains(group.Placement, member) {
			hosts = append(hosts, platform.NodeID(member))
		}
	}
	return hosts
}

func isHost(group *meridianv1.GroupRecord, node uint32) bool {
	return slices.Contains(group.GetPlacement(), node) || slices.Contains(group.GetMembers(), node)
}

func convertNodeIDs(ids []uint32) []platform.NodeID {
	converted := make([]platform.NodeID, len(ids))
	for index, id := range ids {
		converted[index] = platform.NodeID(id)
	}
	return converted
}

// sharesRack reports whether node is in the rack of any of others. A machine is in only one rack, so
// nodes in distinct racks are also on distinct machines.
func (s State) sharesRack(node uint32, others []uint32) bool {
	rack := s.FindNode(node).Location.GetRack()
	return slices.ContainsFunc(others, func(other uint32) bool { return s.FindNode(other).Location.GetRack() == rack })
}

// GetChanges returns the records that changed after baseVersion.
func (s State) GetChanges(baseVersion uint64) *meridianv1.Topology {
	changes := &meridianv1.Topology{
		Version: s.Version, BaseVersion: baseVersion, SlotMapVersion: s.SlotMapVersion, LastBackupTime: s.LastBackupTime, DeletedExpireTime: s.DeletedExpireTime,
		ActiveVersion: s.ActiveVersion, RequiredVersion: s.RequiredVersion, Branches: s.Branches,
		Nodes: selectChanged(s.Nodes, baseVersion), Groups: selectChanged(s.Groups, baseVersion), Credentials: selectChanged(s.Credentials, baseVersion),
		RetiredShards: selectChanged(s.RetiredShards, baseVersion),
	}
	if s.Policy.GetVersion() > baseVersion {
		changes.Policy = s.Policy
	}
	if s.Authority.GetVersion() > baseVersion {
		changes.Authority = s.Authority
	}
	if baseVersion == 0 {
		changes.Settings = s.Settings
	}
	return changes
}

// merge returns s with changes applied, or s itself if they are not newer or do not start within s.
func (s State) merge(changes *meridianv1.Topology) State {
	if changes.GetVersion() <= s.Version || changes.BaseVersion > s.Version {
		return s
	}
	deletedExpireTime := max(s.DeletedExpireTime, changes.DeletedExpireTime)
	return State{&meridianv1.Topology{
		Version: changes.Version, Settings: cmp.Or(s.Settings, changes.Settings), SlotMapVersion: changes.SlotMapVersion, Policy: cmp.Or(changes.Policy, s.Policy),
		LastBackupTime: max(s.LastBackupTime, changes.LastBackupTime), DeletedExpireTime: deletedExpireTime,
		ActiveVersion: max(s.ActiveVersion, changes.ActiveVersion), RequiredVersion: max(s.RequiredVersion, changes.RequiredVersion),
		Branches: changes.Branches, Authority: cmp.Or(changes.Authority, s.Authority),
		Nodes:         putRecords(slices.Clone(s.Nodes), getNodeKey, changes.Nodes...),
		Groups:        deleteRetired(putRecords(slices.Clone(s.Groups), getGroupKey, changes.Groups...), changes.RetiredShards...),
		RetiredShards: putRecords(slices.Clone(s.RetiredShards), getRetiredKey, changes.RetiredShards...),
		Credentials:   deleteExpired(putRecords(slices.Clone(s.Credentials), getCredentialKey, changes.Credentials...), deletedExpireTime),
	}}
}

func getNodeKey(record *meridianv1.NodeRecord) uint32             { return record.Id }
func getGroupKey(record *meridianv1.GroupRecord) uint32           { return record.Id }
func getCredentialKey(record *meridianv1.CredentialRecord) uint64 { return record.Credential.GetId() }

func searchRecords[Record any, Key cmp.Ordered](records []*Record, getKey func(*Record) Key, key Key) (int, bool) {
	return slices.BinarySearchFunc(records, key, func(record *Record, key Key) int { return cmp.Compare(getKey(record), key) })
}

func findRecord[Record any, Key cmp.Ordered](records []*Record, getKey func(*Record) Key, key Key) *Record {
	if index, found := searchRecords(records, getKey, key); found {
		return records[index]
	}
	return nil
}

// putRecords inserts or replaces each of changed in the sorted slice records.
func putRecords[Record any, Key cmp.Ordered](records []*Record, getKey func(*Record) Key, changed ...*Record) []*Record {
	for _, record := range changed {
		if index, found := searchRecords(records, getKey, getKey(record)); found {
			records[index] = record
		} else {
			records = slices.Insert(records, index, record)
		}
	}
	return records
}

func selectChanged[Record interface{ GetVersion() uint64 }](records []Record, baseVersion uint64) (changed []Record) {
	for _, record := range records {
		if record.GetVersion() > baseVersion {
			changed = append(changed, record)
		}
	}
	return changed
}

// draft is the next version of a State while it is being built.
type draft struct {
	State
	changed bool
}

func newDraft(base State) *draft {
	return &draft{State: base.merge(&meridianv1.Topology{Version: base.Version + 1, SlotMapVersion: base.SlotMapVersion, Branches: base.Branches})}
}

// putNode stores record, which must not be part of an earlier version. putGroup does likewise.
func (d *draft) putNode(record *meridianv1.NodeRecord) {
	record.Version, d.changed = d.Version, true
	d.Nodes = putRecords(d.Nodes, getNodeKey, record)
}

func (d *draft) putGroup(record *meridianv1.GroupRecord) {
	record.Version, d.changed = d.Version, true
	d.Groups = putRecords(d.Groups, getGroupKey, record)
}

func (d *draft) putCredential(credential *meridianv1.Credential) {
	d.changed = true
	d.Credentials = putRecords(d.Credentials, getCredentialKey, &meridianv1.CredentialRecord{Version: d.Version, Credential: credential})
}

// editNode returns a copy of the node's record that the caller may change. editGroup does likewise.
func (d *draft) editNode(id uint32) *meridianv1.NodeRecord {
	record := d.FindNode(id).CloneVT()
	d.putNode(record)
	return record
}

func (d *draft) editGroup(id uint32) *meridianv1.GroupRecord {
	record := d.FindGroup(id).CloneVT()
	d.putGroup(record)
	return record
}
