// Package ordering decides the order in which a shard evaluates the fragments of transactions.
//
// Each shard of a transaction proposes a timestamp from its own clock, and the largest proposal is
// the transaction's position on all of them. A shard evaluates a fragment once its position is final
// and no conflicting fragment that has not voted has, or could still get, an earlier one. A fragment
// thus waits only for fragments before it in one total order, and no cycle of waits can form. A fragment
// that will wait for nothing more once it has voted cannot be part of a cycle, and may vote ahead of its turn.
package ordering

// Clock is a shard's hybrid logical clock. It never decreases, and depends only on the log.
type Clock struct {
	value                int64
	wallTime, latestTime int64
}

// SetWallTime sets the leader's reading that came with the current log entry, in Unix nanoseconds.
func (c *Clock) SetWallTime(wallTime int64) { c.wallTime, c.latestTime = wallTime, wallTime }

// SetLatestTime makes the wall time of the current log entry the lower bound of an interval that ends at latestTime.
func (c *Clock) SetLatestTime(latestTime int64) { c.latestTime = latestTime }

// LatestTime returns the upper bound of the time of the current log entry.
func (c *Clock) LatestTime() int64 { return c.latestTime }

// WallTime returns the value given to SetWallTime.
func (c *Clock) WallTime() int64 { return c.wallTime }

// Value returns the highest timestamp that the clock has issued or observed.
func (c *Clock) Value() int64 { return c.value }

// Observe advances the clock to timestamp if it is behind.
func (c *Clock) Observe(timestamp int64) { c.value = max(c.value, timestamp) }

// IssueTimestamp returns a timestamp above every one that the clock has issued or observed.
func (c *Clock) IssueTimestamp() int64 {
	c.value = max(c.value+1, c.wallTime)
	return c.value
}

// Position is a point in the total order of transactions.
type Position struct {
	Timestamp     int64
	TransactionID uint64
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Timestamp < other.Timestamp || p.Timestamp == other.Timestamp && p.TransactionID < other.TransactionID
}
