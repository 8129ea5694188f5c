# The final check of the seventh release

An independent check of commit `c0b49a88`, by a model that wrote none of the ledger's code. **It found no violation of a promise in that commit.** It found two faults in earlier commits, which are fixed, and
leaves [one open](#open). Three runs on `c0b49a88` failed through [mistakes of the harness](#failures-of-the-harness).

## Method

The harness is outside the project. It extends an earlier independent client and checker, and shares only the generated API and the Go SDK with the ledger. It runs the binary's nodes and commands as separate processes, on one 32-core guest
that other work kept at load averages of 20 to over 100, so it measures no speed.

64 callers send about 400 operations a second, with bursts, to 48 accounts and 6 books in 3 markets. They use gRPC, HTTP, the framed protocol and the SDK, and race copies and closures of their request IDs. Sessions expire and are replaced, and
the catalog changes every 1.5 s. Every attempt and response is recorded. The checker replays the feed on a model of its own, and compares each commit, rejection, read, page, notification, audit and state export with it and with real time.

| Subject | How |
|---|---|
| Processes and links | SIGKILL, SIGTERM and SIGSTOP. Proxies cut, delay or stall each direction of each link |
| Power loss | A FUSE file system holds the nodes' disks, the archive and the backup. It drops, zeroes or garbles what is not synced, often at a chosen file operation of a checkpoint, split, merge, recovery or restore |
| Clocks | A wrapper of `clock_gettime`, written into one node's memory, shifts its system clock by 3 s to 400 days. A minority's clocks step, also across restarts. A majority's step by up to an hour |
| Bucket | SeaweedFS 4.18 behind a proxy that refuses, hangs, loses responses and truncates bodies |
| Shares | Bind mounts of the archive and the backup, which go and return |
| Tickets, imports and corrections | Two copies of each command run at once during the faults, and are killed at random until both succeed. Old commands are repeated later, also on the restored cluster. Each account must end with exactly the documented holdings |
| A correction of the traffic | In most scenarios, every mint of one commodity is finally declared faulty. No unit may remain, and no other type's quantity may change |
| Restore | To the latest time, to a random one, and from copies of a backup that was killed during a fault. The restored feed is compared with the record, requests are retried, and the audit runs |

The checker named the expected promise for each of 43 violations that were planted in a passing record. As a further control, the file system ignored `fsync` for 300 ms before a power loss. Both such runs failed `durability`, 60 and 29 times.

## Runs on `c0b49a88`

All scenarios ran twice, with the seeds 7001 to 7015 and 8001 to 8015, in 765 s and 647 s. The counts are the sums of both runs.

| Scenario | Nodes, replicas | Faults | Attempts | Transactions | Result |
|---|---|---|---|---|---|
| Kills, pauses, cuts, lost majorities, old and empty disks | 5, 3 | 25 | 239,842 | 75,090 | Passed |
| The same | 6, 5 | 21 | 259,386 | 70,063 | Passed |
| Power loss, with an archive and a backup | 4, 3 | 31 | 185,882 | 53,631 | Passed |
| Power loss, with continuous audits and exports | 5, 5 | 22 | 116,836 | 35,503 | Passed |
| Manual and automatic splits and merges, with faults | 4, 3 | 35 | 283,001 | 80,021 | Passed |
| Old and empty disks during drains and changes of the replica count | 6, 3 and 5 | 15 | 301,018 | 92,627 | 7009 failed through the harness, after 3 faults |
| A lost site | 6, 3 | 8 | 131,217 | 45,595 | Passed |
| The same | 6, 5 | 10 | 175,401 | 56,250 | Passed |
| Upgrade from 57a4dd7e, rollback, and upgrade with faults | 4, 3 | 18 | 153,672 | 49,555 | Passed |
| The same from 1093685, and the switch | 4, 3 | 17 | 156,420 | 54,548 | Passed |
| Archive and backup in a failing bucket | 4, 3 | 22 | 222,943 | 76,049 | 8005 failed through the harness |
| Unmounted shares | 4, 3 | 12 | 214,369 | 71,610 | Passed |
| Clocks | 5, 3 | 8 | 169,822 | 54,599 | Passed |
| Kills, for the planted violations | 3, 3 | 5 | 52,933 | 17,412 | Passed |
| **All** | | **249** | **2,662,742** | **832,553** | |

| Checked | Count |
|---|---|
| Reads; rejections | 379,860; 422,953 |
| Actions without a final response; those that had committed | 63,664; 6,812 |
| Requests under a revoked session; actions for a shard without a majority | 88,562; 11,854 |
| Notifications; catalog versions; orders in regional markets | 177,954; 1,787; 20,167 |
| Audits; state exports | 1,312; 1,206 |
| Power losses of all machines; of one | 56; 6 |
| Manual splits and merges; automatic ones that were seen | 53 and 40; 3 and 3 |
| Restores | 63 |
| Compensations, and as many confiscations; imported accounts; transactions of corrections | 1,131; 73,920; 1,524 |
| Runs of those commands that were killed | 22,207 |

The longest time without a commit of one account was 13.2 s, with the faults' own durations. One backup logged a gap, after a power loss that followed a merge, as backup.md allows. A time that it then refused was not counted as a violation.

After [the harness's corrections](#failures-of-the-harness), all scenarios ran a third time with the seeds 9101 to 9115, beside the project's own tests, and passed.

## Finds

Four earlier runs of the scenarios, on `8a463bdd`, `ae6e84b6`, `1af0c3dd` and `adb7b55c`, had 5.0 million attempts. They and directed runs found these:

| Find | Repeated | On `c0b49a88` |
|---|---|---|
| [A backup deleted all its earlier bases after its share was unmounted for 4 s](../bugs/unmounted-backup-share.md) | In every run of its script, also with the default flags and on 57a4dd7e. Not without the unmount | Passed twice |
| [A provenance skipped transactions during an outage of the archive](../bugs/page-skipped-records-in-an-outage.md) | In 3 of 7 directed runs, one of them on 57a4dd7e. Not in the one without an outage | Passed 8 of 8 |

The fix of [the unmounted archive](../bugs/mount-point-became-the-archive.md) held: no object was written into the mount point, also when the cluster formed without its share or the mount changed every 1 to 30 ms.

### Open

If the *backup's* mount changes that fast, `backup --follow` can exit with the wrong message that the store ignores `If-None-Match`, and leave a catalog in the mount point. That happened twice in one of two runs on `120d8e7c`, whose
backup code `c0b49a88` has. The oldest time stayed restorable. The scenarios do not include that fault.

## Failures of the harness

| Failure | Cause | Change |
|---|---|---|
| Seed 7009 never settled | Two nodes had started without their volumes and joined anew. The harness then ran their removed predecessors, so five replicas had four racks | It replaces removed nodes |
| Its repetition lost a shard | The two temporary nodes had become that shard's majority, and the harness deleted both disks. The shard stayed down, as documented | Only one node loses its volume. The seed then passed, with 153,270 attempts |
| Seed 8005 could not restore to a time | The correction of the traffic took 150 s, with 10 to 24 s for each command on the bucket. The time was then beyond `--retain 90s` | No such correction with `--retain`. The seed then passed, with 134,402 attempts |
| On `1af0c3dd`, two nodes exited in a split, because `link` failed with `ENOENT` | The FUSE file system's link count raced with the kernel's. A loop without the ledger failed 33 of 2,188 links | It reports one link more. The loop then failed none of 3,744 |
| The model refused some results under a catalog | The ledger exempts an account by its draw locations from before the transaction, and judges an item that passes through an account at its first sender | The model follows both. catalog.md now states the first |

## Not checked

- Separate machines, real disks that lose power, and Amazon S3 itself.
- The game's load and world, the brief's three failures at full load, overload, relays, and every latency.
- Damaged files and memory, full disks, and obsolete histories of former voters.
- A step or drift of the monotonic clock, an accepted clock step, and wrong clocks of the backup or a restore.
- Scopes, quotas, revocations, contracts, corrections of contracts or of goods that players are still moving, and values near 2^63.
- `max_stack` for goods from a book, notifications over `Exchange` or through the SDK, the exports' files, the console and the engine SDKs.
- Upgrades from 3ff4562 and earlier releases.
