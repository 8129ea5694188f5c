package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// identityRetryDelay follows a failed write of the identity file.
	identityRetryDelay = time.Second
	// maxListedCredentialCount bounds the credentials in a report and in an error.
	maxListedCredentialCount = 10
)

// authorityStore keeps the authority's keys in the identity file. Unlike the cached topology, that is never ignored after damage.
type authorityStore struct {
	// mutex orders the writes.
	mutex sync.Mutex
	// storedStep is that of the file.
	storedStep atomic.Uint32
}

// loadAuthority decodes the identity's authority, with the latest step that the identity has.
func (p *process) loadAuthority() (err error) {
	if p.authority, err = auth.DecodeAuthority(p.identity.Authority); err != nil {
		return err
	}
	state := p.identity.Topology.GetAuthority()
	p.authorityStore.storedStep.Store(state.GetStep())
	return p.authority.ApplyState(state)
}

func (p *process) handleTopologyChanges(changes *meridianv1.Topology) {
	p.revokeCredentials(changes)
	p.applyAuthority(changes.Authority)
}

// applyAuthority runs on the Agent's queue, and must not block.
func (p *process) applyAuthority(state *meridianv1.AuthorityState) {
	if err := p.authority.ApplyState(state); err != nil {
		p.fail(err)
		return
	}
	if state.GetStep() > p.authorityStore.storedStep.Load() {
		p.verifier.CancelUntrustedGrants()
		go p.storeAuthority(state)
	}
}

// storeAuthority retries until the identity file has state or a later one. The file then lacks every earlier key.
func (p *process) storeAuthority(state *meridianv1.AuthorityState) {
	store := &p.authorityStore
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for state.Step > store.storedStep.Load() && !p.isStopping.Load() {
		identity := p.identity.CloneVT()
		identity.Authority, identity.Topology.Authority = state.Keys[0], state
		if err := writeIdentity(p.config.DataDirectory, identity); errors.Is(err, topology.ErrSyncFailed) {
			p.fail(fmt.Errorf("store the authority's keys of step %d: %w", state.Step, err))
			return
		} else if err != nil {
			p.logger.Error("cannot store the authority's keys", "step", state.Step, "error", err)
			time.Sleep(identityRetryDelay)
		} else {
			store.storedStep.Store(state.Step)
		}
	}
}

// RotateAuthority implements the Admin service.
func (s *adminService) RotateAuthority(ctx context.Context, request *meridianv1.RotateAuthorityRequest) (*meridianv1.RotateAuthorityResponse, error) {
	target := auth.PhaseOverlapping
	if request.Finish {
		target = auth.PhaseSingle
	}
	for hasTakenStep := false; ; hasTakenStep = true {
		if err := s.CatchUp(ctx); err != nil {
			return nil, err
		}
		next, err := s.authority.BuildNextState()
		if err != nil {
			return nil, err
		}
		step := next.Step - 1
		if request.Finish {
			if err := checkFinish(auth.GetCredential(ctx), step); err != nil {
				return nil, err
			}
		}
		// The leader checks this too, but by reports that may be seconds old.
		collected, err := s.waitForAuthorityStep(ctx, step)
		switch {
		case err != nil:
			return nil, err
		case auth.GetPhase(step) == target:
			return &meridianv1.RotateAuthorityResponse{Generation: auth.GetSigningGeneration(step), AlreadyFinished: request.Finish && !hasTakenStep}, nil
		case request.Finish && !request.Force:
			if err := s.verifyCredentialsAreReissued(collected, step); err != nil {
				return nil, err
			}
		}
		if _, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SetAuthority{SetAuthority: next}}); err != nil {
			return nil, err
		}
	}
}

// checkFinish returns a gRPC status error unless caller may finish, or confirm the finish of, the rotation at step.
func checkFinish(caller *meridianv1.Credential, step uint32) error {
	switch {
	case step == 0:
		return status.Error(codes.FailedPrecondition, "no rotation has begun, and every token is still accepted: run `meridian authority rotate` first")
	case auth.GetPhase(step) == auth.PhaseDistributing:
		return status.Error(codes.FailedPrecondition, "the new keys are not in use yet: repeat `meridian authority rotate`")
	case caller.GetKeyGeneration() < auth.GetSigningGeneration(step):
		return status.Error(codes.FailedPrecondition, "the caller's own token is of the old key: run `meridian credential reissue` on its file first")
	}
	return nil
}

// waitForAuthorityStep returns a status in which every node has stored step, or after requestTimeout a gRPC status error that
// names the others. A node that does not answer has confirmed nothing.
func (s *adminService) waitForAuthorityStep(ctx context.Context, step uint32) (*meridianv1.ClusterStatus, error) {
	for deadline := monotonic.GetTime() + requestTimeout; ; time.Sleep(statePollInterval) {
		collected, err := s.GetStatus(ctx, nil)
		if err != nil {
			return nil, err
		}
		var awaited []uint32
		for _, node := range collected.Nodes {
			if !node.Live || node.Usage.GetAuthorityStep() < step {
				awaited = append(awaited, node.Id)
			}
		}
		if len(awaited) == 0 {
			return collected, nil
		}
		if monotonic.GetTime() >= deadline {
			return nil, status.Errorf(codes.Unavailable, "nodes %v are down, or have not stored the present keys, and may accept earlier tokens: "+
				"start them, or remove them with `meridian node remove`, and repeat the request", awaited)
		}
	}
}

// verifyCredentialsAreReissued returns an error if the end of the rotation at step would lock out a caller. collected has every node's report.
func (s *adminService) verifyCredentialsAreReissued(collected *meridianv1.ClusterStatus, step uint32) error {
	var usedIDs []uint64
	for _, node := range collected.Nodes {
		usedIDs = append(usedIDs, node.Usage.GetOutdatedCredentials()...)
	}
	var causes []string
	now := s.authority.GetTime().UnixNano()
	state := s.agent.State()
	for _, record := range state.Credentials {
		switch credential := record.Credential; {
		case state.IsRefused(credential) || credential.Role == meridianv1.Role_ROLE_JOIN || credential.ExpireTime != 0 && credential.ExpireTime <= now:
		case credential.KeyGeneration < auth.GetSigningGeneration(step):
			causes = append(causes, fmt.Sprintf("%s (ID %d) has not been reissued", credential.Name, credential.Id))
		case slices.Contains(usedIDs, credential.Id):
			causes = append(causes, fmt.Sprintf("%s (ID %d) is connected with its old token", credential.Name, credential.Id))
		}
	}
	if len(causes) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "%d credential(s) would be locked out, among them %q: reissue and deploy them, revoke them, or give --force",
		len(causes), causes[:min(len(causes), maxListedCredentialCount)])
}
