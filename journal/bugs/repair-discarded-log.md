# A repair discarded the log that a lagging member needed

**Found by** an independent tester (a model) of the cluster.

**How it showed.** One node was down and missed 16,000 actions of 4 KB. Each of the other two replicas had a damaged history file in turn, and was repaired. Both were then damaged again, and the
first node returned intact. The shard answered `NO_QUORUM`, also after a restart of all nodes. With latent damage and a lag of 40 actions it served, but no replica caught up or was repaired.

**Cause.** A replica that installed a snapshot dropped every entry up to it, because the damage might have been in one of them. That ignored the entries
[kept for a lagging member](only-intact-replica-lagged.md), and those kept for a continuous backup. It also stored the snapshot's entry as the log's base, so a replay gave up the first retained entry.

**Fix.** A failed read of the log notes its segment. A repair drops only the entries up to that segment, if there is one, and stores the log's actual base.
Dropping nothing was rejected: an unreadable entry would close the repaired machine again at its next read.

**Cost.** A repair no longer frees the log while a member is down. Damage in a retained entry that has not been read yet needs another repair.

**Tests.** `TestRepairKeepsTheLogForAMemberThatIsDown` (latent and failed, with and without a restart) and `TestRepairKeepsTheLogForAReader` fail without the fix.
`TestRepairReleasesTheLogUpToAnUnreadableSegment` covers a damaged log.

## A snapshot overtook the log of a damaged replica

**Found by** the model that fixed the above, in a search for the same mistake, and reproduced in simulated time only.

**Cause.** With five replicas, a damaged one can lag while another is down. If its snapshot arrived before the entries, its log lacked the snapshot's entry and was cleared. After four such repairs, no log had what the fifth replica lacked.

**Fix.** While another member lacks the snapshot's entry too, the leader postpones its first offer until the damaged replica has that entry. It stops waiting after 2 s without an acknowledged entry,
because a replica on a full disk accepts none until an offer makes it delete its damaged files. Such a replica still loses its log, as does one that lags beyond the leader's log.

**Cost.** That repair waits for the log's catch-up, and meanwhile counts as one of the leader's two uploads.

**Tests.** `TestRepairOfAReplicaThatLagsKeepsTheLogForAMemberThatIsDown` fails without the fix. `TestRepairProceedsIfTheLogOfTheDamagedReplicaDoesNotAdvance` covers the timeout.

## The leader released the entries that it waited to send

**Found by** an independent tester (a model) of the cluster. A damaged replica that lagged by about 100 MiB more than a stopped one still lost its log in the repair.

**Cause.** From the end of the export, the leader kept only the entries after the snapshot for that replica. It released the earlier ones, which ended the postponement.

**Fix.** Until the first offer, the leader keeps all that the replica lacks, within the limit of any upload.

**Cost.** The leader's log stays longer until that offer.

**Test.** `TestLeaderKeepsTheLogWhileItPostponesASnapshot` fails without the fix.

## Repairs of stalled replicas discarded every log

**Found by** the model that added the timeout of 2 s, in simulated time only.

**Symptom.** With one of five replicas down, each of the other four was repaired while its entries stalled for 3 s. All four were then damaged again, and the intact fifth could not catch up.

**Cause.** The timeout discarded a log even if it was the last one with the entries that the fifth lacked.

**Fix.** The timeout applies only if the leader's log, or that of an active member which reaches the snapshot, has those entries too. It also applies if the damaged replica refuses entries, which it now
says in its request. Removing the timeout was rejected: a full disk would never be repaired.

**Cost.** The repair of the last such log lasts as long as the stall. Its upload is cancelled and exported again every 10 s, which frees the slot. The request uses a field that earlier releases send as 0 and ignore.

**Limit.** A replica on a full disk still loses its log. Such a node keeps no entries for a lagging member in any case.

**Tests.** `TestRepairsOfStalledReplicasKeepOneLog` fails without the fix. `TestLastLogDoesNotPostponeTheOfferToAFullDisk` covers the exception.
