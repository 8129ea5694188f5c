# A correction waited for, or was refused after, other tickets

**Found by** independent testers (models), once each. Their logs were not kept.

## A slow `apply`

**How it showed.** One ran for over 90 s while seven others registered tickets.

**Cause.** A registration is a compare-and-set that must follow a comparison with every earlier one. Each lost attempt is another command's success, so the wait ends with theirs, but the next attempt must first trace the winner's ticket.
It did so from that ticket's start even if the same flags had been traced already.

**Fix.** A repeated registration keeps its trace. On a busy machine, with a feed of 2.4 million effects and seven loops that each reapply one ticket, in one run each:

| | Before | After |
|---|---|---|
| An `apply` alone | 1.9 s | 1.5 s |
| Four beside the loops | 18 to 28 s | 11 to 27 s |
| The loops' median | 18 s | 14 s |

The 90 s were not reached. Each command still traces every other ticket once, and an endless stream of registrations can still delay one. A lock would end that, but an interrupted command would hold it. No promise bounds this time.

**Test.** `checkRepeatedRegistrationKeepsItsTrace` in `TestCorrections`.

## A ticket that stayed refused

140 further histories of a tester's generator, with two tickets or with wider flags, had no applied ticket that was refused later. A ticket with the flags of one of its registrations is never refused for shared units.
One sequence looks like the report. An `apply` of a plan without steps succeeds and registers nothing. If another ticket then registers and shares units, the first is refused for good, before it changes anything.
That is the documented refusal of the second ticket, and widening the other one corrects both incidents: `checkEmptyPlanReservesNothing`.

By reading, if two tickets are registered and one's wider flags then share units with the other, the advice to widen that one cannot be followed, since their selections would overlap. Nothing changes, and those mints are left to be settled by hand. No fix was attempted.
