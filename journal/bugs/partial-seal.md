# `status` called a partly sealed cluster sealed

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `seal` could not reach one leader, sealed the other shards and failed with only a connection error. `status` then printed "SEALED and commits no more actions", and 10 of 30 later mints committed.

**Cause.** `ClusterStatus.sealed` means that the seal has reached one shard. The CLI and the console took it for all.

**Fix.** Each node reports which of its shards are sealed, and the status lists the others in `unsealed_shards`, with a warning. The CLI and the console then say "partly sealed".
`sealed` and the metric `meridian_sealed` keep their released meaning. The error of `seal` says that the seal is incomplete. Only its success proves that earlier actions are decided too.

**Cost.** In a sealed cluster, a node's report has the ID of each of its shards. A sealed shard with no live replica is listed as unsealed.

**Test.** `TestStatusDistinguishesAPartialSeal`.
