# A continuous backup exited if it started while its S3 server restarted

**Found by** an independent tester (a model).

**Symptom.** Status 1 within a second, with `connection refused`. Behind a proxy, the same restart gave 502, and the command waited.

**Cause.** Every failed dial counted as a wrong address. `ExpiredToken` likewise counted as a wrong credential.

**Fix.** Both are retried for 30 s, with a warning at the first failure.

**Cost.** A wrong address is logged at once, but ends the command only after 30 s.

**Tests.** `TestCommandStartsDuringAShortOutageOfItsBucket`. `TestCommandReportsAWrongBucketAddressAndExitsWithinTheTimeout` required the exit, and now requires the warning at once and the exit within 30 s.
