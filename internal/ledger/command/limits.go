package command

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// The limits of the public API. docs/limits.md lists them.
const (
	MaxOperationCount       = meridianv1.MaxOperationCount
	MaxPreconditionCount    = 1000
	MaxAccountCount         = 256
	MaxTransactionItemCount = 20_000
	MaxLeaseItemCount       = 100_000
	MaxRelatedAccountCount  = 10_000
	MaxDrawRangeCount       = 64
	MaxContainerDepth       = 8
	MaxAttributeBytes       = 1024
	MaxMetadataBytes        = 4096
	MaxOrderMetadataBytes   = 64
	MaxKindBytes            = 32
	MaxFillCount            = 20_000
	MaxInventoryPageSize    = 1000
	MaxOrderPageSize        = 20_000
	MaxBookDepth            = 100
	MaxCandleCount          = 240
	MaxMarketPageSize       = meridianv1.MaxMarketPageSize
	MaxHistoryPageSize      = 1000
	MaxRequestBytes         = 2 << 20
	// MaxSessionTimeoutMilliseconds bounds the time for which the leases of a dead instance, or of a revoked credential, last.
	MaxSessionTimeoutMilliseconds = 3_600_000
)

// The rules of the market.
const (
	// MarketCurrency is the currency of all prices.
	MarketCurrency = 1
	// MaxMarket is the highest market. An account's order index has 63 bits for a BookID, less the ranges of its other entries.
	MaxMarket = 2_000_000_000
	// FeeDivisor divides a fill's value to give the seller's default fee, rounded down.
	FeeDivisor = 100
	// MaxFeeRatePPM bounds each rate of a meridianv1.BookFees, so that the fees of one action fit an int64.
	MaxFeeRatePPM = 250_000
	// MaxDirectProceeds is the most money that an order's own action pays into the actor's wallet.
	MaxDirectProceeds = 1 << 52
	// MaxBalanceForDirectProceeds is the highest balance into which an order's own action pays.
	MaxBalanceForDirectProceeds = 1 << 62
)
