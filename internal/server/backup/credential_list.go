package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// topologyHostTimeout bounds the delay of a backup by silent hosts of the topology group, without which shards still commit.
const topologyHostTimeout = 2 * time.Second

// collectCredentials merges the list of shardLeader, which may be cut off from the topology group, with those of a
// majority of that group's hosts, or of all that answer. The result is in order of creation.
func (v *clusterView) collectCredentials(ctx context.Context, shardLeader node) ([]*meridianv1.Credential, error) {
	listed, err := shardLeader.listCredentials(ctx)
	if err != nil {
		return nil, err
	}
	// Lists with one digest have the same elements.
	others := slices.DeleteFunc(listCredentialsOfMajority(ctx, v.topologyHosts), func(other []*meridianv1.Credential) bool { return slices.Equal(other, listed) })
	if len(others) == 0 {
		return slices.Clone(listed), ctx.Err()
	}
	return mergeCredentials(append([][]*meridianv1.Credential{listed}, others...)...), ctx.Err()
}

// collectCredentialsAtAnyLeader calls collectCredentials once for each node that leads a shard, until that succeeds
// or fails permanently. Every leader of v must be known.
func (v *clusterView) collectCredentialsAtAnyLeader(ctx context.Context) (listed []*meridianv1.Credential, err error) {
	failedAddresses := map[string]bool{}
	for _, found := range v.leaders {
		if failedAddresses[found.address] {
			continue
		}
		if listed, err = v.collectCredentials(ctx, found.node); err == nil || isPermanent(err) {
			break
		}
		failedAddresses[found.address] = true
	}
	return listed, err
}

// removeLaterCredentials removes from listed, a listing after cuts, the credentials that were created after them. A creation
// time is of another node's clock than a cut, so it does not decide for those in earlier, a listing before the cuts.
func removeLaterCredentials(listed, earlier []*meridianv1.Credential, cuts []*meridianv1.ShardCut) []*meridianv1.Credential {
	isEarlier := map[uint64]bool{}
	for _, credential := range earlier {
		isEarlier[credential.Id] = true
	}
	_, cutTime := getTimeRange(cuts)
	return slices.DeleteFunc(listed, func(credential *meridianv1.Credential) bool {
		return !isEarlier[credential.Id] && credential.CreateTime > cutTime
	})
}

// ListCredentials returns the credentials for a restore at now. Before cluster version 7, nodes may list a credential as valid although
// a rotation has locked it out, and no backup says whether the rotation had finished. So each of an earlier key than the newest is then
// returned as revoked. withheld has those that would otherwise have got a token.
func (b *Backup) ListCredentials(now time.Time) (credentials, withheld []*meridianv1.Credential) {
	credentials = slices.Clone(b.Manifest.Credentials)
	if slices.ContainsFunc(b.Manifest.Shards, func(shard *meridianv1.ShardBackup) bool {
		return clusterversion.Version(shard.Cut.GetClusterVersion()) >= clusterversion.Version7
	}) {
		return credentials, nil
	}
	var latestGeneration uint32
	for _, credential := range credentials {
		latestGeneration = max(latestGeneration, credential.KeyGeneration)
	}
	for index, credential := range credentials {
		isExpired := credential.ExpireTime != 0 && credential.ExpireTime <= now.UnixNano()
		if credential.KeyGeneration < latestGeneration && !credential.Revoked && !isExpired && credential.Role != meridianv1.Role_ROLE_JOIN {
			credentials[index], withheld = credential.CloneVT(), append(withheld, credential)
			credentials[index].Revoked = true
		}
	}
	return credentials, withheld
}

// mergeCredentials returns the union of lists, in order of creation.
func mergeCredentials(lists ...[]*meridianv1.Credential) []*meridianv1.Credential {
	merged := map[uint64]*meridianv1.Credential{}
	for _, credential := range slices.Concat(lists...) {
		// A revocation is the only change of a credential, and is permanent.
		if !merged[credential.Id].GetRevoked() {
			merged[credential.Id] = credential
		}
	}
	return slices.SortedFunc(maps.Values(merged), func(left, right *meridianv1.Credential) int {
		return cmp.Or(cmp.Compare(left.CreateTime, right.CreateTime), cmp.Compare(left.Id, right.Id))
	})
}

// listCredentialsOfMajority returns the lists of the first majority of hosts to answer, or of all that answer.
func listCredentialsOfMajority(ctx context.Context, hosts []node) (lists [][]*meridianv1.Credential) {
	ctx, cancel := context.WithTimeout(ctx, topologyHostTimeout)
	defer cancel()
	answers := make(chan []*meridianv1.Credential, len(hosts))
	for _, host := range hosts {
		go func() {
			credentials, _ := host.listCredentials(ctx) // The list is empty only after an error.
			answers <- credentials
		}()
	}
	for pendingCount := len(hosts); pendingCount > 0 && len(lists) <= len(hosts)/2; pendingCount-- {
		if credentials := <-answers; len(credentials) > 0 {
			lists = append(lists, credentials)
		}
	}
	return lists
}

// listCredentials returns a list that the caller does not modify.
func (n node) listCredentials(ctx context.Context) ([]*meridianv1.Credential, error) {
	ctx, cancel := n.detector.newCallContext(ctx, callTimeout, topologyHostTimeout)
	defer cancel()
	known := n.knownList.Load()
	list, err := meridianv1.NewCredentialsClient(n.connection).ListCredentials(ctx, &meridianv1.ListCredentialsRequest{KnownDigest: known.GetDigest(), AllowStale: true})
	switch {
	case err != nil:
		return nil, err
	case list.Digest == 0: // The node is of an earlier release.
	case list.Digest == known.GetDigest():
		list = known
	default:
		n.knownList.Store(list)
	}
	return list.Credentials, nil
}
