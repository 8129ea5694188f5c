// Package acceptance holds only tests. Each tries a known way to duplicate or lose goods, through the
// public API of real node processes, once with all accounts on one shard and once across shards. Each
// ends with a check of conservation and single ownership.
package acceptance
