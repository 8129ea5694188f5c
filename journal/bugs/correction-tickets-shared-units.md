# Two corrections burned a buyer's clean units, and refunded one sale twice

**Found by** an independent tester (a model).

**How it showed.** A seller merged 100 units of each of two incidents, and sold 100 to each of two buyers. After both tickets, the second buyer had 400 of its 500 clean units and two refunds.

**Cause.** Each trace took the other ticket's units for clean ones, which leave first. So both put their units in the second sale.

**Fix.** Each trace records how many faulty units every division of a stack, an order or an order's goods leaves. If the tickets together claim more than remains, the second is refused before it registers. If both are registered, the trace is repeated with those units deferred. A joint trace was not built: it would have to start at the earliest ticket that still has units, and widening one ticket would move the units of the others. It is part of [the redesign](../design/correction-rules.md).

**Cost.** The second incident needs the first ticket's flags widened. Every other ticket in the interval is now traced, and not only if faulty units have entered a craft.

**Test.** `checkDividedStackRefusesSecondTicket`, `checkDividedOrderRefusesSecondTicket` and `checkLaterDividedStackIsDeferred` in `TestCorrections` fail without the fix.
