# The feed could not pass records that compress well

**Found by** two independent testers (models), of the market and of stress. After an import of many similar items, `export` and `verify` never passed that
position, and the feed ended with code 201. A read of 3.8 million wallets failed in the same way on every node but the shard's leader.

**Cause.** A scan was bounded by stored, compressed pages, and returned the records decompressed. The transport refuses a frame above 64 MiB, and the feed repeated the same call.

**Fix.** A scan lowers its end once it has decompressed twice its limit, also for the audit and the supply changes. Nothing stored changes, so existing histories become
readable. A reply that cannot be divided, such as all wallets of an account or a shard's tally, may have 2 GiB, the limit of a protobuf message.

**Cost.** A frame of 256 MiB or more has a longer header. A history that compresses well takes more calls.

**Tests.** `TestFeedPassesCompressibleRecordsInBoundedReplies`, `TestScanWithALoweredEndHasEveryRecordUpToIt`, `TestOnlyALargeReplyMayExceedMaxFrameBytes`.
