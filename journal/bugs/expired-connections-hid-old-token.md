# Connections of expired credentials hid an old token from a finish

An independent tester (a model) of the fixes for rotation and large credentials kept 60 connections of expired credentials open to each node. `authority rotate --finish` succeeded without `--force`, and stopped a backup that used its old token.

**Cause.** A node reports at most 10 credentials with old tokens. Expired ones counted toward that limit, and the finish then ignored them.

**Fix.** The node skips expired tokens before the limit applies, at no cost.

**Test.** `TestConnectionsOfExpiredCredentialsHideNoOutdatedOne`.
