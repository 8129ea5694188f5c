# Two operators revoked each other

**Found by** an independent tester (a model) of overload and security.

**How it showed.** Two simultaneous revocations left no operator credential. An operator whose credential expires could also revoke the last one that does not.

**Cause.** The only check was on the gateway, and compared the credential with the caller's.

**Fix.** The topology group's leader refuses the request of a revoked caller, and the revocation of the last operator credential that never expires.
A cluster that has only expiring ones should create one that does not. One that has none left cannot be repaired through its API.

**Cost.** Before the credential of `init` is revoked, its successor must be created without an expiry.

**Test.** `TestOneOperatorAlwaysRemains`.
