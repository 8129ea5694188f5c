# Regression checks of the seventh release

An independent checker (a model) ran the scripts of earlier finds, an external history checker, real upgrades and the README's commands, and reviewed the changed tests.
The frozen code is c0b49a88, and 8a463bdd has the code of the sixth release. The 32-core machine was shared, at a load average of 35 to 195.

They found no loss and no wrong answer. They found one flaky test, which 1af0c3dd fixes.

## The scripts of earlier finds

Each shows one bug of an earlier release on unchanged binaries, as separate processes. All ran in private network namespaces, and none was skipped.

| Commit | Scripts | Pass |
|---|---|---|
| 8a463bdd | The 146 for the 97 bugs of a3c38c8, unchanged | 135 |
| 8a463bdd | The 9 for membership and deployment, unchanged | 8 |
| 1af0c3dd | The 146, adapted as below | 145 |
| 120d8e7c | 49 of those, for losses, crashes and backups | 49 |
| c0b49a88 | The 146, adapted | 145 |
| c0b49a88 | The 9, adapted | 8 |

These did not pass for another reason than a change of the product:

| Script | Result | Cause |
|---|---|---|
| Codes of contract steps | Fails on every commit: a second acceptance gets code 401 | A [known issue](../../docs/known-issues.md) |
| A power loss beside a node with 30% of spare bandwidth | On 8a463bdd a call waited 3.7 s, against the script's limit of 2 s, with 2 detours and no unanswered call | **Not explained.** Three repeats had 1.2, 0.8 and 0.8 s and no detour, and it passed on 1af0c3dd and c0b49a88. [The same case](../bugs/catch-up-on-a-full-link.md) once took 36 s |
| gRPC health checks on reused connections | 2 or 3 of 500 got `NOT_SERVING`, in 3 of 15 runs of c0b49a88 and 1 of 4 of 57a4dd7e | In the one failure with timestamps they were the first three, within 70 ms. The script starts after `status --wait`, and a node checks its readiness every 100 ms or more. The docs ask for both |

These no longer fit a deliberate change. Copies were adapted, and pass:

| Script | Change | Adaptation |
|---|---|---|
| Seal, backup and restore | A service needs `with_session` to resolve a session's action | Sets it |
| Two for a replaced session during an outage | `open_session` waits for every shard | Sets `accept_partial_fence` |
| Pages with one version | `checked_out` belongs to `lease_version` | Compares both versions |
| A damaged receipt | An archived run replaces the first receipt | Damages the oldest that remains |
| A failed `fsync` | `lineages` is overwritten in place | Injects the error for that file |
| Unread gRPC streams | The node closes such a connection | Reconnects. The node reached 338 MiB, with a limit of 512 |
| The reason for a shutdown | `is_stopping` precedes it | Reads on |
| Traffic across an upgrade | The test has the tag `slow`, and builds the release itself | Passes the tag |
| A feed through nginx | Nodes need TLS 1.3, which nginx 1.22 does not offer by default | Sets `proxy_ssl_protocols`, as in the docs |
| Two with a redundant directory, after 659c56b8 | The operator confirms it | Creates the file |
| Those that build Go programs, after 7fe4a6ec | The SDK has its own modules | Replaces them too |

The script for an emptied backup location passes in another way after 120d8e7c: the metric stops, and no new base is taken.

## The external history checker

It has its own client and model. Each run has 6 nodes and 100 s of contended traffic under shuffled faults, and ignores no check. Half of the runs in each row have 3 replicas, and half 5.

| Commit | Faults | Seeds | Pass |
|---|---|---|---|
| 8a463bdd | All 43 kinds | 12 | 12 |
| 1af0c3dd | All | 12 | 12 |
| 1af0c3dd | Splits with kills, partitions, reboots and old disks | 6 | 6 |
| 120d8e7c | SIGTERM in all forms, and reboots | 4 | 4 |
| 120d8e7c | All | 2 | 2 |
| c0b49a88 | All | 12 | 12 |

That is about 1.8 million transactions and 430 faults. Six more runs failed:

- Five were of the unchanged checker, which predates `with_session`, `FILL_REPORTED` and `EXPIRY_REPORTED`. The adapted one sets the first, and also requires that the reports add up to each order's fills and expiries.
- In one, a paused node ended with SIGHUP at the instant at which the checker's parent shell was killed by hand. It had no other violation, and the seed passed when it was repeated.

One run had no commit on a shard for 25.5 s in a fault that it counts as a minority's. The logs show two lost replicas of three: the leader stopped before the replacement of a wiped disk had been promoted.
In the other 176 such faults, the probes of single shards waited less than 3 s.

## Upgrades and restores

Each of the six releases wrote about 18,800 transactions of `peak`, for 1,020 accounts with 61,000 items, on three nodes and four shards. It took a backup under load, one at rest and, but for the first, a continuous one.
The steps were those of [upgrades.md](../../docs/upgrades.md) and [backup.md](../../docs/backup.md), and none misled. All six ran against 8a463bdd and c0b49a88, and the last two against 1af0c3dd too.

| Step | Result for every release |
|---|---|
| Upgrade: all nodes stop for the first three, and one at a time for the others | Every record of the export, every account's wallets, items, status and orders, and the audit's totals are equal. The items of 6646bba gain `contents_version` |
| Load afterwards. For the last three, the old binary's bots run through a rollback, a second upgrade and `finalize-upgrade` | The benchmark's checker and the audit pass |
| `backup verify` of each backup | Passes |
| Restore of the backup at rest, of the old continuous backup, and of that one after the new binary had continued it | Equal as above. The first also passes a benchmark |
| Restore of the backup under load | The audit passes, and every record from before the command's start is equal. Up to 7 records within 50 ms of the cut have another timestamp or item ID, as expected of undecided transactions |

Archives, buckets and large histories were not part of this.

## The README's commands

In a fresh clone on two cores, at a raised priority, with only Go and the base system on `PATH`:

| Commit | Demo, with its build | Tests |
|---|---|---|
| 8a463bdd | Passes, 76 s | 31 min 18 s. **One fails** |
| 1af0c3dd | Passes, 65 s | 28 min 50 s. All pass |
| c0b49a88 | Passes, 193 s with an empty build cache | 27 min 12 s. All pass |

`TestDrainedNodeServesTheBacklogOfAShardWithoutALeader` failed with `without node 1 the active nodes are in 2 racks`. It added a node, waited for a settled status and drained another. A cluster is also settled before
the new node has joined, and that node's log was still empty. The test and its neighbour now wait for the join first, as the other tests that add a node do. Both passed 10 times beside other load.

The installed binary ran `dev`, the example game server, `inspect`, `audit` and `demo` outside the clone, on 1af0c3dd and c0b49a88.

## Changes to existing tests, from 57a4dd7e to e41ac52b

No limit, timeout, workload size or seed was relaxed, and no test was dropped.

| Test | Change | As strict? |
|---|---|---|
| `TestMalformedReportIsRefused` | Accepts the one prefix that is an earlier release's whole report | Yes. It checks that prefix's values, and still refuses all others |
| `TestFollowerReplacesAnEmptiedLocation` | Replaced, since a running follower now waits for its directory | For the new rule. It requires that nothing is written meanwhile, and restores twice. Starting anew without a restart is no longer promised |
| `TestDelayedDeletionSparesTheParentOfALaterWriter` | Removes the bases through `removeRecords` | Yes, with the same assertions |
| `TestReplicasKeepNoCopyOfALargeMove` | Takes the free plans from `PlanPool` | Yes. It fails without the bound in `FreePlan`. It omits the plans of books, which its move does not use |
| The known issue of a damaged deferred segment | Became `TestDamagedDeferredSegmentIsNoDamageOfAReplica` | Stricter: no warning at three points, and a rebuild |
| The renewal tests with a large response | Encode it before they start | Yes. Four fail without `shouldKeepHomeLink`, and one without its use in `installProbedLink` |
| The two backup tests above | Wait for the join | The assertions are unchanged. The checker made this change, so it is not independently reviewed |
| Tests of archives and backups | Confirm their redundant directory | Yes. New tests cover an unconfirmed one |
| The harness of `shardserver` | Opens a split's child with `HasCachedFiles` | Yes. It does as the node does, and a new test opens a copy without it |
| The replay of stored logs, the stored backups and `rollingReleases` | Add the sixth release, merges and regional books | Stricter |
| The planted bugs `first-node-marks-any-directory` and `leader-outvotes-without-a-quorum` | Follow their code | The same faults, and both are caught on 120d8e7c |
| `.ci/run`, and the list of sources in `clustertest` | Cover the nested modules | Yes. The tests that moved keep `-race`, and the stage `modules` is new |
| `acceptCertificate` in the browser tests | Repeats its click on the warning | Yes, by reading. It still requires the warning, and the later assertions are unchanged |
| Others | Moved files, imports, `monotonic.Sleep`, fields of fakes and added cases | Yes |
