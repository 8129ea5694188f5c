package market

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// changeType starts each change of the market in a delta. A follower repeats the leader's call, because
// matching costs little beside the changes of a book's lists and indexes.
type changeType byte

const (
	// changeExecute holds a command, its entry version, its transaction ID, its timestamp and its credit limit.
	changeExecute changeType = 1
	// changeSettle holds a settlement and the money that each of its operations delivered.
	changeSettle changeType = 2
	// changeExpire holds a wall time.
	changeExpire changeType = 3
	changeRetry  changeType = 4
	// changeExpireBook holds a commodity, a timestamp and a limit.
	changeExpireBook changeType = 5
	// changeClose holds a commodity and an order ID.
	changeClose changeType = 6
	// changeCheck holds a commodity.
	changeCheck changeType = 7
)

// replayWindowCount is the number of changes whose books are loaded into the CPU cache together.
const replayWindowCount = 16

// replayScratch holds the objects that ApplyDelta reuses.
type replayScratch struct {
	changes  [replayWindowCount]change
	commands []*command.Command
	amounts  []int64
	outcome  command.BookOutcome
}

type change struct {
	kind    changeType
	command command.Command
	numbers codec.Reader
}

// ResetDelta forgets the recorded changes, and starts or stops recording.
func (d *Decider) ResetDelta(isRecording bool) { d.isRecording, d.delta = isRecording, d.delta[:0] }

// Delta returns the changes since ResetDelta.
func (d *Decider) Delta() []byte { return d.delta }

// recordChange records a call that changed the market, with its encoded command and its numbers.
func (d *Decider) recordChange(kind changeType, encoded []byte, numbers ...int64) {
	if !d.isRecording {
		return
	}
	d.delta = codec.AppendSection(codec.AppendBytes(append(d.delta, byte(kind)), encoded), func(buffer []byte) []byte {
		for _, number := range numbers {
			buffer = codec.AppendUint(buffer, uint64(number))
		}
		return buffer
	})
}

// ApplyDelta repeats the changes in another replica's Delta, which it does not keep.
func (d *Decider) ApplyDelta(delta []byte) error {
	reader, replay := codec.NewReader(delta), &d.replay
	for reader.Len() > 0 {
		replay.commands = replay.commands[:0]
		for len(replay.commands) < replayWindowCount && reader.Len() > 0 {
			next := &replay.changes[len(replay.commands)]
			next.kind = changeType(reader.Byte())
			if encoded := reader.Bytes(); len(encoded) > 0 && next.command.Decode(encoded) != nil {
				return codec.ErrMalformed
			}
			next.numbers, replay.commands = codec.NewReader(reader.Section()), append(replay.commands, &next.command)
		}
		d.Prefetch(replay.commands)
		for index := range replay.commands {
			next := &replay.changes[index]
			if err := d.applyChange(next.kind, &next.command, &next.numbers); err != nil {
				return err
			}
			next.command.Reset()
			next.numbers = codec.Reader{}
		}
	}
	return reader.Err()
}

func (d *Decider) applyChange(kind changeType, c *command.Command, numbers *codec.Reader) error {
	m, effects, replay := d.Market, d.host.Effects, &d.replay
	effects.Reset()
	switch kind {
	case changeExecute:
		m.SetEntryVersion(byte(numbers.Uint()))
		if refusal := m.Execute(c, numbers.Uint(), int64(numbers.Uint()), int64(numbers.Uint()), &replay.outcome, effects); refusal != nil {
			return fmt.Errorf("the book of commodity %d rejects a command that the leader committed: %s", c.Order.Commodity, refusal.Message)
		}
	case changeSettle:
		replay.amounts = replay.amounts[:0]
		for range c.Operations {
			replay.amounts = append(replay.amounts, int64(numbers.Uint()))
		}
		m.CommitSettlement(c, replay.amounts, effects)
	case changeExpire:
		m.ExpireOrders(int64(numbers.Uint()), effects)
	case changeExpireBook:
		m.ExpireBookOrders(uint32(numbers.Uint()), int64(numbers.Uint()), int(numbers.Uint()), effects)
	case changeClose:
		m.CloseOrder(uint32(numbers.Uint()), numbers.Uint(), effects)
	case changeCheck:
		m.MarkChecked(uint32(numbers.Uint()))
	case changeRetry:
		m.RetryPayables()
	default:
		return codec.ErrMalformed
	}
	return numbers.Err()
}
