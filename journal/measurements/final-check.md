# The repeat after the fixes of the backlog and the load monitor

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

This check is of `15068c7`, with the [method, promises and plans](#method) of the earlier ones. B and then A ran once each, unchanged, and A had `--with-notifications`.
**No record has a violation, and no run left a call of `peak` unanswered or lost a session. Every partial failure met its target. The power loss of all machines missed its target by a factor of two.**

| Run | Duration | Seed | Checked | Notifications | Detours | Contended seed | Checked | Notifications | Unknown (committed) | Stale leases rejected |
|---|---|---|---|---|---|---|---|---|---|---|
| B | 135 s | 3815966091 | 18,869,871 | | 2 | 20386 | 82,552 | 8,715 | 578 (376) | 4,912 |
| A | 175 s | 2472029645 | 23,770,521 | 1,223,692, no gap | 32 | 31839 | 87,737 | 9,782 | 744 (485) | 5,762 |

| Promise | Result |
|---|---|
| 1. Durability, and at most once | Held in all four records. B has the power losses and the old disk |
| 2. One owner and conserved totals; 3. one serial order and linearizable reads | Held in all four. The audits of `peak` covered 48.5 million items each |
| 4. No commit under a superseded lease | Held, with 10,674 rejections for a stale lease |
| 5. No fork, and the other shards continue | No fork. No fault was aimed at the majority of only some shards |
| A minority of wrong clocks moves no timestamp, and is named | Held in A. Both nodes logged their offset, and its end |
| Notifications are exact, once, in order, and complete or with a gap | Held in the three records that have them |
| The backlog drains oldest first | Only roughly: see below |

| Run | Fault | Longest wait, s | Before | Target (2 s unless stated) |
|---|---|---|---|---|
| B | Power loss of one node; of another; a return with an old disk | 0.73; 0.80; 0.71 | 0.86; 0.77; 0.71 | Met |
| B | Power loss of all machines, 5.5 s | **30.4** | 44.8 | 15.5: **missed** |
| A | A rack cannot send, 20 s | 1.15 | 1.52 | Met |
| A | A rack cannot receive, 20 s | 1.10 | 12.6 | Met |
| A | One cut link | 0.52 | 0.61 | Met |
| A | 20% loss of all that one machine sends | 1.11 | 3.52 | Met |
| A | A paused node; a slow disk | 1.26; 0.66 | 1.28; 0.74 | Met |
| A | A clock a year ahead; another a year behind | 0.36; 0.32 | 0.26; 0.26 | Met |

**One run does not show that the 12.6 s and the 3.52 s are fixed.** Their causes [were never proved](../design/busy-processors.md), and earlier code also met both targets in some runs.

**B's 30.4 s is a slow start and then a backlog.** Every shard had elected a leader 1.9 s after the last start, but the longest stall of a shard was 13.8 s with the outage, and the cluster committed less than the offered rate until
about 8 s after the restart. It then committed 64,000 to 122,000 actions/s for 23 s. The backlog ended 3 s before the load did, so this figure, unlike the previous two, does not depend on the load's end.

Older calls now tend to finish first, but not strictly. Of the calls of the outage's first second, the median waited 14.4 s, the p99 26.3 s and the slowest 30.4 s. That one was answered 10 s after the median new call
was back under 0.3 s. So both the stall and the order of the slowest calls keep the target out of reach.

**Not checked:** plans G and Q; the C++ SDK and a rolling upgrade on separate machines; gRPC; 5 replicas; later commits.

## Review of changed tests

Rules of the checker and the load monitor were removed one at a time through `go build -overlay`, to see whether a test fails. The conformance tests and the sorted gaps were only read.

| Change | Verdict |
|---|---|
| `0f692a8`: the checker's rule for settled orders | Stricter in one way: an order that is named without its proceeds is a violation. It accepts more in one, as the docs say: goods may precede earlier money while money stays payable. It does not check that the wallet was full. The simulator catches all three planted bugs of settlements. No case of the rule's test failed without the condition that money stays payable: **added** one |
| `9be9f1a`: a stored rejection is checked on the leases of every attempt | Correct. It adds accounts to examine, and still needs a guard that fails on the named account, for an attempt with the same body that was sent before the rejection first returned. The scenario fails without it, and the checker catches a cause that only a later retry has. The record that prompted it is lost; these runs had no such report |
| `1c417a1`: the drivers generate large payloads | As strict. The test compares all 1.5 MB with its own copy after both directions, and the oversized request must still fail |
| `06338d0`: the paused instance is tested first | The same assertions and limits, under an easier workload: no abandoned sessions start the documented grace period. `TestGracePeriodEndsIfAllInstancesAreDead` and `TestDeadMinorityExpiresAfterOneTimeout` test that period, but not through an SDK |
| `d47bfe6`: an earlier subscription stays open | **Weaker.** The assertions are unchanged, but the setup now avoids a real gap, which had failed 15 of 44 runs: a resumption just after the cluster's first subscription. A gap loses nothing silently, but the docs did not list this cause. They now do. **The gap remains, and no test is aimed at it** |
| `e62a8a4`: `expectReceived` sorts the gaps | As strict for the promise, which gives gaps no order. A missing, extra or repeated range still fails, and notifications are not sorted |
| `e95ee1c`, `944aff8`: the load monitor | As strict. The second monitor is needed because a fast network is now remembered, and no expected value changed. Of 10 removed rules, 3 failed no test: deltas before the first round trip, the decay of `busyFraction`, and its restart. **Added** assertions that catch each |

# The check of notifications, congestion and the backlog

This check is of `8b1d119`, with the [method, promises and plans](#method) of the earlier ones. Each run ran once. A and Q had `--with-notifications`, and the contended traffic now has subscribers in every run.
Q is new: both one-way partitions, and then one machine of each rack is cut off from all others for 8 s. D only diagnoses B: a power loss of all machines, without an old disk, under a profiler.
**No run left a call of `peak` unanswered or lost a session, and A, B, G and Q had no violation. D had one report, very probably the checker's own error. Four targets for waits were missed.**

| Run | Duration | Seed | Checked | Notifications | Detours | Contended seed | Checked | Notifications | Unknown (committed) | Stale leases rejected |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 175 s | 1684310886 | 24,102,519 | 1,216,938, no gap | 28 | 2810 | 77,092 | 9,267 | 977 (527) | 4,948 |
| B | 135 s | 3941987045 | 18,870,260 | | 2 | 29402 | 81,321 | 8,481 | 732 (538) | 4,740 |
| G | 45 s | 2871402912 | 7,641,300 | | 0 | 25773 | 33,270 | 3,446 | 267 (211) | 1,973 |
| Q | 80 s | 959782702 | 11,991,023 | 563,393, no gap | 10 | 12514 | 54,376 | 5,225 | 1,698 (275) | 3,408 |
| D | 75 s | 2661873433 | Audit only | | 0 | 8135 | 44,192, **one report** | 4,946 | 380 (260) | |

| Run | Fault | Longest wait, s | Before | Target (2 s unless stated) |
|---|---|---|---|---|
| A; Q | A rack cannot send, 20 s; 12 s | 1.52; 1.12 | 1.06 | Met |
| A; Q | A rack cannot receive, 20 s; 10 s | **12.6**, and **2.39** after it healed; 1.00 | 5.47 | **Missed** in A |
| A | One cut link | 0.61 | 0.63 | Met |
| A | 20% loss of all that one machine sends | **3.52** | 1.25 | **Missed** |
| A | A paused node; a slow disk | 1.28; 0.74 | 0.73; 0.80 | Met |
| A | A clock a year ahead; another a year behind. Both nodes logged their offset, and its end | 0.26; 0.26 | 0.24; 0.14 | Met |
| B | Power loss of one node; of another; a return with an old disk | 0.86; 0.77; 0.71 | 0.65; 0.68; 0.67 | Met |
| B; D | Power loss of all machines, 5.6 s; 5.7 s | **44.8**; **40.4** | 33.0 | 15.6: **missed** |
| G | Power loss of one node beside a machine of 280 Mbit/s | 1.00 | 42.2 | Met |
| Q | Some shards have no majority for 8.1 s | 11.2. New calls were normal within 2 s of the return, and **all after 5.2 s** | Not run | Normal in 3 s: **missed** |

During Q's outage the other shards committed 20,000 to 24,000 actions/s. A shard committed nothing for 8.4 s, and the contended traffic got 2,354 `NO_QUORUM`.

**D's report** was an `ACCOUNT_FROZEN` for account 6, in answer to an action that does not name it. That action's second lease had an extreme value for its account, as the traffic's altered retries have. A retry gets the
stored rejection of the first attempt, whose leases may differ, and the checker looked only at the retry's accounts. `sendRetryWithOtherLease` gives the same report without the checker's fix, and none with it.
**D's record was not copied before the machines were released, so the first attempt was not seen, and the record was not checked again.**

**A's 12.6 s is not explained.** Every shard had a leader 0.7 s after the cut, but the cluster committed 28,000 to 44,000 actions/s for 5 s, and the backlog took 8 s more. Two nodes led four shards each,
and the recovery began when each moved one. One of those transfers failed after its messages took 0.3 s, which suggests an overloaded machine. The cut came 1 s after five other transfers.
Q sampled the nodes' metrics and did not repeat it: both nodes were isolated within 0.8 s, their clients had closed their connections about 2 s later, and no machine used over 71% of its CPU.
The 3.52 s and the 2.39 s coincide with changes of path. In both, the p99 of those seconds stayed under 0.4 s.

**The power loss of all machines is slower than before, and its figures may be too low**: in B and in D, the slowest call of nearly every second was answered only about when the load ended. So the backlog does not drain
oldest first across the cluster, although D committed 66,000 to 105,000 actions/s for the last 25 s. Which shard or node held those calls is unknown.

- The longest stall of a shard was 18.8 s in B and 15.6 s in D, with the outage. That alone uses up the target.
- In B, one node took 10 s to open one of its six shards, and 1 s for the others. After a reboot a shard waits for all its voters, so it had no leader meanwhile. D did not repeat that, and the cause is unknown.
- In D's first 7 s, replay took 45% of the nodes' CPU time, and loading accounts was 44% of that. TLS handshakes took 6%. One machine lost 20% of its time to steal.

**Not checked:** the C++ SDK, which has no recorder, and a rolling upgrade, on separate machines; gRPC; 5 replicas; later commits. The nodes' round trip is above the limit for deltas, and their share was not measured.

## What judges each new promise

| Promise | Judged by |
|---|---|
| Notifications are exact, once, in order, and complete or with a gap | The checker's `notifications`. **Added** to the contended traffic, whose leases change all the time |
| A request ID has at most one result with a session and one without; equal bodies commit once | `at-most-once`. **Added** `shareRequestID`, which catches a planted second commit of an equal body |
| `get_item` and `list_orders` are linearizable although they start from a hint | `real-time-order` and `serial-order`. **Added** `queryAfterOrder` |
| A rolling upgrade and its rollback lose nothing | `TestRollingUpgradeKeepsEveryPromise`, on one machine, now with that traffic |
| The C++ SDK follows the rules of the Go SDK | The conformance suite only. The checker never sees its calls |
| Replicas are equal whether deltas are on or off | The simulator, which switches them during a run and compares digests |
| The backlog drains oldest first | Tests of one client and the overload simulation. It did not hold in B and D |

The new traffic found another false report of the checker: a lost action, when `resolve_request.without_session` returned the result of a body that a session had also sent. It is fixed.
`TestRandomTrafficAcrossUpgradeKeepsEveryPromise`, which runs only on request, failed because it made no record of the CLI's `ticket_scan`. It now does, and passes.

## Tests changed since `a3c38c8`

Up to `8b1d119`. Apart from renames and added tests or assertions, these changed.

| Change | Verdict |
|---|---|
| `af5ca98`: `acknowledge-before-fsync` awaits the loss of synced log frames | As strict for this bug, which seed 1 catches. Three planted bugs still need the comparison of entries. No entry awaits the checker's `durability` by name |
| `17bd6bd`: the cluster's time may be that of the slowest clock after a cut | The exception is documented, but applied whenever a node's cut began without the time. **Repaired**: only once the wait for the fallback has begun. Of 400 seeds, 32 cuts began so and one reached that wait. 2,000 seeds pass |
| `718dc1e`: up to three times the quick seeds run until every required event has occurred | As strict for the product: the first seeds always run, each further one is checked, and every event must occur. It no longer notices an event that becomes three times as rare |
| `34d4ae5`: `TestBacklogIsSentOldestFirstAfterTheOutage` | It left the first quarter of the answers unchecked. **Repaired** for all but the newest calls, which the reserved tokens now send out of turn |
| `TestConnectionsTakeTurnsOfOneQuantum` | It no longer asserted that each request is queued. **Repaired** |
| Three disabled admission rules name other tests | As strict: each of them fails without its rule |
| The checker accepts two records of one request ID | Only with different bodies, of which one has a session, as the docs say. It does not judge a lookup or a plain resolution of such an ID |

## The README

From a fresh clone of `3287de8` on two shared cores, with the binary installed outside it, `demo`, `dev`, the example, `inspect` and `audit` worked as written. `demo` took 66 s with its build.
`go test ./...` took 18 minutes, and 55 packages passed. Six failed when the machine's disk filled up and its build cache was deleted. Those six then passed on the same cores.

# The repeat after the fixes of detours and replay

This check is of `aaec82e`, with the method, promises and plans A and B of [the previous check](#the-check-of-routing-admission-and-detours). Each run ran once, on new machines.
Run G is new: one ledger machine is limited to 280 Mbit/s from the start of the load, and another then loses power.
**No run found a violation, left a call of `peak` unanswered or lost a session. Three targets for the longest wait were missed.**

| Run | Duration | Seed | Checked | Detours | Contended seed | Checked | Unknown (committed) | Stale leases rejected |
|---|---|---|---|---|---|---|---|---|
| B | 135 s | 3263916799 | 18,858,319 | 0 | 8730 | 86,408 | 1,000 (778) | 3,702 |
| A | 175 s | 2205190313 | 23,779,970 | 39 | 15857 | 99,700 | 1,125 (854) | 4,179 |
| G | 45 s | 1981432521 | 7,677,718 | 73 | 18384 | 10,790 | 218 (145) | 316 |

| Run | Fault | Longest wait, s | Before | Target (2 s unless stated) |
|---|---|---|---|---|
| B | Power loss of one node, 3 s; of another, 5 s | 0.65; 0.68 | No answer | Met |
| B | Power loss of one node, which returns with a disk that is 50 s old | 0.67 | 4.36 in C | Met |
| B | Power loss of all machines, 5.6 s | **33.0** | 36.4 in C | 15.6: **missed** |
| A | A rack cannot send, 20 s | 1.06 | 1.43 | Met |
| A | A rack cannot receive, 20 s | **5.47** | 1.12 | **Missed** |
| A | One cut link; 20% loss | 0.63; 1.25 | 0.51; 1.90 | Met |
| A | A paused node; a slow disk | 0.73; 0.80 | 0.84; 0.80 | Met |
| A | A clock a year ahead; another a year behind. Both nodes logged their offset, and its end | 0.24; 0.14 | 0.43; 0.52 | Met |
| G | Power loss of one node, 3 s, beside a congested machine | **42.2** | Not run | **Missed** |

**B's 33.0 s is a replay and then a backlog.** Every shard had a leader 1.4 s after the last start, and three replaying leaders transferred their leadership. The longest stall of a shard was 15.7 s
with the outage, against 28.5 s in C. The median new call took under 0.1 s from 8 s after the restart, but the backlog lasted until 27 s after it. The cluster committed 80,000 to 95,000 actions/s for 12 s, and
up to 154,000 once a machine that led three shards had returned one. That machine may have been the limit, which is not proved.
B started no detour, so it does not show that the delay of detours fixed the earlier collapse.

**A's 5.47 s came after the partition had healed.** During the partition the longest wait was 1.20 s. The slow calls were due in one second, whose p99 was 93 ms, and in which four links returned from
their detours. One of those links took a detour again 1.4 s later. The wait suggests a lost frame that only a timeout of 5 s recovered. The logs do not prove that.

**In G, congestion still causes long waits, and paths still flap.** The limit alone gave waits of up to 0.45 s, and the power loss 0.81 s. The long waits began when the node returned. The cluster committed
38,000 actions/s for 11 s, the nodes started 73 detours although no link was cut, and the last calls were answered about 10 s after the load had ended. No shard stalled for more than 0.8 s.
G did not run without detours or on the earlier code, so the shares of the flapping and of the bandwidth limit are unknown.

**Not checked:** everything that the previous check lists as such, apart from the commits up to `aaec82e`.

## Tests changed since `0c68c53`

Up to `0101cd1`. Apart from renames and added tests or assertions, these changed.

| Change | Verdict |
|---|---|
| `14c9f1e`: a frame follows the stamps in `TestFramesArriveIntactAndInOrder` | Correct: a stamp starts no write, which another test asserts. Its filter could also drop a last stamp that arrived under the wrong service. **Repaired** by asserting the number of frames |
| `aca1039`: the checker evaluates a stored rejection under each attempt that can have caused it | Correct. It accepts more only for an attempt with the same ID and body, with that answer or none, that was sent before the rejection first returned. It no longer accepts a cause that only a later retry has, if an earlier attempt is recorded. Commits are checked as before, and the checker catches both new corruptions |
| `83edb85`: the simulator starts a lasting cut only once every node has the cluster's time | The limits of 2 s are unchanged, and the new wait fails after 60 s. It follows a documented rule, but covers less: no lasting cut begins while a node lacks the time |
| `0101cd1`: more reads just before an order expires | It adds traffic, and changes no rule |

# The check of routing, admission and detours

This check is of `d0c6213` (runs A and B, with the benchmark's `longest_wait_ms` added) and `96324bb` (C and D), on separate machines. The checker's verdict
needed no knowledge of the implementation, which was read to diagnose the misses and to review tests.
**No run found a violation, left an outcome unknown or lost a session. Three targets for the longest wait were missed, and none of them is shown to be fixed.**

## Method

Six ledger machines in three racks and four load machines, each an AMD EPYC guest of 8 cores. Their network is a userspace tunnel with a round trip of about 3 ms, and single
machines lost up to 32% of their CPU time to steal. Without a fault, the p99 was about 40 to 180 ms and the longest wait of a second 0.1 to 0.5 s. Each run had a new cluster and ran once.

```sh
meridian init --nodes 6 --shards 12 ...
meridian bench peak --stored-scale 0 --duration DURATION --cluster-dir DIRECTORY --address ... --worker-count 4 --worker-index INDEX --coordinator ... --json
go test ./internal/verify/checker -run RunningCluster -traffic-cluster-dir DIRECTORY -traffic-duration DURATION -traffic-node-clock-error 200ms
```

The contended traffic had a second cluster of 4 shards on the same machines, so the same faults hit it. A power loss drops unsynced writes, and the log position is deleted as by a reboot.
By the rules of [routing](../../docs/sdk.md#routing), the contended traffic goes straight to the leaders, and `peak` is forwarded whenever a node is busy. The shares were not measured.

| Promise | Checked by |
|---|---|
| 1. An acknowledged action survives the loss of a minority, a power loss of all machines and an old disk; an ID takes effect at most once | `durability` and `at-most-once`, in B and C |
| 2. One owner and conserved totals; 3. one serial order and linearizable reads, also of two shards | The checker and the audit, in A to C. Between load machines, an inversion under 100 ms is invisible |
| 4. No commit under a superseded lease | `fencing`; the contended traffic had 6,819 rejections for a stale lease in A to C |
| 5. No fork, and the other shards continue | `durability`; the waits below. No run took the majority of only some shards |
| A minority of wrong clocks moves no timestamp, and is named | `timestamps`, in A. Both nodes logged their offset, and its end |
| A cut link takes a detour; leaders leave a paused node and a slow disk | The waits of A |

| Run | Duration | Seed | Checked | Unanswered | Contended seed | Checked | Unknown on purpose (committed) |
|---|---|---|---|---|---|---|---|
| A | 175 s | 1021013107 | 23,798,124 | 0 | 25323 | 100,180 | 1,182 (853) |
| B | 135 s | 3506085015 | 18,414,490 | **886,696** | 6070 | 26,744 | 557 (426) |
| C | 80 s | 2087643746 | 12,028,771 | 0 | 25925 | 32,767 | 517 (347) |
| D | 115 s | 930736361 | Audit only | 0 | 3778 | 53,071 | 651 (542) |

D ran before C, to diagnose B. Both used a build that could switch the rule for detours while it ran. C had the unchanged rule throughout.

## Longest waits

The targets are 2 s in a partial failure, and the outage plus 10 s after a power loss of all machines. Each figure includes the recovery.

| Run | Fault | Longest wait, s | Target |
|---|---|---|---|
| A | A rack cannot send to the other ledger machines, 20 s | 1.43 | Met |
| A | A rack cannot receive from them, 20 s | 1.12 | Met |
| A | One cut link, 15 s | 0.51 | Met |
| A | 20% loss of all that one machine sends, 15 s | 1.90 | Met |
| A | A paused node, 5 s | 0.84 | Met |
| A | A disk of 50 operations/s, 12 s | 0.80 | Met |
| A | One clock a year ahead for 3 s; another a year behind | 0.43; 0.52 | Met |
| B | Power loss of one node for 4 s; later of another, an old disk, and a power loss of all | **No answer**, from the first fault on | **Missed** |
| C | Power loss of one node, 3 s | 1.04 | Met |
| C | That node returns with a disk that is 17 s old | **4.36** | **Missed** |
| C | Power loss of all machines, 5.6 s | **36.4** | 15.6: **missed** |
| D | Power loss of one node for 3 s, with delayed changes of path; without detours; with the unchanged rule | 0.78; 0.75; 1.26 | Met |

**B did not recover from the first power loss.** It committed 40,500 of 60,000 actions/s for 86 s. One shard logged only 2 entries a second, and the nodes started
616 detours in that run before the last fault, although no link was cut. A had 42 with its cuts. Two machines already had delays: their link took a detour before the load,
the p99 reached 0.66 s before the fault, and the second cluster took 56 detours too. Three power losses in D did not repeat it, with or without detours.

The flapping is a defect in any case. When the load itself congests a path, an idle relay always answers sooner. Each change fails the calls in flight, makes Raft repeat up to 4 MiB for each
shard, and stops the deltas, which congests the new path. `TestCongestionThatFollowsTheFramesDoesNotKeepChangingThePath` had 34 changes in 10 s, and has at most 5 now that the
fourth and later ones wait 1.2 s longer. D's delay began at the second change, with 0.3 s, and doubled; that failed `TestFailedRelayIsReplaced`. **Whether the flapping sustained B's
collapse is not proved, and the final rule has not run on separate machines.**
With it, `meridian bench gray-failures --scale 0.1 --stored-scale 0 --duration 100s` on one machine had longest waits of 1.07, 1.31, 0.37, 0.50 and 0.49 s, and no violation or lost session.

**C's 4.36 s** came 2 to 5 s after the node with the old disk had started, while it fetched the log of six shards. The nodes started 51 detours in its first 7 s, so the cause may be the same.

**After C's power loss of all machines, at least one shard committed nothing for 28.5 s.** Every shard had a leader 2 s after the restart, and most served 3 s later. The probable
cause is the replay of one leader. The node with the old disk was elected in two shards. It had run for only 26 s, and a start resets the timer of checkpoints, so it may have replayed
everything since the import. The logs show no checkpoints or replays, so that is not proved. B's longest stall was 10.5 s. Even without the stall, the median call of the outage's
first second waited 14.2 s, because these machines have little spare capacity for a backlog. A power loss of all machines was not run without an earlier old disk.

**Not checked:** gRPC and the released SDK under faults; 5 replicas; a lost majority of some shards; the loss of unsynced `O_DIRECT` writes, which these machines keep; later commits.

## Tests changed since `85f7483`

Up to `0c68c53`. Three had become weaker, and are repaired.

| Change | Verdict |
|---|---|
| Four times the `SegmentBytes` and `MaxLogBytes` in the replica's tests | As strict. Their ratio is unchanged, `TestFollowerCatchesUp` still needs its snapshot, and `TestIdleGroupDoesNotKeepTheLog` fails without the rule that it tests |
| The quota test, now in `cmd/meridian` | Stricter: the same four assertions on real shards, and retries |
| `storeddata.CheckExchanges` | It computes the effect of the cancellations, but accepted an unchanged inventory version after a returned stack. **Repaired** |
| `TestSplitDividesBooksBetweenShards`, `TestProvenanceFollowsExpiredSellOrder` | As strict. Only the setup changed, so that the orders rest before they expire |
| `testItemUsedTwice`, `TestContainerRules`, the compiler's cases | As strict. Each double use is still rejected, with an exact code |
| `TestEveryFieldSurvivesEncoding` | As strict. It omits only `restore_id`, which is never stored |
| The gateway's limiters, header and budgets | The code is gone. `internal/server/admission` and the overload simulation test the same properties |
| The share of unary calls | No test showed that a unary call passes a stream's queue. **Repaired** by `TestUnaryCallOvertakesTheQueueOfAStream` |
| `TestDeferredRequestExpiresInTheQueue` | It checked only the first of many responses. **Repaired** |
| The linger tests | They assert the new rule with exact values, for a busy node and an idle one |
| The SDK's retry tests | Moved to `internal/base/retry` |
| The fixtures of entry version 1, and the market's earlier layout | Deleted with their code. The first release could open those formats, but did not write them |
| `TestWorkersShareOneRun` | `peak-uniform` is its former workload |

# The check of commit `a3ac63c`

It began on `8d77c3e`, where it found that [queued streams starved unary calls](power-loss.md#repeats-after-the-fixes).
The implementation was read only to diagnose that, and for the review of changed tests and of the gRPC keepalive.
**No run found a violation, left an outcome unknown or lost a session. `quorum-loss` still misses its recovery target. Three scenarios on emulated guests
failed in their last run: in two a guest did not boot, and in one the slow disk kept its leaders.**

## What each run checks

"Guests" are the [emulated machines](power-loss.md#repeats-after-the-fixes) at 200 actions/s. The other runs are below.

| Promise | Checked by |
|---|---|
| 1. An acknowledged action survives the loss of a minority | `machine-loss`, `rack-loss`, `cluster-restart`; guests, for lost unsynced writes and old or empty disks |
| 1. At most once; 2. one owner and conserved totals; 3. one serial order and linearizable reads | The checker and the audit of every run. Clock steps ran only on `8d77c3e` |
| 4. No commit under a superseded lease | `frozen-instance`, `rack-loss` |
| 5. A shard without a majority refuses writes and never forks; live play continues | `quorum-loss`; the guests' probes with an old or destroyed disk |
| Price-time priority, fees and settlement; a history with no gap or repeat | `market-crash`; the checker of every run |
| A saturated gateway keeps committing, in bounded memory | `overload` |
| Unequal logs do not stall a shard; the new write-back and deletion lose nothing | Guests. Their files are small, so the paced deletion of large files may not have run |
| A version 1 manifest converts, and the earlier build then refuses the data | The upgrade run |
| A gRPC call fails 15 s after its node goes silent | In part: no command hung on the guests, but the 15 s were not timed |

**Not checked on this code:** separate machines; a power loss near full load, in an index merge or during the manifest's conversion; the move of leaders off a slow disk;
the exact bounds of the gateway's queues and of disk pacing; backups, restores, the feed and the archive; `--find-max` and the throughput targets; ten minutes without an election;
relays; the systemd unit. Splits, full or corrupt disks, access control, the console and the simulator were left to `.ci/run`.

## Runs at full load

`meridian bench WORKLOAD --stored-scale 0 --json`, once each and alone on a 32-core AMD EPYC guest, with the checker. They offer 60,000 actions/s for 120 s unless stated.
Only `overload` left actions unanswered. A `machine-loss` run of `8d77c3e` was stopped before its load, to change the binary.

| Workload | Seed | Checked | Steal | Result | Target |
|---|---|---|---|---|---|
| `machine-loss` | 162760001 | 16,955,833 | 0.3% | Longest stall 240 ms. No leader for 0.13 s after the kill, and 0.25 s after the pause or the cut-off | 1 s, and 300 ms for a kill: met |
| `quorum-loss` | 1631750894 | 17,044,727 | 4.7% | Six shards committed nothing for 31 s. All background actions committed, with p99 26 ms. New calls were normal 2.9 s after the return, and **all after 11.9 s** | 99.9%, 50 ms: met. Normal in 5 s: **missed** |
| `rack-loss` | 2970416387 | 17,042,048 | 2.8% | All 47,885 players had their items back in 1.25 s; background p99 22 ms | 3 s, 100 ms: met |
| `frozen-instance` | 3850144739 | 16,957,916 | 0.2% | None of 826 stale attempts committed; 9,774 items were back in 0.30 s | 1 s: met |
| `market-crash` | 4047021387 | 18,837,998 | 0.2% | All 25,000 further sells/s committed, with p99 12 ms; worst window 14 ms; background p99 11 ms; settlement p99 55 ms | 50 ms, and 250 ms for settlement: met |
| `cluster-restart`, 40 s | 3035762715 | 7,021,643 | 0.2% | Longest stall 5.0 s. New calls were normal 6.6 s after the restart, and all after 7.6 s | No loss: met |
| `overload --rate 35000 --ledger-cpus 0-3 --bot-cpus 8-31`, 60 s | 105733109 | 6,938,373 | 0.3% | 59,600 of 105,000 offered actions/s committed, and 49,700 in the worst second. Memory stayed at 12.2 GB. The next three seconds had a p99 of 627, 39 and 14 ms | 80% of the maximum, bounded memory, normal in 5 s: met. The maximum of 35,000/s is an estimate |

The frozen instance's players had 9,772 items just after its SIGSTOP. The other two probably came from actions in flight; the checker and the audit passed.

**Upgrade.** Three nodes and the bots of `bf9cc8f` ran `market-crash --scale 0.05 --stored-scale 0 --rate 10000 --duration 100s` (seed 3261008069). All nodes got SIGKILL after 45 and 93 s,
and started with `a3ac63c` each time. Both builds wrote checkpoints before their kill. The audit and `meridian verify --complete` passed, with 2,262,752 checked and none unanswered.
`bf9cc8f` then exited with "manifest format version 2 is not the supported version 1", and `a3ac63c` passed both checks again on that data.

## Tests changed since `98739f3`

**No test, workload or check became weaker.** The workloads, bots, checker, simulator, planted bugs and stored fixtures are unchanged.

- The three tests of the deferred queue moved to `queueing_test.go` with their assertions. The tests of varints and of the rate search were replaced by stricter ones.
- `TestCheckpointWritesOnlyWhatChanged` expects one more row in the first checkpoint, the layout's version, and still none without a change.
- `--find-max` still reports only a whole run within the unchanged limits, or a run with a violation. A probe only chooses the next rate, and a failed one can only lower the result.
  Probes and steps that stop early have no checker, so a search verifies fewer runs than before. This is from reading the code and its tests.

# The check of commit `5a09150`

Commit `5a09150` was measured on one machine. Most other checks ran on its parent, `0defd00`, which differs only in tests, docs and a comment.
The check was made from the docs, the CLI and the public API. Only the [review of changed tests](#review-of-changed-tests) read the implementation.
**No run found a violation, left an outcome unknown after recovery, or lost a live instance's session. Three latency targets are missed, and the
two-round commit has [a cost in availability](#a-handoff-to-a-shard-without-a-majority).**

## Promises and their checks

| Promise | Check | Repeated on this code |
|---|---|---|
| 1. An acknowledged action survives the loss of a minority, also one answered before the actor's shard logged its outcome | The checker's `durability` | Processes; lost unsynced writes only in the simulator |
| 1. A request ID takes effect at most once | `at-most-once`; `internal/acceptance` | Yes |
| 2. One owner, conserved totals, no item twice in a read | `single-ownership`, `conservation`, `serial-order`; the audit | Yes |
| 3. One serial order and linearizable reads | `serial-order`, `real-time-order` | Processes; clock jumps only in the simulator |
| 4. No commit under a superseded lease | `fencing`; `frozen-instance` | Yes |
| 5. A shard without a majority refuses writes and never forks | `quorum-loss`; the handoff test below; `durability` | Yes |
| 5. Live play continues | `lost_session_count`, `outage_committed_fraction` | On one machine only |
| A dead instance's session expires | [Session expiry](#session-expiry) | Yes |
| Price-time priority and fees; a history with no gap or repeat | `matching`, `history` | Yes |
| An empty, old or corrupt disk is rebuilt; a split loses nothing | The contended traffic | Yes |
| Replicas are equal; a full disk loses nothing | The simulator | Yes |
| Version 1 data opens with the new binary | The upgrade runs below | Yes |
| Bad input changes nothing; roles and revocation hold | `internal/acceptance` | Yes |
| The feed reproduces the audit; a backup restores as one cut | The earlier check's disk runs | No |

## Full scale

`meridian bench WORKLOAD --json`, once each and alone on a 32-core AMD EPYC guest, with the checker. All but `peak` have `--stored-scale 0`.
Runs last 120 s unless stated. Each had 0 violations, unknown outcomes, unanswered actions and lost sessions. Steal is the share of all CPU time during the load.

| Workload | Seed | Checked | Steal | Result | Target |
|---|---|---|---|---|---|
| `peak --with-operations` | 91541553 | 16,962,103 | 0.2% | p99 32 ms, **69 ms in the worst window**; feed lag at most 194 ms | 50 ms in each window: **missed**. 1 s: met |
| `quorum-loss` | 2457927751 | 17,056,531 | 0.3% | Six shards committed nothing for 31 s. All background actions committed, with p99 25 ms. New calls were normal 3.9 s after the return, and **all after 13.9 s** | 99.9%, 50 ms: met. Normal in 5 s: **missed** |
| `machine-loss` | 3956776583 | 16,956,132 | 1.2% | Longest stall 261 ms. No leader for 0.12 s after the kill, 0.27 s after the pause and 0.25 s after the cut-off | 1 s, and 300 ms for a kill: met |
| `rack-loss` | 1279343215 | 17,039,362 | 0.1% | All 47,907 players had their items back in 1.30 s; background p99 15 ms | 3 s, 100 ms: met |
| `market-crash` | 2762053790 | 18,837,133 | 2.0% | All 25,000 sells/s committed, with p99 18 ms; worst window 23 ms; background p99 17 ms; settlement p99 58 ms | 50 ms, and 250 ms for settlement: met |
| `frozen-instance` | 253137860 | 16,958,369 | 1.7% | None of 831 stale attempts committed; all 9,643 items were back in 0.24 s | 1 s: met |
| `cluster-restart`, 40 s | 1592663612 | 7,028,607 | 2.5% | Longest stall 5.8 s. New calls were normal 7.5 s after the restart, and all after 12.5 s | No loss: met |
| `hot-book`, 30 s | 3292337188 | 5,221,774 | 0.2% | All 150,000 sells/s committed, with p99 32 ms, and **52 ms in the worst window** | 50 ms in each window: **missed** |

## Repeated faults

These runs shared 16 cores, so no latency is given. Each had 0 violations.

"Faults" is a workload of 60 s on 6 nodes, or 10 for 5 replicas, at `--scale 0.1`. It kills, pauses and cuts off the node with the most leaders, a rack and a shard's
majority, for 1 to 3 s each, and then kills all nodes. "Upgrade" runs three nodes and the bots of `29ca756` at `--scale 0.05`, sends SIGKILL to all nodes after about 12 s of
25, and starts them with the new binary. About 40% of its actions cross shards. The audit and `meridian verify --complete` passed afterwards.
None of these six runs had an unanswered action, an unknown outcome or a lost session.

| Run | Replicas | `--rate` | Seed | Checked |
|---|---|---|---|---|
| `peak`, faults | 3 | 15,000 | 778427978 | 2,097,083 |
| `peak`, faults | 5 | 8,000 | 4072764646 | 1,208,250 |
| `hot-wallet`, faults | 3 | 15,000 | 1033053142 | 1,074,902 |
| `hot-book`, faults | 3 | 15,000 | 3499531079 | 1,026,744 |
| `peak`, upgrade | 3 | 10,000 | 4261755089 | 620,733 |
| `market-crash`, upgrade | 3 | 10,000 | 786712585 | 649,598 |

| Command | Result |
|---|---|
| `go test ./internal/checker -run Contended -traffic-rounds 12 -traffic-seed 714307` | 76,446 checked, with 27,801 rejections and 214 outcomes left unknown on purpose |
| The same with `-traffic-replicas 5 -traffic-seed 708285` | 77,174 checked, with 28,054 rejections and 291 such outcomes |
| `simulator run --first-seed 9100001 --seed-count 2000` | 0 failures in 129 million events |
| `simulator mutate` | All 20 planted bugs are caught. `read-without-read-index` took 582 seeds and `vote-below-floor` 324; the docs said 250 |

### A handoff to a shard without a majority

Two of six nodes were paused, and 60 transactions were sent by HTTP at once. Each burns the actor's money and mints into another account. In 11, the actor's shard kept its
majority and the other lost it. After 15 s:

| Request for those 11 actors | `29ca756` | Now |
|---|---|---|
| A mint | Commits | Commits |
| A read of the wallets | Succeeds | `NO_QUORUM` |
| `resolve_request` | Closes the ID | `NO_QUORUM` |

After the return all 11 had committed, and all 120 balances agreed with the resolved outcomes. Before, only orders and payments were handed off. guarantees.md now states this cost.

### Session expiry

Sessions were opened by HTTP on three shards, each with one lease, and a read polled that lease. The results agree with architecture.md, within 3% and a tick. No live session expired.

| Dead sessions | Live sessions | Timeout | Lease ended after |
|---|---|---|---|
| 1 | 0 | 10 s | 10.2 s |
| 3 | 40 | 10 s | 10.2 s |
| 60 | 0 | 10 s | 61.0 to 61.6 s |
| 60 | 0 | 20 s | 81.6 to 82.3 s |
| 3 | 40, renewed only after 70% of the timeout | 3 s | 18.4 s |

## Review of changed tests

This covers the changes since `29ca756`. The workloads, the checker and the planted bugs are unchanged. The experiments used `go test -overlay`.

**`TestDeposedLeaderServesNoRead` is as strict.** It keeps its assertion, and adds a read that joins an entry which never commits. But no test required that entry to be proposed
*after* the read. A planted bug that attached reads to the oldest entry in flight passed the package's tests and 400 simulator seeds.
`TestEntryProposedBeforeReadDoesNotConfirmIt` was added, and fails with that bug.

**Seven tests moved to `newOrderedTestCluster` with unchanged assertions.** That cluster applies entries of version 1, so it does not reach the four steps through a declined handoff.
All seven also pass with version 2 when only payments are handed off. They no longer cover the usual path of a transaction on two shards:

| Test | Why it fails with a handoff | Counterpart with a handoff |
|---|---|---|
| `VoteOfCancelledAttemptDoesNotCountForRetry` | It forces a cancellation, which a handoff forbids | The planted bug `cancel-after-handoff` |
| `DebitWaitsForAcknowledgedCredit` | The credit is applied before the reply | **Was missing**; now `DebitWaitsForCreditThatWasAnsweredEarly` |
| `UseWaitsForAcknowledgedIncomingItem` | The item arrives before the reply | `ActorSeesTradeThatWasAnsweredBeforeItsShardLoggedTheOutcome` |
| `SilentShardDoesNotBlockOtherCommands` | The reservation is on the coordinator instead | **Was missing**; now `SilentDecidingShardDoesNotBlockOtherCommands` |
| `UnavailableIsNotStored` | A handoff has no timeout | In part: `TransactionForShardThatStoppedAcknowledgingCanBeCancelled`, which does not retry |
| `ResolveCancelsPendingAttempt` | A handoff cannot be closed | `ResolveWaitsForHandedOffCredit`, for the new behaviour |
| `RemoteCreditPassesQueuedDebitAndLeavesWalletReadable` | The debit is rejected at once, not queued | None; its payment uses the handoff of version 1 |

Of the other changes:

- `TestBacklogRateFollowsMajorityOfRetries` went with the SDK's rate control. The gateway's deferred requests have new tests. The expected `GOGC` values follow the new heap target.
- `recovery_seconds` is stricter, since reads now count. `new_call_recovery_seconds` is new and easier, and is not used for the target above.
- The bots draw from the same distributions. They now have the first quarter of the CPUs, and a node on this machine defaults to 8 GiB instead of 4. Both affect comparisons with earlier figures.

## The README and the changed docs

The README's commands except `go test ./...`, api.md's `curl` calls, `split`, `export` and `verify` ran from a fresh clone, with the binary outside it.
The docs omitted the cost of a handoff, did not mention the grace period where they define a session's timeout, and advised an upgrade by racks that the new protocol version forbids. `5a09150` corrects those.

## Not repeated

Separate machines and real power loss; overload; `--find-max` and the other throughput targets; ten minutes without an election; a restore; relays; the console; the systemd unit; the path costs.

# The earlier check, of commit `2109b3b`

Commit `2109b3b` was checked on separate machines, and two earlier commits on one machine. The check was made from the docs, the CLI
and the public API, without reading the ledger's implementation. **No run found a violation of a safety promise. On separate
machines, recovery under load was slow, 12 to 28% of the sessions expired, and one run left 24 outcomes unknown.**

## What is promised, and what checks it

| Promise | Check | Repeated on |
|---|---|---|
| 1. An acknowledged action survives the loss of a minority, and a power loss | The checker's `durability` | Separate machines, but see [Not checked](#not-checked) |
| 1. A request ID takes effect at most once | `at-most-once`; dropped replies in `internal/acceptance` | Separate machines; one |
| 2. One owner, conserved totals, no item twice in a read | `single-ownership`, `conservation`, `serial-order`; the audit | Separate machines |
| 3. One serial order and linearizable reads, whatever the clocks | `serial-order`, `real-time-order` | Separate machines |
| 4. No commit under a superseded lease | `fencing`; `stale_commit_count` of `frozen-instance` | Separate machines; one |
| 5. A shard without a majority refuses writes and never forks | The probes below; `durability` | Separate machines |
| 5. Live play continues | `lost_session_count` | **Holds on one machine only** |
| Price-time priority and fees; a history with no gap or repeat | `matching`, `history` | Separate machines |
| A node with an old disk catches up before it votes or answers | The probes below | Separate machines |
| A full disk loses nothing; a dead node's replicas are rebuilt | The checker; `meridian status` | Separate machines |
| An empty or corrupt disk is rebuilt; the scrub finds damage; a split loses nothing | The contended traffic; the disk runs below | One machine |
| Replicas are equal, also when they apply deltas | The disk runs | One machine |
| The feed reproduces the audit; a backup is one cut | The disk runs | One machine |
| Relays lose and repeat nothing | The checker on 36 nodes | One machine |
| Bad input changes nothing; roles and revocation hold; a ticket or an import applies once | `internal/acceptance`; the docs' commands | One machine |

## Separate machines, commit `2109b3b`

Six guests of 4 cores in three racks, or five in five racks for 5 replicas, and one load machine of 8 cores. The network is a
userspace tunnel with a round trip of 2 ms. In a 6 s trial, the six committed about 45,000 of 60,000 offered actions/s, so the runs
offer less. Each ran once, with 3,000 instances, 400,000 players and 48 million items.

```sh
meridian node --dead-node-timeout 25s --scrub-interval 20s ...
meridian bench peak --cluster-dir DIRECTORY --stored-scale 0 --rate RATE --duration DURATION --json
```

| Run | Replicas | Load | Faults, in order |
|---|---|---|---|
| A | 3 | 25,000/s, 225 s | Old disks. Power loss of a node, a rack (R) and all nodes. One-way partitions in each direction. Power loss of a node (R) and a rack. A disk of 50 operations/s. Clocks an hour ahead and behind, and back. A full disk. Power loss of all nodes (R). A destroyed node |
| B | 5 | 15,000/s, 170 s | Old disks. Power loss of one node, two (R) and all |
| C | 5 | 15,000/s, 55 s, on B's cluster with `--skip-import` | Power loss of all nodes (R). A destroyed node |

(R) means that the log position in `/dev/shm` was deleted too, as by a reboot.

| Run | Seed | Checked | Violations | Unknown outcomes | Committed/s | Unanswered actions | Lost sessions | Longest stall |
|---|---|---|---|---|---|---|---|---|
| A | 2579996895 | 12,168,647 | 0 | 0 | 19,200 | 786,892 | 837 | 24 s |
| B | 1677541830 | 8,789,994 | 0 | **24** | 14,178 | 56,616 | 366 | 73 s |
| C | 3261479277 | 7,225,439 | 0 | 0 | 12,201 | 377 | 666 | 25 s |

Every audit passed. B and C replay the same history, so their counts overlap. B's faults started 88 s late by mistake, and its last
one came in the load's last second. C was added so that the remaining two would also have load.

**Old disks.** Two nodes' directories were copied and synced. A minority was cut off, so that it lagged. The copies were then restored,
one with and one without its log position, and the only current replica of each shard was cut off instead. A majority was thus
connected but lacked acknowledged actions. Each node got 12 mints and 12 reads by HTTP. All 120 mints and 120 reads whose results were
kept got status 503 or 504; the results of one node were destroyed with it.

A second cluster on the same machines had the faults of A and B under
`go test ./internal/checker -run RunningCluster -traffic-cluster-dir DIRECTORY`:

| Replicas | `-traffic-seed` | Checked | Rejections | Unknown outcomes, left on purpose | Violations |
|---|---|---|---|---|---|
| 3 | 93 | 65,493 | 23,572 | 641, of which 130 committed | 0 |
| 5 | 95 | 74,881 | 27,561 | 516, of which 78 committed | 0 |

### Open findings

None was repeated on separate machines, so all four remain open there. On one machine, the first was reproduced and [fixed](../design/sessions.md), and the
later checks lost no session and left no outcome unknown. The second remains: that page measures stalls of 18 to 19 s after a reboot of all nodes on few cores. The third has only a probable cause.

- **Sessions expire after an outage has ended.** In A, no shard had a majority from second 36 to 44. The cluster then committed
  1,400 to 16,000 actions/s for 14 s, and mass rejections, nearly all for a stale lease, began by second 55, one session timeout after the return. The bots do not
  open new sessions, so the committed rate stayed near 19,500/s. [sessions.md](../design/sessions.md) has the later diagnosis of this finding and the next two.
- **A power loss of all nodes stalls shards for up to 25 s** in A and C. In B it came while two nodes were suspect and a third was
  still being rebuilt. Nothing committed for 26 s, and the longest stall was 73 s.
- **A rebooted node was still suspect in all ten shards 11 s after its start** in B, and took 17 to 23 s after its next start. Its
  topology replica took 0.4 s. Rebuilding the node with the old disk took about 100 s, with those faults in between.
- **B's 24 unknown outcomes miss the target of none.** The benchmark was resolving 64,853 actions when C's power loss stopped the
  cluster. That is the probable cause, and is not proved. The checker accepts either outcome for them.

## One machine, earlier commits

A 32-core AMD EPYC guest at load averages of 45 to 127, so no latency is given. `meridian bench` ran with `--stored-scale 0`. Every
run had 0 violations, unknown outcomes, unanswered actions and lost sessions. "Faults" is a workload of 45 s in which the node with
the most leaders is killed three times, paused and cut off, and then all nodes are killed.

| Commit | Workload | `--scale` | Actions/s | Seed | Checked |
|---|---|---|---|---|---|
| `6347d0d` | `hot-wallet`, faults | 0.1 | 20,000 | 2271514789 | 1,074,901 |
| | `transfers`, faults | 0.1 | 40,000 | 1692406434 | 2,000,000 |
| | `hot-book`, faults | 0.1 | 15,000 | 3221259114 | 775,746 |
| | `peak`, faults, 5 replicas | 0.1 | 10,000 | 537678789 | 1,149,096 |
| | Disk run, 3 replicas | 0.05 | 5,000 | 1136632298 | 1,354,256 |
| `176789d` | Disk run, 5 replicas | 0.05 | 3,000 | 2864780822 | 854,174 |
| | `peak`, faults, 36 nodes on 12 declared machines | 0.02 | 500 | 2393062402 | 88,381 |
| | `peak`, faults, `--memory-limit 256MiB` | 0.1 | 5,000 | 293497335 | 675,172 |
| | `rack-loss`, 40 s | 0.1 | 6,000 | 3071195242 | 718,462 |
| | `quorum-loss`, 40 s | 0.1 | 6,000 | 2642021494 | 707,422 |
| | `frozen-instance`, 40 s: none of 129 stale attempts committed | 0.1 | 6,000 | 3043481654 | 708,192 |
| | `market-crash`, 40 s | 0.1 | 7,375 | 46271268 | 787,898 |

On `6347d0d`, `internal/acceptance` passed, and so did the contended traffic: 12 rounds on 3 and on 5 replicas (68,862 and 67,269
checked), and 16 rounds with old and corrupt disks (92,544).

A **disk run** is 120 s of `peak` with four splits, an old disk, a backup, a wiped disk, damaged tables and segments on a running node,
and a reboot of all nodes. The scrub reported damage in both runs, and those replicas were rebuilt. Afterwards:

| Check | 3 replicas | 5 replicas |
|---|---|---|
| With each node killed in turn, the audit's totals are the same and `meridian verify` passes | Yes; 21 of 30 replicas led | Yes; 28 of 50 led |
| Every sealed history segment is identical on all replicas | 119 segments | 83 segments |
| A backup of the sealed cluster restores to the same totals, and the record passes against it | Yes | Yes |
| The backup under load restores, and passes the audit and `meridian verify` | Yes | Yes |
| The effects in `meridian export` sum to the audit's 2,012 totals and its item count | For the restored backup | For it and the whole run |

The first sum, over the whole run with 3 replicas, differed in 500 totals. The script had not subtracted
`PAYABLE_SETTLED` from the escrow. That cluster was gone before the corrected script finished.

## The docs

The commands of the README (except `go test ./...`), and most of those in api.md, support.md, import.md, security.md, history.md,
backup.md and deployment.md, ran with the binary outside the clone. There were two faults:

- `meridian export` waited silently for 10 minutes after its cluster had ended. `a1f06d1` addresses that. In the check of `5a09150`, an export started against a stopped cluster failed after 30 s.
- storage.md said that no background task verifies cold files, which the scrub does.

## Not checked

- **The loss of an unsynced log write on real machines.** Their power loss keeps `O_DIRECT` writes, so it tests only the stores and
  the history. `strace` showed `RWF_DSYNC` on all 177 log writes of a 2 s sample. Torn and lost log writes are left to the simulator,
  which was not run here.
- Faults at 60,000 actions/s, and every latency target.
- Commits after `2109b3b`.
- Relays on separate machines, the archive, mint quotas, overload, the console and the systemd unit.
- The rows of the replicas that never led, and whether locations were evicted.

# The first check, of commit `6062c64`

It predates deltas, direct I/O, relays and the scrub. No run found a violation, and several latency targets were missed.

## Faults at 60,000 actions/s

`meridian bench WORKLOAD --stored-scale 0 --duration 40s --json`, once each: 3,000 instances, 400,000 players and 48 million
items. The 40 s shorten the faults to a third. The 32-core AMD EPYC guest also ran the other checks below and CI, at load averages
up to 43, so the latencies are noisy. Every run had 0 violations, 0 unanswered actions, 0 unknown outcomes, 0 lost sessions and a
passing audit, and every background action committed.

| Workload | Seed | Checked | Committed/s | p99 | Background p99 | Result |
|---|---|---|---|---|---|---|
| `machine-loss` | 557754279 | 7,024,287 | 59,990 | 387 ms | 138 ms | No leader for 0.27 s after the kill, 0.47 s after the pause and 0.37 s after the cut-off |
| `rack-loss` | 1580866243 | 7,097,241 | 59,695 | 105 ms | 64 ms | All 47,872 players had their items back in 1.6 s; 74 actions needed `resolve_request` |
| `quorum-loss` | 2398352738 | 7,057,860 | 58,243 | 23 s | 87 ms | In a 10 s outage, 6 of 12 shards committed nothing for 10.3 to 10.4 s |
| `cluster-restart` | 2121748692 | 7,025,071 | 59,989 | 8.1 s | 2.8 s | Longest stall 6.7 s; normal 11 s after the kill |
| `frozen-instance` | 2076179200 | 7,026,311 | 59,979 | 20 ms | 20 ms | 422 stale attempts, none committed; all 9,727 items reclaimed in 0.25 s |

**`quorum-loss` misses "normal within 5 s of the return".** Its backlog had not cleared when the run ended, 16 s after the return.
Before the SDK paced its retries, the backlog cleared in 8 s, but the background p99 was 4.2 s (see the earlier runs).

## Other checks

| Command | Result |
|---|---|
| `go test ./internal/checker -run Contended -traffic-rounds 12 -traffic-replicas 3` | 77,752 checked, with 28,767 rejections and 190 unknown outcomes (11 committed); 0 violations |
| The same with `-traffic-replicas 5` | 74,011 checked, with 27,321 rejections and 166 unknown outcomes (15 committed); 0 violations |
| `go test ./internal/checker -run Corruption` | Passes: the checker names each corruption |
| `go test ./internal/acceptance` | Passes |
| `go run ./cmd/simulator run --first-seed 7000001 --seed-count 1000 --workers 4` | 0 failures in 60 million events |

Twelve rounds inject each of these twice: a kill, a pause, a cut-off, a reboot, a wiped disk, and a split with a restart of all nodes.

The checker does not test that a minority refuses, so that was done with `curl` on three nodes, each of which led one shard.
With each node in turn as the minority:

1. Mint into 12 accounts, and stop the other two nodes with SIGSTOP.
2. Send 12 more mints and 12 reads to the remaining node at once. All 36 mints and 36 reads got a 2xx code: `NO_QUORUM`,
   `UNAVAILABLE` or `DEADLINE_EXCEEDED`.
3. Kill all three, start the other two, and resolve the 12 IDs. All were closed.
4. Start the third and repeat every request. The closed IDs stayed closed, the acknowledged ones succeeded, and each balance
   counted exactly the acknowledged mints. The audit passed.

## Earlier runs, which were worse

All at 60,000 actions/s with `--stored-scale 0`, and with 0 violations and 0 unknown outcomes.

| Commit | Run | Load average | Result |
|---|---|---|---|
| `46b3d45` | `cluster-restart`, 60 s | 125 to 134 | 40,193/s; p99 44 s, and up to 7 s before the fault; stall 12.5 s; 18 unanswered actions; 3 sessions lost |
| `46b3d45` | `frozen-instance`, 60 s | 87 to 134 | 59,972/s; p99 3.2 s; 514 stale attempts, none committed; 9,761 items reclaimed in 0.47 s |
| `46b3d45` | `peak --with-operations`, 60 s | Falling from 87 to 39 | 59,985/s; **p99 103 ms, above the 50 ms target**; feed lag at most 416 ms; a backup of 1,417 MiB in 25 s |
| `3e575a3` | `quorum-loss`, 40 s | 22 to 36 | 59,988/s; p99 14 s; background p99 4.2 s |

The contended traffic and the minority test also passed on `3e575a3`.

## Review of a replaced test

A separate run on 16 load machines reported 7,290 violations. The ten that it printed were of `real-time-order`, by 101 to 108 ms,
between two workers whose clocks were then measured 158 ms apart, with a `--clock-error` of 100 ms. That difference explains those ten.
The record is gone and the others were never seen, so **that run is inconclusive, not a pass**.

Its replacement keeps the workload and the seed, synchronizes the clocks to 1 ms, and uses `--clock-error 50ms`. That is stricter:
it finds an inversion above about 51 ms. Shorter ones remain invisible between machines, though not in the runs above, which have one
clock. The new guard in `internal/bench/clocks.go` finds only a provable difference at the start, and no later drift. This review
covers the method; the two runs were not repeated here.

## After the last fix

Snapshot verification (a2d3fd2) came after this check. Two workloads were run again with it, by its author and with the same checker, at 60,000 actions/s for 40 s
with `--stored-scale 0`. `rack-loss`: 7,104,318 records, players back in 1.2 s, background p99 25 ms. `machine-loss`: 7,023,598 records, longest stall
490 ms. Neither had a violation, an unknown outcome or a lost session.
