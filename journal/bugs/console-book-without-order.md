# The console said that a book had never had an order

**Found by** an independent tester (a model) of the clients.

**Symptom.** It said so after an immediate-or-cancel order that matched nothing.

**Cause.** Such an order leaves no record in the book's history.

**Fix.** The page says that the book has never had a resting order or a trade.

**Cost.** None.

**Test.** `TestConsoleDescribesBookAfterUnfilledImmediateOrder` fails without the fix.
