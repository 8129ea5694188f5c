# Leads of the testers of a3c38c8

The independent testers (models) of that release listed leads that they had no time for, and other places with the same mistake as a find. This table has those that could lose data or answer wrongly, and some hangs.
Unless a row says otherwise, "fixed" rests on the journal file that it names and on that file's tests. A lead that shares a find's fix was not run by itself.

| Part | Lead | Result |
|---|---|---|
| backup | `VerifySealed` and `RestorePoint.IsSealed` ignore undecided actions | Fixed: [seal-with-undecided-actions.md](seal-with-undecided-actions.md) |
| backup | An isolated node stops `backup`, bases, `seal` and `restore --old-credentials` | Fixed: [backup-and-isolated-node.md](backup-and-isolated-node.md) |
| backup | `Replayer.Export` and the bases of `--follow` copy damaged files | Fixed: [backup-of-damaged-files.md](backup-of-damaged-files.md) |
| backup | A transfer during a move omits files | Fixed: [backup-during-a-move.md](backup-during-a-move.md) |
| backup | A paused command blocks every later backup | Fixed: [backup-stream-lifetime.md](backup-stream-lifetime.md) |
| backup | A damaged manifest or a foreign name stops `restore`, `prune` or the follower | Fixed: [restore-from-intact-base.md](restore-from-intact-base.md) |
| backup | A volume that returns, or a lifecycle rule, leaves a chain without its base or increments | Fixed: [emptied-backup-location.md](emptied-backup-location.md) |
| backup | The cut of a first release's backup is too high | Fixed: [cut-of-first-release-backup.md](cut-of-first-release-backup.md) |
| backup | The credentials come from a stale node | Fixed, unless most of the topology group's nodes are silent: [backup-of-stale-credentials.md](backup-of-stale-credentials.md) |
| backup | The group permissions of a backup are not synced | Fixed by `setModeDurably`, by reading. It has no journal file |
| storage | The installation of a snapshot needs the archive | Fixed: [open-needs-archive.md](open-needs-archive.md) |
| storage | A directory archive trusts an unsynced rename, and syncs neither deletions nor its parent | Fixed, without a test: [open-needs-archive.md](open-needs-archive.md) |
| storage | The topology group trusts an unsynced checkpoint | Fixed: [topology-checkpoint-not-synced.md](topology-checkpoint-not-synced.md) |
| storage | `EMFILE` on a receipt counts as corruption | Fixed: [damaged-receipts.md](damaged-receipts.md) |
| storage | A backup's export stops the node at a missing segment | Fixed: [missing-history-file.md](missing-history-file.md) |
| storage | A leader with a truncated table gives up its vote while a follower is lost | Fixed: [failed-machines.md](failed-machines.md) |
| storage | A split's child opens with a manifest that was rolled back | Fixed: [torn-checkpoint-blocks.md](torn-checkpoint-blocks.md) |
| storage | A snapshot that does not fit is repeated, also for a drain or the balancer | Fixed: [rebuild-fills-disk.md](rebuild-fills-disk.md) |
| storage | The join token, `restored-credentials/` and the name of an export are not synced | Fixed: [files-after-power-loss.md](files-after-power-loss.md) |
| storage | A resumed export tears its last synced block | Fixed: [export-resume.md](export-resume.md) |
| topology | Node 1 creates the topology group again | Fixed, except for an unreachable image: [cluster-created-twice.md](cluster-created-twice.md) |
| topology | A rebuild, or 5 replicas, put too many voters in a rack; `TOLERATES` counts voters | Fixed: [rack-loss-during-move.md](rack-loss-during-move.md) |
| topology | `status --wait` after a drain, the balancer and splits trust a stale `CaughtUp` | Fixed: [settled-with-a-dead-replica.md](settled-with-a-dead-replica.md) |
| topology | A delayed `activate` or `ConfirmDisk`, also through a paused relay; a deposed leader acknowledges | Fixed: [delayed-topology-requests.md](delayed-topology-requests.md) |
| topology | A peer's lineage is accepted unsaved | Fixed, for a failed sync. A full disk was not tried: [failed-fsync-of-node-files.md](failed-fsync-of-node-files.md) |
| topology | One corrupt store after a power loss gets no advice | Fixed, since its replica keeps its vote: [failed-machines.md](failed-machines.md) |
| topology | `RevokeCredential` misses a credential of another node | Fixed: [restart-forgot-revocation.md](restart-forgot-revocation.md) |
| topology | Invalid UTF-8 in `machine` or `rack` breaks the status | Fixed: [status-with-invalid-utf8.md](status-with-invalid-utf8.md) |
| network | A paused relay delays a revocation of a session | Fixed: [delayed-revocation.md](delayed-revocation.md) |
| network | A relay or a direct connection loses frames without a report | Fixed: [frames-lost-at-heal.md](frames-lost-at-heal.md) |
| network | An idle isolated node passes health checks every 5 s | Fixed: [cut-off-rack-stays-healthy.md](cut-off-rack-stays-healthy.md) |
| network | Relaying above 64 nodes was only read | Not tried |
| queries | `get_item` misses an item while a shard's clock is ahead; the console's related transactions | Fixed: [early-replies.md](early-replies.md) |
| queries | `hasTransaction` has no barrier, or a fixed timeout | Refuted by reading: it asks every shard, and a record's position exists only once one has stored a part. Its timeout grows ([feed-timeouts.md](feed-timeouts.md)) |
| queries | The audit's tally, or all wallets of an account, exceed a frame | Fixed: [feed-of-compressible-records.md](feed-of-compressible-records.md) |
| queries | A tally or a large record never passes a slow link or archive | Fixed: [feed-timeouts.md](feed-timeouts.md) |
| queries | `export` retries a page that is damaged on all replicas without end | Refuted on real processes: [export-retry-deadline.md](export-retry-deadline.md) |
| ledger | A held delivery container, or any other wait, stops all settlements | Fixed: [blocked-payees.md](blocked-payees.md) |
| ledger | A read with a remote book, or of three shards, blocks accounts | Fixed: [cancellable-reads.md](cancellable-reads.md) |
| ledger | An older node drops a newer client's guard | Fixed: [unknown-action-fields.md](unknown-action-fields.md) |
| ledger | `open_session` ignores another timeout under a used ID; the timeout has no maximum | Fixed: [session-timeouts.md](session-timeouts.md) |
| ledger | A move of an item into itself gets code 100 | Fixed: [frozen-actor.md](frozen-actor.md) |
| ledger | A frozen actor names a transaction; a checkout under an unopened session gets no final code | Open: [frozen-actor.md](frozen-actor.md) |
| ledger | Invalid UTF-8 in `note` breaks the history's JSON | Refuted by reading: a note is stored as `metadata`, which is bytes. A record's two strings, `kind` and `operator`, allow only ASCII |
| ledger | Draws on one wallet over three shards end unknown | Not reproduced in four runs: [draws-under-overload.md](draws-under-overload.md). Not tried again |
| gateway | A revoked token uses any JSON method or an open stream | Fixed: [revoked-open-request.md](revoked-open-request.md) |
| gateway | A mint quota rounds amounts above 2^53 | Fixed: [mint-quota-rounding.md](mint-quota-rounding.md) |
| gateway | A caller's data in a response matches the refusal of a large move | Fixed: [result-matched-move-refusal.md](result-matched-move-refusal.md) |
| gateway | A mint quota allows twice its amount | Fixed: [mint-quota-window.md](mint-quota-window.md) |
| SDK | An assigned ID is replaced in an action of another actor | Fixed: [sdk-replaced-request-id.md](sdk-replaced-request-id.md) |
| SDK | `timeout_ms`, `RequestTimeout` and renewals never leave a silent node | Fixed, but the case behind a load balancer was not run again: [sdk-silent-node.md](sdk-silent-node.md) |
| SDK | `OnLeaseLost` and the rules for other languages treat a future epoch as lost | Fixed: [sdk-future-epoch.md](sdk-future-epoch.md) |
| SDK | Code 102 rejects a session call that was sent | Fixed: [sdk-open-session-rejected.md](sdk-open-session-rejected.md) |
| SDK | `Session.Checkout` hides its ID | Fixed: [sdk-delayed-open-session.md](sdk-delayed-open-session.md) |
| SDK | Every consumer of `Feed` stalls after its nodes are replaced | Fixed: [feed-after-node-replacement.md](feed-after-node-replacement.md) |
| tools | Other integer flags are octal | Fixed: [octal-flags.md](octal-flags.md) |
| tools | `confiscate` applies a ticket once in each letter case | Fixed: [ticket-letter-case.md](ticket-letter-case.md) |
| tools | A shortened line repeats a part of a first release's import | Fixed: [first-release-tickets-and-imports.md](first-release-tickets-and-imports.md) |
| tools | `verify` misjudges a record with fields that an earlier release dropped | Not tried. Only the project's own traffic avoids them: [checker-across-upgrades.md](checker-across-upgrades.md) |
| backup | A leader without deleted segments logs a retry that its followers cannot replay | Fixed, except for a leader that never had an archive: [retry-logged-by-a-leader-with-all-segments.md](retry-logged-by-a-leader-with-all-segments.md) |
| backup | A backup is not repeated after a leader's disk hangs | Fixed: [backup-of-a-hung-leader.md](backup-of-a-hung-leader.md) |
| backup | `--follow` exits if its first write times out | Fixed: [first-write-of-a-continuous-backup.md](first-write-of-a-continuous-backup.md) |
| backup | `--retain` never frees a full location; `.partial-` files stay | Fixed: [retention-at-a-full-location.md](retention-at-a-full-location.md) |
| backup | No test needs a base to be cancelled when the increment at its position is lost | Added `TestBaseIsCancelledIfTheIncrementAtItsPositionIsLost`, which fails without that condition |
| topology | A superseded lineage is ignored if the later one is known | Fixed: [superseded-lineage-not-recorded.md](superseded-lineage-not-recorded.md) |
| topology | An initial voter's full disk, a target's hung disk or two damaged shards block moves | Fixed: [moves-blocked-by-disks.md](moves-blocked-by-disks.md) |
| backup | A failed listing of the credentials looks like an unchanged list | Fixed: [backup-missed-a-revocation.md](backup-missed-a-revocation.md) |
| backup | A wrong clock of the backup machine gives too late a cut, or a wrong base | The cut is fixed: [restore-printed-the-backup-machines-time.md](restore-printed-the-backup-machines-time.md). The base is refuted by reading: the nodes' times select it |
| backup | With about 75,000 archived segments a shard, a backup of 17 MiB took 60 s, and the restored cluster had not started after 60 s | Seen once, only read, and not changed. Each receipt is a file, whose copy takes two syncs. The transfer's timeout is for each reply, and a replica's copy has none. But a node must link its shards' files within 60 s, and verify each shard's within 60 s plus 1 s for each MiB. Neither step syncs each file, and the count at which they fail was not measured. At the default size, 75,000 segments are 4.6 TiB |
| record | Two nodes exited after a split, because a link of an existing file failed | Seen only on the tester's FUSE disk, and not after a change of its link counts. The cause is inferred |
| record | An issuer who accepts their own priced exchange gets code 100 | [Fixed later](own-exchange-and-old-closure.md) |
| clients | A closed request ID has an old timestamp on an idle shard | [Fixed later](own-exchange-and-old-closure.md) |
| clients | A finite export's retry deadline runs while it waits for a feed permit | Fixed: [export-retry-deadline.md](export-retry-deadline.md) |
