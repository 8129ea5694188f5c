# What a deletion of a backup, and the end of a fetch, must prove

**Problem.** The continuous backup deleted what its catalog lacked or marked as damaged, and a restored node ended its fetch after two empty listings. Both acted on absence, which a stopping S3 server, a proxy,
an unmounted share or a symbolic link can fake.

**Rule.** Content that was read and matches its digest is evidence. So is a name in a listing. A failed read, a 404 and an empty listing are not. A listing is taken to be complete only up to the last name that it has,
since a store answers in order and may stop anywhere.

## Deletions

No object of a location is ever replaced: every write is conditional. Each deletion below, except the last four, also follows a listing of the catalog that shows this command's epoch.

| What | Where | Evidence when it acts |
|---|---|---|
| The records of expired bases and runs | `planExpiry`, `prepareExpiry` | A later base that is older than `--retain`, and the newest, have just been read, wherever they differ from the removed ones. A base that the store reports as cold is not read |
| The record of an unusable base between those two | The same | The newest is older than `--retain`. The earlier one has been read whole, and `verifyRemovable` passes |
| The record of a damaged base inside `--retain` | The same, `findReplacement` | The store has refused a write for lack of space. An earlier base of the chain, and the runs up to the damaged one's cut, have just been read whole. `verifyRemovable` passes |
| | `verifyRemovable` | The base is still unusable in a new read, and no earlier base needs one of its parts as a copy |
| The record of an abandoned base | `stepResolve` | Its manifest is neither listed nor readable, and a later base is complete or the location is full. A manifest that appears later is recorded again |
| A manifest | `deleteGarbage` | This command has removed its record by one of the first three rows, or has failed to complete it. Any other manifest without a record stops all deletions |
| A part of a failed base | `selectProvenGarbage` | The catalog names the base as failed: its own writer gave it up, or the newest version had it as unfinished and the location is full |
| Any other part | `excludeSharedParts`, `selectProvenGarbage` | The manifests that may refer to it have been read, and so have the holds of two listings. A listing made after the deletion of the manifests reaches the newest verified base. Unless this command has removed the owner, that listing has passed the owner's name, and a read does not find its manifest |
| An increment | `selectProvenGarbage` | It precedes the catalog's first run, and is not after the oldest base, of a listing as above |
| An old version of the catalog | `writeCatalog`, `isGarbage` | Three later versions were created, and the last is listed. The catalog can be rebuilt |
| A version of the catalog in another cluster's location | `writeCatalog` | This command has just created it, and the listing names the other cluster |
| The object of `VerifyStore` | `archive.VerifyStore` | Its name is random, and this call has created it |
| A `.partial-` file | `DeleteAbandonedFiles` | It is an hour old. It is no object, and a paused writer's write then fails |
| The output of a failed attempt of `backup`, or of a restore's download | `deleteOutput`, `downloadBase` | The command has required that directory to be empty, and has written it |

A hold is deleted only by the operator.

## Claims of completeness

| Claim | Evidence |
|---|---|
| A base is complete | Each new part and the manifest were read back, and every part is listed |
| The metric, and status 0 | Every object of the latest restore is listed, and was read after its write |
| The nodes may release their logs | The increment was created. In a directory, the location's subdirectories existed before and after that |
| An empty directory is a new location | Most nodes answer, and none has had a backup at that path; or the operator has created `catalog` |
| A listing of increments is whole | It has no hole and the next name cannot be read, or it is a second listing |
| An object is missing | A listing lacks it, and a read fails too. This only starts a new base, or makes a restore skip a base or fail |
| A placeholder becomes a file | Its content has been synced and has its digest |
| A node needs the backup no more | A listing below `replicas/`, which follows symbolic links, found no placeholder and had no error. No copy of a replica ran during it, and no directory or placeholder was renamed or linked |

## Options

| Not built | Why |
|---|---|
| Delete only a prefix of the bases | It is the simplest safe rule, but a full location whose newest base is damaged would never get another |
| Store all removed IDs in the catalog, and delete only their parts | Parts that an earlier release, a lost catalog or a paused writer left would stay for good |
| In a full location, delete the parts of any unknown owner after the last complete base | It was built first. 5 of 1,200 seeds lost held parts, when the catalog and the listing were hidden together |
| Prove that a manifest is absent by creating its name | A full location refuses the write, and a restore would take the object for a damaged base |
| Keep a descriptor of each placeholder, instead of listing | A day of history has 8,600 segments |

## Limits

- A store that reports a full disk with another error gets no early deletion. The backup then stops advancing until the operator frees space.
- A base whose writer died between its manifest and the next catalog is lost if the store is full, and hides that manifest from both reads and listings. That looks exactly like a base that was killed earlier, whose parts must go or the full location never gets another: `TestKnownIssueHiddenUnrecordedBaseIsDeletedInAFullLocation`.
- Two consecutive listings that omit a hold, but have a later manifest, release the held parts. An operator's deletion of the hold, which is how parts are released, gives the same answers: `TestKnownIssueHoldThatNoListingHasIsReleased`. [One such listing](../bugs/one-listing-released-a-hold.md) does not.
- A command that starts on a mount point with an older backup of the cluster continues that one. Only a running command knows that it is older.

**Tests.** `TestRetainedTimesSurviveFalseAnswers` runs seeded periods of 404s, empty and truncated listings, truncated reads, stalls, outages, a full location, changed `--retain` and kills.
`TestNoRemainingBytesMeanNoPlaceholderUnderRandomFaults` does the like for the fetch. Concurrent steps make a seed's run vary.
