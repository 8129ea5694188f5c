# Rejected for a lease that was not granted yet

**Found by** an independent tester (a model) of the clients.

**How it showed.** An action overtook the checkout whose epoch it named, and was reported as Rejected. A paused node then executed its copy after the checkout.

**Cause.** Code 300 also answers an epoch above the account's, and the SDK assumed that a refused lease never becomes live.

**Fix.** Such a code is Unknown, and does not run `OnLeaseLost`. Answering code 200 instead would make a mistyped epoch wait for its whole timeout.

**Cost.** None.

**Test.** `TestLeaseThatIsNotGrantedYetIsNeitherRejectedNorLost`.
