# An exchange took what was inside a requested stack

**Found by** an independent tester (a model) of the clients.

**How it showed.** A contract requested one crate. The acceptor's crate held a million units of ore, which the issuer got too.

**Cause.** A whole stack is moved, with its contents, and a read does not say whether an item has any.

**Fix.** The item precondition has `is_empty`, which the acceptance sets. No composition of the existing operations could check that for a stack of one unit without minting.

**Cost.** One field of the API. The logged precondition carries it in a number that earlier entries leave at 0.

**Test.** `TestGameMechanics/exchange_takes_no_cargo`.
