package main

import (
	"io"
	"net"
	"sync"
	"testing"
)

// The first address passes its health check, and is dead for the audit's own connection.
func TestAuditContinuesOnAnotherNode(t *testing.T) {
	r := startCommandRunner(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var proxy sync.WaitGroup
	defer proxy.Wait()
	defer listener.Close()
	proxy.Go(func() {
		caller, err := listener.Accept()
		if listener.Close(); err != nil {
			return
		}
		defer caller.Close()
		node, err := net.Dial("tcp", r.cluster.Addresses()[0])
		if err != nil {
			t.Error(err)
			return
		}
		defer node.Close()
		proxy.Go(func() { _, _ = io.Copy(caller, node) })
		_, _ = io.Copy(node, caller)
	})
	r.expectOutput("audit passed", "audit --address "+listener.Addr().String()+","+r.cluster.Addresses()[1])
}
