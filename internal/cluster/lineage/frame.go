package lineage

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A frame that passes through a third node has no handshake between its ends, and that node may know neither's
// lineage. Such a frame therefore carries the lineage that its source knows of the destination, and the source's history.

// AppendHeader implements detour.Fence.
func (r *Registry) AppendHeader(buffer []byte, destination platform.NodeID) []byte {
	history := r.GetHistory(r.node)
	buffer = codec.AppendUint(codec.AppendFixed64(buffer, r.GetCurrent(destination)), uint64(len(history)))
	for _, lineage := range history {
		buffer = codec.AppendFixed64(buffer, lineage)
	}
	return buffer
}

// AdmitFrame implements detour.Fence. It refuses a frame of a superseded lineage, and one that is meant for a copy of this node.
func (r *Registry) AdmitFrame(source platform.NodeID, reader *codec.Reader) bool {
	var buffer [maxHistoryLength]uint64
	addressed, history := reader.Fixed64(), buffer[:0]
	for range reader.Count() {
		history = append(history, reader.Fixed64())
	}
	previous := r.GetCurrent(source)
	if reader.Err() != nil || len(history) == 0 || !r.Admit(source, history) {
		return false
	}
	if r.OnChange != nil && previous != history[len(history)-1] {
		r.OnChange(source)
	}
	return addressed == 0 || slices.Contains(r.GetHistory(r.node), addressed)
}
