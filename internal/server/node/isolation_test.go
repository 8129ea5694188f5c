package node_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestPaymentsContinueWhileALinkIsCut(t *testing.T) {
	c := startCluster(t, localcluster.Options{EnableProxies: true, ShardCount: 6})
	c.startPayments()
	pair := c.Nodes()[:2]
	c.check(c.SetPacketLoss(pair, pair, 1))
	c.checkBalances()
}

func TestRackBehindAOneWayCutSendsItsClientsAway(t *testing.T) {
	c := startCluster(t, localcluster.Options{EnableProxies: true, NodeCount: 6})
	c.startPayments()
	nodes := c.Nodes()
	rack, others := []*localcluster.Node{nodes[0], nodes[3]}, []*localcluster.Node{nodes[1], nodes[2], nodes[4], nodes[5]}
	credentials, err := c.LoadCredentials("reader")
	c.check(err)
	config, err := credentials.NewTLSConfig()
	c.check(err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	waitForHealth := func(nodes []*localcluster.Node, isHealthy bool) {
		for _, node := range nodes {
			for ; ; time.Sleep(10 * time.Millisecond) {
				request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+node.ClientAddress+"/healthz", nil)
				c.check(err)
				response, err := web.Do(request)
				c.check(err)
				if c.check(response.Body.Close()); (response.StatusCode == http.StatusOK) == isHealthy {
					break
				}
			}
		}
	}
	for _, cut := range [][2][]*localcluster.Node{{rack, others}, {others, rack}} {
		c.check(c.SetPacketLoss(cut[0], cut[1], 1))
		waitForHealth(rack, false)
		waitForHealth(others, true)
		c.waitForPayments()
		c.check(c.SetPacketLoss(cut[0], cut[1], 0))
		waitForHealth(rack, true)
	}
	c.checkBalances()
}
