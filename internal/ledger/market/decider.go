package market

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
)

const (
	// maxEntryExpiryCount bounds the expired orders that the commands of one entry close together.
	maxEntryExpiryCount = 32_000
	// minCommandExpiryCount is what a command may close even beyond that bound, so that the backlog of one book does
	// not stop the ordinary expiries of another.
	minCommandExpiryCount = 16
)

// Host is what a Decider uses of its shard.
type Host struct {
	Clock *ordering.Clock
	// Effects receives the effects of every change.
	Effects *effect.List
	// RecordExpiry stores Effects as a new transaction.
	RecordExpiry func()
	// StartBookCheck starts to check the accounts of the book of commodity, and leads to MarkChecked.
	StartBookCheck func(commodity uint32)
}

// Decider is a Market as the last participant of a shard's transactions. It closes expired orders before each
// decision, and records each change for the followers.
type Decider struct {
	*Market
	host Host
	// entryExpiryCount counts the expired orders that the commands of the present entry have closed.
	entryExpiryCount int
	isRecording      bool
	delta            []byte
	replay           replayScratch
}

// NewDecider returns a Decider through which all later changes of market must be made.
func NewDecider(market *Market, host Host) *Decider { return &Decider{Market: market, host: host} }

// BeginEntry selects the rules of version, and closes a bounded number of the orders that the clock's wall time has passed.
func (d *Decider) BeginEntry(version byte) {
	d.SetEntryVersion(version)
	d.entryExpiryCount = 0
	wallTime := d.host.Clock.WallTime()
	if !hasExpired(d.NextExpireTime(), wallTime) {
		return
	}
	d.host.Effects.Reset()
	d.recordChange(changeExpire, nil, wallTime)
	if d.ExpireOrders(wallTime, d.host.Effects) {
		d.host.RecordExpiry()
	}
}

// Decide issues the timestamp of c, which was decoded from encoded, and does Execute unless c is a read. Host.Effects
// must be empty. A refusal has no effects.
func (d *Decider) Decide(
	c *command.Command, encoded []byte, transactionID uint64, creditLimit int64, outcome *command.BookOutcome,
) (timestamp int64, refusal *meridianv1.Error) {
	if d.entryVersion < command.EntryVersion3 || c.ConfiguresBook() {
		timestamp = d.host.Clock.IssueTimestamp()
	} else if timestamp, refusal = d.issueUnexpiredTimestamp(c.Order.Commodity); refusal == nil && c.MayMatch() {
		refusal = d.requireCheckedBook(c.Order.Commodity)
	}
	if refusal != nil || c.Type == command.TypeRead {
		return timestamp, refusal
	}
	if refusal = d.Execute(c, transactionID, timestamp, creditLimit, outcome, d.host.Effects); refusal == nil {
		d.recordChange(changeExecute, encoded, int64(d.entryVersion), int64(transactionID), timestamp, creditLimit)
	}
	return timestamp, refusal
}

// issueUnexpiredTimestamp returns a new timestamp at which the book of commodity has no expired order, after closing
// those that it has. It returns an error if they are too many for this entry. It leaves Host.Effects empty.
func (d *Decider) issueUnexpiredTimestamp(commodity uint32) (int64, *meridianv1.Error) {
	maxCount := max(maxEntryExpiryCount, d.entryExpiryCount+minCommandExpiryCount)
	for {
		timestamp := d.host.Clock.IssueTimestamp()
		if !d.HasExpiredOrders(commodity, timestamp) {
			return timestamp, nil
		}
		if d.entryExpiryCount == maxCount {
			return timestamp, command.NewUnavailableError("the book of commodity %d is closing its expired orders", commodity)
		}
		limit := maxCount - d.entryExpiryCount
		d.recordChange(changeExpireBook, nil, int64(commodity), timestamp, int64(limit))
		d.entryExpiryCount += d.ExpireBookOrders(commodity, timestamp, limit, d.host.Effects)
		d.host.RecordExpiry()
		d.host.Effects.Reset()
	}
}

// requireCheckedBook returns an error, and starts the check, if the book of commodity must not match yet.
func (d *Decider) requireCheckedBook(commodity uint32) *meridianv1.Error {
	if !d.IsUnchecked(commodity) {
		return nil
	}
	d.host.StartBookCheck(commodity)
	return command.NewUnavailableError("the book of commodity %d is checking its orders for frozen accounts, once after an upgrade", commodity)
}

// MustLogRead reports whether the read c needs Decide before Read, because its book has an expired order at timestamp.
func (d *Decider) MustLogRead(c *command.Command, timestamp int64) bool {
	return d.HasExpiredOrders(c.Order.Commodity, timestamp)
}

// CommitSettlement does and records Market.CommitSettlement of c, which was decoded from encoded.
func (d *Decider) CommitSettlement(c *command.Command, encoded []byte, acceptedMoney []int64) {
	d.Market.CommitSettlement(c, acceptedMoney, d.host.Effects)
	d.recordChange(changeSettle, encoded, acceptedMoney...)
}

// RetryPayables does and records Market.RetryPayables.
func (d *Decider) RetryPayables() {
	d.Market.RetryPayables()
	d.recordChange(changeRetry, nil)
}

// CloseOrder does and records Market.CloseOrder.
func (d *Decider) CloseOrder(commodity uint32, orderID uint64) {
	d.Market.CloseOrder(commodity, orderID, d.host.Effects)
	d.recordChange(changeClose, nil, int64(commodity), int64(orderID))
}

// MarkChecked does and records Market.MarkChecked.
func (d *Decider) MarkChecked(commodity uint32) {
	d.Market.MarkChecked(commodity)
	d.recordChange(changeCheck, nil, int64(commodity))
}

// GetMemoryUsage returns the sizes in Market.Usage.
func (d *Decider) GetMemoryUsage() (residentBytes, dirtyBytes int64) {
	usage := d.Usage()
	return usage.ResidentBytes, usage.DirtyBytes
}
