# Where the CPU of an action goes, and why it is not 45 µs

## The problem

`peak` at 240,000/s took 77 to 79 µs an action on one machine, and the target is 45. [Execution](execution-cost.md) had been tuned to 6.8 µs in a replay, but took about 16 on each replica of a cluster.
This entry explains that gap, and tries the structural remedies. **The target was not reached.**

## Method

The *quiet* guest has 32 virtual AMD EPYC (Zen 3) processors with 512 KiB of second-level cache. The *busy* one is a Xeon with 2 MiB, at a load average of 20 to 70. Neither has performance counters.

Equal runs differ by 2 to 5%, which hides most changes. So a throwaway build **drew its settings at random during a run**, each independently, and the times were compared by setting. For the prefetches it drew every
10 ms and timed the execution of each byte of log, in 23,854 slices of eight runs at 220,000/s. A setting that did nothing gave 0.1%. For the rounds and threads, all nodes drew the same values every 500 ms,
and the last 350 ms of the processes' CPU counted, in six runs of 32 s. There the empty setting gave up to 1.2% in a run, and 0.1% in all.

## The gap

| µs an action on one replica | | Factor |
|---|---|---|
| The replay on the Xeon | 7.0 | |
| The replay on the EPYC, otherwise idle | 9.1 | 1.3 |
| Twenty replays at once there: 8.9 to 13.4 | 11.4 | 1.25 |
| A follower in the cluster, at 47 ns for each of 249 bytes | 11.8 | 1.03 |
| A leader, at 61 ns | 15.3 | 1.3 |
| The mean of the three | 13.0 | |
| That, with a third of the leader's reads and sending, which the 16 included | about 15 | |

So the gap is the processor, and the cores and caches that virtual processors share. **A follower already executes as fast as a replay does beside other work.** Only the leader loses to the cluster: it starts each entry with cold
caches, and builds the replies. The replays and the cluster had worlds of different sizes.

## The roofline

An action executes 35,400 instructions on a replica, in 660 calls, and no function has much over 3% of them. The rest of a node is as flat: apart from system calls and prefetches, no source line has 1.5% of its time.

| Share of the CPU on the EPYC at 240,000/s before this work, rounded from three profiles | % | Falls with |
|---|---|---|
| Inputs on three replicas, of which 11 are the lookahead | 48 | Nothing but instructions |
| Digests, the ends of entries, and the leader's walks over them | 3 | Longer rounds |
| Serving reads, and sending from the apply queue | 6 | Longer rounds, in part |
| Client sockets and TLS | 9 | The rate |
| Decoding, compiling, admitting and routing | 8 | |
| Peers' frames, Raft and the log | 13 | Longer rounds |
| Queries, which are 6% of the reads | 6 | |
| Indexes, checkpoints, the scheduler and the collector | 7 | |

Three followers' worth of execution is 35 µs. **That leaves 10 of the 45 for all the other rows, which take over 40.** The target needs half the instructions in the economy and the history, or fewer executions.

## What paid

| Change | By itself |
|---|---|
| [Profile-guided optimization](#profile-guided-optimization) | -2.9%, the mean of five pairs on the EPYC |
| [One frame of calls and of replies in a round](../design/merged-frames.md), with a credential's count outside the table | -2% to -3%, on the Xeon |
| Windows of 16 inputs instead of 32 | Execution -1.1% on a follower and -2.1% on a leader; unchanged on the Xeon |

### Profile-guided optimization

It had been [rejected](execution-cost.md#what-did-not) for 4% of the replay and 1% of a cluster. The new reason was the count of calls. The compiler inlines only a call whose callee has samples, and
a flat profile needs many: these have 26,000 to 29,000. With one, the replay took 31,500 instructions in 390 calls, and 6% less time on the Xeon.

| EPYC, `peak` for 13 or 14 s | Without | With | | Execution on a follower |
|---|---|---|---|---|
| 220,000/s, the first profile | 80.9 | 76.3 | -5.7% | -10% |
| The same, both with huge pages for the code | 83.3; 82.9 | 82.0; 80.4 | -1.6%; -3.0% | -4%; -4% |
| 240,000/s, rounds of 4 ms, a profile of an overloaded cluster | 77.4; 73.5 | 75.6; 72.2 | -2.3%; -1.8% | |

A sixth pair, 90.1 against 78.3, had steal and is not counted. The committed profile is the sum of both, and was not timed by itself. A clean build on two cores of the busy guest took 298 s with it and 315 s without, or 371 and 331 s of CPU.
The tests build the binary without it, but `go test ./...` compiles the tests of `cmd/meridian` with it.

### Together

Two clusters ran `peak --scale 0.25 --stored-scale 0 --rate 60000 --duration 12s` at the same time on the busy guest, twice, and the checker passed each. 1093685 took 79.5 and 84.6 µs, and 67764f58 with the profile
74.6 and 77.5: 6% and 8% less. That includes the other changes between them, and the tails were 0.2 to 1.8 s. The two were not compared on the quiet guest, or on 12 nodes.

## Longer rounds

[The rule](../design/aligned-rounds.md) spends 4% of a node's processors on rounds, by the cost of its writes and syncs. But a round also starts each leader with cold caches, and makes a packet for each pair of shards, which three replicas execute.

| Round, against 2 ms | 3 ms | 4 ms | 6 ms |
|---|---|---|---|
| CPU in the three runs without steal | -5.1, -4.2, -1.9% | -8.3, -6.1, -5.1% | -11.7, -11.9, -9.0% |
| In all six | -2.7% | -4.8% | -7.6% |

By that, rounds of 2 ms cost about 14%. The one earlier run with 4 ms had shown 2.5%. A saturated node gains less, because its rounds stretch by themselves.

I was about to double the round on a node above half of its CPU. **Whole runs did not support that**, so the rule is unchanged. They took 14 s each, without the checker, and the host's steal fell from the first to the last.

| Rate | Round, ms | CPU, µs | p50; p99; worst window, ms | Steal |
|---|---|---|---|---|
| 240,000/s | 6 | 79.1 | 27; 46; 57 | yes |
| | 4 | 75.6 | 23; 77; 100 | yes |
| | 2 | 79.0 | 18; 73; 101 | yes |
| | 4 | 72.2 | 19; 30; 32 | |
| 300,000/s | 4 | 72.9 | 53; 375; 799 | |
| | 6 | 68.9 | 33; 114; 130 | |
| | 2 | 66.9 | 18; 34; 38 | |
| 340,000/s, of which 323,000 committed | 6 | 68.6 | 91; 4,047; 5,636 | |

Only the short round held 300,000/s, in the last and quietest run. Either the host explains all of it, or a long round makes all processors work at once and then idle, or the draws miss a slow effect, such as that on the
gateway's linger. That was not resolved. `--round-interval` trades the latency for CPU where an operator prefers that.

## What did not

None of these was committed.

| Change | Result |
|---|---|
| Followers wait 60 ms instead of 15 beyond their delay | +0.3% |
| Followers wait 200 ms | 87.6 µs in one run, no better |
| Each apply queue keeps one thread; and six processors | +1.8%; +1.2% |
| The leader sorts an entry's commands by kind, for the branch predictor | -0.8% of the replay, within the noise of two recordings |
| The gateway's cycle takes 2 ms | -1.0%, for a millisecond of latency |
| Huge pages for the code and the constants | 83.3 and 82.9 µs against 80.9; with the profile 82.0 and 80.4 against 78.3 and 76.3. Probably the three nodes then no longer share their code in the caches |

| Prefetches on the EPYC | Follower | Leader |
|---|---|---|
| Windows of 8 inputs; of 64 | -1.2%; +1.5% | -2.5%; +3.0% |
| An account's pages two inputs before its use | +0.7% | +0.4% |
| With the intent to write (`PREFETCHW`) | -0.1% | -1.0% |
| Pages with `PREFETCHNTA`; `PREFETCHT2`; every second line | +0.4%; +0.3%; +2.7% | -0.1%; -0.2%; +1.2% |
| Whole pages only up to 48 records | +0.1% | 0% |
| None of the index page | +1.4% | +1.1% |
| None of the attributes; the history's tail; the free plans; a plan's unused room | -0.3%; -0.3%; -0.1%; -0.1% | -0.4%; -0.2%; +0.2%; -0.3% |

| On the Xeon | Result |
|---|---|
| A varint of one byte inline, and a longer one from one word | +0.4% of the replay; +1.3% with the profile |
| The rare fields of an effect in a function of their own | +1.4%, within the noise |
| Postings sorted as words of 8 bytes, with only the bits that differ; digits of 7 to 9 bits | 6.6 against 5.6 ms for a memtable; 5.5 to 6.7 against 5.2 |

**I expected cold followers and migrating goroutines to be the gap**, and then the prefetches to be tuned for the wrong processor. Both were wrong, apart from the window.

These were only bounded, by the profile:

| Proposal | At most |
|---|---|
| A plan in one block | 2% of the CPU, which its prefetches take |
| No second decoding or evaluation for an outcome | There is none. Merging the votes again is 0.5% |
| A path for a command that meets no reservation | 3%, and each rule would exist twice. Holds, queues and plans are already skipped or a test of one bit |
| Work that a follower need not do | Notifications, 0.6%, which a new leader needs |
| Reads encoded without messages; `list_orders` without a goroutine or messages | 1% each |
| Decoding and compiling in one pass | 2%, for a second decoder of every request |
| Fewer shards | A new cluster already has one for each node. The benchmark's 12 on three nodes are its rule |

## On the quiet machine

`peak --rate 240000 --stored-scale 0 --duration 20s --skip-verification`, alternating, with under 2 s of steal in each run. 6efee245 has these changes, the profile, and the [followers that yield](../design/collections-and-followers.md).

| build | committed/s | p50, ms | worst window, ms | CPU, µs | packets an action |
|---|---|---|---|---|---|
| 1093685 | 220,400; 239,800; 239,700 | 32; 15; 15 | 7,438; 88; 98 | 83; 79; 76 | 0.62; 0.53; 0.56 |
| 6efee245 | 239,900; 240,100; 239,100 | 15; 14; 14 | 38; 36; 178 | 78; 75; 72 | 0.51; 0.51; 0.54 |

Each pair differs by 5 to 6% of the CPU, but the ranges overlap, since the machine became faster from run to run. The new build's slow run was normal until its 15th second, as were earlier runs in which the shared disk slowed. Its disk was not examined.
