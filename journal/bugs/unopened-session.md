# A checkout under an unopened session got code 200 until its timeout

**Found by** an independent tester (a model) of the ledger.

**Cause.** The account's shard cannot tell such an incarnation from one whose opening is still on its way.

**Fix.** It prepares that checkout on the location's shard, which always refuses it: with code 200 if the incarnation has been opened, and otherwise with 106. Code 301 would be wrong, since it
is final and the location may open the incarnation later. So would 100, from which the SDK concludes that no copy can commit. An incarnation that a restore has lost can never be opened, and gets 301.

**Cost.** A checkout that overtakes its session's opening gets code 200 after three consensus rounds instead of one, and holds the account's queue meanwhile.

**Tests.** `TestCheckoutUnderUnopenedSessionIsRefused`, `TestCheckoutUnderSessionThatHasNotReachedItsShardIsRetried`, `TestRefusalOfUnopenedSessionDoesNotAnswerCopyWithAnotherSession` and
`TestCheckoutUnderSessionThatARestoreHasLostIsFenced`.
