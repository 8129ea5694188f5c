// Package routing delivers commands and channel packets to the leader of a shard, on any node.
package routing

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// Class is the admission class of a call. Each class has its own share of every queue.
type Class uint8

// The admission classes, most important first.
const (
	// ClassSession is for opening, renewing and closing sessions.
	ClassSession Class = iota
	// ClassInteractive is for ordinary actions and reads.
	ClassInteractive
	// ClassCheckout is for checkouts.
	ClassCheckout
	// ClassBulk is for imports, feeds, audits and other scans.
	ClassBulk
	// ClassCount is the number of classes.
	ClassCount
)

// Status says whether a reply carries the shard's answer.
type Status uint8

// The statuses. Only StatusAnswered has a payload. With the last three the command may take effect.
const (
	// StatusAnswered carries an encoded meridianv1.Response without a tag, or a query's result.
	StatusAnswered Status = iota
	// StatusNotLeader means that the replica does not lead and did not log the command. A Router
	// tries again elsewhere, and never passes this status on.
	StatusNotLeader
	// StatusWrongShard means that the shard no longer owns the slot. A Router handles it in the same way.
	StatusWrongShard
	// StatusOverloaded means that a queue was full and the command was not logged, or changes nothing.
	StatusOverloaded
	// StatusCredentialRevoked means that the shard refused a read or a query for its command.Command.CredentialID.
	StatusCredentialRevoked
	// StatusNoQuorum means that the shard has had no reachable leader for longer than an election takes.
	StatusNoQuorum
	// StatusUnavailable means that the leader changed or became unreachable, or that a wait timed out.
	StatusUnavailable
	// StatusDeadlineExceeded means that the call's deadline passed.
	StatusDeadlineExceeded
)

// Sink receives replies.
type Sink interface {
	// DeliverReply receives the one reply to the call with token. It runs on any goroutine, possibly
	// inside Submit, must not block, and must copy payload to keep it.
	DeliverReply(token uint64, status Status, payload []byte)
}

// Call is one command on its way to a shard.
type Call struct {
	Slot  command.Slot
	Class Class
	// SlotPool belongs to the leader that admits the call, and names the count that includes it.
	SlotPool uint8
	// Commodity is the book that the command uses, or 0. Each book has its own admission budget.
	Commodity uint32
	// Caller selects the call's share of the limits of the router and the leader.
	Caller Caller
	// WindowLegCount, HasSession and StartPeriod belong to the leader that admits the call, for its windows of the accounts that calls may load.
	WindowLegCount uint16
	HasSession     bool
	StartPeriod    uint32
	// Deadline is on this node's platform.Runtime.MonotonicTime.
	Deadline time.Duration
	// Payload is an encoded command.Command. Nobody modifies it after Submit.
	Payload []byte
	// RequestLookup belongs to the leader that admits the call, which logs it before the command if it is not nil.
	RequestLookup *history.RequestLookup
	Sink          Sink
	Token         uint64
}

// Submitter accepts calls: a Router for any slot, or a Server for its own.
type Submitter interface {
	// Submit never blocks and does not keep the slice calls. Each call gets exactly one reply.
	// It is safe for concurrent use.
	Submit(calls []Call)
}

// Server is this node's replica of one shard, as a Router sees it.
type Server interface {
	Submitter
	// ReceivePacket takes a channel packet, which it may keep. It never blocks, and reports whether
	// the replica leads. It is safe for concurrent use.
	ReceivePacket(packet []byte) (isLeader bool)
	// IsServing reports whether the replica accepts calls. An elected one does once it has applied its log.
	IsServing() bool
}

// PacketSender is the unreliable link beneath the shards' channels. It is safe for concurrent use.
type PacketSender interface {
	// SendPacket copies packet, sends it to the presumed leader of destination, and never blocks. An empty packet
	// only probes that leader, and may be omitted if another has just done so.
	SendPacket(destination command.ShardID, packet []byte)
	// GetLeader cheaply returns the presumed leader of shard, or 0. A sender retransmits when it changes.
	GetLeader(shard command.ShardID) platform.NodeID
}

// Cluster is a node's access to all shards.
type Cluster interface {
	Submitter
	// GetSlotMap returns the latest slot map that this node knows.
	GetSlotMap() *command.SlotMap
}
