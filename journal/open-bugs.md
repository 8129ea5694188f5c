# Open bugs

The state of every known bug that is not fixed. The IDs are those under which the bugs were reported. Tests are named after `TestKnownIssue` or `TestLimit`, and are expected to fail.
"Not attempted" means that no fix has been tried since 57a4dd7e.

## Losses, wrong answers and weaknesses that may have a fix

| ID | Bug | State | Test |
|---|---|---|---|
| L18 | Until an earlier release's incomplete index is rebuilt, a request in its gap whose UUIDv7 was dated in the future executes again, if it is repeated within a minute of that date | [Narrowed](bugs/future-request-id-in-a-gap.md). No rule that keeps the shard serving can tell it from a new request | `RepeatInAGapAtTheTimeOfItsFutureRequestIDIsTakenForNew` |
| L36 | A backup writes below an unmounted share that `/etc/fstab` does not list. For `--follow`, only if the mount point has files or is a container's volume | [Narrowed](bugs/backup-started-on-unmounted-share.md#the-first-start). A confirmation of every first start was rejected for its cost | `FirstFollowerWritesToAMountPointWithFiles` |
| L36 | A backup misses a mount point of `/etc/fstab` that is a link to a link, if it names the last target | [Fixed for one link](bugs/backup-started-on-unmounted-share.md#a-mount-point-that-is-missing-or-behind-a-link). A chain was not attempted | `TargetOfAChainOfLinksNeedsNoMount` |
| O18 | A stricter catalog blocks a courier's delivery, or a job, that began before cluster version 8 | [Fixed for later ones](bugs/catalog-stranded-contracts.md) | `CatalogBlocksAContractFromBeforeTheUpgrade` |
| L26 to L34 | Where the record of 57a4dd7e does not decide what is due, a further plan pays no refund, but lists its range for an operator. Some ranges are wider than the history requires | [No longer silent](bugs/correction-retained-the-wrong-chargeback.md#ranges-instead-of-an-inference). Two histories can have the same record | `PartialLegacyChargebackHidesAnUnpaidRefund` |
| | After a fault of its monotonic clock that Linux does not report, a node uses its wrong time for up to two seconds. If it leads, a forward jump puts timestamps ahead for good | The spread to other nodes is fixed. [No rule on one node can tell](bugs/one-monotonic-clock-moved-all-nodes.md) | `NodeUsesItsJumpedMonotonicClockUntilItsNextPoll` |
| K21, K22 | A leader acts on a damaged book, session or pending transaction until it is outvoted, and some damage is never noticed | [Fixed for items, wallets and claims](bugs/action-used-a-damaged-item.md), which lists the rest. Books were not attempted. No check is complete | `ActionUsesADamagedOrder` |
| K3 | After old disks have begun an obsolete history, one of its replicas can end the real one, if it lost its peers between an abandoned change and its branch. The files are kept | Reproduced. [A fix needs a new cluster version](bugs/obsolete-history-won.md#what-remains), and was not built | `ObsoleteReplicaWinsBeforeItsBranchCommits` |
| K7 | A shard that has lost committed entries is not noticed if the lost and the new messages all lack a timestamp | [Fixed otherwise](bugs/acknowledgement-of-an-unsent-message.md#as-many-new-messages-as-were-lost), from cluster version 8 | `ReplacedMessageWithoutATimestampIsUnnoticed` |
| O18 | A job's start is not charged to a scope or a quota for its outputs, so before a stricter catalog an instance can register any quantity of what is then allowed. Each delivery is charged | [Exemptions](bugs/catalog-stranded-contracts.md). Not attempted | `JobStartsWithOutputsThatItsSenderCannotMint` |
| K40 | Stalled handshakes delay the clients at the same IP address | [Fixed for other addresses](bugs/tokenless-connections.md#stalled-handshakes-of-one-host-delayed-all-others) | `StalledHandshakesDelayAClientAtTheSameAddress` |
| K41 | A caller with several streams takes its credential's session slots | [Fixed for one stream](bugs/credential-took-all-session-slots.md#one-stream-took-its-credentials-slots) | `SeveralStreamsTakeTheirCredentialsSessionSlots` |
| K44 | A delayed mint can exceed a later minute's quota while the time is uncertain | [Fixed otherwise](bugs/quota-counted-admissions.md), from cluster version 8 | `MintCanCommitLateWhileTheTimeIsUncertain` |

## Waits and memory

| ID | Bug | State | Test |
|---|---|---|---|
| | A follower with a much smaller memory limit than its leaders may not catch up under load. Seen once with equal limits | [New with the fix of C7](bugs/follower-with-less-memory-lags.md). Not attempted | `LeaderOutpacesAFollowerWithLessMemory` |
| C7, C8 | A burst of item changes in large offline accounts, or a follower that catches up on small books, reaches 1.4 to 1.7 times a limit of 256 MiB. One transaction pins a page for each item | [Only smaller pages avoid it](design/cold-memory.md#what-stands-in-the-way) | `OneTransactionPinsAPageForEachItem` |
| | Three nodes that share four cores commit 6 to 13% less than on 98d9846c | [Probably the cost of two fixes](measurements/limits-on-one-machine.md#three-times-the-capacity) | Only measured |
| K60 | Slow readers hold their credential's response budget | [Two attempts failed](design/limits-of-security.md#slow-readers-k60). Spilling to disk was not attempted | `SlowJSONReadersHoldTheResponseBudget` |
| K62 | With relays, a cut-off machine notices late if its peers on other machines are all in one rack | [Fixed otherwise](bugs/cut-off-rack-stays-healthy.md#a-machine-with-many-nodes-noticed-late) | `NodeThatUsesOneOtherRackNoticesIsolationLate` |
| | In an SDK's backlog, the orders for other books wait behind those of a saturated one | [The rest is fixed](bugs/saturated-key-blocked-the-backlog.md). One attempt at this caused a regression, and was undone | `BacklogOfOneBookDelaysTheOrdersOfAnother` |
| | While a shard is down, an SDK's calls that need it only for a third account delay its other retries. A client without new calls takes 10 to 22 s to find another shard that is back | [Fixed for books and second accounts](bugs/unavailable-book-starved-retries.md) | `CallsForAnUnavailableThirdAccountDelayOthersOfTheirActor`, `IdleClientFindsAReturnedShardLate` |
| | A batch of actions on large evicted books, or of reads of such a book with an account, delays other callers by 0.2 to 0.6 s, and by up to 18 s on a starved machine | [Two attempts](bugs/reads-of-evicted-books-stalled-a-shard.md#reads-that-also-name-an-account): one failed, and one caused a regression and was undone | `ActionsOnEvictedBooksHaveNoWindow`, `LoggedReadsOfEvictedBooksHaveNoWindow` |
| | Two concurrent applies of a correction can leave most online accounts to the next plan | [Seen once](bugs/concurrent-applies-take-each-others-leases.md), as the failure of a test. Not attempted | None that is reliable |
| | Restored nodes with 69 MB of credentials take 2.1 GiB under a limit of 512 MiB | [Reproduced and explained](bugs/large-credentials-in-one-frame.md#memory-after-a-restore). Not attempted | Only measured |
| K68, K76 | In a lasting overload the clients of the slowest nodes bear the whole deficit | [Three attempts failed](design/backlog-and-refusals.md#what-stands-in-the-way) | `SlowerGatewayBearsAWholeDeficit` |

## No fix is possible

Each argument is by reading: the nodes see the same as in a case that needs the opposite decision.

| ID | Bug | Argument | Test |
|---|---|---|---|
| K2 | Old disks of all former voters that know no present voter run an obsolete history, whose actions are lost. By reading, so do disks from before a finished rotation of the keys, beside running voters | [Without an operator after every power loss](bugs/obsolete-history-won.md#no-rule-prevents-the-fork-itself) | `OldDisksThatKnowNoPresentVoterRunAnObsoleteHistory` |
| K6 | `confirm-disk` on an old disk, or restored memory, loses actions | [Replication](design/limits-of-replication.md#no-rule-exists) | `ConfirmedOldDiskLosesAnAcknowledgedValue` |
| K4 | Two topologies that are both at cluster version 4 mix, and the real one can lose its replicas | [That version's formats have no evidence](bugs/obsolete-history-won.md#what-remains) | `TopologiesAtClusterVersion4Mix` |
| K3 | Old disks that run an earlier release go on serving an obsolete shard if the real voters have rebooted. Nodes that they admit can make real ones exit as copies | The same. The second fault is in the released binary, and has no test. A tester's other schedules with mixed binaries were not attempted | `RebootedVotersDoNotStopAHistoryWithoutBranches` |
| K9 | A cut-off peer accepts the original of a copied directory | The same | `PeerThatHasNotHeardOfTheCopyAcceptsTheOriginal` |
| K10 | The directory of `init` and empty nodes form a second cluster | The same | `CredentialsOfInitAcceptASecondCluster` |
| K26 | Wrong clocks that agree at a start of all nodes are taken as exact | The same | None |
| K56, K57 | A reboot during an outage, or a power loss with two dead nodes, waits for an operator | The same | `RebootDuringAnOutageWaitsForAnOperator`, `PowerLossWithTwoDeadNodesWaitsForAnOperator` |
| K63 | Damage on a majority at the first upgrade leaves a shard without a leader | The same | `UpgradeWithDamageAfterAnElectionAtTheLogsBase` |
| K23 | A replica that alone has its build is not outvoted | [Damaged memory](design/limits-of-replication.md#damaged-memory) | `ReplicaThatAloneHasItsBuildIsNotOutvoted` |
| K11, K14, K80 | The last node refuses its log; a restore ends a shard before an entry that depends on a lost one; `--old-cluster-dead` beside a live cluster | [Backups](design/limits-of-backups.md) | `LastNodeRefusesItsLogToARestartedBackup` |
| L35 | A store that omits the last increment from a listing, and answers its reads with 404, opens a gap | [A real loss gives the same answers](bugs/false-404-opened-a-gap.md) | `HiddenLastIncrementOpensAGap` |
| | A full store that hides an unrecorded manifest loses that base. Two listings that omit a hold release its parts | [So do a killed base and a deleted hold](design/backup-deletions.md#limits) | `HiddenUnrecordedBaseIsDeletedInAFullLocation`, `HoldThatNoListingHasIsReleased` |
| K39 | An instance can use up a service's predictable request ID | [Without a new field](design/limits-of-security.md#a-request-id-that-an-instance-has-used-k39). One attempt committed twice | `InstanceUsesUpRequestIDWithActionOfSameType` |
| K43 | Nodes that are cut off together accept a revoked token for what needs no majority | [Security](design/limits-of-security.md#a-revoked-token-on-nodes-that-are-cut-off-k43). A narrow race on a follower's log was not attempted | `NodesThatAreCutOffTogetherAcceptARevokedOperator` |
| K58 | An action that was handed to a lost shard blocks what it reserved | [Handoff](bugs/handoff-to-lost-shard.md). For its slot, [a fix was undone](bugs/stalled-revocation.md) | `HandedOffActionBlocksWhatItReserved`, `HandedOffActionDelaysRevocationInItsSlot` |

## No promise is broken

These verdicts are by reading too.

| ID | Behaviour | Argument |
|---|---|---|
| K8, K69, K99 | The only intact replica lags beyond every log (`OnlyIntactReplicaLagsBeyondEveryLog`); a full file system that copies on write; failed links on a test's file system | [Replication](design/limits-of-replication.md#no-promise-is-broken) |
| K12, K13, K15, K16, K37, K48, K65, K70 | Gaps, shared parts, deferred history, positions, reissued credentials and a small location. Keeping a moved replica's log across a restart was not attempted | [Backups](design/limits-of-backups.md) |
| K24, K25 | Pages of one `version` differ in `checked_out` (`VersionOfAPageIgnoresLeases`); a frozen actor names a transaction of other accounts (`FrozenActorNamesTransactionOfOtherAccounts`) | [Lease version](bugs/lease-version.md), [frozen actor](bugs/frozen-actor.md) |
| K32 | A trace ends at a book, and says so. Its quantities are fixed | [Descendants](bugs/descendants-exceeded-the-item.md) |
| K33, K34, K47, K73, K74 | Reads of several instants, a partial fence, omitted preconditions, and a catalog's publication | [Rules](design/limits-of-the-rules.md) |
| K27, K42, K45, K46, K72 | Two actions under one ID, the credential of `init` (`InitialInstanceCredentialHasNoLimits`), old keys in a rotation, data directories, and one credential's backlog | [Security](design/limits-of-security.md) |
| K30, K31 | A correction defers and lists what it cannot price. It refunds no gift or broker fee, and does not trace faulty money onward. It promises only to reverse what a rule covers whole | [Correction rules](design/correction-rules.md) |
| K38 | `meridian verify` relaxes its rules for what preceded an upgrade, and checks no liveness or provenance. It is a test tool, and claims no more | [Guarantees](../docs/guarantees.md#not-checked) |
| K55 | Mono hangs at some exits, also without the SDK | [Mono](bugs/mono-hangs-at-exit.md) |
| | An index that 57a4dd7e copied back, and that no checkpoint lists, needs `--archive` once more. 57a4dd7e refuses the same requests | [Reproduced](design/index-repair.md#an-index-that-57a4dd7e-had-copied-back-without-a-checkpoint) |

## What remains of fixed bugs

| ID | Remainder | Record |
|---|---|---|
| L18 | Requests that an earlier release executed twice stay so | [Index repair](design/index-repair.md) |
| L23 | A replica that had lost a segment before the upgrade only warns, until it starts with `--archive` | [Lost segment](bugs/lost-segment-after-leaving-the-archive.md) |
| W33 | A node of 1093685 ignores `credential_id` for a caller without an SDK. That binary cannot change | [Ignored filter](bugs/credential-filter-was-ignored.md) |
| H26 | A node of 57a4dd7e still cannot receive over 64 MiB of credentials | [Large credentials](bugs/large-credentials-in-one-frame.md) |
| H38, O20 | A seed of 57a4dd7e that has missed a rotation's finish still strands nodes at new addresses, and can let a copy evict its original | [Seed](bugs/seed-missed-finish.md), [copy](bugs/copy-missed-large-update.md) |
| | If most of a shard's nodes cannot write their topology cache and all nodes crash in a merge, its accounts wait for the topology group | [Unwritable cache](bugs/unwritable-cache-hung-a-merge.md) |
| H27 | Below 64 MiB of free space, an operator must still free some | [Full disks](bugs/full-disks-kept-archived-history.md) |
| L26 to L34 | What an earlier release has burned without a refund is listed for an operator, and not restored under the same flags | [Completed corrections](bugs/correction-deferral-undid-a-correction.md) |
| | An `apply` waits while other tickets register. By reading, a ticket cannot be widened to mints that share units with a second registered ticket | [Other tickets](bugs/correction-waited-for-other-tickets.md) |
| | A lost index that the replicas still have is written again only with the next segment, and the status warns until then | [Lost run](bugs/search-by-time-needed-a-lost-run.md) |
| | The status of a shard without a leader can show the members from before a move. `node drain` no longer trusts it | [Drain](bugs/drain-trusted-a-stale-replica.md) |
| | A split's check of the free space does not count earlier splits that still rewrite their rows | [Split](bugs/split-filled-the-disks.md) |
| K62 | With two racks of five lost and few shards left, survivors failed up to 13 of 114 health checks on a starved machine | [Isolation](bugs/cut-off-rack-stays-healthy.md#a-machine-with-many-nodes-noticed-late) |
| K5 | An obsolete history that has exchanged messages with other shards needs a restore, which follows from K2. No test runs that end to end | [Obsolete history](bugs/obsolete-history-won.md) |
| K19 | Only the last 64 MiB of an export are compared | [Resume](bugs/export-resume-kept-a-wrong-record.md) |
| K61 | A response of which less than 64 KiB has arrived is still restarted, on a link below 26 kB/s | [Large transfers](bugs/consecutive-large-transfers.md) |
| O29 | Backups need the nodes' own addresses in the credentials or in `--address`, and the error says so | [Shared address](bugs/shared-advertised-address.md) |
| | A client that has no stream at a rotation's finish cannot tell its lockout from a stale address: `ClientWithoutAStreamMissesItsLockout` | [Refusal](bugs/sdk-missed-refusal-after-rotation.md) |
| | A change of the replica count waits behind a stalled split, which the status names | [Stalled split](bugs/splits-behind-a-stalled-one.md) |

## The other known issues

K1, K17, K18, K20, K28, K29, K35, K36, K67, K87, K88 and K89 are fixed. So is the retry of K101, whose hang is explained only by inference.
For K83 and K84, [a review of every way to stop](bugs/lost-failures.md#every-way-in-which-a-replica-can-stop) found two silent ones, which are fixed. The lost logs cannot confirm a cause.
The checker's rule of K85 [was checked independently](bugs/checker-misplaced-arrival.md), and accepts nothing that is wrong.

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

K51 to K54, K59, K64, K66, K75, K77, K79, K81, K82, K86, K90, K91, K95, K96, K100, K102 and K103 were not attempted. None is a loss or a wrong answer. [Known issues](../docs/known-issues.md) has those that users meet.
The failures that were never explained are in [lost failures](bugs/lost-failures.md) and [leads](bugs/leads.md).

## Leads that nobody has followed

- In one overload with a kill, 1,855 of 1.15 million calls ended unknown. A cause [is fixed](bugs/saturated-key-blocked-the-backlog.md), and that run was not repeated.
- In a step to 600,000/s on twelve machines, a few calls of every second waited until the load ended, for up to 40 s, while the p99 was below 1 s. See [the runs](measurements/limits-on-twelve-machines.md). Sixteen simulated runs did not show it.
- In a first run at 240,000/s on a new guest, the followers seemed to fall behind for 4 s and then took all CPU for 15 s. Seen once.
- One session was still renewable 63 s after a lockout, against a bound of about 60.5 s, on a busy machine. Seen once.
- One cluster with delayed links did not settle for two minutes, with a lasting detour. One notification near a lease's end, during a pause, was missing, probably as documented. Seen once each.
- By reading, a frame on a detour has no certificate, so a node that an obsolete history has admitted could still supersede the real one through a relay.
- If an obsolete history has moved all its replicas to nodes that it admitted, those exit, and no status names the actions that it had acknowledged.
- A node's open files grow with splits and merges: from 250 to a peak of 5,723 in an hour with 480 of them.
- In four random histories, a further plan of a ticket of 57a4dd7e was flagged and not explained. In three it returned more to a player, probably inputs that the earlier rounding had lost.
- A further plan with 3,600 values of `--item` takes 2 s instead of 0.1 s.
- By reading, all resolves of a client share one retry group, so those for an unavailable shard may delay the others.
- At 2 Mbit/s, a node receives its missed credentials about three times.
- Twice, 70 nodes on four cores had not settled after 60 s. Twice, a restarting node found its address in use.
- `backup verify --archive` passes, but logs an error that its node has no `--archive`.
- With a stopping node, twelve machines had [a higher p99 and CPU time](measurements/final-check-of-the-bug-fixes.md#twelve-machines) than 120d8e7c had on others. No run has compared the two.
- By reading, a drain may return before the followers learn of the removal, so the loss of the leader just then could stall the shard.
- By reading, a member that hangs can prolong an obsolete history by one timeout.
- No tester has tried a quota under clock faults, or a fork across a finished rotation.
