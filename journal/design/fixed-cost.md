# The fixed cost of a lightly loaded node

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

**Problem.** At 60,000 actions/s on 48 machines a node used over one core for 1,250 actions a second. The target was half a core, or 400 µs an action.

The [earlier profile](rounds.md) had shown 450 µs, and was misleading: the profiler sees only about half of the CPU time that the kernel charges to the process. The time is spread evenly over Go's
threads, and its monitor thread takes none. A node has about 7,000 packets in each direction, 1,500 syncs and 2,500 timer wakeups a second, and each is expensive in these guests.

The settings were switched [in turn](../measurements/delta-bandwidth.md), with `peak-uniform --stored-scale 0`.

| 48 machines, 60,000/s | µs an action | p50; p99, ms |
|---|---|---|
| 8 processors | 904 | 15.3; 64 |
| **3 processors** | 831 | 15.4; 54 |
| And the [one-round commit](one-round-commit.md) | 870 | 15.2; 59 |
| 3 processors, and rounds of up to 5 ms | 687 | 17.6; 57 |

| 12 machines, 15,000/s | Cores of three nodes | p50; p99, ms |
|---|---|---|
| 8 processors | 1.10; 1.37; 1.24 | 12.2; 27 |
| 3 | 1.01; 1.11; 1.14 | 11.2; 24 |
| 2 | 0.88; 0.94; 1.02 | 12.7; 31 |
| 1 | 0.59; 0.59; 0.67 | 17.2; 47 |
| 2, and client connections polled every 2 ms | 0.86; 0.90; 1.22 | 13.7; 30 |

On 6 machines at 60,000/s, 4 processors instead of 8 saved 5 to 17%, and the median fell from 38 to 35 ms.

**Choice.** A node sets `GOMAXPROCS` to twice its load plus one, and at least 3. One busy sample of 100 ms restores all processors for 10 s. Longer rounds and fewer processors save more, but cost
latency on machines whose cores are idle anyway, so they were not kept. **The target is missed:** even one processor would take about 490 µs. What remains is paid for each packet and each sync, so
it falls only with fewer shards or fewer machines.
