# A page with split_records exceeded 4 MiB

**Found by** an independent tester (a model) of the market: four trades of a container with 17,000 items gave a page of 5.2 MB.

**Cause.** The page was bounded in the history's compact encoding, and only each record as protobuf. A record could also exceed its bound by one effect, which may be an import of 2 MiB.

**Fix.** The page ends before the record that would take its protobuf above 3 MiB, and a record before the effect that would take it above 2 MiB.

**Cost.** With `split_records` the shard also decodes short records.

**Test.** `TestSplitRecordsBoundAPageOfSeveralRecords`.
