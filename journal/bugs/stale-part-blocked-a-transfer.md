# A stale first part blocked a transfer of credentials

**Found by** an independent tester (a model), at 1aa1cd0c. No release had it.

**Symptom.** Two nodes that had missed 7 MB of credentials restarted together. After 100 s the older one was not ready, and had received 1.1 GB.

**Cause.** The other node's small update advanced its state while its first part was on its way. Its cursor kept the old base, so each supplier started again, and it refused each such part.
[The previous fix](slow-link-never-got-credentials.md) had removed the timeout that used to discard the parts.

**Fix.** A first part with another base replaces what has been received.

**Test.** `TestTransferOfPartsRestartsIfItsBaseIsOutdated`.
