package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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
		if err := writeIdentity(p.config.DataDirectory, identity); err != nil {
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
	for {
		if err := s.CatchUp(ctx); err != nil {
			return nil, err
		}
		next, err := s.authority.BuildNextState()
		if err != nil {
			return nil, err
		}
		switch step := next.Step - 1; {
		case auth.GetPhase(step) == target:
			return &meridianv1.RotateAuthorityResponse{Generation: auth.GetSigningGeneration(step)}, s.waitForAuthorityStep(ctx, step)
		case request.Finish && auth.GetPhase(step) != auth.PhaseOverlapping:
			return nil, status.Error(codes.FailedPrecondition, "the new keys are not in use yet: repeat `meridian authority rotate`")
		case request.Finish && auth.GetCredential(ctx).GetKeyGeneration() < auth.GetSigningGeneration(step):
			return nil, status.Error(codes.FailedPrecondition, "the caller's own token is of the old key: run `meridian credential reissue` on its file first")
		case request.Finish && !request.Force:
			if err := s.verifyCredentialsAreReissued(ctx, step); err != nil {
				return nil, err
			}
		}
		if _, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SetAuthority{SetAuthority: next}}); err != nil {
			return nil, err
		}
	}
}

// waitForAuthorityStep returns nil once every node that answers has stored step.
func (s *adminService) waitForAuthorityStep(ctx context.Context, step uint32) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for {
		collected, err := s.GetStatus(ctx, nil)
		if err != nil {
			return status.Errorf(codes.Unavailable, "the step is taken, but not all nodes have stored it after %v: repeat the request", requestTimeout)
		}
		if !slices.ContainsFunc(collected.Nodes, func(node *meridianv1.NodeStatus) bool { return node.Live && node.Usage.GetAuthorityStep() < step }) {
			return nil
		}
		time.Sleep(statePollInterval)
	}
}

// verifyCredentialsAreReissued returns an error if the end of the rotation at step would lock out a caller.
func (s *adminService) verifyCredentialsAreReissued(ctx context.Context, step uint32) error {
	collected, err := s.GetStatus(ctx, nil)
	if err != nil {
		return err
	}
	var usedIDs []uint64
	for _, node := range collected.Nodes {
		usedIDs = append(usedIDs, node.Usage.GetOutdatedCredentials()...)
	}
	var causes []string
	now := s.authority.GetTime().UnixNano()
	for _, record := range s.agent.State().Credentials {
		switch credential := record.Credential; {
		case credential.Revoked || credential.Role == meridianv1.Role_ROLE_JOIN || credential.ExpireTime != 0 && credential.ExpireTime <= now:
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
