# Open bugs

The state of every known bug that is not fixed. The IDs are those under which the bugs were reported. Tests are named after `TestKnownIssue` or `TestLimit`, and are expected to fail.
"Not attempted" means that no fix has been tried since 57a4dd7e.

## Reproduced on real processes

| ID | Bug | State | Test |
|---|---|---|---|
| | After a fault of its monotonic clock that Linux does not report, a node uses its wrong time for up to two seconds. If it leads, a forward jump puts timestamps ahead for good | The spread to other nodes is fixed. [No rule on one node can tell](bugs/one-monotonic-clock-moved-all-nodes.md) | `NodeUsesItsJumpedMonotonicClockUntilItsNextPoll` |
| L18 | Until an earlier release's incomplete index is rebuilt, a request in its gap whose UUIDv7 is dated later executes again | [Refusing those IDs would refuse all new actions](design/index-repair.md) | `FutureRequestIDInAGapIsTakenForNew` |
| L36 | The first `backup --follow` at a path cannot tell that its share is unmounted | [Later starts are refused](bugs/backup-started-on-unmounted-share.md) | `FirstFollowerWritesToTheMountPoint` |
| | A restore from a backup of 57a4dd7e issues a token for a credential that a rotation had locked out | [Such a backup does not say whether the rotation had finished](bugs/old-backup-revives-locked-out-credential.md). The restore warns | `OldBackupRevivesALockedOutCredential` |
| O18 | A new catalog blocks the delivery of a courier, who loses the collateral, or of a job | [Needs a rule of a new cluster version](bugs/catalog-stranded-contracts.md). A fix for jobs in the SDKs [was undone](bugs/job-read-needed-the-catalog.md) | `CatalogBlocksTheDeliveryOfAContract` |
| | A follower with a much smaller memory limit than its leaders may not catch up under load | [New with the fix of C7](bugs/follower-with-less-memory-lags.md), without which it would take several times its limit | `LeaderOutpacesAFollowerWithLessMemory` |
| H3 | Calls wait 2 to 3 s, instead of under 2, if a machine loses power while another's link is nearly full | [New since 98d9846c; not attempted](bugs/congested-node-waits-longer.md) | None |
| | Three nodes that share four cores commit about 13% less than on 98d9846c | [Not attributed](measurements/limits-on-one-machine.md#three-times-the-capacity) | Only measured |
| K68, K76 | In a lasting overload the clients of the slowest nodes bear the whole deficit | [Three attempts failed](design/backlog-and-refusals.md#what-stands-in-the-way) | `SlowerGatewayBearsAWholeDeficit` |

## What remains of fixed bugs

| ID | Remainder | Record |
|---|---|---|
| L18 | Requests that an earlier release executed twice stay so | [Index repair](design/index-repair.md) |
| L26 to L34 | What an earlier release has burned without a refund is listed for an operator, and not restored under the same flags. If it charged back a part of a mint that is now deferred, a later refund to that wallet is lower by up to the rest: `PartialLegacyChargebackLowersALaterRefund` | [Completed corrections](bugs/correction-deferral-undid-a-correction.md) |
| L23 | A replica that had lost a segment before the upgrade only warns, until it starts with `--archive` | [Lost segment](bugs/lost-segment-after-leaving-the-archive.md) |
| W33 | A node of 1093685 ignores `credential_id` for a caller without an SDK. That binary cannot change | [Ignored filter](bugs/credential-filter-was-ignored.md) |
| H26 | A node of 57a4dd7e still cannot receive over 64 MiB of credentials | [Large credentials](bugs/large-credentials-in-one-frame.md) |
| H38, O20 | A seed of 57a4dd7e that has missed a rotation's finish still strands nodes at new addresses, and can let a copy evict its original | [Seed](bugs/seed-missed-finish.md), [copy](bugs/copy-missed-large-update.md) |
| L35 | A gap still opens if a store omits the last increment from a listing, and answers two reads of it with 404 | [False 404](bugs/false-404-opened-a-gap.md) |
| | If most of a shard's nodes cannot write their topology cache and all nodes crash in a merge, its accounts wait for the topology group | [Unwritable cache](bugs/unwritable-cache-hung-a-merge.md) |
| C7, C8 | A burst of item mints into large offline accounts, or a follower that catches up on small books, reaches 1.4 to 1.6 times a limit of 256 MiB. No test | [Cold memory](design/cold-memory.md) |
| | A disk that another file fills during a follower's backlog can still lose its reserve. No test | [Own checkpoint](bugs/own-checkpoint-used-the-reserve.md) |
| | A change of the replica count waits behind a stalled split, and the status does not say so. No split checks the free disk space. No test | [Stalled split](bugs/splits-behind-a-stalled-one.md) |
| H27 | Below 64 MiB of free space, an operator must still free some | [Full disks](bugs/full-disks-kept-archived-history.md) |
| O29 | `status` names nodes that advertise one address, but their backups fail until the flags are corrected. No test | [Shared address](bugs/shared-advertised-address.md) |

## Known from the project's own records

K1, K28, K87, K88 and K89 are fixed. K17 and K30 to K31 are narrower. The others were not attempted, and have yet to be fixed or shown to break no promise.

### Lost data

| ID | Bug | Test or record |
|---|---|---|
| K2 to K5 | Old disks of all of a shard's former voters can run an obsolete history, whose actions are lost. With a wrong clock or disks from before cluster version 5 it can win | [Old disks](bugs/old-disks-of-former-voters.md) |
| K6, K7 | `confirm-disk` on an old disk, or a disk that ignores `fsync`, loses actions, and a shard that then resends as many messages hides it | [Unsent message](bugs/acknowledgement-of-an-unsent-message.md) |
| K8 | All replicas but one are damaged, and that one lags beyond every log | `OnlyIntactReplicaLagsBeyondEveryLog` |
| K9 | A cut-off peer accepts the original of a copied directory | `PeerThatHasNotHeardOfTheCopyAcceptsTheOriginal` |
| K10 | The directory of `init` and empty nodes form a second cluster | [Formation](design/formation.md) |
| K11 to K16 | A continuous backup can get a gap or end early, bases share parts, and deferred history depends on the location | `LastNodeRefusesItsLogToARestartedBackup`; [backup](../docs/backup.md) |
| K17 | An archived index whose catalog is lost is not rebuilt. Other damage is | `RunWithoutItsCatalogIsNotRebuilt` |
| K18 | After a failed sync without direct I/O, a mapped page can be trusted | [Clean pages](bugs/failed-sync-left-clean-pages.md) |
| K19 | `export --resume` misses damage that leaves valid records | [Resume](bugs/export-resume-erased-added-text.md) |

### Wrong answers

| ID | Bug | Test or record |
|---|---|---|
| K20 | The later of two racing contract steps gets the code of its own account | `LateContractStepGetsTheCodeOfItsOwnAccount` |
| K21 to K23 | A leader with damaged memory answers until it is outvoted, and some damage is never noticed | [Guarantees](../docs/guarantees.md) |
| K24 | Pages with one `version` can differ in `checked_out` | `VersionOfAPageIgnoresLeases` |
| K25 | A frozen actor's transaction commits if it changes only other accounts | `FrozenActorNamesTransactionOfOtherAccounts` |
| K26 | Wrong clocks that agree at a start of all nodes are taken as exact | [Time interval](design/time-interval.md) |
| K27 | One request ID can have two results, with and without a session | [Security](../docs/security.md) |
| K29 | `TOLERATES` can be wrong with cut links | [Cut links](design/tolerance-with-cut-links.md) |
| K30, K31 | A correction defers what it cannot price, refunds no gift or broker fee, and does not trace faulty money onward | [Correction rules](design/correction-rules.md) |
| K32 | `inspect descendants` stops at a book, and its quantities can exceed the item's | [History](../docs/history.md) |
| K33 to K38 | Pages are of different instants; small errors of `unconfirmed_shards`, codes, SDK times, feed positions and `verify` | [Guarantees](../docs/guarantees.md) |

### Security

| ID | Bug | Test or record |
|---|---|---|
| K39 | An instance can use up a service's predictable request ID | `InstanceUsesUpRequestIDWithActionOfSameType` |
| K40 | Stalled handshakes limit a node to 512 new connections a second | `ConnectionThatStallsAfterItsFirstMessageDelaysTheNext` |
| K41 | One caller takes its credential's session slots | `OneCallerTakesItsCredentialsSessionSlots` |
| K42 | The instance credential of `init` has no limits | `InitialInstanceCredentialHasNoLimits` |
| K43 to K48 | Cut-off nodes accept a revoked token for the status; a quota counts admissions; old keys get the new ones during a rotation; a data directory gives control; shared location ranges; a restore can lack late revocations | [Security](../docs/security.md) |

### Memory, waits and unexplained failures

| ID | State |
|---|---|
| K49 | Moves of 20 MB reach 1.28 times the limit, and feeds 1.23 |
| K50 | [Fixed for the default limit](bugs/online-players-evicted-by-default.md), which was checked only with a lowered default. An explicit limit far below the players' need still collapses |
| K71 | Merely busy nodes [are no longer avoided](bugs/busy-nodes-were-avoided.md). Its other two parts are unchanged |
| K78 | A saturated shard [splits in 2 s](design/bursts.md), but its drain takes 150 to 1,100 ms. A cluster that is too small to split ahead leaves calls unanswered in a burst |
| K92 | A cause with its symptom [is fixed](design/account-queues.md). The original run was not repeated |
| K93, K97 | Reproduced only with too few cores, and not with enough: [`aged`](measurements/cost-by-age.md), whose shards were not old, and [`site-loss`](design/sites.md) |
| K94 | [An upgrade under load](measurements/readiness-after-a-restart.md) had nodes ready in 5 to 11 s, and `finalize-upgrade` took 0.5 s |
| K98 | The virtual disk [throttles by itself](measurements/disk-stalls.md). The pauses of a join and a merge were not examined |

The others of K51 to K86 and K90 to K103 are unchanged. [Known issues](../docs/known-issues.md) has those that users meet, with their tests. The failures that were never explained are in [lost failures](bugs/lost-failures.md) and [leads](bugs/leads.md).

## Leads that nobody has followed

- A new cluster waits for `--dead-node-timeout` if the target of its topology group's first move dies, while the status says that enough nodes are up. Seen once.
- While leaders of 57a4dd7e remain, an audit can still miss a merge. By reading.
- In one overload with a kill, 1,855 of 1.15 million calls ended unknown. By reading, one saturated key blocks a connection's deferred requests.
- Restored nodes with 69 MB of credentials used 2 GiB under a limit of 512 MiB. Seen once.
- `audit` does not retry when its node dies. A stop waits its whole 6 s for a replica that cannot save a checkpoint. Both by reading.
- A node that has missed many credentials, behind a slow link, may not find peers at new addresses: that lookup has 2 s for all changes. By reading.
- SIGTERM ends the archive's client before the handover, so a shard that reads it then may stop early. Six stops with a directory did not show it.
- A cluster whose redundant archive is lost and replaced cannot replace the index of a merged shard's closed log. Two narrow cases in which [a lying store causes a deletion](design/backup-deletions.md#limits) remain. By reading.
- A correction's `apply` ran for over 90 s while seven others registered tickets. Seen once.
- A replica that has failed on a read error releases no log, so its disk may fill while no snapshot arrives. By reading.
- A node of 57a4dd7e had copied an index back without a checkpoint. Upgraded without `--archive`, it refused new random request IDs and asked for that flag. Seen once.
- A correction defers an exchange whose acceptor also pays a tax, although the documents call it a sale. In one random history a ticket stayed refused after another was applied. Seen once each.
- Not tried: a power loss with the store's deferred syncs, and two results of one request ID across a merge.
- In a step to 600,000/s on twelve machines, a few calls of every second waited until the load ended, for up to 40 s, while the p99 was below 1 s. See [the runs](measurements/limits-on-twelve-machines.md).
- In a first run at 240,000/s on a new guest, the followers seemed to fall behind for 4 s and then took all CPU for 15 s. Seen once.
- Under a flood from its own credential, `list_orders` took 35 s. Seen once.
- No tester has seen the transfer from a replaying leader happen, or tried a power loss during a follower's own checkpoint. The simulator's clients never exceed the work budget.
- Of the simulator: it does not check the sites' rule, which only the topology's own simulation does.
