# A catalog for the continuous backup

**Problem.** `backup --follow` kept no state. It inferred the location's from listings, samples of one byte in each 4 MiB, and the pattern of read errors. Seven
expected-failure tests showed the results: success for a base with a changed byte, no new base while old objects were unreadable or an earlier command's parts filled a
quota, and a restore that waited 30 s for each manifest that it did not need. Every patch had added another inference.

## Design

- The **catalog** records each base and each run of up to 1,000 increments, with its checksum, times and state. A version is created with a conditional write. It counts only if no later
  version is listed afterwards, because the name of a deleted version can be created again. Its name has the cluster's IDs, so a location is identified without a read.
- A command that starts takes the next **epoch**, and the earlier writer becomes a standby. A writer verifies its epoch before each increment. A base and a chain are recorded before their first object.
- `planStep` is a pure function from the catalog to the next upload, verification or deletion.
- Deletion is mark and sweep: the retention removes records, and a sweep deletes the objects without one. It lists before it verifies the epoch. It needs no write, so it also frees a full location. [backup-deletions.md](backup-deletions.md) has the evidence that each deletion needs.
- Each object is read back. The scrub reads it again each time that its age has doubled, from 30 s to once a day.
- An object is unreadable if its reads fail for 30 s while a fresh object can be written and read. That control replaces the guess from other old objects, and also shows whether conditional writes work.

## Options

| Question | Chosen | Not built, and why |
|---|---|---|
| One record for each increment | Runs, with the XOR of the increments' digests, each bound to its position. A week is 72 kB and a year 3.7 MB, measured with synthetic records. | 604,800 records a week cannot be rewritten every 30 s. Pages of records need a second level of objects. |
| A catalog version for each increment | Every 30 s, and at a change of state. The next writer finds the tail in a listing, and verifies it. | It doubles the writes, and a failure of the catalog would stop the increments. |
| Two commands | The later one takes over at once. A standby waits for 5 s of silence, doubled at each takeover. | A lease delays each restart after a crash. Ending the earlier command breaks deployments that run two. |
| Locations of earlier releases | The same code that rebuilds a lost catalog: listed objects are recorded as unverified. | A separate conversion. |
| The restore | It uses the catalog's bases, times and last increment, and otherwise the listing and the objects' own digests. | Trusting the states would make a restore depend on one more object. |
| Credentials at the cut | A listing before the cut, and the creation time for the others. | The earlier listing alone loses a credential that is created just before the cut. |

## Incremental bases

[incremental-bases.md](incremental-bases.md) describes how they were built on this catalog.

## Cost

- Every byte is read back once, and the scrub reads at most `--scrub-rate`. `meridian backup` reads its output once.
- One simulated hour of an idle cluster made 3,733 writes, 4,401 listings and 60,788 reads. Nearly all reads are the scrub's, of the open run.
- `bench peak --scale 0.03 --with-continuous-backup` had a `max_loss_seconds` of 1.10 before and 1.13 after, in one run each on a busy machine, with a directory. The full rate was not measured.
- The package grew from 4,598 to about 5,400 lines. The expectation that it would shrink was wrong: about 1,000 lines of inference went, but the epoch, the scrub and `backup verify` are new.
- A running writer no longer writes a lost increment again. It takes a new base, and the times in between are lost.
- Each deletion by the retention reads two bases and up to two base intervals of increments at full speed. That was not measured.

## Failures

The first version let a writer start a chain without recording it. A test that pauses a writer at each of its first 90 calls found the fault: the writer woke, found its last increment
deleted by its successor's retention, and stored the first increment of a new chain. The next takeover continued that chain, which had no base. Hence `ReservedChain`.

A new writer at first removed its predecessor's running base at once. If that manifest was stored a moment later, the base was reported as complete and then deleted, with the times
that only it could restore. `TestFollowersStartTogetherOnAnEmptyLocation` failed for that in 1 of 10 runs. Such a base is now *abandoned*, and is verified or removed after 30 s.

The first planner deleted a damaged base to make space, and then took no new one, because the base before it was young enough. A failed base now stays due.

Independent tests found four more faults:

- The retention checked its kept bases by a listing, and trusted the scrub for their content. With changed or unreadable parts in the two newest, it deleted the only intact ones. It now reads
  both, each with the increments up to the next base. Reading all retained increments was not built: at 1 TB a day, a week is 7 TB every 6 hours. An unusable increment postpones the deletion only until a
  base fails, or a full location would never get the base that repairs it. The deleted bases need that increment too.
- The restore took its bases from the listing. When the manifest of the last chain was lost, it restored the end of the chain before, with status 0. It now expects each base of the catalog.
- The restore took an outage that began midway for damage, and recommended an earlier `--until`. It cannot write a control object, so it reads one byte of the oldest and newest object of each directory.
- Each run had its own listing, and each listing of a directory reads all its entries. With 604,800 increments the last check exceeded its 10 s. A verification now lists once.

**Tests.** `simulation_test.go` runs whole commands against a store in memory, in simulated time. See `TestPausedWriterDamagesNothing`, `TestSuccessMeansRestorableUnderRandomFaults` and `TestRetentionPlan`.
