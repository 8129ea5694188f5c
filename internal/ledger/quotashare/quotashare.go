// Package quotashare divides each credential's mint quota among the nodes through which it mints.
//
// The shard of the credential's ID keeps a Table. A node holds a lease on a share of the quota, and itself ensures that what it
// has let through, and that may have committed in the last Period or may still commit, is within that share. The shares never add up to more than the quota, and one that is
// not renewed counts until its holder's last mint has left the Period. So no Period has more mints than the quota.
package quotashare

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

const (
	// Period is the time over which a quota counts mints.
	Period = time.Minute
	// LeaseDuration is how long the mints of a holder may commit after it has sent a Request.
	LeaseDuration = Period
	// retentionMs has a margin for the rates of the clocks, and for the logged ticks that follow a Request but cover time before it.
	retentionMs = uint64((LeaseDuration + Period + Period/20) / time.Millisecond)
)

// Amounts holds money and item units, in that order.
type Amounts [2]uint64

// Add returns the sums. One that overflows is math.MaxUint64, which exceeds every quota.
func (a Amounts) Add(other Amounts) Amounts {
	return Amounts{a[0] + min(other[0], math.MaxUint64-a[0]), a[1] + min(other[1], math.MaxUint64-a[1])}
}

// Subtract returns the differences, each at least 0.
func (a Amounts) Subtract(other Amounts) Amounts {
	return Amounts{a[0] - min(a[0], other[0]), a[1] - min(a[1], other[1])}
}

// Min returns the lesser amount of each unit.
func (a Amounts) Min(other Amounts) Amounts { return Amounts{min(a[0], other[0]), min(a[1], other[1])} }

// Exceeds reports whether either amount is above that of limit.
func (a Amounts) Exceeds(limit Amounts) bool { return a[0] > limit[0] || a[1] > limit[1] }

func (a Amounts) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, a[0]), a[1])
}

func readAmounts(reader *codec.Reader) Amounts { return Amounts{reader.Uint(), reader.Uint()} }

// Request sets and renews a holder's share. A Share of 0 releases it.
type Request struct {
	// Holder is a random number. Sequence grows with each of its requests, so that a delayed one changes nothing.
	Holder, Sequence uint64
	Share, Quota     Amounts
}

// Append appends the encoding of r.
func (r Request) Append(buffer []byte) []byte {
	return r.Quota.append(r.Share.append(codec.AppendUint(codec.AppendFixed64(buffer, r.Holder), r.Sequence)))
}

// DecodeRequest is the inverse of Request.Append.
func DecodeRequest(encoded []byte) (Request, error) {
	reader := codec.NewReader(encoded)
	request := Request{reader.Fixed64(), reader.Uint(), readAmounts(&reader), readAmounts(&reader)}
	return request, reader.Err()
}

type lease struct {
	holder, sequence, expiryMs uint64
	share                      Amounts
}

// Table is the replicated state of the leases. Its zero value is empty.
type Table struct {
	// leases is keyed by the credential's ID.
	leases map[uint64][]lease
	// sweepMs is when the leases of the credentials that no longer mint are next removed.
	sweepMs uint64
}

// SetShare returns the holder's new share: as much of request.Share as the other holders leave. nowMs never runs ahead of real time.
func (t *Table) SetShare(credentialID uint64, request Request, nowMs uint64) Amounts {
	if t.leases == nil {
		t.leases = map[uint64][]lease{}
	}
	if nowMs >= t.sweepMs {
		t.sweepMs = nowMs + retentionMs
		for id := range t.leases {
			t.removeLeases(id, func(held lease) bool { return held.expiryMs <= nowMs })
		}
	}
	if slices.ContainsFunc(t.leases[credentialID], func(held lease) bool { return held.holder == request.Holder && held.sequence > request.Sequence }) {
		return Amounts{}
	}
	t.removeLeases(credentialID, func(held lease) bool { return held.expiryMs <= nowMs || held.holder == request.Holder })
	available := request.Quota
	for _, held := range t.leases[credentialID] {
		available = available.Subtract(held.share)
	}
	share := request.Share.Min(available)
	if request.Share != (Amounts{}) {
		t.leases[credentialID] = append(t.leases[credentialID], lease{request.Holder, request.Sequence, nowMs + retentionMs, share})
	}
	return share
}

func (t *Table) removeLeases(credentialID uint64, isRemoved func(lease) bool) {
	if t.leases[credentialID] = slices.DeleteFunc(t.leases[credentialID], isRemoved); len(t.leases[credentialID]) == 0 {
		delete(t.leases, credentialID)
	}
}

// VisitReleases passes to visit, for each lease, the Request that releases it, in the order of the credentials' IDs.
func (t *Table) VisitReleases(visit func(credentialID uint64, release Request)) {
	for _, credentialID := range slices.Sorted(maps.Keys(t.leases)) {
		for _, held := range t.leases[credentialID] {
			visit(credentialID, Request{Holder: held.holder, Sequence: held.sequence})
		}
	}
}

// AddLeases takes the leases of the credentials that isOwned accepts from other, whose time is lagMs behind that of t.
func (t *Table) AddLeases(other *Table, lagMs uint64, isOwned func(credentialID uint64) bool) {
	if other.sweepMs == 0 {
		return
	}
	if t.sweepMs = max(t.sweepMs, other.sweepMs+lagMs); t.leases == nil {
		t.leases = map[uint64][]lease{}
	}
	for credentialID, leases := range other.leases {
		for _, held := range leases {
			if held.expiryMs += lagMs; isOwned(credentialID) {
				t.leases[credentialID] = append(t.leases[credentialID], held)
			}
		}
	}
}

// Append appends the table, or nothing if it has never been used.
func (t *Table) Append(buffer []byte) []byte {
	if t.sweepMs == 0 {
		return buffer
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, t.sweepMs), uint64(len(t.leases)))
	for _, credentialID := range slices.Sorted(maps.Keys(t.leases)) {
		buffer = codec.AppendUint(codec.AppendUint(buffer, credentialID), uint64(len(t.leases[credentialID])))
		for _, held := range t.leases[credentialID] {
			buffer = held.share.append(codec.AppendUint(codec.AppendUint(codec.AppendFixed64(buffer, held.holder), held.sequence), held.expiryMs))
		}
	}
	return buffer
}

// Read restores what Append wrote.
func (t *Table) Read(reader *codec.Reader) {
	t.sweepMs, t.leases = reader.Uint(), map[uint64][]lease{}
	for range reader.Count() {
		credentialID := reader.Uint()
		for range reader.Count() {
			t.leases[credentialID] = append(t.leases[credentialID], lease{reader.Fixed64(), reader.Uint(), reader.Uint(), readAmounts(reader)})
		}
	}
}
