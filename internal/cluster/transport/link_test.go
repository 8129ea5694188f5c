package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestOtherLanesUseTheMainConnectionIfOnlyThePeerCanDial(t *testing.T) {
	for name, isRefused := range map[string]bool{"refused": true, "dropped": false} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			network.deadTimeout = time.Minute
			caller, responder := network.startNode(1), network.startNode(2)
			caller.Send(2, platform.ServiceCall, []byte("call"))
			receive(t, responder.frames)
			firewall := listen(t)
			if isRefused {
				firewall.Close()
			}
			responder.SuggestAddress(1, firewall.Addr().String())
			network.addresses.Store(platform.NodeID(1), firewall.Addr().String())
			// The first frame of each service waits for the dial, and the second follows the fallback.
			for index, service := range []platform.Service{platform.ServiceLargeReply, platform.ServiceLargeReply, platform.ServiceSnapshot, platform.ServiceSnapshot} {
				payload := bytes.Repeat([]byte{byte(index)}, 3*chunkBytes)
				if !responder.Send(1, service, payload) {
					t.Fatalf("Send of frame %d returned false", index)
				}
				if frame := receive(t, caller.frames); frame.service != service || !bytes.Equal(frame.payload, payload) {
					t.Fatalf("frame %d has service %d and %d bytes, expected %d and %d", index, frame.service, len(frame.payload), service, len(payload))
				}
			}
			if count := responder.lossCount.Load(); count != 0 {
				t.Errorf("%d loss hints, expected none", count)
			}
		})
	}
}

func TestReplyUsesTheConnectionThatThePeerDialledLast(t *testing.T) {
	network := newTestNetwork(t)
	network.deadTimeout = time.Minute
	caller, responder := network.startNode(1), network.startNode(2)
	address, silence := startRelay(t, responder.options.Address)
	network.addresses.Store(platform.NodeID(2), address)
	caller.Send(2, platform.ServiceCall, []byte("first call"))
	receive(t, responder.frames)
	silence <- struct{}{}
	silence <- struct{}{}
	caller.listConnections()[0].close(errSilent)
	caller.Send(2, platform.ServiceCall, []byte("second call"))
	receive(t, responder.frames)
	responder.Send(1, platform.ServiceReply, []byte("reply"))
	if frame := receive(t, caller.frames); string(frame.payload) != "reply" {
		t.Fatalf("frame %q, expected the reply", frame.payload)
	}
}
