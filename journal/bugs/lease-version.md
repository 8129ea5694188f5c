# Pages with one version showed a state that never existed

An independent tester (a model) of the ledger released a lease between two pages of an inventory. Both had the same `version`, with the ship checked out and its cargo not.

**Cause.** `version` counts the transactions with item effects, but `checked_out` depends on the lease.

**Fix.** A query can ask for `lease_version`, and the SDK's listings do. It is twice a stored count of the lease's changes, plus 1 if no lease is live, because a revocation changes no account's row.

Raising `version` instead was rejected. It is documented as a count that a consumer of the feed can compute, and two independent checkers do. So pages with only the same `version` still
agree in everything but `checked_out`, and a program that needs that field too must compare both.

No fix keeps every released promise. `version` must count only the transactions with item effects, `checked_out` must be true exactly while a live lease covers the item, and a checkout has no item effect. So
a page before a checkout and one after it have one `version` and differ. Nor can the second page be served as of the first, or refused: its request has only `after_item_id`, and is the same as an unrelated read.
`TestLimitVersionOfAPageIgnoresLeases` shows the two pages.

A new cluster version does not change that: it would only choose which of the two released definitions to break. The promise as it stands, that pages with the same `version` and `lease_version` show one instant, holds,
each page is a linearizable read, and the listings of all three SDKs return both.

**Cost.** The count uses spare bits of the account's row, which grows by up to 9 bytes.

**Test.** `TestEveryChangeOfLeaseChangesTheVersionsOfAPage`. The checker does not model the new field.
