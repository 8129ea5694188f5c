// Package resumption is a subscriber's side of the resumption of notifications. The SDK and the simulator share it.
package resumption

import (
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Filter drops the notifications of one session that a resumption repeats. The zero value is usable.
type Filter struct {
	timestamp int64
	// lastPositions has each account's last notification, if that is above timestamp.
	lastPositions map[uint64]position
}

type position struct {
	timestamp     int64
	transactionID uint64
}

// GetResumeTimestamp returns the value for the next Subscribe.
func (f *Filter) GetResumeTimestamp() int64 { return f.timestamp }

// Advance takes a resume timestamp, from the response to a Subscribe.
func (f *Filter) Advance(timestamp int64) {
	if timestamp > f.timestamp {
		f.timestamp = timestamp
		maps.DeleteFunc(f.lastPositions, func(_ uint64, last position) bool { return last.timestamp <= timestamp })
	}
}

// RemoveRepeats removes from batch the notifications that have passed before, and takes its resume timestamp.
func (f *Filter) RemoveRepeats(batch *meridianv1.NotificationBatch) {
	batch.Notifications = slices.DeleteFunc(batch.Notifications, func(n *meridianv1.Notification) bool {
		last := f.lastPositions[n.Account]
		if n.Timestamp <= f.timestamp || n.Timestamp < last.timestamp || n.Timestamp == last.timestamp && n.TransactionId <= last.transactionID {
			return true
		}
		if f.lastPositions == nil {
			f.lastPositions = map[uint64]position{}
		}
		f.lastPositions[n.Account] = position{n.Timestamp, n.TransactionId}
		return false
	})
	f.Advance(batch.ResumeTimestamp)
}
