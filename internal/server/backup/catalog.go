package backup

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// A run ends before a sequence that is a multiple of maxRunLength, so that one page of a listing has it, and at maxRunBytes.
const (
	maxRunLength = 1000
	maxRunBytes  = 1 << 30
)

// recordState is what the last verification of a record has found.
type recordState string

const (
	// stateUploading is that of a base from before its first object until its manifest has been read back.
	stateUploading recordState = "uploading"
	// stateAbandoned is that of an earlier writer's upload, from the record's WriteTime on. That writer may still store the manifest.
	stateAbandoned recordState = "abandoned"
	// stateUnverified is that of objects that were found in a listing, or whose first read failed.
	stateUnverified recordState = "unverified"
	stateVerified   recordState = "verified"
	// stateDamaged means that an object is missing or has other content.
	stateDamaged recordState = "damaged"
	// stateUnreadable means that the reads of an object failed for retryTimeout while the store could write and read another.
	stateUnreadable recordState = "unreadable"
	// stateCold means that the store has moved an object to cold storage.
	stateCold recordState = "cold"
)

// record describes a base, or a run of consecutive increments.
type record struct {
	// BaseID is empty for a run.
	BaseID string `json:"base_id,omitempty"`
	// First and Last are the ends of a run. For a base, both are the increment after which it began.
	First position `json:"first"`
	Last  position `json:"last"`
	// Checksum is the digest of a base's manifest, which has that of each file, or the XOR of the checksumIncrement of a run's
	// increments. It is nil for objects that were found in a listing, until their own digests have been verified.
	Checksum []byte `json:"checksum,omitempty"`
	// SizeBytes counts only the parts that a base has written.
	SizeBytes int64 `json:"size_bytes"`
	// ParentID is the base from which a base takes the parts that it does not write. None has an owner before OldestOwner.
	ParentID    string   `json:"parent_id,omitempty"`
	OldestOwner position `json:"oldest_owner,omitzero"`
	// HasDueParts is true if the last scrub of a base has left parts to the next.
	HasDueParts bool `json:"has_due_parts,omitempty"`
	// StartTime and EndTime are the cluster's times of the earliest and the latest cut, or 0 if none is known.
	StartTime int64       `json:"start_time,omitempty"`
	EndTime   int64       `json:"end_time,omitempty"`
	State     recordState `json:"state"`
	// WriteTime and VerifyTime, that of the last read of the content, are of the writer's clock.
	WriteTime  time.Time `json:"write_time,omitzero"`
	VerifyTime time.Time `json:"verify_time,omitzero"`
}

func (r record) getName() string {
	if r.BaseID != "" {
		return r.BaseID
	}
	return r.First.String()
}

func (r record) String() string {
	if r.BaseID != "" {
		return "base " + r.BaseID
	}
	return fmt.Sprintf("increments %v to %v", r.First, r.Last)
}

// isUsable reports whether a restore may succeed with the record's objects.
func (r record) isUsable() bool { return r.State == stateVerified || r.State == stateUnverified }

// isUnfinished reports whether the record is of a base whose manifest has not been seen.
func (r record) isUnfinished() bool { return r.State == stateUploading || r.State == stateAbandoned }

func (r record) isVerified() bool { return r.State == stateVerified }

// extend adds the increments of next, which follow those of r.
func (r *record) extend(next record) {
	if next.Checksum != nil {
		combined := slices.Clone(next.Checksum)
		subtle.XORBytes(combined, combined, r.Checksum)
		r.Checksum = combined
	}
	if r.StartTime == 0 {
		r.StartTime = next.StartTime
	}
	r.Last, r.SizeBytes, r.EndTime, r.WriteTime = next.Last, r.SizeBytes+next.SizeBytes, max(r.EndTime, next.EndTime), next.WriteTime
}

// checksumIncrement binds the digest with which content starts to its position.
func checksumIncrement(at position, content []byte) []byte {
	checksum := sha256.Sum256(append([]byte(at.String()), content[:sha256.Size]...))
	return checksum[:]
}

// catalog lists what a location holds. It has no I/O.
//
// The command whose ID is in the newest stored version is the location's only writer. It records a base before it uploads
// an object of it, and deletes only objects that deleteGarbage shows to be unneeded. Increments are recorded after their upload, so
// the location may have a tail that the stored version lacks. Every object has its own digests, so a lost catalog, or
// the absent one of an earlier release, is rebuilt from a listing.
type catalog struct {
	FormatVersion uint32 `json:"format_version"`
	ClusterIdentity
	// ReaderID is that of RetainLogsRequest.
	ReaderID uint64 `json:"reader_id"`
	// Epoch counts the times that a command has become the writer, and WriterID is random for each of them.
	Epoch    uint64 `json:"epoch"`
	WriterID uint64 `json:"writer_id"`
	// ReservedChain is stored before the first increment of that chain, after which no earlier chain is continued. The
	// increment of a paused writer thus never belongs to a later chain than those of its successor.
	ReservedChain uint64 `json:"reserved_chain"`
	// Bases and Runs are in the order of their names. A run does not continue beyond the position of a base.
	Bases []record `json:"bases"`
	Runs  []record `json:"runs"`
	// FailedBaseIDs has the bases that were given up before their completion, since the last complete one. No other base or hold has their parts.
	FailedBaseIDs []string `json:"failed_base_ids,omitempty"`

	// stored is the listing of the version that this catalog was read from or last written to, or the zero value.
	stored archive.Object
	// removedBaseIDs has the bases whose records were removed since the load. No other manifest is garbage.
	removedBaseIDs []string
}

func (c *catalog) clone() *catalog {
	cloned := *c
	cloned.Bases, cloned.Runs, cloned.FailedBaseIDs = slices.Clone(c.Bases), slices.Clone(c.Runs), slices.Clone(c.FailedBaseIDs)
	return &cloned
}

// getLast returns the position of the last increment, or the zero value.
func (c *catalog) getLast() position {
	if len(c.Runs) == 0 {
		return position{}
	}
	return c.Runs[len(c.Runs)-1].Last
}

// getHighestPosition is getLast, unless a later chain is reserved, or the location has lost the increments before a base.
func (c *catalog) getHighestPosition() position {
	highest := c.getLast()
	if count := len(c.Bases); count > 0 && highest.isBefore(c.Bases[count-1].First) {
		highest = c.Bases[count-1].First
	}
	if highest.chain < c.ReservedChain {
		return position{chain: c.ReservedChain}
	}
	return highest
}

// findRecord returns nil if no record has name. The result is valid until a record is added or removed.
func (c *catalog) findRecord(name string) *record {
	for _, records := range [][]record{c.Bases, c.Runs} {
		if index, isFound := searchRecords(records, name); isFound {
			return &records[index]
		}
	}
	return nil
}

func searchRecords(records []record, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(records, name, func(other record, name string) int { return strings.Compare(other.getName(), name) })
}

func (c *catalog) addBase(added record) {
	index, _ := searchRecords(c.Bases, added.BaseID)
	c.Bases = slices.Insert(c.Bases, index, added)
}

// addIncrement records the increment that follows getLast.
func (c *catalog) addIncrement(added record) {
	if len(c.Runs) > 0 {
		run := &c.Runs[len(c.Runs)-1]
		index, _ := searchRecords(c.Bases, run.Last.String())
		isAtBase := index < len(c.Bases) && c.Bases[index].First == run.Last
		isSimilar := run.State == added.State && (run.Checksum == nil) == (added.Checksum == nil)
		if isSimilar && !isAtBase && added.First == run.Last.getNext() && added.First.sequence%maxRunLength != 0 && run.SizeBytes < maxRunBytes {
			run.extend(added)
			return
		}
	}
	c.Runs = append(c.Runs, added)
}

// addListedIncrements records objects, the listing after getLast, as unverified. A listing may omit a file that was created
// during it, so it also records the increments in a short hole, and leaves them to the verification.
func (c *catalog) addListedIncrements(objects []archive.Object) {
	for _, object := range objects {
		at, _ := parsePosition(object.Name)
		for next := c.getLast().getNext(); next.chain == at.chain && next != at && at.sequence-next.sequence < maxRunLength; next = next.getNext() {
			c.addIncrement(record{First: next, Last: next, State: stateUnverified})
		}
		c.addIncrement(record{First: at, Last: at, SizeBytes: object.SizeBytes, State: stateUnverified})
	}
}

func (c *catalog) removeRecords(names ...string) {
	isRemoved := map[string]bool{}
	for _, name := range names {
		isRemoved[name] = true
	}
	for _, recorded := range c.Bases {
		if isRemoved[recorded.BaseID] {
			c.removedBaseIDs = append(slices.Clip(c.removedBaseIDs), recorded.BaseID)
		}
	}
	for _, records := range []*[]record{&c.Bases, &c.Runs} {
		*records = slices.DeleteFunc(*records, func(other record) bool { return isRemoved[other.getName()] })
	}
}

// forgetBase removes the record of a base whose manifest was not found. If there is one after all, the next load records it.
func (c *catalog) forgetBase(id string) {
	c.Bases = slices.DeleteFunc(c.Bases, func(other record) bool { return other.BaseID == id })
}

// resolveAbandoned follows a check that has found no manifest of an abandoned base. That may be a false answer, so the record stays
// until a later base is complete, or until the location needs the space.
func (c *catalog) resolveAbandoned(id string, isLocationFull bool) (isRemoved bool) {
	if index := findLastIndex(c.Bases, record.isVerified); isLocationFull {
		c.FailedBaseIDs = append(c.FailedBaseIDs, id)
	} else if current := c.findRecord(id); current != nil && (index < 0 || c.Bases[index].BaseID < id) {
		current.WriteTime = time.Now()
		return false
	}
	c.forgetBase(id)
	return true
}

// applyVerification stores verified, the result of a verification of an earlier copy of a record. It reports whether the state has changed.
func (c *catalog) applyVerification(verified record) (hasChanged bool) {
	current := c.findRecord(verified.getName())
	switch {
	case current == nil:
		return false
	case current.Last == verified.Last:
		hasChanged, *current = current.State != verified.State, verified
	case current.isVerified() || !verified.isVerified():
		// The run has grown since, by increments with its earlier state.
		hasChanged, current.State, current.VerifyTime = current.State != verified.State, verified.State, verified.VerifyTime
	}
	return hasChanged
}

// findRestoreSet returns the newest base that, with all later runs, reaches the last increment and satisfies isAccepted,
// followed by those runs. It returns nil if there is none.
func (c *catalog) findRestoreSet(isAccepted func(record) bool) []record {
	// The runs from index on are accepted, and have each increment after reached.
	index, reached := len(c.Runs), c.getLast()
	for _, candidate := range slices.Backward(c.Bases) {
		if candidate.First.chain != reached.chain || c.getLast().isBefore(candidate.First) {
			continue
		}
		for ; candidate.First.isBefore(reached); index-- {
			if index == 0 || c.Runs[index-1].Last != reached || !isAccepted(c.Runs[index-1]) {
				return nil
			}
			reached.sequence = max(c.Runs[index-1].First.sequence, 1) - 1
		}
		if isAccepted(candidate) {
			return append([]record{candidate}, c.Runs[index:]...)
		}
	}
	return nil
}

// selectRestoreSet prefers a set that is verified to a newer one that is only usable.
func (c *catalog) selectRestoreSet() []record {
	if verified := c.findRestoreSet(record.isVerified); verified != nil {
		return verified
	}
	return c.findRestoreSet(record.isUsable)
}

// getRestorableTime returns a cluster time up to which every action is in verified objects, or 0.
func (c *catalog) getRestorableTime() (restorableTime int64) {
	for _, needed := range c.findRestoreSet(record.isVerified) {
		restorableTime = max(restorableTime, needed.EndTime)
	}
	return restorableTime
}
