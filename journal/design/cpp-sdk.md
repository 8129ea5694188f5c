# The C++ SDK and the conformance suite

> This entry describes the first version. [The present one](engine-sdks.md) has no exceptions, feed or contracts. The first is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

## Problem

Game servers are written in C++, and a tick must never wait for the ledger. The rules for an SDK were prose, checked only by tests inside the Go package.

## Design

These choices were reasoned, not measured against each other.

| Question | Choice | Not chosen |
|---|---|---|
| Who does I/O | One thread for each client. It shares only lists with the game, which either side splices in constant time under a lock | Polling in the tick: a level load would lose the session, and a handshake would run in a tick. The Go SDK's one lock: a scan of 8,192 pending calls would hold up `submit` |
| Sockets | Standalone Asio on OpenSSL, in one file and a namespace of its own | gRPC, a large dependency for a protocol that [costs more](client-protocol.md) |
| Request IDs | `submit` consumes the request, and the result builds the retry | Writing the ID into the caller's request, for which Go needs a hidden fingerprint to tell a retry from a reuse |
| Their random bits | `getentropy`, buffered for each thread and discarded after a `fork` | A seeded generator, which a forked server would repeat |
| The feed | `/v1/feed` through libcurl, in an object file of its own | gRPC |
| Contract terms | nlohmann's JSON | Protobuf's JSON, which quotes 64-bit integers, so that Go would refuse them |

Checked in the libraries' documentation: `SSL_CTX_set_alpn_protos` returns 0 on success, an empty host name turns the check of the name off, `CURLOPT_CAINFO_BLOB`
replaces the system's bundle, and generated C++ has stricter rules for the runtime's version than other languages. So the package requires the exact protobuf version.

## Time in a tick

`meridian-benchmark` against `meridian dev`, on a 32-core AMD EPYC guest with a load average of 85 to 125 from other work. No idle machine was measured. Variants
alternated, and each cell has both runs, in µs. Commit 45e8edb has neither change.

**The wakeup preempted the tick.** `flush` only posts to the I/O thread, but on a busy host that thread then took the tick's processor.

| p99 of `flush` | Default policy | `SCHED_BATCH` |
|---|---|---|
| 1 call a tick | 626; 1,665 | 51; 61 |
| 20 calls | 656; 1,181 | 35; 46 |
| 1,000 calls | 2,350; 1,200 | 71; 42 |

The price should be a later start of the I/O thread on a saturated host. It did not show above the noise: at a load of 40 to 60, the median blocking read took 2,564, 2,687 and
2,525 µs without either change, and 1,650, 4,013 and 2,192 with both.

**The tick freed large responses.** An arena frees few blocks, but still destroys each item's attributes. A call whose batch has 32 KiB or more now returns to the I/O thread.

| A read of 20,000 items in each tick | Freed in the tick | On the I/O thread |
|---|---|---|
| `run_handlers`, p50 | 1,499; 845 | 6; 6 |
| `run_handlers`, p99 | 10,611; 7,276 | 46; 14 |
| Waits of the tick's thread in 250 ticks | 26; 32 | 0; 0 |
| CPU of a call on both threads | 6,241; 4,941 | 5,986; 5,860 |

The manual has the second run with both changes. In the first, the longest `submit` took 1,701 µs, `flush` 3,328 and `run_handlers` 3,002, with no wait in any tick: the thread was preempted.

## The suite

A driver process for each SDK takes commands in JSON. A real cluster shows that actions apply once through faults. It cannot produce a given code on demand or show
what is sent, so scripted nodes check the outcomes' table, the pacing of retries, routing and the resumption of notifications. Builders are compared by their requests,
and each step of a contract is built by every SDK and committed from one.

- Of 18 faults planted in the C++ SDK, one at a time, the suite caught all: two rules of outcomes, `retry_after_ms`, the budget, the backlog's window, the resend, a late
  refusal, pongs, `is_busy`, resubscription, the return to the preferred node, the certificate check, renewal, repeated notifications, repeated lost leases, the feed's
  position, the courier's seal and request IDs after a `fork`.
- It found one fault in the Go SDK. Calls that a reconnection moved to the backlog armed no timer, and waited for the next batch or check of the link.
  `TestOldCallIsDeferredOnANewConnection` timed out before the fix.
- Two tests first sent megabytes to the driver as JSON. Under ThreadSanitizer that took 2 s of CPU for each 1.4 MB, and on two cores the calls timed out. The drivers now
  generate those bytes. Sizes and timeouts are unchanged.
- The test of a paused instance first ran beside tests that abandon their sessions. The [grace period](sessions.md) then made a 3 s session last 18 s, and in one run on a
  saturated machine more than the test's 30 s. It now runs before them, with the same limits.
- The test of notifications accepts no gap, but sometimes got one. The first guess, a cluster in its first second, was wrong. At the cluster's first subscription, each shard starts its log
  at its own timestamp, which was up to 41 ms above the first resume timestamp. A resumption from that one gets a gap, which is safe. With an earlier subscription, the test failed
  in 0 of 44 runs, against 15 of 44.
- The generated files cannot share a unity build, because they define the same static names.
