package topology

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Formation collects the first nodes of a new cluster, in memory. It does no I/O, and is not safe for concurrent use.
//
// The topology group is created with all its voters at once, from processes that are running in distinct racks. No disk therefore
// ever holds a voter that is a quorum by itself. The first State names the incarnation of each of those processes. Any other
// process of such a node, as from an image of its disk, creates a suspect replica, which needs the other voters.
//
// The directory of `meridian init` and enough new, empty nodes can form a cluster at any time, because they have exactly the inputs of
// the real formation. Each formation has a random ID, by which nodes, clients and backups tell the results apart.
type Formation struct {
	settings    *meridianv1.ClusterSettings
	credentials []*meridianv1.Credential
	// candidates is in the order of the first joins, which is that of the node IDs. It starts with the first node.
	candidates []*candidate
}

// candidate is a process that asks to join a cluster that has not formed.
type candidate struct {
	request *meridianv1.JoinRequest
	// callCount is the number of its calls that are open. Without one it is left out, but keeps its position.
	callCount int
}

// NewUnformedState returns what `meridian init` stores: a State without a node.
func NewUnformedState(settings *meridianv1.ClusterSettings, credentials []*meridianv1.Credential) (State, error) {
	return NewInitialState(settings, nil, credentials)
}

// IsUnformed reports whether s is from NewUnformedState.
func (s State) IsUnformed() bool { return len(s.Nodes) == 0 }

// IsFromEarlierInit reports whether s is from the `meridian init` of the first three releases, which named the first node as the
// topology group's only voter. That replica is never created.
func (s State) IsFromEarlierInit() bool { return len(s.FindGroup(topologyGroupID).InitialVoters) == 1 }

// GetFormationID returns the ID of the formation from which s descends, or "" if s is unformed.
func (s State) GetFormationID() string {
	if s.IsUnformed() {
		return ""
	}
	return cmp.Or(s.Settings.FormationId, s.Settings.ClusterId)
}

// FindInitialVoter returns the node that joined with joinKey as an initial voter of the topology group, or 0. Its join must be
// answered without a leader, because the group may need it to elect one.
func (s State) FindInitialVoter(joinKey uint64) uint32 {
	for _, voter := range s.FindGroup(topologyGroupID).InitialVoters {
		if joinKey != 0 && s.FindNode(voter.Node).JoinKey == joinKey {
			return voter.Node
		}
	}
	return 0
}

// NewJoinRequest returns the request to the topology group's leader for join.
func NewJoinRequest(join *meridianv1.JoinRequest) *meridianv1.TopologyRequest {
	record := &meridianv1.NodeRecord{Location: join.Location, JoinKey: join.JoinKey}
	return &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_Join{Join: record}}
}

// NewFormation starts the formation formationID of the cluster that unformed describes. first describes the first node's process.
func NewFormation(unformed State, formationID string, first *meridianv1.JoinRequest) *Formation {
	f := &Formation{settings: unformed.Settings.CloneVT()}
	f.settings.FormationId = formationID
	for _, record := range unformed.Credentials {
		f.AddCredential(record.Credential)
	}
	f.candidates = []*candidate{{request: first, callCount: 1}}
	return f
}

// AddCredential adds credential to the first State.
func (f *Formation) AddCredential(credential *meridianv1.Credential) {
	f.credentials = append(f.credentials, credential)
}

// HasCredential reports whether the credential with id is from `meridian init` or AddCredential.
func (f *Formation) HasCredential(id uint64) bool {
	return slices.ContainsFunc(f.credentials, func(credential *meridianv1.Credential) bool { return credential.Id == id })
}

// AddJoin counts the process of request as running until release is called. Its error wraps ErrUnavailable or ErrRefused.
func (f *Formation) AddJoin(request *meridianv1.JoinRequest) (release func(), err error) {
	state, _ := f.BuildState()
	// An observer that has not warmed up takes no node for down, so the join replaces none.
	planner := &planner{draft: newDraft(state), observer: newObserver(Tuning{}, 0), logger: slog.New(slog.DiscardHandler)}
	if _, err := planner.applyRequest(NewJoinRequest(request)); errors.As(err, new(retryableError)) {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	index := slices.IndexFunc(f.candidates, func(other *candidate) bool { return other.request.JoinKey == request.JoinKey })
	if index < 0 {
		if len(f.candidates) >= MaxNodeCount {
			f.candidates = f.listRunning()
		}
		index, f.candidates = len(f.candidates), append(f.candidates, &candidate{})
	}
	joined := f.candidates[index]
	joined.request = request
	joined.callCount++
	return func() { joined.callCount-- }, nil
}

// HasJoin reports whether AddJoin has accepted a call from the process of request.
func (f *Formation) HasJoin(request *meridianv1.JoinRequest) bool {
	return slices.ContainsFunc(f.candidates, func(other *candidate) bool {
		return other.request.JoinKey == request.JoinKey && other.request.Incarnation == request.Incarnation
	})
}

func (f *Formation) listRunning() []*candidate {
	return slices.DeleteFunc(slices.Clone(f.candidates), func(c *candidate) bool { return c.callCount == 0 })
}

// ListSeeds returns the seeds of the running processes, sorted.
func (f *Formation) ListSeeds() (seeds []string) {
	for _, running := range f.listRunning() {
		seeds = append(seeds, running.request.Seeds...)
	}
	slices.Sort(seeds)
	return slices.Compact(seeds)
}

// BuildState returns the first State of a cluster of the running processes. Unless isComplete, they are in too few racks,
// and the State must not be stored.
func (f *Formation) BuildState() (_ State, isComplete bool) {
	running := f.listRunning()
	locations := make([]*meridianv1.NodeLocation, len(running))
	for index, c := range running {
		locations[index] = c.request.Location
	}
	state := buildInitialState(f.settings, locations, f.credentials)
	for index, c := range running {
		state.Nodes[index].JoinKey = c.request.JoinKey
	}
	voters := state.FindGroup(topologyGroupID).InitialVoters
	for _, voter := range voters {
		voter.Incarnation = running[voter.Node-1].request.Incarnation
	}
	return state, len(voters) == int(f.settings.ReplicaCount)
}

// BuildStatus returns the status of a cluster that has not formed. Its node IDs are provisional.
func (f *Formation) BuildStatus() *meridianv1.ClusterStatus {
	state, _ := f.BuildState()
	state.FindGroup(topologyGroupID).Placement = nil
	reports := map[uint32]*meridianv1.NodeReport{}
	for index, running := range f.listRunning() {
		reports[uint32(index+1)] = &meridianv1.NodeReport{Usage: &meridianv1.NodeUsage{}, Binary: running.request.Binary}
	}
	status := buildStatus(state, reports)
	status.FormationId = ""
	status.Warnings = append(status.Warnings, f.DescribeMissingNodes())
	return status
}

// DescribeMissingNodes says what the formation waits for.
func (f *Formation) DescribeMissingNodes() string {
	racks := map[string]bool{}
	for _, running := range f.listRunning() {
		racks[running.request.Location.Rack] = true
	}
	return fmt.Sprintf("the cluster has not formed, and changes nothing until nodes in %d racks are running; now they are in %d. "+
		"If it has formed before, the first node's disk is an old image: start that node with --join and the address of another", f.settings.ReplicaCount, len(racks))
}

// addSoleVoterWarning covers a cluster that one of the first three releases left before its topology group had grown. That voter
// leads only while its position file, or an operator, vouches for its disk.
func (b *statusBuilder) addSoleVoterWarning() {
	group := b.state.FindGroup(topologyGroupID)
	if b.state.Settings.FormationId != "" || len(b.state.Groups[0].Placement) > 0 || b.status.TopologyGroup.Leader != 0 || len(group.Placement) == 0 {
		return
	}
	b.addWarning("an earlier release began to form this cluster, and it has no shard yet. If the disk of node 1 was not restored from an image, run " +
		"`meridian node confirm-disk 1`; if it was, start the other nodes; if its log is lost, create the cluster anew with `meridian init`")
}
