package shard

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

// Shard 1 loses the entry that sent a payment, and sends others with the same number and the next before it hears from shard 2.
// Shard 2 gets them all, only the last, or only a later packet.
func TestChannelClosesOnceItsPeerReplacesAMessage(t *testing.T) {
	for _, test := range []struct{ paymentCount, droppedPacketCount int }{{1, 0}, {2, 0}, {2, 1}, {1, 1}} {
		c := newTestCluster(t)
		payee, forgetful, receiver := c.newAccount(2, 0), c.shards[1], c.shards[2]
		payers := []uint64{c.newAccount(1, 10), c.newAccount(1, 10)}
		forgetful.saveCheckpoint()
		c.submit(c.newTransaction(payers[0], pay(payers[0], payee, 1)))
		c.deliver(1, 2)
		forgetful.open(1)
		clear(c.packets)
		c.tick(1, 1)
		for _, payer := range payers[:test.paymentCount] {
			c.submit(c.newTransaction(payer, pay(payer, payee, 5)))
		}
		link := [2]command.ShardID{1, 2}
		if c.packets[link] = c.packets[link][test.droppedPacketCount:]; len(c.packets[link]) == 0 {
			c.submit(c.newTransaction(payers[1], pay(payers[1], payee, 5)))
		}
		receiver.restart()
		var err error
		receiver.applyEntry(func() { err = receiver.ApplyPacket(c.packets[link][0]) })
		if !errors.Is(err, channel.ErrReplacedMessage) || !receiver.Channels().HasClosedPeer() {
			t.Fatalf("%+v: error %v, expected ErrReplacedMessage and a closed channel", test, err)
		}
		c.requireBalance(payee, 1)
	}
}

// Shard 1 loses the entry that sent a ping, and gives its number to an abort. Neither has a timestamp.
func TestKnownIssueReplacedMessageWithoutATimestampIsUnnoticed(t *testing.T) {
	c := newTestCluster(t)
	payer, payee, other := c.newAccount(1, 10), c.newAccount(2, 0), c.newAccount(3, 0)
	forgetful, receiver, link := c.shards[1], c.shards[2], [2]command.ShardID{1, 2}
	c.submit(c.newTransaction(payer, pay(payer, payee, 1), pay(payer, other, 1)))
	c.deliverAmong(1, 2)
	forgetful.saveCheckpoint()
	forgetful.applyEntry(func() { forgetful.PingShard(2) })
	c.deliver(1, 2)
	forgetful.open(1)
	clear(c.packets)
	c.tick(1, 3000)
	if fragmentCount := receiver.fragments.byID.Len(); fragmentCount != 1 || len(c.packets[link]) != 1 {
		t.Fatalf("shard 2 has %d fragments and %d packets to receive, expected 1 of each", fragmentCount, len(c.packets[link]))
	}
	var err, violation error
	receiver.applyEntry(func() { err = receiver.ApplyPacket(c.packets[link][0]) })
	if err == nil && receiver.fragments.byID.Len() == 1 {
		violation = errors.New("shard 2 has discarded the abort as a duplicate without an error, and keeps the fragment")
	}
	knownissue.ExpectFailure(t, violation)
}
