# The checker ignored lookups by transaction ID, and code 106 of a checkout

Both were known gaps, left by the fixes that added [the field](lookups-of-a-shared-id.md) and [the code](unopened-session.md).

**Cause.** The checker compares calls by request ID, and such a lookup may correctly find either of an ID's two results, or none. It checked no cause of an action's 1xx code.

**Fix.** It indexes those lookups by transaction ID.

| Response | Is a violation if |
|---|---|
| A record | It has another transaction ID, actor or request ID than the lookup, or is a commit that the history lacks or holds differently |
| Code 106 of a lookup | The history has that transaction under that request ID, and it was acknowledged before the lookup was sent |
| Code 106 of a checkout | The opening of its session was acknowledged before the checkout was sent |

**Two false alarms.** The new test showed that a correct `get_transaction` of an `open_session` was reported as a lost action, because no session's record was matched with its lookups. By the code, so was that of an
import whose account no other call named, which the replay omitted. Both are now compared with the history. The second has no test.

**Not judged.** A lookup that misses a rejection: neither the history nor the rejection's response has its transaction ID. The simulator's clients send no lookup by transaction ID. With a scratch change that made them, 200 seeds had no violation.

**Tests.** `notFoundCorruptions` in `TestCheckerCatchesEachCorruption`: six wrong responses, and two concurrent ones that must pass.
