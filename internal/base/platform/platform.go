// Package platform defines the scheduler, clock, random source and network that a node's core runs on.
// The core starts no goroutine, blocks on no channel and reads no clock by itself, so the simulator
// can run it on one thread from one seed. Files go through Pebble's vfs.FS.
package platform

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// NodeID identifies a node for the life of the cluster. It is never 0.
type NodeID uint32

// Queue runs tasks one at a time, in the order in which they were posted. A task may block on file
// I/O or on a briefly held mutex, but never on another task. All methods are safe for concurrent use.
type Queue interface {
	// Post schedules task and never blocks. Callers bound what they post.
	Post(task func())
	// PostAfter posts task once delay has passed on the monotonic clock.
	PostAfter(delay time.Duration, task func())
	// Close drops the tasks that have not started and all that are posted later. It does not wait.
	Close()
}

// Runtime is a node's scheduler, clock and random source. All methods are safe for concurrent use.
type Runtime interface {
	// NewQueue returns a queue that runs concurrently with the others. name appears in profiles.
	NewQueue(name string) Queue
	// RunInBackground runs task on a worker pool, in no particular order, and never blocks.
	RunInBackground(task func())
	// WallTime returns Unix nanoseconds. It may jump in either direction.
	WallTime() int64
	// MonotonicTime returns the time since an arbitrary instant. It never decreases.
	MonotonicTime() time.Duration
	// Random returns a uniformly distributed value.
	Random() uint64
	// ClusterVersion returns the node's Gate, which says what formats it may write.
	ClusterVersion() *clusterversion.Gate
	// Fatal stops the node because of an error that it cannot continue from, such as a failed fsync.
	// The caller returns without acknowledging anything; no later task of the node starts.
	Fatal(err error)
}

// Service selects the handler of a frame on the receiving node.
type Service uint8

// The services of a node.
const (
	// ServiceRaft carries Raft messages, heartbeats and recovery probes.
	ServiceRaft Service = iota + 1
	// ServiceSnapshot carries replica snapshots, on connections that do not delay the other services.
	ServiceSnapshot
	// ServiceChannel carries the packets of shard-to-shard channels.
	ServiceChannel
	// ServiceCall carries forwarded requests.
	ServiceCall
	// ServiceTopology carries topology updates and node reports.
	ServiceTopology
	// ServiceReply carries the replies to forwarded requests. Its handler must not keep a frame.
	ServiceReply
	// ServiceRelay carries packets, calls and replies between nodes that have no connection.
	ServiceRelay
	// ServiceClock carries clock readings.
	ServiceClock
	// ServiceStamp carries the measurements of a link. A frame may wait until one of another service is sent to the same node.
	ServiceStamp
	// ServiceDetour carries probes, and the frames of nodes whose link has failed.
	ServiceDetour
	// ServiceLargeReply is ServiceReply on connections of its own, for the replies that would delay others.
	ServiceLargeReply
	// ServiceCatchUp is ServiceRaft on the connections of ServiceSnapshot, for the appends to a follower that is far behind.
	ServiceCatchUp
	// ServiceHealth carries the delays by which nodes compare themselves, from cluster version 5.
	ServiceHealth
)

// HasOwnConnection reports whether the frames of the service are kept off the main connection between two nodes.
func (s Service) HasOwnConnection() bool {
	return s == ServiceSnapshot || s == ServiceLargeReply || s == ServiceCatchUp
}

// Network exchanges frames with the other nodes. A frame may be lost, delayed, duplicated or
// reordered, but is never altered.
type Network interface {
	// Send copies the concatenation of parts into one frame for destination, and never blocks. It
	// returns false if it dropped the frame at once: the node is unreachable or its queue is full.
	Send(destination NodeID, service Service, parts ...[]byte) bool
	// Handle sets the handler of service, before the network starts. The handler runs on any goroutine,
	// must not block, and may keep frame, which nobody modifies afterwards, unless the service is ServiceReply.
	Handle(service Service, handler func(source NodeID, frame []byte))
	// HandleDisconnect adds a handler for the hint that a node's process has ended: its connection
	// was closed and a new one was refused. The hint may be wrong or absent.
	HandleDisconnect(handler func(node NodeID))
	// HandleConnectionLoss adds a handler for the hint that frames to or from a node, which may be alive,
	// were lost with their connection. The handler must not block. The hint may be wrong or absent.
	HandleConnectionLoss(handler func(node NodeID))
	// GetLinkSilence returns the time since the last byte arrived on the direct link from source, even one of an
	// incomplete frame. Only the main connection counts.
	GetLinkSilence(source NodeID) time.Duration
	// IsLinkLossy reports whether the direct link to destination delivers data, but has recently lost many packets.
	IsLinkLossy(destination NodeID) bool
}
