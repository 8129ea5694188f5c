# One hour at the game's load

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

**Question.** In a [45-minute run](../design/scale.md#45-minutes) of the first release, the p99 of the median second rose from 44 to 98 ms. Was that the growing history?

`a3c38c8` ran `peak --stored-scale 0` at 60,000 actions/s for an hour on 6 machines, with 3 load machines and without the checker. The audit passed, and there was no election, lost session or unanswered call.

| Minutes | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99 of the median second, ms | 80 | 117 | 69 | 74 | 47 | 54 | 44 | 50 | 46 | 35 | 37 | 45 |
| Seconds with a p99 over 200 ms | 59 | 72 | 41 | 11 | 0 | 2 | 0 | 0 | 0 | 0 | 1 | 0 |
| CPU, µs an action | 181 | 185 | 184 | 189 | 177 | 182 | 185 | 186 | 183 | 178 | 190 | 183 |
| Steal of the six, cores | 2.1 | 1.7 | 2.5 | 2.5 | 1.8 | 2.8 | 2.0 | 2.2 | 2.8 | 1.2 | 1.1 | 1.4 |
| Largest node, MiB | 3,774 | 3,816 | 3,860 | 3,911 | 3,966 | 3,997 | 4,033 | 4,048 | 4,066 | 4,066 | 4,072 | 4,077 |

**The drift did not repeat: the p99 fell** while each node's disk grew to 17 GiB. Over the minutes, its rank correlation is −0.61 with time and 0.46 with steal. CPU is level, and profiles of minutes 4 and 58 differ
in no function of the history. So the earlier rise was very probably the other tenants of the hosts, as was suspected then; that run has no record of steal to prove it.

Memory grows until the resident accounts and books reach their share of the limit, and then levels off. The first 18 minutes had seconds with a p99 of up to 6 s, so the hour's p99 is 110 ms and its worst window 4.0 s.
No shard stalled for more than 52 ms, and no link took a detour, which points at a load machine or its tunnel. Those were not measured.
