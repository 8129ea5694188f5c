package replica

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxFrameBytes is the size at which a frame is sent without waiting for the end of the pass.
const maxFrameBytes = 1 << 20

// outbox collects the messages of one pass of the host's loop into one frame for each node.
type outbox struct {
	network platform.Network
	// builders[i] holds the frame for destinations[i]. Further builders are kept for reuse.
	destinations []platform.NodeID
	builders     []frameBuilder
}

func (o *outbox) addMessage(m *message) {
	index := slices.Index(o.destinations, m.to.Node())
	if index < 0 {
		index = len(o.destinations)
		o.destinations = append(o.destinations, m.to.Node())
		if index == len(o.builders) {
			o.builders = append(o.builders, frameBuilder{})
		}
	}
	o.builders[index].addMessage(m)
	if o.builders[index].totalBytes >= maxFrameBytes {
		o.sendFrame(index)
	}
}

func (o *outbox) flush() {
	for index := range o.destinations {
		o.sendFrame(index)
	}
	o.destinations = o.destinations[:0]
}

// sendFrame ignores a dropped frame: every exchange is repeated on a later tick.
func (o *outbox) sendFrame(index int) {
	if builder := &o.builders[index]; !builder.isEmpty() {
		o.network.Send(o.destinations[index], platform.ServiceRaft, builder.getParts()...)
		builder.reset()
	}
}
