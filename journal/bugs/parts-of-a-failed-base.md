# Each failed manifest left a whole base in the store

**Found by** a model, as an untried lead.

**How it showed.** A test store refused the manifests for 28 s. It then held the parts of five bases, and kept them after a sixth was complete.

**Cause.** A base deleted its parts only after a failed transfer, and tried that once. Other parts stay [until two later bases are complete](prune-of-running-base.md), which never happens if they have filled the location.

**Fix.** The command deletes the parts of each of its failed bases, and tries again before each later base until that succeeds. It keeps them if the store lists the manifest, as after a lost reply.
It also keeps them after any failed write of the manifest, except one that a full file system has refused, since the store may complete that write later.

**A failed attempt.** The first fix (5962393) relied on the listing alone. An independent tester (a model) of the archive had a bucket take 7 s for a manifest. The upload timed out after 5 s,
the listing lacked the manifest, and the parts were deleted. The manifest then appeared, and `restore` failed with "base-parts/… is missing".
No delay before the listing would exclude that. Neither does a bucket's refusal, because its client repeats uploads.

**What remains.** The parts that it keeps [can fill a bucket](failed-manifest-filled-a-bucket.md).

**Cost.** One more listing for each failed base.

**Tests.** `TestFailedBaseKeepsItsPartsOnlyIfItsManifestExists` fails without the fix, and `TestBaseKeepsItsPartsIfItsManifestIsCreatedAfterATimeout` with the first one.
