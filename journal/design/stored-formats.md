# Stored enums, unknown values and the first release's data

## Problem

Stored enums were numbered with `iota` and classified by ranges: `t <= TypeHaltBook` meant an action, and `>= ORDER_RESTED` a book's effect.
A new action could only be inserted in the middle, which renumbers the log. A logged operation of type 99 committed as a no-op and
reported success. The stored fixtures came from builds before the release, and checked little but the feed.

## Tables

Each enum has explicit numbers and one table, indexed by the stored byte, so a lookup has no bounds check and a repeated number does
not compile. The table of operations also says which commands may hold each, so a read inside a transaction is refused like an unknown one.

`Command.Decode` over the compiler's sample requests, 40 alternating runs on a loaded machine:

| variant | minimum | median |
|---|---|---|
| ranges, operations unchecked | 43.6 ns | 64.2 ns |
| tables, a second loop over the operations | 43.8 ns | 61.4 ns |
| tables, scopes intersected while decoding, and checks of the mask and the side (chosen) | 44.9 ns | 62.2 ns |

The differences are within the noise. Five runs under a higher load had suggested 10 ns for the second loop, which was a wrong guess.

## Unknown values

The shard keeps its first failure, and the server checks it after each input, before it replies, sends or stores anything of the entry.
A panic would have named no entry. The error is not corruption: every replica has the same entry, so a rebuild would meet it again.

- A well-formed packet that acknowledges an unsent message is still logged and ignored. The first release could lose an entry, so its
  clusters may hold such packets, and stopping would take every shard of those nodes down for good. It now also closes its channel
  ([acknowledgement-of-an-unsent-message.md](../bugs/acknowledgement-of-an-unsent-message.md)).
- Refusing unknown effects in the history's decoder was tried first. That codec is lossless for any number, and its test says so.
  The audit checks instead, before it trims a record to its slots, which would drop an unknown effect on a book.
- Requiring a side in every order row failed: a closed order has none.

On 6646bba, 12 of the 15 cases of `TestUnknownInputStopsTheNode` go on with no error, two panic, and the unknown input type stops without
naming its value. The tests of the audit and of a refusal after a handoff use new fields, and fail when their checks are removed.
`FuzzCompile` found no request that compiles and does not decode in 330,000 executions.

## The first release's data

The fixtures were written in a checkout of 6646bba, with the test files and the `onNewEntry` hook of 7d8d89e, `TradeAsOperator`, and import paths without the groups.
The replay has about 13,700 entries and 7,600 records from 13 clusters, and covers about 85% of the statements of `shard`, `economy` and `market`.
Comparing rows or the protocol state byte for byte would forbid every new format, so it compares records, channel contents, clocks and reads.
Each of the ledger's nine conditions on the entry version, changed to apply to version 2, fails a test: eight the replay, and one, which only
shows after the upgrade, the data directories. At first no logged operator traded for a frozen account, so one condition went unguarded.
Reads differ in two intended ways, which `MatchesFirstRelease` states.

The released binary also ran `dev` with a million items. After a clean stop (22,643 transactions) and after SIGKILL under load (28,336 exported
before it), the new binary exported the same transactions, passed the audit, and served the workload.

Version 1 of entries and manifests was never released, and is deleted. The tests of the ordered protocol had selected it through that version.
They now set the wait beyond which a peer gets no handoff to 0.
