# Where the documents of a3c38c8 contradicted each other

**Found by** a model that listed the release's promises. Each was checked against the code.

| # | Contradiction | Outcome |
|---|---|---|
| 1 | An instance's scope must both omit and include the escrow | Fixed by `--shared-accounts`: [escrow-in-scope.md](escrow-in-scope.md) |
| 2 | The serial order agrees with real time, and timestamps need not | Both hold: the two orders differ only between transactions that commute. Reworded |
| 3 | Codes 100 and 101 are rejections, but an earlier attempt may commit | Fixed: [sdk-false-rejection.md](sdk-false-rejection.md). Code 101 after execution affects only reads and queries |
| 4 | Code 400 is final, but not an instance's closure for a service's action | `Resolve` reports that case as unknown, and `types.proto` now names it. If it were final, an instance could cancel a service's actions |
| 5 | `list_orders` lists every payable, but not a fee recipient's | Fixed: [fee-recipients-payable.md](fee-recipients-payable.md) |
| 6 | The sale fee is rounded up, and the default fee down | These are two schedules, each as documented. The paragraph now names its own |
| 7 | An upgrade stops all nodes, or one rack | One rack, unless the protocol changes, as it has in every release so far |
| 8 | A session expires within 60 s more, but each leader restarts its timeout | No bound can hold: a shard without a leader commits no expiry. Counting that time would end live sessions, which could not renew. `sdk.md` now has the exception too |
| 9 | No promise depends on a clock, but IDs after a restore do | The five guarantees need none. A restore cannot ask a dead cluster, or another restore, what it assigned, so only time separates them; `types.proto` says so. After a full restart, `operations.md` applies |
| 10 | Every node holds a response for its batch, or only a busy one | Only a busy one, which is the stronger. `api.md` is corrected |
| 11 | `Flush` never blocks, but with an `EventLoop` it writes to the recorder | Fixed: with a recorder, a goroutine does the write (`TestFlushDoesNotWaitForTheRecorder`). That costs up to one goroutine for each `Flush`, which is not measured. The comment of `Client` now mentions its further connections |
| 12 | Any other I/O error stops the node, or the node recovers | It recovers from an unreadable sector and a full disk. `storage.md` is corrected |
| 13 | The address exchange needs a join token, or none | Both hold: a member signs its own. Reworded |
| 14 | One operator always remains, but any credential may expire | Fixed: [no-operator-left.md](no-operator-left.md) |
| 15 | `--json`, limits, `--rack`, and a restore's position | `revoke-lease` and `register-tickets` now take `--json` (`TestRevokeLeaseAndRegisterTicketsPrintJSON`). `limits.md` and `deployment.md` are corrected. `restore_id` is set only in the records at a cut, and the changelog speaks of a batch's position |
