# Two timeouts of the SDK that let no call finish

**Found by** an independent tester (a model) of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A query that needs 7 s failed with a `timeout_ms` of 40,000 | Every attempt had 5 s | That doubles after each code 203 of a read or a query | `TestTimeoutOfAReadsAttemptsGrows` |
| With the largest `RequestTimeout`, no call was sent | The deadline overflowed | The durations of `Options` are at most a year | `TestLargestDurationsDoNotOverflow` |

**Cost.** A slow query still wastes its first attempts. Giving the first attempt the whole timeout would make a lost frame cost all of it.
