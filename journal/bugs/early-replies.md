# Queries that missed an acknowledged action

A handed-off action is acknowledged from its deciding shard's packet, before the actor's shard has logged the outcome. Independent testers (models) of the
market, of the ledger and of the clients' records found three readers that did not allow for that.

| reader | showed | cause |
|---|---|---|
| `list_history` by `related_account` | 8 to 22% of just acknowledged transactions missing | No barrier, and only the actor's shard indexes related accounts |
| `get_item`, `get_provenance` | "was never assigned" | `BarrierClosed` waits only if the wall time is above the shard's clock |
| The lookup of an old request ID with `--archive-redundant` | Code 400 for a fifth of the acknowledged payments that replaced an instance's closure | No barrier, on the premise that a stored result never changes |

**Fix.** The new `BarrierVoted` waits for the decision of every fragment that had voted when the query arrived. It compares only values of the shard's own logical clock and
logs nothing. The first two use it. The third repeats its lookup with `BarrierAccount` if it finds a record that can be replaced.

**Cost.** Those queries wait for up to two more consensus rounds. While a shard has an undecided action with a lost shard, `get_item` of an ID that it never assigned gets a 2xx code.

## Every reader of a shard

An action is acknowledged only after each shard of its accounts has either applied it or logged a reservation for it, and after its book and its deciding shard have applied it.
Every reader below first has the leadership confirmed, so it sees those entries.

| reader | why it cannot miss the action |
|---|---|
| `read` of one account | It waits while a reservation covers what it reads |
| `read` of several accounts | Each fragment waits for the same reservations |
| `read` of a book, `list_history` of a book, a provenance's purchases | A book decides, so it applies first. A settlement is never handed off |
| `list_orders` | It consists of reads |
| `list_history` of an account, `get_transaction`, a provenance's items and placements, the operator's tools' lookups of tickets and imports | `BarrierAccount` on each account. The actor is always reserved |
| `list_history` by `related_account` | `BarrierVoted` on every shard |
| `get_item` | A miss at the origin is repeated with `BarrierVoted`. An owner is confirmed by a read, and a deletion is permanent |
| A retry or `resolve_request` in the log | It joins the pending attempt |
| The lookup of an old request ID | A miss is logged. A record that can be replaced is read again with `BarrierAccount`. Any other is final |
| The lookup of an action beyond a quota | `BarrierAccount` |
| The feed, `export`, `verify`, supply changes | They end at the highest clock of all shards, which the deciding shard has raised to the commit, and read only up to each shard's closed timestamp, which stays below the commit until it is applied |
| `audit` | The same, with the highest clock of the checkpoints |
| A backup | It copies the reservations and the channels, so the restored shard receives the outcome. See [backup.md](../../docs/backup.md) for its cut |
| The console and `inspect` | They use the queries above |
| `status` and metrics | They show counts, and promise no order |

**Tests.** `TestRelatedHistoryHasTransactionThatOnlyItsDecidingShardHasLogged`, `TestGetItemFindsItemThatOnlyItsDecidingShardHasLogged` and
`TestLookupOfOldRequestReturnsNoClosureThatWasReplaced`, each with the shard's clock an hour ahead. The checker now requires that a related listing has every acknowledged
transaction. It already judged the other two.
