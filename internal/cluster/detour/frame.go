package detour

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// frameKind is the first byte of a frame of ServiceStamp or ServiceDetour.
type frameKind uint8

const (
	// kindStamp has the sender's time, the last such time that it received from the destination, its lossTime and a lossReport.
	// kindDirectProbe is a kindStamp that asks for one in reply. Both travel only on the direct link.
	kindStamp frameKind = iota + 1
	kindDirectProbe
	// The other kinds have an envelope. kindData continues with a service and its frame, the others with a probe.
	kindData
	kindProbe
	kindProbeReply
)

// maxRelayCount lets a relay use a detour of its own, and ends a loop.
const maxRelayCount = 3

// envelope is the header of a frame that takes a detour.
type envelope struct {
	kind                frameKind
	remainingRelayCount uint8
	source, destination platform.NodeID
}

func (e envelope) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, byte(e.kind), e.remainingRelayCount), uint64(e.source)), uint64(e.destination))
}

func readEnvelope(kind frameKind, reader *codec.Reader) envelope {
	e := envelope{kind, reader.Byte(), platform.NodeID(reader.Uint()), platform.NodeID(reader.Uint())}
	if e.source == 0 || e.destination == 0 || e.source == e.destination || e.remainingRelayCount > maxRelayCount {
		reader.Fail()
	}
	return e
}

// probe tests the detour through relay. The destination sends it back.
type probe struct {
	relay    platform.NodeID
	sendTime time.Duration
	// detourTime, unless it is 0, says that the source uses relay, and since when it has asked the destination to.
	detourTime time.Duration
	// lossTime is that of the source. Each relay adds its own for the next node to relayLossSum, in both directions, so
	// the sum changes whenever a relay has lost frames.
	lossTime, relayLossSum time.Duration
	// lossyLinkCount counts the lossy links on which relays have forwarded the probe, in both directions.
	lossyLinkCount uint64
}

func (p probe) append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(p.relay))
	for _, value := range [...]time.Duration{p.sendTime, p.detourTime, p.lossTime, p.relayLossSum} {
		buffer = appendTime(buffer, value)
	}
	return codec.AppendUint(buffer, p.lossyLinkCount)
}

func readProbe(reader *codec.Reader) probe {
	return probe{platform.NodeID(reader.Uint()), readTime(reader), readTime(reader), readTime(reader), readTime(reader), reader.Uint()}
}

func appendTime(buffer []byte, value time.Duration) []byte {
	return codec.AppendFixed64(buffer, uint64(value))
}

func readTime(reader *codec.Reader) time.Duration { return time.Duration(reader.Fixed64()) }
