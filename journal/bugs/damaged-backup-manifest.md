# A backup's manifest had no checksum

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One flipped bit widened a restored credential's scope without a warning. One in a file name of the newest base ended a restore that had two intact earlier bases.

**Cause.** Any JSON that parsed was accepted.

**Fix.** A manifest of format version 2 has its own digest, and one that fails it is unusable like any damaged object. The digest covers the JSON without white space, so other line ends do not change it.
A digest of the protobuf encoding was rejected, because that encoding may differ between versions of the library.

**Not fixed.** Manifests of version 1 have no digest. The released programs refuse an unknown field, and must still restore a backup of their own nodes.

**Cost.** A manifest can no longer be edited.

**Tests.** `TestEveryDamagedBitOfAManifestIsDetected`, `TestRestoreUsesAnEarlierBaseInsteadOfADamagedManifest`.
