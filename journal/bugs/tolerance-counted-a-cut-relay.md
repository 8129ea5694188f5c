# The status counted a relay whose idle link was cut

**Found by** the author (a model) of [the count with cut links](../design/tolerance-with-cut-links.md), by reading.

**How it showed.** Four processes in network namespaces, with one shard on nodes 1 to 3. Node 2 was cut off from node 3 and from the spare node 4.
`TOLERATES` was 1 and the status was settled. After a kill of node 1, reads got `NO_QUORUM` for the 15 s of the test.

**Cause.** The status took every link for intact that no node listed as a detour. Nodes watch idle links only within their groups, so nobody listed the cut to the spare.

## Fix

While a node has a detour to a node of its groups, it probes that node through other candidates, and reports those that pass the probe and its reply on direct links. The status counts only those.

| Option | Result |
|---|---|
| Watch the links to all candidates | Rejected. Their silence would count toward the node's isolation. And beyond nine nodes, an intact link does not show that the relay serves both ends |
| Count only relays that share a group with both ends | A spare would never count, so a harmless cut would block a rolling restart. Kept only for a pair of which neither end reports relays |
| Probe the whole path with the frames of a search (chosen) | Earlier releases relay and answer them, so one upgraded end is enough. No echo is awaited, so a silent candidate is only not confirmed |

The first version also probed the relay in use. That reply had no direct probe of the same time, so the repaired link never seemed to keep up, and the detour did not end. An existing test showed that.

A search skips a node whose process has ended until its next stamp, which a restarted spare may never send. These probes ask it for one.

**Cost.** At most 15 probes and 15 stamps a second for each such detour, beside the 40 that it already had, by construction. A healthy cluster sends none.
A confirmation is up to 2.5 s old. While both ends of a cut run an earlier release and only a spare could relay, the count is too low and `status --wait` fails, until one end is upgraded.

## Tests

`TestToleratedFailuresCountOnlyConfirmedRelays`, which fails with the old count, and `detour/confirmed_relays_test.go`. On the four processes, once each:

| Cuts of node 2 | Binaries | `TOLERATES` | Without node 1 |
|---|---|---|---|
| To 3 and 4 | Before the fix | 1 | No quorum |
| To 3 and 4 | Fixed | 0 | No quorum |
| To 3, also after a restart of node 4 | Fixed | 1, and settled | A read in 0.5 s |
| To 3 | Node 1 fixed, the others 57a4dd7e | 0 | Not tried |
| To 3, and then to 4 | Nodes 1 and 2 fixed | 1, and then 0 | No quorum after both |
