# What can leave the apply goroutine

## Problem

A shard's leader executed, encoded, appended history and sent on one goroutine, for 19 to 25 µs an action. That is a ceiling of 41,000 to 52,000 actions/s, however many cores are idle. The
estimate was that 6 µs need not be serial, for 1.5 times the ceiling. **It was too high:** only the sending was worth moving.

## Method

A throwaway build labelled its profiles by shard and role, and recorded the entries. A test replayed one shard's entries on one thread. Unless a table says otherwise, figures are from a
32-core Xeon guest with a load average of 15 to 35, so only runs side by side compare.

One leader's serial path at 3ff4562, in `peak --scale 0.25 --shards 3 --rate 60000`, without the recording:

| part | share |
|---|---|
| Inputs, with their history and responses | 67% |
| Reads: decoding 2, prefetching 3, building the view 7, encoding it 5 | 18% |
| Sending replies, packets and return paths | 9%; 17% for a hot book |
| Digest | 2% |

## Sending: kept

Packets and replies are bytes, so handing them over costs one copy and a few cache lines for each message. `outputStage` collects those of one task.

| option | |
|---|---|
| Always hand over | Not built. Each entry would pay a wakeup, and an idle shard has a thousand small ones a second. |
| Hand over above a size | Not built. At the full rate most entries are above any useful size, also while the apply goroutine would go idle next. |
| **Hand over if another committed entry waits** | That is exactly when a second core helps. It has no parameter, and the simulator reaches it whenever two entries commit together. |

If the second queue has not started the previous batch, the node has no idle processor, and the apply goroutine sends both. Unsent replies count toward the 32 MiB at which reads are refused.

| overloaded, thousands committed a second | inline | with the stage |
|---|---|---|
| `peak --scale 0.25 --shards 2 --rate 130000`, 8 s, one run each | 106 | 119 |
| `hot-book-with-peak`, 12 s, alternating on a quiet 32-core EPYC guest | 287, 288, 277 | 298, 307, 284 |

The first row is a ceiling of 53,000 and 59,000 for each shard. Its seconds ranged from 66 to 148, so the profile is the better evidence: the second queue did 5% as much work as the
leaders' apply goroutines. In the second row the whole machine was short of CPU. The second queues did 1.4 to 1.5 s of work there, and the book's apply goroutine 8.6 to 9.2 s, against 9.2 to 11.1 inline.

## History: not kept

A record is a tree of protobuf messages that the state machine reuses, with about 250 bytes for each effect. Another goroutine needs a copy, which costs most of what encoding it does.
A throwaway build measured the best case: it copied each record's header and effects into batches of 64 for an encoding goroutine, and omitted the leases, the indexes and the lookups of queued records.

| replay, median of five, µs of the apply thread | `peak`, for each action | a hot book, for each order |
|---|---|---|
| Append in place | 10.4 | 2.07 |
| Copy and hand over | 9.6 | 2.03 |
| No history at all | 8.9 | 1.73 |
| In place, with varints written as one word without a branch | 10.3 | 2.33 |

So at most 0.8 µs, or 5% of a leader's path, for more CPU in total. Every request ID lookup, query, digest and checkpoint would have had to wait for the stage or search its queue.

## Decoding, views and digests: not built

A decoded command and a view are also pointer-rich objects that would be written on one core and read on another, and each is a smaller share than the history. A digest reads the changed rows, which the
next entry changes again.

## What remains

Two thirds of the path is the state machine. Beyond tuning it, only several executors for one log raise the ceiling much.
