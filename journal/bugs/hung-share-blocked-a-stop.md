# A query of a hung share kept a node from stopping

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. After one query of a hung archive directory, the node was still running 60 s after SIGTERM.

## Cause

A system call on a hung share ignores every context, and a replica waits for its queries before it closes.

## Fix

A read runs on a goroutine of its own, and passes its bytes through a pipe. The caller returns when the node stops, or after 15 s without progress. At most 2,048 reads may be blocked, since each holds a thread.
Writes are the archiver's, for which nothing waits.

From the page cache, on a busy machine, a read of 16 KiB takes 94 µs instead of 23, and one of 64 MiB 28 ms instead of 21.

## Test

`TestReadOfAHungDirectoryEndsWithTheNodeOrAtItsTimeout`. With the tester's script, adapted to confirm the directory, the node exits 0.6 s after the signal.
