package gateway_test

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestSilentConnectionsTakeAQuarterOfTheDescriptorsAndYieldToClients(t *testing.T) {
	const descriptorCount = 512
	limitDescriptors(t, descriptorCount)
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

func TestConnectionsWithoutAClientHelloAreClosedFirst(t *testing.T) {
	const descriptorCount = 512
	limitDescriptors(t, descriptorCount)
	cluster, node := startCluster(t, gateway.Options{Cluster: committingShards{}, TokenTimeout: time.Hour})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	oldest := wire.NewFramedStream(dialTLS(t, reader, wire.FramedProtocol), wire.MaxRequestBatchBytes)
	for index := range descriptorCount / 4 {
		silent := mustSucceed(net.Dial("tcp", node.Address))
		t.Cleanup(func() { _ = silent.Close() })
		if index == descriptorCount/8 {
			time.Sleep(time.Second) // These connections exceed minClientHelloWait before the limit is reached.
		}
	}
	dialTLS(t, reader, wire.FramedProtocol)
	mustSucceed(0, oldest.Send([]byte(reader.Token)))
	if _, err := oldest.Receive(); err != nil {
		t.Errorf("greeting of the oldest connection: %v, expected silent connections to be closed instead", err)
	}
}

func limitDescriptors(t *testing.T, descriptorCount uint64) {
	var limit syscall.Rlimit
	mustSucceed(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	mustSucceed(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: limit.Max}))
	t.Cleanup(func() { mustSucceed(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) })
}
