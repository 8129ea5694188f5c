# An instance's closure answered a service's call

The checker reported it once in CI, in a test of rolling upgrades that was never released: a service's `resolve_request` returned an instance's closure, whose timestamp lay inside that call of 8 ms.

**Diagnosis.** A stored closure of an instance never answers a service, and the test had no archive, so the lookup in [early-replies.md](early-replies.md) was not the cause. Neither was the upgrade.
The timestamp shows that the closure was made while the call waited, and a `resolve_request` waits only by joining an attempt:

1. An action with a session is handed off. The service's `resolve_request` cannot cancel it, and joins it.
2. The other shard declines. The new attempt inherits the joiners, and can be cancelled.
3. An instance's `resolve_request` cancels it, and every joiner gets that closure.

The CI run kept no trace, so this is an inference, but the sequence gives the same response on a3c38c8. A service's copy of the action that had joined got the closure too. In both cases
the service was told that its action would never commit, although a copy without a session still could.

**Fix.** The joiners of an attempt that an instance closes get `CODE_UNAVAILABLE`, as those of a fenced attempt do. Their retry is judged by their own role.

**Cost.** One retry for each such joiner.

**Test.** `TestClosureOfInstanceDoesNotAnswerJoinedCallsOfService`.
