# The cluster's time is an interval

## Problem

Three known issues had one cause: a time that the nodes could not know was used as exact.

- Two nodes of three start, with clocks at T and T + 1 h. They waited 30 s, and then took T. If the second clock was right, orders that had expired filled, and expired tokens passed.
- That wait stopped every action, although almost none depends on the time.
- When most clocks stepped forward, the time followed. Timestamps never decrease, so they stayed ahead after the correction.

[An earlier entry](../bugs/undecided-time.md) concluded that no fix is safe, because it looked for one right time. No such time exists, but the nodes do know an interval.

## Design

A node has bounds, which are equal in a healthy cluster. Timestamps use the lower one: a timestamp that is behind heals, and one that is ahead does not.
A leader whose bounds differ logs the upper one as the first input of each entry. The shard that decides a command compares the result at its timestamp and at that bound, and refuses with code 200 if they could differ.

| Decision | With a deadline inside the interval |
|---|---|
| An order, amendment or cancellation | Refused only if it places, names or would meet such an order |
| A read of a book | Refused if the book has such an order |
| The expiry of an order | Postponed: it goes by the lower bound |
| A time precondition | Refused by the shard that decides. A coordinator no longer repeats the check of a commit that it receives |
| A token or join token, and an open stream | Refused. A new join token needs an exact time |
| The first entry after a restore | Postponed: its time gives the floor of all new identifiers |
| The time of a backup's cut | At least the shard's clock, so that retention does not take a new base for one that is years old |

Once a time is confirmed, it follows the monotonic clock. It slews by a tenth toward a median that is up to 5 s away, which covers leap seconds and the usual steps of NTP.
Beyond 0.5 s the time is *disputed*, and the interval reaches from it to the median. Beyond 5 s only a correction of the clocks or an operator ends that.

## Options

Only the chosen ones were built.

| Option | Why not |
|---|---|
| After a step, keep the confirmed time as exact and only warn | Clocks that were behind at the start and are then corrected look the same. Expired orders would fill until an operator acts |
| Slew toward any distance | Wrong clocks would drag the timestamps by 2.4 hours a day |
| A second time in every entry's header | 8 bytes in each entry of a healthy cluster, for a value that equals the first |
| Refuse every command on a book with one uncertain order | With an interval of an hour, nearly every busy book has one |
| Store the operator's acceptance in the topology | It would need that group's majority. A node that accepts has a later confirmation than any that disputes, and the later confirmation already wins |
| End a dispute when the median no longer contradicts the old time | The loss of one corrected node widens the median, and would make the wrong time exact again |

## Cost

A healthy cluster logs the same bytes, and compares two more integers for a decision. A clock frame grew from 57 to 82 bytes. No benchmark was run for that.

A step of most clocks now delays what depends on a deadline, until someone acts, where the cluster used to follow it. So does a suspend of all machines at once, since their monotonic clocks stand still.
`meridian dev` therefore passes `--accept-clock-steps`. A test that sets a ledger's clock can use the same option, or replace `shardserver.Options.GetTimeBounds`.

A starting node waits 2 s for an exact time before it uses an interval, so that a slow first exchange causes no refusal.

## What went wrong

- A server that returned from a suspend sent its stale median with its first reply, and the receiver disputed a correct time for a second. Medians now follow the rule for times: a node that has one ignores a first reply.
- The old test of the 30 s wait asserted that nothing commits, and would have passed without any wait: its nodes had no position store, so their shards waited for the third replica anyway.
- 120 ordinary seeds had 55 entries with an uncertain time, and 400 had no step that needed an operator. The simulator now steps all clocks at once, and restarts a cluster with one node cut off and a wrong minority.

## Evidence

1,500 seeds pass, with 105 such restarts, 58,755 entries with an uncertain time and 18 accepted steps. A seed fails if an entry's interval excludes the true time, or a read shows an order that has expired in true time.
`TestHealthyClusterIsNeverUncertain` runs 50 seeds with restarts, 10% loss and delays up to 2 s. `TestWrongClocksDecideNoDeadline` runs both faults on real processes, built with an overlay that offsets their clocks.

## What remains unknown

If most clocks are wrong and agree when the nodes start, and no running node has the time, the cluster takes their time as exact.
