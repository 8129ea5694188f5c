# `inspect account --limit` did not bound wallets and orders

**Found by** an independent tester (a model) of the clients.

**Symptom.** The command showed all of them, although `--limit` is documented to bound each list. `--limit 0` showed no items, and a truncated book
or JSON list of descendants looked complete.

**Cause.** `AccountQuery` has a limit only for items, and `BookView` does not say whether more levels or candles exist.

**Fix.** The command truncates the lists itself, and asks a book for one more element than it shows. Each truncated list has a marker in text and JSON.
An account's `--limit` may exceed a page of items, or be 0, so that the wallets and orders that it showed before stay reachable.

**Cost.** The node still sends all wallets, and up to 20,000 orders. The JSON of truncated wallets or a truncated book has a field that `Response` lacks.
A book has no marker for levels beyond the 100 that the API returns.

**Tests.** `TestInspectLimitBoundsEveryListAndReportsTruncation` and `TestTruncateListsKeepsBestAsksAndNewestCandles`.
