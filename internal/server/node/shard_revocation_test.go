package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// selectShardMajority returns a shard, and two of its nodes without which the topology group keeps its majority.
func selectShardMajority(status *meridianv1.ClusterStatus) (shard *meridianv1.GroupStatus, nodeIDs []uint32) {
	for _, shard := range status.Shards {
		others := slices.DeleteFunc(slices.Clone(shard.Placement), func(id uint32) bool { return slices.Contains(status.TopologyGroup.Placement, id) })
		if len(others) >= 2 {
			return shard, others[:2]
		}
	}
	return nil, nil
}

func TestRevocationFailsWhileAShardIsCutOffFromTheTopologyGroup(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 6, ShardCount: 4, EnableProxies: true})
	id, path := c.createOperator()
	credentials, err := client.LoadCredentials(path)
	c.check(err)
	status, err := c.WaitUntilSettled(c.ctx)
	c.check(err)
	shard, nodeIDs := selectShardMajority(status)
	if shard == nil {
		t.Fatalf("no shard has a majority outside the topology group: %v", status)
	}
	cutOff := []*localcluster.Node{c.FindNode(status, nodeIDs[0]), c.FindNode(status, nodeIDs[1])}
	others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *localcluster.Node) bool { return slices.Contains(cutOff, node) })
	setLoss := func(lossFraction float64) {
		c.check(c.SetPacketLoss(cutOff, others, lossFraction))
		c.check(c.SetPacketLoss(others, cutOff, lossFraction))
	}
	revokeUntil := func(expected string) error {
		for {
			output, err := c.runCommand("credential", "revoke", id, "--address", others[0].ClientAddress)
			if err == nil || expected != "" && strings.Contains(output, expected) {
				return err
			}
			c.check(c.ctx.Err())
			time.Sleep(100 * time.Millisecond)
		}
	}
	setLoss(1)
	if revokeUntil("have not confirmed it") == nil {
		t.Fatalf("the revocation succeeded, although shard %d cannot have it", shard.Id)
	}
	setLoss(0)
	c.check(revokeUntil(""))
	for _, node := range c.Nodes() {
		credentials.Addresses = []string{node.ClientAddress}
		ledger, err := client.Dial(c.ctx, client.Options{Credentials: credentials, DisableRouting: true})
		if err == nil {
			_, err = ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: 1}, "grant").MintMoney(1, currency, 1).Request())
			ledger.Close()
		}
		if client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
			t.Errorf("node %s: error %v, expected CODE_UNAUTHENTICATED", node.ClientAddress, err)
		}
	}
}
