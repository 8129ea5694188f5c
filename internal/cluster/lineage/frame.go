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
	return appendHistory(codec.AppendFixed64(buffer, r.GetCurrent(destination)), r.GetHistory(r.node))
}

// AdmitFrame implements detour.Fence. It refuses a frame of a superseded lineage, and one that is meant for a copy of this node.
// It saves a new lineage in the background: see frameGate.
func (r *Registry) AdmitFrame(source platform.NodeID, reader *codec.Reader) bool {
	var buffer [maxHistoryLength]uint64
	addressed, history := reader.Fixed64(), readHistory(buffer[:0], reader)
	if reader.Err() != nil || source == r.node {
		return false
	}
	r.mutex.Lock()
	isNew := r.mergeHistory(source, history)
	known := r.histories[source]
	if isNew {
		r.scheduleSave(0)
	}
	isAddressee := addressed == 0 || slices.Contains(r.histories[r.node], addressed)
	r.mutex.Unlock()
	if isNew && r.OnChange != nil {
		r.OnChange(source)
	}
	return isAddressee && known[len(known)-1] == history[len(history)-1]
}
