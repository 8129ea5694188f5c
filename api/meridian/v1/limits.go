// Package meridianv1 holds the messages and services of the API, which are generated from the .proto files beside it.
package meridianv1

// MaxOperationCount limits Transaction.operations. The SDK's builders check it, and docs/limits.md lists the other limits.
const MaxOperationCount = 1000

// MaxMarketPageSize limits BookQuery.market_limit.
const MaxMarketPageSize = 4096
