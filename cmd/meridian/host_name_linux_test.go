package main

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/dial/dialtest"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func init() { dialtest.InstallResolver() }

// forwardConnections relays each connection of listener to address.
func forwardConnections(listener net.Listener, address string) {
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
		if outgoing, err := net.Dial("tcp", address); err == nil {
			go copyAndClose(incoming, outgoing)
			go copyAndClose(outgoing, incoming)
		}
	}
}

func TestCommandSelectsTheHealthyNodeOfAHostName(t *testing.T) {
	cluster, port := gatewaytest.NewCluster(t), 0
	for index, isReady := range []bool{false, true} {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+index)), Port: port})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		port = listener.Addr().(*net.TCPAddr).Port
		go forwardConnections(listener, cluster.StartNode(gateway.Options{IsReady: func() bool { return isReady }}).Address)
	}
	credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR})
	credentials.Addresses = []string{fmt.Sprintf("ledger.test.:%d", port)}
	// A check that the scheduler delays can exceed connectTimeout.
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		address, err := findLiveAddress(t.Context(), credentials)
		if expected := fmt.Sprintf("127.0.0.3:%d", port); address == expected {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("findLiveAddress returned %q and %v, expected %s", address, err, expected)
		}
	}
}
