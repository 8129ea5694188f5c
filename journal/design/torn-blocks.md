# Torn blocks in the log

## Problem

Frames were aligned to 512 bytes, but direct I/O and the page cache both write 4 KiB blocks. Most writes therefore repeated the end of
an acknowledged frame. That is safe only if a power loss leaves each sector old or new. A disk with 4 KiB physical sectors or a
checksum for each block can leave the whole block unreadable.

`TestTornBlocksDamageNoAcknowledgedRecord` leaves each block of the torn write old, new or random. On 6646bba it fails at its first
seed: "replayed 6 records with error <nil>, expected the 8 that were acknowledged". The loss is silent, because the garbled frames look like a torn tail.

## Options

| option | writes and syncs in a round | cost |
|---|---|---|
| Pad each frame to 4 KiB | 1 | Up to 4 KiB of log space for each sync |
| Alternate the last partial block between two locations | 1 or 2 | Recovery and reads must choose between copies; not built |
| Write the partial block to a journal first | 2 | A second sync in the commit path; not built |

Padding was chosen: the device already wrote whole blocks. It also removes the writer's copy of each frame, which is now encoded into an aligned buffer.

`go test -bench Append -benchtime 1500x ./internal/storage/wal`, three alternating runs on a shared AMD EPYC guest. Figures are for one sync.

| record | disk bytes before | after | log bytes before | after | CPU µs before | after |
|---|---|---|---|---|---|---|
| 200 B | 4,096 | 4,096 | 512 | 4,096 | 82, 127, 71 | 88, 70, 94 |
| 3,000 B | 6,139 | 4,096 | 3,072 | 4,096 | 99, 101, 79 | 97, 81, 85 |
| 20,000 B | 20,480 | 20,480 | 20,480 | 20,480 | 132, 117, 85 | 150, 88, 73 |
| 200,000 B | 203,981 | 200,704 | 200,192 | 200,704 | 238, 247, 198 | 334, 198, 199 |

The CPU differences are within the noise of that machine.

## What it costs

The log's limits count bytes, so they hold fewer small frames. At the highest rate of 2,000 rounds a second, 4 GiB are about 9 minutes.
Two tests of `replica` expect a follower to catch up on 100 entries of 1,000 bytes from the log. Their frames grew from 1.5 to 4 KiB,
and they got a snapshot instead. The test cluster's segment and log sizes were multiplied by four; the assertions are the same.

## Old logs

After each frame the scan tries the next sector, and then the next block. New frames start at the block after the last old one. The format
file is raised to version 2 first: the old scan would take padding for damage and set the log aside, where it now refuses to start.

## Other files

History segments and Pebble's manifest are appended through the page cache, so a torn block there can damage synced bytes. Both have
checksums and hold only what the other replicas hold too, so that replica is rebuilt.
