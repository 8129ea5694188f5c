# Timing an action's stages

## Problem

Runs at 240,000 actions/s had windows with a p99 of 71 to 864 ms and no CPU steal, and on twelve machines the median of loot exceeded its two round trips by 26 ms.
The benchmark gave only percentiles. Each earlier investigation needed a throwaway build ([tail-at-300000.md](../measurements/tail-at-300000.md)), which showed slow queues but not
which of them a slow call had waited in.

## Options

| Option | Why not |
|---|---|
| A flag in the request, and the times in the response | The flag would pass through the call frame, the log entry and the channel message, which are all versioned. A forwarded action is often answered by the second shard's node, which has none of the first shard's times. |
| A histogram of each stage alone | The slowest 1% of a stage are not the slowest 1% of the calls, and percentiles do not add up. It is kept for operators, because it needs no collector. |
| OpenTelemetry | A context and allocations for each span, and again a flag in every frame. Calls travel in batches, which have no context. |
| **A sample that is a function of the request ID** | Chosen |

The ID is in the request, in the command and in the handoff, so each process decides by itself, and nothing that nodes exchange or store has changed. The leader scans the entry's
bytes when it proposes and when it has executed them, so no queue has state for tracing. The benchmark joins the events by the ID's hash.

## Limits

- Reads have no ID and are not sampled. They share the stages up to the apply queue with the actions.
- A wait for a reservation, and the later rounds of a transaction with four steps, all count as `result`.
- A stage between two machines includes the error of their clocks. The benchmark corrects a node's clock by the fastest of its requests to that node, which leaves at most half a round trip.
- `request` and `response` each include the SDK, the kernel, the network and the wait for an event loop's cycle.

## A fault

The first runs on twelve machines had no breakdown. With several workers, the benchmark deleted the bots' files after their upload and before it read their events, and took a missing file for a killed bot. It now reads them first,
and a report without stages says why.
