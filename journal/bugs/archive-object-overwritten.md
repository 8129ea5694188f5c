# A damaged segment replaced the only good copy in the archive

**Found by** an independent tester (a model) of the operator's tools. One node was behind with its archive, and the others had deleted the segment. Its read of the object failed, and a bit of its
segment changed between the digest and the upload. It uploaded the damaged bytes over the verified object.

**Cause.** The upload read the file a second time, without verifying it.

**Fix.** The upload reads through a reader that verifies each page, so it fails before an object is published, and the replica reports damage. An upload after a failed read can still replace an object, but only with equal bytes.

The tester also noted that a receipt does not name its archive, so a changed `--archive` got none of the old segments. After each start, a log now reads one page of the object of each local segment, and uploads those that are missing.

**Cost.** One more checksum of each uploaded page, and one small read of the archive for each local segment after a start.

**Tests.** `TestSegmentThatIsDamagedDuringItsUploadReplacesNoObject` and `TestLocalSegmentsAreCopiedToANewArchive` fail without the fix.
