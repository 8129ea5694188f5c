# `correction apply` cancelled an order that the operator had spared

**Found by** an independent tester (a model).

**How it showed.** The order's holding was set to `"0"` in the plan. It was cancelled, lost its priority, and its units returned unburned.

**Cause.** Every order was cancelled if the step burned any unit of its type.

**Fix.** One function distributes a burn over stacks and orders, for the cancellations as for the burns. An order is cancelled only if it gets a part.

**Cost.** A round in which an account has faulty units in a book computes what is due twice.

**Test.** `checkSparedOrderRests` in `TestCorrections` fails without the fix.
