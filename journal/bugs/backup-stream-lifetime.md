# A backup's stream outlived its credential and its client

**Found by** an independent tester (a model) of overload and access, and an independent reviewer (a model) of the design.

**Symptom.** A revoked operator received a shard's files 10 s after the revocation. A paused `meridian backup` blocked every later backup and base.

**Cause.** The handler waited in `Recv` and `Send`, which ignore the credential's context, and had no timeout after the cut.

**Fix.** The steps run in their own goroutine, and the handler returns when the context ends, or after 20 s without a message. The command sends a keepalive every 2 s to [a node that accepts it](keepalive-to-old-nodes.md), since a shard may wait for hours for its turn to be transferred.

**Cost.** A new step of `BackUpShard`. The command of an earlier release sends no keepalives, and fails if it sends no step for 20 s.

**Tests.** `TestRevocationEndsABackupStream`, `TestPausedBackupDoesNotBlockTheNext`.
