package channel

import "github.com/dovetailforge/meridian/internal/base/codec"

// queryPacketNumber is the first number of a packet that has no messages, but the ID of a query and that of an answer, or 0 for none.
const queryPacketNumber = 0

// lossQuery tells lost messages from late ones. Copies of late messages would lengthen the queue that delays them, and the
// receiver would replicate each copy, so a congested link would never drain.
//
// A query follows the messages on their path and through the receiver's log. If its answer does not acknowledge them,
// they were lost. A wrong conclusion, after a reordering or a change of leader, only causes a retransmission.
type lossQuery struct {
	id uint64
	// lastNumber is that of the last message that was sent before the query id, or 0 after a rewind.
	lastNumber uint64
	// owedAnswerID is the peer's query that has not been answered, or 0.
	owedAnswerID uint64
}

// startQuery returns the ID of the query to send. It repeats an open one, so that an answer counts however late it is.
func (p *peer) startQuery() uint64 {
	query := &p.transmission.query
	if query.lastNumber <= p.acknowledged {
		query.id, query.lastNumber = query.id+1, p.transmission.sent
	}
	return query.id
}

// sendQueryPacket sends the query queryID, unless that is 0, and the owed answer.
func (t *Transmitter) sendQueryPacket(p *peer, queryID uint64) {
	query := &p.transmission.query
	t.sendPacket(p, queryPacketNumber, codec.AppendUint(codec.AppendUint(nil, queryID), query.owedAnswerID))
	query.owedAnswerID = 0
}

// receiveQueryPacket follows the acknowledgement of the same packet. It changes no replicated state.
func (p *peer) receiveQueryPacket(reader *codec.Reader) error {
	query, queryID, answerID := &p.transmission.query, reader.Uint(), reader.Uint()
	if queryID != 0 {
		query.owedAnswerID = queryID
	}
	if answerID == query.id && query.lastNumber > p.acknowledged {
		p.rewind(true)
	}
	return reader.Err()
}
