package lineage

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// recordingNetwork records the frames that are sent. It calls registry as a detour does.
type recordingNetwork struct {
	platform.Network
	registry *Registry
	frames   []string
}

func (n *recordingNetwork) Send(destination platform.NodeID, _ platform.Service, parts ...[]byte) bool {
	n.registry.AppendHeader(nil, destination)
	n.frames = append(n.frames, string(slices.Concat(parts...)))
	return true
}

func TestReplicasSendNothingWhileAPeersLineageIsUnsaved(t *testing.T) {
	history := []uint64{21, 23}
	for name, learnLineage := range map[string]func(*Registry) bool{
		"handshake": func(r *Registry) bool { return r.Admit(2, history) },
		"word of a third node": func(r *Registry) bool {
			_, err := r.MergeSupersessions(encodeHistories(map[platform.NodeID][]uint64{2: history}))
			return err == nil
		},
		"detour": func(r *Registry) bool {
			reader := codec.NewReader(appendHistory(codec.AppendFixed64(nil, 0), history))
			return r.AdmitFrame(2, &reader)
		},
	} {
		cluster := environment.New(1)
		node := cluster.AddNode(1)
		// The file does not exist yet, so it needs space.
		node.Disk().SetFull(true)
		registry := startRegistry(t, node)
		recorder := &recordingNetwork{registry: registry}
		network := registry.GuardNetwork(recorder)
		registry.StartLineage()
		network.Send(3, platform.ServiceRaft, []byte("before"))
		if !learnLineage(registry) {
			t.Fatalf("%s: the copy is refused", name)
		}
		reused := []byte("vote")
		network.Send(3, platform.ServiceRaft, reused)
		clear(reused)
		network.Send(2, platform.ServiceCatchUp, []byte("app"), []byte("end"))
		network.Send(2, platform.ServiceReply, []byte("reply"))
		cluster.RunFor(time.Minute)
		if expected := []string{"before", "reply"}; !slices.Equal(recorder.frames, expected) {
			t.Errorf("%s: frames %q before the save, expected %q", name, recorder.frames, expected)
		}
		node.Disk().SetFull(false)
		cluster.RunFor(time.Second)
		network.Send(3, platform.ServiceRaft, []byte("after"))
		if expected := []string{"before", "reply", "vote", "append", "after"}; !slices.Equal(recorder.frames, expected) {
			t.Errorf("%s: frames %q after the save, expected %q", name, recorder.frames, expected)
		}
		if node.PowerOff(); startRegistry(t, node).GetCurrent(2) != 23 {
			t.Errorf("%s: the file lacks the lineage of the copy", name)
		}
	}
}

func TestHeldFramesAreBounded(t *testing.T) {
	registry, recorder := &Registry{}, &recordingNetwork{}
	network, frame := registry.GuardNetwork(recorder), make([]byte, maxHeldBytes/2)
	registry.gate.isClosed.Store(true)
	for index := range 3 {
		if isHeld := network.Send(2, platform.ServiceRaft, frame); isHeld != (index < 2) {
			t.Errorf("Send of frame %d returned %t, expected only the first 2 to be held", index, isHeld)
		}
	}
}
