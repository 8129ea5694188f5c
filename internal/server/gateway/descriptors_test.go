package gateway_test

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestSilentConnectionsTakeAQuarterOfTheDescriptorsAndYieldToClients(t *testing.T) {
	const descriptorCount = 512
	var limit syscall.Rlimit
	mustSucceed(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	mustSucceed(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: limit.Max}))
	defer func() { mustSucceed(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	cluster, node := startCluster(t, gateway.Options{Cluster: committingShards{}, TokenTimeout: time.Hour})
	var silent []net.Conn
	for range descriptorCount/4 + 20 {
		silent = append(silent, mustSucceed(net.Dial("tcp", node.Address)))
		defer silent[len(silent)-1].Close()
	}
	_ = silent[0].SetDeadline(time.Now().Add(gatewaytest.Timeout))
	if _, err := io.Copy(io.Discard, silent[0]); err != nil {
		t.Errorf("read of the oldest silent connection: %v, expected it to be closed", err)
	}
	mustSucceed(cluster.Dial(client.Options{Credentials: issueCredentials(cluster, meridianv1.Role_ROLE_READER)}).Call(t.Context(), newWalletRead(0)))
	waitUntil(t, "the excess is closed", func() bool { return node.Gateway.Stats().ConnectionCount <= descriptorCount/4+1 })
}
