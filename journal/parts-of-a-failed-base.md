# Each failed manifest left a whole base in the store

**Found by** a model, as an untried lead.

**How it showed.** A test store refused the manifests for 28 s. It then held the parts of five bases, and kept them after a sixth was complete.

**Cause.** A base deleted its parts only after a failed transfer, and tried that once. Other parts stay [until two later bases are complete](prune-of-running-base.md), which never happens if they have filled the location.

**Fix.** The command deletes the parts of each of its failed bases, and tries again before each later base until that succeeds. It keeps them if the store lists the manifest, as after a lost reply.
The same run then leaves the parts of one base, which restores.

**What remains.** The parts of a killed command still wait for two later bases or an operator, since they look like those of another running command.

**Cost.** One more listing for each failed base. If the store creates a manifest after its write has failed and after that listing, the base lacks its parts, and counts as one that has lost an object.

**Test.** `TestFailedBaseKeepsItsPartsOnlyIfItsManifestExists` fails without the fix.
