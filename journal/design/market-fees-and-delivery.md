# Fees per book, fill-or-kill and delivery containers

## Problem

Every book charged 1% of each fill, rounded down and burned: 1,000 fills of one unit at 99 paid nothing, and one fill of the same goods paid 990
(`TestSmallFillsPayTheFeeOfOneLargeFill` keeps both numbers). An order could not fill whole or not at all, and its goods always arrived at the top level.

## Rounding

The options were compared by arithmetic, at 1%. Only the last was built.

| rule | 1,000 fills of 1 at 99 | 1,000 fills of 1 at 1 | fault |
|---|---|---|---|
| each fill, down | 0 | 0 | Small fills evade it. |
| each fill, up | 1,000 | 1,000 | A buyer can take a seller's whole proceeds with small fills. |
| a remainder for each book | 990 | 10 | One seller pays another's fractions, and can time that. |
| each sell order, up | 990 | 10 | Four bytes in each order. |

Those bytes were padding in the order's cache line. A book without a schedule keeps the old rule, because rounding up would charge existing games' sellers more.

## Guards that depend on matching

A book decides last, and the actor's shard has reserved funds by then without knowing the schedule. So an order states `max_broker_fee`, as an amendment
states `additional_funds`. Taking the fee from the escrow does not work for a sell, which has no money there.

A rejection must leave the book unchanged. Fill-or-kill and the broker fee therefore walk the makers once without changing them. Other orders skip that walk.

## Delivery

In a cancellation, the actor's shard votes before it knows which containers the orders name. All goods for a container therefore become payable, and only a
settlement puts goods into containers. That costs a taker up to one settlement tick. A settlement cannot be rejected, so it falls back to the top level. It does so also for a
checked-out container: delivering there would let a third party's fill change a ship that an instance is simulating.

## Cost

`BenchmarkOrders/HotBook` and `BenchmarkCancelAndReplace`, on a book without a schedule, with no allocation in any version. Instructions are from cachegrind, as the difference of two run lengths.
Times are the minimum and the median of eight alternating runs on an overloaded machine, whose runs differ by up to a factor of two.

| version | HotBook, instructions | ns | CancelAndReplace, instructions | ns |
|---|---|---|---|---|
| before (514e44b) | 3,764 | 864, 1,183 | 5,408 | 2,443, 3,408 |
| first version (090521f) | 3,955 | | 5,706 | |
| no calls for unused features, terms by pointer | 3,896 | 854, 1,266 | 5,593 | 2,482, 3,465 |

## Checks

The simulator caught each of the seven planted bugs. `delivery-enters-checked-out-container` first counted as not caught, although 70 of 300 seeds failed: the checker reports two
violations for it, and the entry named the one that a run does not print.
