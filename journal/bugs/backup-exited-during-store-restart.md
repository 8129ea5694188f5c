# A continuous backup exited if it started while its S3 server restarted

**Found by** an independent tester (a model).

**Symptom.** Status 1 within a second, with `connection refused`. Behind a proxy, the same restart gave 502, and the command waited.

**Cause.** Every failed dial counted as a wrong address. `ExpiredToken` likewise counted as a wrong credential.

**Fix.** Both are retried for 30 s, with a warning at the first failure.

**Cost.** A wrong address is logged at once, but ends the command only after 30 s.

**Tests.** `TestCommandStartsDuringAShortOutageOfItsBucket`. `TestCommandReportsAWrongBucketAddressAndExitsWithinTheTimeout` required the exit, and now requires the warning at once and the exit within 30 s.

**A bucket that hangs.** Another independent tester (a model) found that the command still exited at once, after 5 s, if the bucket accepted connections and then stayed silent. That timeout had an error of no known type.
It is now an outage too. The first test has that case, which fails without the fix, and the tester's script passes.
