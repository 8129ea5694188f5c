# Checks of the fixes of cluster version 8

## Cost at 240,000 actions/s

`peak --stored-scale 0 --rate 240000 --duration 20s --skip-verification` on a 32-core AMD EPYC guest that ran nothing else, in alternating runs. 8d5d458f has the changes of the ledger's rules, the reads and the windows, but not the later ones of retries and of unordered item IDs.

| Build | p50, ms | Worst window, ms | CPU, µs |
|---|---|---|---|
| b5ec0d01 | 15, 11, 11 | 56, 28, 28 | 82, 74, 73 |
| 8d5d458f | 12, 11, 11 | 49, 30, 41 | 78, 75, 74 |

No difference exceeds the spread of one build. No change was measured by itself here.

## Independent tests

Seven testers (models) worked on real processes for 20 to 45 minutes each.

| Build | Part | Finds |
|---|---|---|
| b5ec0d01 | Saturation and more data than memory, with a checked record of 5 million attempts | Two stalls and two memory peaks |
| b5ec0d01 | The three SDKs, with 4.3 million checked actions | A crash, and an unreported lockout |
| b5ec0d01 | Backups, restores and the upgrade from 57a4dd7e, with five replicas and S3 | A delay of 5 s |
| The fixes | Contracts, quotas, reads and corrections | Two stalls and two wrong corrections |
| The fixes | Two histories, formation and indexes | An obsolete shard that went on, skipped history, and a provenance without its import |
| The fixes | SDKs, retries and health checks | Two regressions, and a lockout that a pause hid |
| The later fixes | History, reads, corrections, and exemptions across a restore | Four wrong corrections |

All are fixed but [one correction](../bugs/correction-retained-the-wrong-chargeback.md). No tester has tried the last fixes: those of the two regressions and of the paused lockout.

## Scripts

At 6e528042, 75 of the 79 scripts of earlier bugs pass. L23, H27, H29 and H36 lack the archive's marker file, and pass in copies that create it.
An independent record check passed the seeds 901 to 903 at 5c2a2fbb, two with three replicas and one with five, under 28 faults.
