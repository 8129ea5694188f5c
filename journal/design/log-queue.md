# A log that never blocks

## Problem

`slog` writes under a mutex, on the caller's goroutine. With a full pipe on standard error, the first line about an election stopped the Raft loop of a node that had
looked healthy, and SIGTERM did not end it. A closed pipe ended the process with SIGPIPE.

## Options

They were compared by reasoning.

| Option | Why not |
|---|---|
| `O_NONBLOCK` on the descriptor | The flag is shared with the parent and other writers, it tears lines, and it does nothing for a file on a hung disk. |
| A short wait for each line, so that a crash loses none | Each line could then delay the Raft loop by that wait. |
| A bounded queue and one goroutine | Chosen: 4 MiB, whole lines, and a count of those dropped. An exit waits up to 2 s for the queue. |

## Cost and tests

A panic or SIGKILL can lose the lines of the last moment. The runtime writes a panic's trace itself, so with a full pipe a panicking node stays frozen, which its peers treat
as a pause. `TestNodeServesAndStopsWhileItsStandardErrorIsFullOrClosed` runs real processes. With a full pipe on one node and another stopped, the longest gap between
commits was 0.1 s, in one run on a busy machine.
