package node_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestClusterRecoversWhenAllNodesRestartAtNewAddresses(t *testing.T) {
	for name, isRebooted := range map[string]bool{"restarted": false, "rebooted": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 6})
			for account := range uint64(payerCount) {
				_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: account + 1}, "grant").MintMoney(account+1, currency, 7).Request())
				c.check(err)
			}
			c.check(c.Stop())
			for _, node := range c.Nodes() {
				if isRebooted {
					c.check(node.DeletePosition())
				}
			}
			layoutPath := filepath.Join(c.Directory(), "layout.json")
			layout, err := os.ReadFile(layoutPath)
			c.check(err)
			c.check(os.WriteFile(layoutPath, regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(layout, func([]byte) []byte {
				address, err := localcluster.ReserveFreeAddress()
				c.check(err)
				return []byte(address)
			}), 0o600))

			moved := startCluster(t, localcluster.Options{Directory: c.Directory()})
			moved.waitUntil(func(status *meridianv1.ClusterStatus) bool {
				return !slices.ContainsFunc(status.Nodes, func(node *meridianv1.NodeStatus) bool { return !node.Live || moved.FindNode(status, node.Id) == nil })
			})
			for account := range uint64(payerCount) {
				if balance, err := moved.ledger.GetBalance(moved.ctx, account+1, currency); err != nil || balance != 7 {
					t.Fatalf("account %d has balance %d (error %v), expected 7", account+1, balance, err)
				}
			}
		})
	}
}
