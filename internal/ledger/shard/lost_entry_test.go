package shard

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Shard 1 loses the entries that sent its first messages, as after the confirmation of an old disk. Shard 2 would take
// the next messages for duplicates of those, and acknowledge them without executing them.
func TestChannelClosesOnceItsPeerAcknowledgesAnUnsentMessage(t *testing.T) {
	for version, expectsClosing := range map[byte]bool{command.EntryVersion3: false, command.EntryVersion4: true} {
		c := newTestCluster(t)
		c.entryVersion = version
		payer, payee, other, forgetful := c.newAccount(1, 10), c.newAccount(2, 0), c.newAccount(3, 0), c.shards[1]
		forgetful.saveCheckpoint()
		c.submit(c.newTransaction(payer, pay(payer, payee, 1)))
		c.deliver(1, 2)
		forgetful.open(1)
		packet := c.packets[[2]command.ShardID{2, 1}][0]
		clear(c.packets)
		applyPacket := func() (err error) {
			forgetful.applyEntry(func() { err = forgetful.ApplyPacket(packet) })
			return err
		}
		if err := applyPacket(); !errors.Is(err, channel.ErrUnsentMessage) {
			t.Fatalf("version %d: error %v, expected ErrUnsentMessage", version, err)
		}
		forgetful.restart()
		forgetful.Channels().Send(2, []byte("message that reuses a number"))
		forgetful.transmitter.Tick(0)
		if isSent := len(c.packets[[2]command.ShardID{1, 2}]) > 0; isSent == expectsClosing {
			t.Fatalf("version %d: sent is %t, expected %t", version, isSent, !expectsClosing)
		}
		if !expectsClosing {
			continue
		}
		if err := applyPacket(); !errors.Is(err, channel.ErrUnsentMessage) || forgetful.Channels().GetOutboxBytes(2) == 0 {
			t.Fatalf("error %v, expected the acknowledgement of the lost message not to discard the new one", err)
		}
		payment := c.submit(c.newTransaction(payer, pay(payer, other, 1)))
		c.deliverAmong(1, 3)
		c.requireCode(payment, meridianv1.Code_CODE_OK)
	}
}
