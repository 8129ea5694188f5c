# The deterministic simulator

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

The promises must hold under faults whose harmful interleavings are milliseconds wide. Tests on real processes reach
few of them and cannot repeat one. The simulator has to run the production code, replay exactly, and be cheap enough
for 100,000 runs.

## Choices

**Tasks, not goroutines.** The core runs only on `platform.Runtime`, `platform.Network` and `vfs.FS`, so the simulator
is an event heap on one thread. `testing/synctest` was the alternative: it fakes time, but leaves the order of
goroutines to the scheduler, and exists only in tests.

**Pebble's crashable MemFS under a wrapper.** Its listings and its partial crash clones follow map order, so neither
replays. The wrapper sorts listings and makes only the clone that drops every unsynced write. To tear a write it writes a seeded
subset of the sectors, syncs, and clones. The interrupted task runs on to its end against the abandoned files, and
every observer ignores a process that is no longer alive; that avoids unwinding production code with a panic.

**Disk latency is charged before a queue's next task.** A task takes no simulated time. Delaying the effects of a task
that synced would have stalled the Raft loop behind a slow disk, which the real node does not do.

**Queries as coroutines.** Package `query` blocks and fans out on goroutines. The first version ran the feed and the
audit only at the end, outside the digest, with real sleeps. With a concurrency of 1 and an injected sleep, exactly one
goroutine runs at a time, so both now run among the faults and splits, and replay.

**No model of the economy here.** The independent checker replays the client record against the feed. The simulator adds
only what a client cannot see: the log and a digest of each replica's state after every entry.

**Worker processes.** A panic on one of Pebble's goroutines, or an endless loop, would otherwise end the whole range.

## Cost of a seed

| change | CPU for one `ledger` seed |
|---|---|
| first version | 1.87 s, and 798 MB allocated (14 seeds) |
| the audit scans a shard with one iterator instead of one for each of 16,384 slots; this was a fault of the product too | 0.23 s and 102 MB (25 seeds) |
| in ranges, with the checker, more splits, and feeds and audits during the faults | 0.36 to 0.39 s (2,000 and 1,500 seeds) |

The first two rows are `BenchmarkLedgerSeed`, the last is `simulator run`, all single runs on a busy machine. The aim was
0.2 s. Of the second row, 18% is Pebble's ingestion of checkpoints, 16% its reads after evictions and 14% opening replicas; those
are the paths under test, so they stay. A `replica` seed takes 0.04 to 0.05 s.

## Bugs found

A seed replays only on the commit where it was found, or the one named. Bug 11 let a replica serve wrong data, and bug 10
put the wrong item in an error. Each of the others left a group without a quorum, or a replica or node unable to return.

| # | seeds | cause | fix |
|---|---|---|---|
| 1 | `replica` 41, 173, 428 | A replacement was promoted before the lost voter was removed. A second fault of the same node left 2 of 4 voters, for good. About 1% of all seeds. | Remove the lost voter first. |
| 2 | `replica` 3920, 4211, 4787, 6278 | A removed voter deleted itself before any other had synced that commit index. After a power loss all waited for its probe reply. | It deletes itself only once a later entry has committed, and a configuration change syncs the commit index. |
| 3 | `replica` 4831 | The library asked for a snapshot in the same `Ready` as the election, and becoming leader reset that request. The follower never caught up. The trigger was a stale-term reply with index 0, which the library took for an acknowledgement. | Keep the request; drop that reply. |
| 4 | `ledger` 112, 332 | Pebble's OPTIONS file has no checksum. A flipped bit was reported as a mismatch of options, so the node stopped at every start. | Delete the file before opening; Pebble rewrites it. |
| 5 | `ledger` 499 | A flipped bit made Pebble drop the tail of its manifest silently. The empty store was not reported as corrupt. | Report it, so that the replica is rebuilt. |
| 6 | `ledger` 112, after fix 4 | A suspect replica asked only the voters that had not answered, so it never learned that the silent one was removed. Another replica's fence had also raised its term above the leader's, so it ignored the heartbeats that start the fallback. | Ask every voter again; count any leader's heartbeats. |
| 7 | `ledger` 2428 at 1cb8d84 | A parent replica skipped a split through a snapshot, so one voter of the new shard never existed. After a power loss the others waited for it. | A suspect voter asks that node to create an empty, suspect replica. |
| 8 | `ledger` 11635, 13805, 14598 at 8efaa79; 15 of 30,000 at 7af9c24 | The same missing voter, and then one lost disk: one replica of three. Fix 7 acted only for suspect replicas, only in the first configuration, and only while the parent replica was still there. | Ask after 1.5 s, before the leader replaces the voter, in any configuration, also if the parent replica has moved. |
| 9 | a variant with more splits | A suspect replica gave up its ID after 4 s of a leader's heartbeats, which delayed frames prolonged. With two disks lost of five, that removed the third vote for good, where an operator could have confirmed it. | Wait 20 s, by which time a lost voter is usually replaced. This narrowed the window; [recovery.md](recovery.md#a-voter-that-stays-silent) closes it. |
| 10 | `ledger` 80445 at 04c3555 | Two operations of one transaction exceeded the depth limit, on different shards. The rejection was right, but named the item of the second, because the coordinator checked in the order of the votes. Found by the checker. | Check in the order of the operations. |
| 11 | `ledger` 145625, 161043, 183280, 185429, 192072 at a159806 (replicas differ in state), and 202837 at a7eb689 (the audit fails) | Pebble takes a manifest record with a wrong checksum for a torn tail. The first record lists the tables but not the last sequence number, so with one flipped bit in the second, the store opened below its own tables: their rows were invisible, and later shadowed newer ones. | `store.Open` reports corruption if a table is above the visible sequence number. |
| 12 | `ledger` 195532 at a159806 | Bug 8 again: the leader's invitation overtook the request to create the missing voter, and the invited replica's tombstone then blocked it. | A missed voter may follow an invited replica that got no data. |

Bug 8 took three attempts. The first fixed two of its three seeds. To measure the second, the fault mix was changed
for one experiment to about two splits a seed, with partitions, power losses and lost disks: 5 of 2,500 seeds
still failed, one of them by bug 9. After the third, 0 of 3,000 did, and 1 of 100,000 ordinary seeds (bug 12).

Bugs 11 and 12 are the whole yield of the first run of 100,000 seeds, and about 70,000 other seeds had hit bug 11 once.
After its fix, a variant that flips bits only in manifests, mostly near their ends, ran 2,000 seeds with 8,583 damaged disks. A dropped
last edit leaves an earlier checkpoint, which the host replays from or rebuilds, and no seed failed by it. One failed by a fault of
the checker: it let an operation name, as a container, an item that an earlier operation had brought from another account, so it
disputed a correct rejection.

## Faults of the simulator itself

- Three of 300 seeds did not replay. The corruption fault chose among files that Pebble was deleting on its own goroutine.
  The store now waits for that cleanup when it runs in a simulation.
- With independent faults, 300 seeds did not catch a replica that trusts its old disk or votes below its floor. The
  fault that has a bare majority commit and then forget was added for that. They are now caught after 8 and 334 seeds.
- At first any failure counted as catching a planted bug. "Read without ReadIndex" was then caught by bug 7, which has
  nothing to do with it, and "wiped replica votes" by a clash during bootstrap. Each mutation now names its violation.
- Statement coverage of 1,000 seeds was 82 to 100% in the packages from the router to the store, and showed that no run shut a
  node down cleanly or reached the depth limit. Both were added. Late history records, which need a longer history,
  are still left to the unit tests of package `history`.

## Three runs of 100,000 seeds

| commit | seeds | result |
|---|---|---|
| a159806 | 100,001 to 200,000 | 5 divergences from Pebble's manifest, and 1 failure of liveness; one batch's final line was not seen |
| 3e575a3, with both fixed | the same | no failure |
| 0462bf1 | 300,001 to 400,000 | 3 failures of liveness: 332085, 362774 and 381764 |

The first two of those were one bug. A bit flipped in a history run that no query had read. That replica later led its shard, and sent the file in a snapshot,
whose chunk checksums only cover the transfer. Both replicas then set themselves aside within 2 ms, and one bad disk had cost the shard its majority. The sender now
verifies every table block, page and index node before it offers a snapshot. That reads the shard once more for each snapshot. With the fix both seeds
find the damage at the sender and recover, and five batches of 3,125 seeds from that range passed; the other eleven were stopped early, with no new failure. [disk-faults.md](disk-faults.md) has its cost, and the scrub.

381764 looked like a failure of liveness, and was one of durability, caused by the fixes of bugs 7 and 8. One node applied a split just before a power loss. Its replica of the new
shard then had the others create empty ones. When their parents reached the split, the new shard "already existed", so each deleted its copy. The shard was left with one
copy, and the loss of that one disk would have lost acknowledged actions. Any follower that lagged by 1.5 s at a split did the same; a snapshot usually repaired it at once. An empty
replica now adopts the checkpoint. The same reasoning gave a second way to lose a copy, which no seed had shown: skipping the split by a snapshot of the parent. The parent now sends none until the new shard has committed an entry.

## Aimed faults, and a check of followers

| variant | seeds | result |
|---|---|---|
| half of all faults interrupt a split | 1,000 `ledger`, with 1,612 splits; 6 of the first 30 seeds adopt a checkpoint | no failure |
| five replicas, old disks during outages, a quorum stands in after 100 ms | 5,000 `replica` | no failure |

Both faults are now in the ordinary mix. Even so, the bug of seed 381764, planted again, was not caught in ten minutes on six busy workers: it needs the only copy to be
lost within the fraction of a second before a snapshot. It is not among the planted bugs, and two scripted tests in `internal/replica/bootstrap_test.go` guard the rules.

When followers began to apply the leader's deltas, they stopped reporting a digest for each entry, and the audit and the checker see only leaders. Each seed now ends by comparing the rows and history of all replicas.
A delta that omits a session's fence fails that check in 4 of 5 seeds.

The aimed faults found two more bugs, both older than they are.

| seed | cause | fix |
|---|---|---|
| `ledger` 1040485 at 937a1d5 | A node was down at a split. Its replica of the parent was moved away, and then back under a new ID, so it looked like a wiped node and refused to create the new shard's voter. One wiped disk then left one vote of three, for good. | The log remembers each group's last 16 replicas. Letting any node create the voter was simpler, but two wiped disks would then outvote the survivor instead of stopping the shard. |
| 6634 of a variant at 1cb3d53 in which three quarters of the faults interrupt a split | A transaction minted 33 and paid 33, so it held no wallet of the payer. The payee's shard committed it and showed it. A later read of the payer did not wait, and got an earlier timestamp. Its balance was right, but the checker found the cycle. | Hold the wallet whatever the net change. Three payouts in ten now pay out exactly what they mint, in their first payment. |

Each seed passes on its commit with only its fix applied. Two runs of that variant were stopped after 7 minutes each, with no other failure.

## Runs before the checks of durability

| target | seeds | commit | failures |
|---|---|---|---|
| `ledger` | 1,000,001 to 1,020,000 | 5,000 each on `80bba05`, `6985d7c`, `f052255` and `b8e682b` | 0 |
| `ledger` | 1,020,001 to 1,070,000 | 10,000 each on `6851f05`, `2b9856f`, `937a1d5`, `76adb29` and `6fc1fd9` | 1 of liveness: seed 1040485, fixed by `1cb3d53` |
| `ledger` | 1,070,001 to 1,087,500 | 5,000 on `fb9174a`, then 12,500 on `7749ceb` | 0 |
| `ledger` | 1,087,501 to 1,100,000 | `827b6c8` | 0 |
| `ledger` | 2,000,001 to 2,008,000 | `a0c1ff7`, with the two-round commit | 0 |
| `ledger` | 900,001 to 905,000 | `8d77c3e` | 0 |
| `replica` | 1,000,001 to 1,040,000 | `b8e682b` | 0 |

On a busy AMD EPYC guest, a `ledger` seed covered 11 simulated seconds and 64,000 events in 0.55 s of CPU, and a `replica` seed took 0.05 s.

## Why 100,000 seeds missed a term with two leaderships

A candidate requested votes before its term was durable ([vote-requests.md](vote-requests.md)). To lose data by that, it must win without its own write, crash before
that write, return trusted, win the same term again, and then lose to the replica that holds its first entry. The simulator saw only the last step.

To count the steps, the bug was planted again under the new checks, with counters, and with the earlier list of faults or the new one.

| step | earlier faults, 500 `ledger` seeds | earlier faults, 2,000 `replica` seeds | new faults, 2,000 `replica` seeds |
|---|---|---|---|
| vote requests | 22,577 | 42,674 | 43,825 |
| those sent before the term was durable | all | all | all |
| elections | 8,138 | 15,070 | 14,879 |
| those won before the term was durable | 116 | 193 | 318 |
| the winner restarted without that term | 0 | 0 | 103 |
| and was trusted | 0 | 0 | 71 |
| a term had two leaderships | 0 | 0 | 5 |

So the bug ran in every election of every seed, and there were three gaps.

1. **No check looked at a message.** The checks compared applied entries. "Each period of leadership is unique" compared the indexes of committed entries, and a leader
   whose log is stalled applies nothing, so its first leadership was never reported.
2. **No write stayed volatile for long.** A slow disk made a write durable at once, and delayed only the queue's next task. A term was volatile only while it waited behind an earlier
   write, and a replica does not campaign if its own group's write is 25 ms late.
3. **Faults came at random times**, 0.1 to 1 s apart. None of 309 such wins met a crash in time, and two more coincidences were needed after that.

### What was added

| design | reason |
|---|---|
| A check of each message against a mirror of the sender's durable log records | A missing wait fails at the first send: the planted bug fails every seed, at its first election. |
| The mirror follows the log's reports, and two checks tie those to the disk: no segment is unsynced at a report, and a restart replays every reported frame | Replaying a clone of the disk at each send would copy all files thousands of times in a seed. Decoding the segments in the simulator would repeat the frame format. |
| Stalls of named queues | A task takes no simulated time, so a blocked system call is a task that does not start. |
| Triggers | A fault follows a protocol's step instead of a timer. |
| Direct I/O with damaged blocks, and write-back | The simulator's files had no descriptor, so the direct writer had never run in it, and a torn write could not damage a byte that it did not change. |
| Clocks that are wrong by years, and a bound on each logged wall time | Clocks already jumped by hours, but nothing compared a timestamp with the true time. |

Stalls and triggers alone did not reach a second leadership:

| faults | `replica` seeds with two leaderships |
|---|---|
| stalls, and independent random faults at the triggers | 0 of 5,000 |
| also a crash that ends a stall at the node's next progress | 0 of 4,500. In 1,500 of them, 7 winners returned trusted without the term |
| also a stall at a random step of a forced election | 5 of 2,000 |

The check of messages needs none of these. They are for the bugs that no check of one message foresees.

The first version of that check had three false alarms in 1,200 seeds. One sync can make both the reported state and its replacement durable: a higher floor, or the entries of the term's leader
over the reported end of the log. The check now accepts a floor that has been durable, and a log that ends in a later term.

An early check hides the later ones from a planted bug, so `mutate` lets a run continue until the violation that the bug names.

### Results

| run | seeds | failures |
|---|---|---|
| `ledger` | 3,000,001 to 3,002,500, and 3,200,001 to 3,200,300 | 0 |
| `ledger`, each seed twice to compare the digests | 3,100,001 to 3,100,250 | 0 |
| `ledger` | 3,300,001 to 3,300,800 | 1: seed 3300769 at ab607c5 |
| `ledger`, with its fix | 3,400,001 to 3,401,000 | 0 |
| a variant with only the new faults and membership changes, 0.1 or 0.25 s apart | 800 `ledger` and 1,500 `replica` | 0 |

Seed 3300769 lost a committed entry, by the fix of bug 12. A voter of a new shard was moved away and deleted itself. A suspect replica that still had the first configuration asked
that node to create the "missed" voter, and it did, under the same ID and empty. Being suspect was meant to make that safe. But the operator then confirmed the node's disk, which was intact, and
the empty replica helped two lagging ones to a majority. A node now refuses an ID that has ended on it. `TestRemovedVoterIsNotCreatedAgainAsAMissedVoter` fails on 6646bba, and the seed passes with only the fix.

All 37 planted bugs were caught. The slowest were `book-keeps-expired-orders` after 951 seeds, `freeze-retry-succeeds-unconfirmed` after 509 and `lead-one-term-twice` after 361.
`count-stale-pre-vote` took 148, `rewrite-acknowledged-block` 61 and `log-the-system-clock` 1.

### Cost

Side by side on a machine with a load of 55 on 32 cores, 300 `ledger` seeds took 0.38 s each before these changes and 0.46 s after, with 12% more events and the
other changes of that time. Later, at a load above 100 and with 23% more events, 200 seeds took 0.67 s and 0.84 s. 14% is system time. Decoding each sent frame is 4% of a profile. The machine was too noisy to time the savings one by one:

- A 256 KiB write buffer for each table was 35% of all allocated bytes. It now comes from a pool.
- Pebble's scheduler goroutine outlives a failed `Open`, and kept that seed's whole simulation alive: a worker's live heap reached 384 MB within 20 seeds. It is now 2 MB between seeds.
- With 4 KiB frames, a 16 KiB segment held four syncs. The simulated segments are twice as large now.
- Workers keep their freed pages (`madvdontneed=0`). A fixed memory limit of 256 MiB halved the system time, but cost more than that in collections.

## A run with lasting cuts, draws and the checks of durability

| `ledger` seeds | commit | failures |
|---|---|---|
| 10,000,000 to 10,009,999 | `ed55bc9` | 8, and one worker that ran out of memory |
| 11,000,000 to 11,009,999 | `911d30b` | 14 |
| 11,010,000 to 11,014,999 | `aca1039` | 0 |
| 11,015,000 to 11,029,999 | `a8169cd` | 0 |
| 11,030,000 to 11,059,999 | `c2c083e` | 2 |
| 11,060,000 to 11,069,999 | `83edb85` | 0 |
| 11,070,000 to 11,074,999 | `aaec82e` | 0 |
| 11,075,000 to 11,089,999 | `5c389e8` | 0 |
| 11,090,000 to 11,099,999 | `0101cd1` | 0 |

Of the 100,000 seeds from 11,000,000, 16 failed, by five causes. The 40,000 from `83edb85` on ran with all the fixes.
The 100,000 from 12,000,000 then ran on one commit, `a3c38c8`, and **none failed**: 10.8 billion events and 391 simulated hours, in 25 hours of CPU.
On `f496354`, which has notifications and copied nodes too, `simulator mutate` caught every planted bug, and the 5,000 seeds from 40,000,000 passed.

At `c2c083e`, `simulator mutate` caught 56 of 57 planted bugs. `book-keeps-expired-orders` had not shown its violation after 3,314 seeds, when the run was stopped; 5 had failed in another way.
The clients now read a book four more times just before an order expires, and it was caught after 558 seeds. That is one sample.
On the code of `8c2696d`, all 61 entries of the list were then caught, that one after 588 seeds, and seeds 1 to 3,500 passed without a planted bug.

`acknowledge-before-fsync` had been caught by chance. It awaited two replicas that apply different entries, which one seed of the first 200 showed at `a3c38c8`, none of 780 others there,
and none of 5,000 at `2325ab7`. In over a fifth of the seeds the cluster does not recover from the lost frames instead. The entry now awaits that loss itself. Three other planted bugs still need the comparison of entries.

### What failed

Each seed passes on its commit with only the fixes of its row, or of two rows at once, applied; the 12 draws at 911d30b were not replayed. Each named test fails without its fix.

| seeds | cause | fix and test |
|---|---|---|
| 10003464 and 6 more at ed55bc9; 12 at 911d30b | The checker was wrong. A draw was rejected, its actor moved to a location that may draw, and a retry from there got the stored rejection. The checker evaluated that under the retry's session. | A rejection needs a failing guard under the session and leases of an attempt that was sent before it first returned. A later retry can thus no longer justify one either. `TestCheckerCatchesEachCorruption` has both cases. |
| 10008916 at ed55bc9 | The only full replica of a split's new shard became its leader, and found a flipped bit in its export. The others then adopted the initial checkpoint, but the leader kept waiting to send them snapshots. | An upload that cannot start is dropped once the log suffices for the member. `TestChildWithADamagedLeaderCommitsOnceTheOthersAdoptTheCheckpoint` |
| 11006363 at 911d30b | A damaged leader of five had three followers that needed snapshots. It committed nothing, so the fourth never counted as caught up, and got no transfer. | Such a leader transfers to a voter with the whole log. `TestDamagedLeaderWhoseQuorumNeedsSnapshotsTransfersItsLeadership` |
| 11000174 at 911d30b | A sync of a segment failed, and the segment was still unsynced after the restart. Recovery synced only the segment of the last valid frame, not the next, which can hold part of a frame. Nothing acknowledged was at risk. | It syncs both. `TestRecoverySyncsAPartialFirstFrameOfTheNextSegment` |
| 11047090 at c2c083e | One hop of a relay was down and the other was cut off. Each forwarded message got its own 500 ms of tolerance for those links, so a transaction between two shards took over 2 s. | The tolerance starts with a series of messages, not with each. In `TestRelayWhoseHopsHaveAllFailedStopsDelayingFrames` the lasting delay falls from 813 ms to 1 ms. |
| 11033930 at c2c083e | The check was wrong. All nodes had restarted and no majority of the clocks agreed, so the cluster was in its [30 s wait](cluster-clock.md) when the cut began. | A cut first waits until every node has the time, within the usual 60 s. The limit of a probe is unchanged. |

### Memory and cost

Workers grew to 4.6 GB, although the live heap after two collections was 3 MB. After one collection, a finished simulation was still reachable, also with
the pools of the storage and cluster packages disabled, so the reference is probably in a `sync.Pool` of a library. With `GOGC=400`, the simulations of one cycle raised the goal of the next.
A worker now collects twice after each seed. `TestFinishedSimulationIsUnreachable` fails with one collection.

| change | CPU for one seed, in batches of 5,000 on a shared machine |
|---|---|
| at ed55bc9 | 0.99 and 1.04 s |
| two collections after each seed: a worker stays near 300 MB | 0.80 to 0.81 s |
| huge pages for a worker's heap | 0.70 to 0.87 s, rising with the load; side by side, 20 seeds took 11.1 and 12.4 s with them, and 11.8 and 14.1 s without |

Profile-guided optimization, `GOGC=800` and a fixed memory limit gained nothing measurable. The rest of the rise from 0.46 s is work: a seed has 107,000 events, and the lasting
cuts take 21% of a profile. The remainder is flat: checkpoints 15%, allocation 16%, collection 9%, the simulated syncs 4%, and the checker under 2%.

## A run with digests, uncertain times and the new formation

| `ledger` seeds | commit | failures |
|---|---|---|
| 30,000,000 to 30,003,999 | `a6f365c` | 0 |
| 30,004,000 to 30,006,999 | `a960c40` | 2 |
| 30,007,000 to 30,007,999 | `e41fdf8` | 0 |
| 30,008,000 to 30,011,999 | `6acbb81`, `70b7890`, `e614f60`, `af78bee`, 1,000 each | 0 |
| 30,012,000 to 30,015,999 | `631e9cb` | 0 |

Each seed below passes on its commit with the fix of its row applied.

| seeds | cause | fix and test |
|---|---|---|
| 91, 105, 259 and 260 at 4fd81cb | A snapshot waited for a quorum of digests, which two working machines of five cannot give. Each took the whole timeout of 3 s, and the group never caught up. | One other voter confirms a snapshot (`5dc654b`). `snapshot-waits-for-a-quorum-of-digests` plants the old rule. |
| 200 at 4fd81cb | It was taken for the same bug, and was not. A join got no reply, so a fourth node counted and never started. With one wrong clock, two of four were correct, and the time stayed uncertain after a restart, as documented. | The simulated operator corrects the clocks, only if such a node leaves no correct majority. `TestWrongClockBesideAnAbsentNodeNeedsTheOperator` |
| 30004219 and 30005103 at a960c40 | Beside such a node, a start with clocks that disagree waited 5 s for it, and then 2 s more for an exact time. | The waits overlap. `TestUndecidedStartWaitsOnceForSilentNodesWithoutReplicas` |

For seed 200, the nodes could instead ignore silent nodes without replicas whenever the time is uncertain. Two wrong clocks of five would then set an exact, wrong time
while two spare nodes are off, which is worse than a refused deadline.

The checks of timestamps had been widened by the lowest bound that any entry logged, so an hour subtracted from every entry passed. A logged interval must now lie
within the offsets that the clocks really had. `log-a-lower-bound-before-all-clocks` and `log-an-exact-time-as-uncertain` fail at the first entry.

At `a960c40`, `simulator mutate --use-tests` caught all 98 planted bugs in 10 min 51 s, on 6 cores of a busy machine with an empty build cache. That was 59 minutes of CPU.
