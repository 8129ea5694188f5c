# Reads showed expired orders while the cluster's time was unknown

An independent tester (a model) of the core restarted two of three nodes with clocks that differed. A read showed an order 11 s after its `expire_time`.

**Cause.** The leader compared the book's next expiry with the time, which is 0 while it is unknown.

**Fix.** Without the time, any order with an expiry counts as possibly expired. The read is then logged, and so waits for the time as an action does.

**Cost.** Such reads wait for up to 30 s. Books without an expiring order, and accounts, can still be read.

**Test.** `TestReadOfABookWithAnExpiryWaitsForTheTime`.
