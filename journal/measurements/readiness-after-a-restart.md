# Why a restarted node took 7 to 26 s to become ready

## Problem

In [a rolling upgrade](../design/rolling-upgrades.md#a-real-upgrade-at-the-games-load) at 60,000 actions/s, a node took 7 to 26 s from its start until it was ready. A `status --wait` once took 115 s.

## Where the time went

A throwaway build logged each replica's backlog at each check of readiness. It ran `peak --stored-scale 0` on three nodes with 12 shards, on 24 cores of a busy 32-core guest. Three restarts took 25, 15 and 22 s.

| Part | Measured |
|---|---|
| The start, until all replicas are open | 0.9 to 1.4 s |
| The log since each replica's checkpoint, in the last two restarts | 370 to 10,200 entries a replica; 51,000 and 71,000 a node |
| The entries of the outage itself | About 1,100 to 1,600 a replica |
| New entries meanwhile | About 340 a second for each shard |

The time was the replay. A stop saved no checkpoint, so the node applied again up to 45 s of entries that it had already applied. It does that for a few replicas at a time, which leaves cores for its clients, while the
backlog of the others grows. A node that is stopped again soon after its catch-up has old checkpoints too, which fits the longer times of later rounds. The checks of readiness add up to 2 s.

`status --wait` needs every replica caught up and every leader on its preferred node. Polled each second, the cluster was settled in 3 polls of the 77 s in which those restarts followed each other.
So a wait that begins during back-to-back rounds lasts as long as they do. That fits the 115 s, whose logs are lost. No wait that outlasted the restarts was seen, or looked for with a longer run.

## Change

After its handover, a stopping node saves a checkpoint at full speed for each replica that has 1,024 or more entries to replay. It serves no call by then. The wait ends with the handover's 6 s, so a stop's limits are unchanged.
A replica with a backlog is left out, since its checkpoint would wait for that.

| Option | Why not |
|---|---|
| Checkpoints at the start of the stop | They would compete with the leaders that the node still has |
| More frequent checkpoints | Every action pays for them |
| More replicas that catch up at a time | The node's clients pay, and the work stays |

## Result

`peak --scale 0.1 --stored-scale 0 --rate 60000` for 62 s, with one restart of each node from 20 s on, and 2 s between a node's exit and its start. The builds alternated, and the guest had a load average of 75 to 110.

| Build | Ready after, s | Exit after SIGTERM, s | p99, ms | Worst window, ms |
|---|---|---|---|---|
| With the checkpoints | 1.7, 1.8, 1.9 | 0.9, 1.1, 1.1 | 26 | 37 |
| Without | 4.3, 5.4, 3.6 | 0.7, 1.0, 1.0 | 28 | 39 |
| With | 1.4, 2.1, 1.5 | 0.9, 1.1, 1.1 | 37 | 62 |
| Without | 4.7, 5.1, 4.2 | 0.8, 1.0, 0.9 | 37 | 95 |

The checkpoints took 0.13 to 0.19 s, and a replica then replayed about 100 entries instead of 3,000 to 14,000. The third run counted 2 elections, although its logs show a transfer before each change of a leader. That is unexplained.

**Not measured:** the change in the full world, whose checkpoints are larger. **What remains:** a killed node still replays its log, and every node applies the entries of its outage.

## A real upgrade from 57a4dd7e, with a rollback

The benchmark of 57a4dd7e ran `peak --scale 0.6 --stored-scale 0 --rate 60000` for 120 s on 20 cores, with its checker. Three `restart_nodes` faults went to bdba1b63 at 4 s, back at 42 s, and forward at 67 s. The old binary was built with cgo, and the new one without.

| Round | Stopped by | Started by | Ready after, s | The same at 45,000/s on 10 cores, with an earlier build of the new binary, with cgo |
|---|---|---|---|---|
| Upgrade | old | new | 5.1, 6.0, 7.4 | 4.0, 6.5, 7.0 |
| Rollback | new | old | 17.0, 10.1, 4.4 | 2.8, 3.0, 2.9 |
| Upgrade | old | new | 8.2, 6.6, 5.1 | 11.3, 7.5, 10.7 |

**The upgrade and its rollback work.** The checker passed 16.1 and 9.9 million steps, with no unanswered action, unknown outcome or lost session. In the first run, `status --wait` returned at once after the last node was ready, and
**`finalize-upgrade` took 0.5 s under the load**, which went on for 22 s at version 7. In the second it was called too early, and refused with the name of the node that still had the old binary. The earlier finding that it succeeded only without load
fits that: the rounds lasted until the load's end.

- 57a4dd7e saves no checkpoint at its stop, so an upgrade from it replays 15 to 30 s of log on half the cores. That takes longer for each node of the first round, whose log has grown since the import.
- The slow starts of the rollback had only 240 entries a replica to replay, and the other nodes' latency shows that the cores were free. The probable cause is the [wait of a build with cgo](../design/restart-replay.md#builds-with-cgo) for the population of its heap,
  which lasts about 15 s on such a guest. That was measured and removed in the new binary, but not traced in the old one.
- That slow rollback made the last two rounds overlap, so two nodes were down at once and the shards stalled for 1.5 s. The p99 of the run was 659 ms for that reason. Another run was aborted by such an overlap, after one start of the old binary that took 10.1 s.
