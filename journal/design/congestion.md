# Congested links and lost frames

> The rule of silence, the dropping of deltas and the reports of lost frames are on main: see [detours under congestion](../bugs/detours-under-congestion.md) and [frames lost at a heal](../bugs/frames-lost-at-heal.md).
> Moving the leaders off a congested node and the workload `congestion` are only in `8eb307d`, which was never released. The measurements here are of that commit.

## Problem

In run G of [the final check](../measurements/final-check.md), one of six machines had 280 Mbit/s and another returned from a power loss. Calls waited 42 s, and the nodes
started 73 detours although no link was cut. In run A, calls waited 5.5 s just after a cut had healed.

The workload `congestion` repeats G on one machine. With `--scale 0.25 --stored-scale 0 --round-trip 4ms`, calls waited 18.5 s and 125 detours started.
The limited node led a third shard and supplied the catch-up, which exceeded its bandwidth. Its echoes were then late, an idle relay answered sooner, and each
change of path failed the calls in flight and repeated Raft's entries.

## Choice

| Option | Verdict |
|---|---|
| Delay each further change of path | The earlier rule. It slows the flapping and does not end it. It stays for links that really fall silent |
| A link is alive while its echoes advance | Not built. A stamp can wait behind a write of 1 MiB, which takes 300 ms at a tenth of 280 Mbit/s |
| **A link is alive while it delivers bytes** | Chosen. Each end judges the direction that it receives, and a relayed probe makes a silent end start to judge. It needs no new constant. 150 ms of silence is less than TCP's shortest retransmission timeout, so a lossy link is still avoided |
| **Drop the deltas on a congested link** | Chosen. They add 400 bytes an action for each follower, and only save CPU |
| **Move the leaders off a node with several congested links** | Chosen, by the rule for slow disks. It does nothing if most nodes have several, as in an overload |
| A window of 1 MiB or 512 KiB for each follower, instead of 4 MiB | No gain, below. Not kept |
| Catch-up entries on the connection of snapshots | Not built. Each change between the connections reorders appends, which Raft then repeats |

Snapshots already have their own connection, and a repeated probe carries no entries.

## Measurements

One run each, with the limit given at full scale. The shared machine had a load average of 60 to 150. The quiet one ran three clusters side by side, on 10 cores each.

| Machine, scale | Limit, Mbit/s | Build | Longest wait, s | Detours |
|---|---|---|---|---|
| Shared, 0.25 | 280 | Before | 18.5 | 125 |
| | | Silence, and no deltas | 0.40 | 0 |
| Shared, 0.1 | 170 | The same | 1.95; 24.1 | 6; 22 |
| | | And leaders move | 2.6 | 0 |
| | 100 | Without; with moving leaders | 31.2, 37.2; 40.4 | 0 |
| Quiet, 0.33 | 170 | All three, with a window of 4 MiB; 1 MiB; 512 KiB | 0.30; 0.32; 0.39 | 0 |
| | 120 | The same | 21.2; 24.3; 18.2 | 0 |

The first two rules were measured only together. The detours at 170 Mbit/s were not traced. The proxies were starved of CPU in those runs, which silences a link.

**At 120 Mbit/s and below, calls still wait for about 20 s or more.** The probable cause is that the node cannot even receive the entries of its six shards, and its own clients' replies share
those links. A smaller window did not help. Such a node must be drained.

Dropping deltas could deepen an overload of the processors. `overload --scale 0.15 --rate 55000` on 3 cores committed about 62,000/s with the rule and 66,000/s without, in one pair side by side. Single
seconds varied from 47,000 to 74,000. Neither run had a detour or an election.

## Lost frames

The router fails a sent call only on a hint that frames were lost. Otherwise the call waits for its timeout of 5 s. Five kinds of loss gave the caller's node no hint:

| Loss | Now |
|---|---|
| A reply with a connection that only its sender saw fail, or that `Send` refused | Each stamp and probe repeats when its sender last lost frames |
| Frames that waited for a dial that failed | The transport reports them |
| Frames at a relay | Each relay adds the time of its last loss to the probes, and a changed sum is a loss |
| Frames on a detour that failed just before the return to the link | A last probe follows them, and must be answered within 1 s |
| A return to the link because the detour had failed | The other end is told too |

Reporting every return as a loss was simpler, but fails calls for no reason, and exceeded the limit of `TestCongestionThatFollowsTheFramesDoesNotKeepChangingThePath`. Sequence numbers would need one
sequence for each service and path. The logs of run A do not show which kind it met.

`TestCongestedLinkCausesNoDetour`, `TestLossOnTheDetourJustBeforeTheReturnIsReported` and all six cases of `TestLossThatAnotherNodeNoticesIsReported` fail without the changes.
`gray-failures --scale 0.1 --duration 75s` then had longest waits of 1.67, 1.06, 0.33, 0.51 and 0.36 s on the shared machine.
