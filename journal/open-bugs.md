# Open bugs

The state of every known bug that is not fixed. The IDs are those under which the bugs were reported. Tests are named after `TestKnownIssue` or `TestLimit`, and are expected to fail.
"Not attempted" means that no fix has been tried since 57a4dd7e.

## Losses, wrong answers and weaknesses that may have a fix

| ID | Bug | State | Test |
|---|---|---|---|
| L18 | Until an earlier release's incomplete index is rebuilt, a request in its gap whose UUIDv7 was dated in the future executes again, if it is repeated within a minute of that date | [Narrowed](bugs/future-request-id-in-a-gap.md). No rule that keeps the shard serving can tell it from a new request | `RepeatInAGapAtTheTimeOfItsFutureRequestIDIsTakenForNew` |
| L36 | A backup writes below an unmounted share that `/etc/fstab` does not list. For `--follow`, only if the mount point has files or is a container's volume | [Narrowed](bugs/backup-started-on-unmounted-share.md#the-first-start). A confirmation of every first start was rejected for its cost | `FirstFollowerWritesToAMountPointWithFiles` |
| O18 | A stricter catalog blocks a courier's delivery, or a job, that began before cluster version 8 | [Fixed for later ones](bugs/catalog-stranded-contracts.md) | `CatalogBlocksAContractFromBeforeTheUpgrade` |
| | If 57a4dd7e took only a part of a mint that is now deferred, an earlier purchase of that wallet can count as refunded | [Both have the same record](bugs/correction-retained-the-wrong-chargeback.md). Two cases in the player's favour remain, by reading | `PartialLegacyChargebackHidesAnUnpaidRefund` |
| | If 57a4dd7e reversed a sale to a vendor that is now deferred, and that left the buyer's wallet unchanged, a further plan returns the seller's chargeback. If the wallet was short, it still charges the rest | [Not attempted](bugs/correction-retained-the-wrong-chargeback.md): the simple fix takes deferred money | `LegacyReversalOfAnEvenVendorSaleIsUndone` |
| | After a fault of its monotonic clock that Linux does not report, a node uses its wrong time for up to two seconds. If it leads, a forward jump puts timestamps ahead for good | The spread to other nodes is fixed. [No rule on one node can tell](bugs/one-monotonic-clock-moved-all-nodes.md) | `NodeUsesItsJumpedMonotonicClockUntilItsNextPoll` |
| K21, K22 | A leader acts on damaged memory until it is outvoted, and some damage is never noticed | [One attempt for items](design/limits-of-replication.md#damaged-memory) escaped the work budget. A budgeted one is possible, and was not built. No check is complete | `ActionUsesADamagedItem` |
| K29 | `TOLERATES` is too high if the idle links to all other relays of a cut pair are cut too | [Two options were examined](design/tolerance-with-cut-links.md#the-count-that-is-too-high-open), and none built | `CutToAnIdleRelayIsNotListed` |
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
| K68, K76 | In a lasting overload the clients of the slowest nodes bear the whole deficit | [Three attempts failed](design/backlog-and-refusals.md#what-stands-in-the-way) | `SlowerGatewayBearsAWholeDeficit` |

## No fix is possible

Each argument is by reading: the nodes see the same as in a case that needs the opposite decision.

| ID | Bug | Argument | Test |
|---|---|---|---|
| K2 | Old disks of all former voters that know no present voter run an obsolete history, whose actions are lost | [Without an operator after every power loss](bugs/obsolete-history-won.md#no-rule-prevents-the-fork-itself) | `OldDisksThatKnowNoPresentVoterRunAnObsoleteHistory` |
| K6 | `confirm-disk` on an old disk, or restored memory, loses actions | [Replication](design/limits-of-replication.md#no-rule-exists) | `ConfirmedOldDiskLosesAnAcknowledgedValue` |
| K9 | A cut-off peer accepts the original of a copied directory | The same | `PeerThatHasNotHeardOfTheCopyAcceptsTheOriginal` |
| K10 | The directory of `init` and empty nodes form a second cluster | The same | `CredentialsOfInitAcceptASecondCluster` |
| K26 | Wrong clocks that agree at a start of all nodes are taken as exact | The same | None |
| K56, K57 | A reboot during an outage, or a power loss with two dead nodes, waits for an operator | The same | `RebootDuringAnOutageWaitsForAnOperator`, `PowerLossWithTwoDeadNodesWaitsForAnOperator` |
| K63 | Damage on a majority at the first upgrade leaves a shard without a leader | The same | `UpgradeWithDamageAfterAnElectionAtTheLogsBase` |
| K23 | A replica that alone has its build is not outvoted | [Damaged memory](design/limits-of-replication.md#damaged-memory) | `ReplicaThatAloneHasItsBuildIsNotOutvoted` |
| K11, K14, K80 | The last node refuses its log; a restore ends a shard before an entry that depends on a lost one; `--old-cluster-dead` beside a live cluster | [Backups](design/limits-of-backups.md) | `LastNodeRefusesItsLogToARestartedBackup` |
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

## What remains of fixed bugs

| ID | Remainder | Record |
|---|---|---|
| L18 | Requests that an earlier release executed twice stay so | [Index repair](design/index-repair.md) |
| L23 | A replica that had lost a segment before the upgrade only warns, until it starts with `--archive` | [Lost segment](bugs/lost-segment-after-leaving-the-archive.md) |
| W33 | A node of 1093685 ignores `credential_id` for a caller without an SDK. That binary cannot change | [Ignored filter](bugs/credential-filter-was-ignored.md) |
| H26 | A node of 57a4dd7e still cannot receive over 64 MiB of credentials | [Large credentials](bugs/large-credentials-in-one-frame.md) |
| H38, O20 | A seed of 57a4dd7e that has missed a rotation's finish still strands nodes at new addresses, and can let a copy evict its original | [Seed](bugs/seed-missed-finish.md), [copy](bugs/copy-missed-large-update.md) |
| L35 | A gap still opens if a store omits the last increment from a listing, and answers two reads of it with 404 | [False 404](bugs/false-404-opened-a-gap.md) |
| | If most of a shard's nodes cannot write their topology cache and all nodes crash in a merge, its accounts wait for the topology group | [Unwritable cache](bugs/unwritable-cache-hung-a-merge.md) |
| H27 | Below 64 MiB of free space, an operator must still free some | [Full disks](bugs/full-disks-kept-archived-history.md) |
| L26 to L34 | What an earlier release has burned without a refund is listed for an operator, and not restored under the same flags | [Completed corrections](bugs/correction-deferral-undid-a-correction.md) |
| K3, K4 | Three narrow cases remain, by reading and without tests: contact within one round trip after an abandoned change commits, a leaderless replica without branches, and two topologies at version 4 | [Obsolete history](bugs/obsolete-history-won.md#what-remains) |
| K5 | An obsolete history that has exchanged messages with other shards needs a restore, which follows from K2. No test runs that end to end | [Obsolete history](bugs/obsolete-history-won.md) |
| K7 | The loss is noticed from cluster version 8, unless the lost and the new messages all lack a timestamp | [Unsent message](bugs/acknowledgement-of-an-unsent-message.md#as-many-new-messages-as-were-lost) |
| K19 | Only the last 64 MiB of an export are compared | [Resume](bugs/export-resume-kept-a-wrong-record.md) |
| K61 | A response of which less than 64 KiB has arrived is still restarted, on a link below 26 kB/s | [Large transfers](bugs/consecutive-large-transfers.md) |
| O18 | A job's start is not charged to a scope or a quota for its outputs, so before a stricter catalog an instance can register any quantity of what is then allowed. Each delivery is charged. No test | [Exemptions](bugs/catalog-stranded-contracts.md) |
| O29 | Backups need the nodes' own addresses in the credentials or in `--address`, and the error says so | [Shared address](bugs/shared-advertised-address.md) |
| | A client that has no stream at a rotation's finish cannot tell its lockout from a stale address: `ClientWithoutAStreamMissesItsLockout` | [Refusal](bugs/sdk-missed-refusal-after-rotation.md) |
| | A change of the replica count waits behind a stalled split, which the status names | [Stalled split](bugs/splits-behind-a-stalled-one.md) |

## The other known issues

K1, K17, K18, K20, K28, K35, K36, K67, K87, K88 and K89 are fixed. So is the retry of K101, whose hang is explained only by inference.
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

- A new cluster waits for `--dead-node-timeout` if the target of its topology group's first move dies, while the status says that enough nodes are up. Seen once.
- While leaders of 57a4dd7e remain, an audit can still miss a merge. By reading.
- In one overload with a kill, 1,855 of 1.15 million calls ended unknown. A cause [is fixed](bugs/saturated-key-blocked-the-backlog.md), and that run was not repeated.
- Restored nodes with 69 MB of credentials used 2 GiB under a limit of 512 MiB. Seen once.
- A stop waits its whole 6 s for a replica that cannot save a checkpoint. By reading.
- A node that has missed many credentials, behind a slow link, may not find peers at new addresses: that lookup has 2 s for all changes. By reading.
- Two narrow cases in which [a lying store causes a deletion](design/backup-deletions.md#limits) remain. By reading.
- A correction's `apply` ran for over 90 s while seven others registered tickets. Seen once.
- A node of 57a4dd7e had copied an index back without a checkpoint. Upgraded without `--archive`, it refused new random request IDs and asked for that flag. Seen once.
- A correction defers an exchange whose acceptor also pays a tax, although the documents call it a sale. In one random history a ticket stayed refused after another was applied. Seen once each.
- Not tried: a power loss with the store's deferred syncs, and two results of one request ID across a merge.
- In a step to 600,000/s on twelve machines, a few calls of every second waited until the load ended, for up to 40 s, while the p99 was below 1 s. See [the runs](measurements/limits-on-twelve-machines.md). Sixteen simulated runs did not show it.
- In a first run at 240,000/s on a new guest, the followers seemed to fall behind for 4 s and then took all CPU for 15 s. Seen once.
- A local node once found [its reserved port in use](bugs/reserved-port-was-in-use.md). The fix is for a cause found by reading.
- No split checks the free disk space, although its halves rewrite their rows. By reading.
- A read of an account with an evicted book is logged, and so passes [the queue of cold reads](bugs/reads-of-evicted-books-stalled-a-shard.md). A batch of them delayed others by 0.2 to 0.6 s.
- One session was still renewable 63 s after a lockout, against a bound of about 60.5 s, on a busy machine. Seen once.
- The warning about two topologies outlasts the removal of the other history's nodes. Seen by one tester.
- One cluster with delayed links did not settle for two minutes, with a lasting detour. One notification near a lease's end, during a pause, was missing, probably as documented. Seen once each.
- No tester has confirmed a power loss during a follower's own checkpoint, or tried a real failed sync, forks with mixed binaries, or a quota under clock faults.
