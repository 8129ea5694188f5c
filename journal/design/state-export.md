# The state at one cut

**Problem.** An analyst could read the history, or one account at a time. "Who holds what now" needed a replay of all history, and the only format was nested JSON.

No instant exists at which all shards have applied exactly the same transactions, so some rows must be corrected.

| option | verdict |
|---|---|
| Stop all shards at one timestamp | Stalls the game. |
| Restore a backup, and read that | Needs the operator role, a copy of all history and a second cluster. Its cut also has undecided transactions. |
| Read each page from the latest checkpoint, and roll all forward to the end | Needs no state on the shards. But the correction covers the whole export: 100 million records for half an hour at the game's load. |
| The same, rolled back to the start | An effect does not have the earlier container or attributes. |
| Each leader keeps one checkpoint, and corrects it with the history up to the highest of their clocks (chosen) | The correction covers the seconds between the checkpoints. A change of leader restarts the export. |

The audit already did the last for sums. For rows, two things differ:

- A checkpoint can have a later deposit and lack an earlier one. So amounts are the stored value plus the effects that it lacks, while every other field is that of the last effect, whether included or not.
- The history is in the order of application, in which an item can return before it has left. The first draft took that for the serial order. It was found by reading the comment of `View.Scan`, and has a test.

The test on real processes compares states taken under `contended` with a replay of the history by separate code. It fails if the correction ignores the missing amounts.

## Speed

Three nodes on a machine with a load average of 33, one run each:

| export | rows | time | size |
|---|---|---|---|
| State, Parquet | 10.2 million | 3.7 s | 85 MB |
| State, JSON Lines | 10.2 million | 6.3 s | 1.5 GB |
| History, Parquet | 72,677 transactions | 0.6 s | 4.2 MB |
| History, JSON Lines | the same | 1.5 s | 56 MB |
| History with the import of those 10 million items, Parquet | 239,562 transactions | 7.4 s | 104 MB |

The audit reads the same rows in 0.7 s. The command's own CPU was 5.0 s for the first row, so the client is the limit. By extrapolation, 2 billion items take 12 minutes; that was not run.
