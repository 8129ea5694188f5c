# Tolerated failures with cut links

## Problem

Two of three nodes advertised a peer port on which nothing listened. Detours hid that so well that `status --wait` succeeded with one tolerated failure and no warning.
Stopping the third node then ended all commits. The status counted healthy voters by rack, and knew nothing of links.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which links are known | Those in use. Two followers exchange nothing until their leader fails, so the cut that matters is the one that is not seen. Also rejected: probing during the poll, since a cut takes three probes and a search to show. | Each node probes its idle links to the other replicas of its groups once a second. |
| What a node reports | Every peer that it cannot reach. That lags behind a restart, and would give warnings about healthy clusters. | The peers that it reaches only through a relay. Both ends have answered the poll, so a relay exists. |
| Which failure breaks a cut pair | That of the relay in use. A cluster of six would report 0 for a cut that any of four nodes can bridge. | The loss of every rack with a node that is linked to both. |
| `status --wait` | Failing for any cut. A harmless one would block a rolling restart. | It fails only while a cut lowers a group's count. |

The count is now a search over sets of racks, at most two deep, in place of a greedy subtraction. It ignores paths through two relays, so it can be too low.
It first took every unlisted link for intact, and [was too high](../bugs/tolerance-counted-a-cut-relay.md) if an idle one was cut. It now counts only confirmed relays.

## Cost and tests

Two packets a second from each end of an idle pair, by construction; not measured. `TestCutOfAnIdleWatchedLinkIsListedUntilItsRepair` and
`TestToleratedFailuresCountTheRelaysOfCutLinks`. On real processes, `status --wait` now fails for the cluster above.
