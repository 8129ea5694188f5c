package lineage

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Nodes pass on, in each handshake and on open connections, which lineages of third nodes are superseded. A node that is new, or has lost its file,
// thereby refuses the original of a copy that it has never met.

// GetVersion implements transport.Lineages.
func (r *Registry) GetVersion() uint64 { return r.version.Load() }

// EncodeSupersessions implements transport.Lineages.
func (r *Registry) EncodeSupersessions(afterVersion uint64) []byte {
	histories := map[platform.NodeID][]uint64{}
	r.mutex.Lock()
	for node, history := range r.histories {
		if node != r.node && len(history) > 1 && (afterVersion == 0 || r.versions[node] > afterVersion) {
			histories[node] = history
		}
	}
	r.mutex.Unlock()
	return encodeHistories(histories)
}

// MergeSupersessions implements transport.Lineages. The sender may be out of date, so its word replaces only a lineage that it
// names as superseded. All that it names as superseded are recorded in any case. The file is written in the background.
func (r *Registry) MergeSupersessions(encoded []byte) (changed []platform.NodeID, _ error) {
	histories, err := decodeHistories(encoded)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for node, history := range histories {
		switch known := r.histories[node]; {
		case node == r.node:
		case !slices.Contains(known, history[len(history)-1]) && (len(known) == 0 || slices.Contains(history, known[len(known)-1])):
			r.mergeHistory(node, history)
			r.scheduleSave(0)
			changed = append(changed, node)
		default:
			superseded := slices.DeleteFunc(history[:len(history)-1], func(lineage uint64) bool { return slices.Contains(known, lineage) })
			if r.setHistory(node, slices.Concat(superseded, known)) {
				r.scheduleSave(0)
			}
		}
	}
	return changed, nil
}

func appendHistory(buffer []byte, history []uint64) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(history)))
	for _, lineage := range history {
		buffer = codec.AppendUint(buffer, lineage)
	}
	return buffer
}

// readHistory appends at least one lineage to buffer, or fails reader.
func readHistory(buffer []uint64, reader *codec.Reader) []uint64 {
	for range reader.Count() {
		buffer = append(buffer, reader.Uint())
	}
	if len(buffer) == 0 {
		reader.Fail()
	}
	return buffer
}

// encodeHistories returns the payload of the file, or of a handshake.
func encodeHistories(histories map[platform.NodeID][]uint64) []byte {
	encoded := codec.AppendUint(nil, uint64(len(histories)))
	for node, history := range histories {
		encoded = appendHistory(codec.AppendUint(encoded, uint64(node)), history)
	}
	return encoded
}

func decodeHistories(encoded []byte) (map[platform.NodeID][]uint64, error) {
	reader, histories := codec.NewReader(encoded), map[platform.NodeID][]uint64{}
	for range reader.Count() {
		node := platform.NodeID(reader.Uint())
		histories[node] = readHistory(nil, &reader)
	}
	return histories, reader.Err()
}
