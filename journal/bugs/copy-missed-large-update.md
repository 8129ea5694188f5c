# A copy that had missed many credentials evicted its original

An independent tester (a model) of the fixes for rotation and large credentials started a copy from before a rotation and 16 MB of credentials, with client connections of 100 Mbit/s. The copy took over, and the healthy original exited.

**Cause.** The copy got the new keys only inside all of the topology's changes, which took longer than the lookup's 1 s. Its probe then failed on the original's certificate.

**Fix.** The lookup asks for the changes without credentials. A longer timeout would delay each start that has an unreachable seed.

**Cost.** One field in `PeerAddresses`. A seed of 57a4dd7e ignores it.

**Test.** `TestCopyLooksUpItsOriginalWithoutTheCredentials`.
