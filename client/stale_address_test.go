package client_test

import (
	"io"
	"net"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// startSequenceProxy forwards its first connections to targets in order, and all later ones to the last target.
func startSequenceProxy(t *testing.T, targets ...string) (address string, accepted <-chan net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	connections := make(chan net.Conn, 100)
	go func() {
		for index := 0; ; index++ {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", targets[min(index, len(targets)-1)])
			if err != nil {
				downstream.Close()
				continue
			}
			for source, destination := range map[net.Conn]net.Conn{downstream: upstream, upstream: downstream} {
				go func() {
					_, _ = io.Copy(destination, source)
					destination.Close()
				}()
			}
			connections <- downstream
		}
	}()
	return listener.Addr().String(), connections
}

func TestCallOutlastsAnAddressThatLeadsToAnotherCluster(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		cluster, foreignAddress := startCluster(t, 1), startCluster(t, 1).Nodes[0].Address
		node := cluster.Nodes[0]
		address, accepted := startSequenceProxy(t, node.Address, foreignAddress, foreignAddress, node.Address)
		node.Address = address
		ledger := cluster.Dial(client.Options{Protocol: protocol, EventLoop: loop})
		results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		node.ReceiveCall()
		gatewaytest.Receive(t, accepted).Close()
		node.ReceiveCall().Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, meridianv1.Code_CODE_OK)
	})
}
