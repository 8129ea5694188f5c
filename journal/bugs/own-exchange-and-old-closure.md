# An issuer could not accept their own exchange, and a closure had an old timestamp

**Found by** independent testers (models), and left as [leads](leads.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An issuer who accepted their own priced exchange got code 100 | The builder added a payment from an account to itself | All three SDKs omit such a payment, in every step | The item exchange of the acceptance tests, and a stored contract of the conformance tests |
| On an idle shard, a closed request ID had the timestamp of that shard's last change | The closure read the clock without advancing it. Every other stored result follows a proposal, which does | From cluster version 8, it takes a new timestamp | `TestClosureOnAnIdleShardHasThePresentTimestamp` |
