// Package work counts the items, orders and other rows that one command visits. The size of a command says nothing about
// them: 86 bytes can name 100,000 items. The counts depend only on replicated state, never on what is resident or cached.
package work

// The cost of each visit, in units of about 4 ns. A unit counts as one byte in a reservation of package movequeue. The costs
// decide results, so a changed value needs a new entry version. BenchmarkLargestRequests of package shard measures them.
const (
	// MovedItem is an item that a transaction moves, or burns with its container.
	MovedItem = 128
	// LeasedItem is an item that a checkout, an extension or a return names, or that such an item contains.
	LeasedItem = 24
	// ReadAccount is an account of a logged read, whose view is encoded and decoded.
	ReadAccount = 256
	// ViewElement is an item, an order, a wallet or a market in the result of a read.
	ViewElement = 32
	// AttributeBytesPerUnit converts the attributes of an item in the result of a read.
	AttributeBytesPerUnit = 8
	// ChangedOrder is a resting order that is filled or cancelled.
	ChangedOrder = 160
	// ExaminedRow is an item, an order or a book that is only compared.
	ExaminedRow = 8
	// VerifiedRecord is a record of a page whose checksum a read verifies.
	VerifiedRecord = 4
	// VerifiedBytesPerUnit converts the attributes of such a record.
	VerifiedBytesPerUnit = 32
)

// Meter is the work of one command. Its zero value has no limit.
type Meter struct{ limit, usedUnits int }

// Reset starts a command that may use limit units, or any number if limit is 0.
func (m *Meter) Reset(limit int) { *m = Meter{limit: limit} }

// Charge adds units, and reports whether the command may continue.
func (m *Meter) Charge(units int) bool {
	m.usedUnits += units
	return !m.IsExceeded()
}

// IsExceeded reports whether the command has used more than its limit. It must then be refused, with no change of state.
func (m *Meter) IsExceeded() bool { return m.usedUnits > m.limit && m.limit != 0 }

// GetSpentUnits is GetUsedUnits, but at most the limit: the charge that exceeds it is for work that is not done.
func (m *Meter) GetSpentUnits() int {
	if m.IsExceeded() {
		return m.limit
	}
	return m.usedUnits
}

// GetUsedUnits returns the sum of the charges since Reset.
func (m *Meter) GetUsedUnits() int { return m.usedUnits }
