# SDKs for Unreal and Unity

## Problem

A game in C++ had only gRPC, and so had to implement every rule for an SDK itself. The
[first C++ SDK](cpp-sdk.md) was never released. It threw exceptions, called Linux directly, and predated over 40 commits to the Go SDK. Unity had nothing.

## C++

| Question | Choice | Not chosen |
|---|---|---|
| Errors | `Expected`, `SubmitStatus` and `Result`. Asio's few remaining throws abort | Catching inside the library, which still needs exceptions in the engine's toolchain |
| Messages | Protobuf's lite runtime, which has no reflection and no global registry | The full runtime |
| System calls | Asio, and OpenSSL for random bytes | libuv, which has no TLS |
| Request IDs | One `RAND_bytes` each | The earlier buffer, which needed `pthread_atfork` |
| The I/O thread's policy | A callback of the game | `SCHED_BATCH` inside the SDK. A game that does not set it loses [that gain](cpp-sdk.md#time-in-a-tick) |

The feed and the contract builders were not ported. The feed needed libcurl and protobuf's JSON, which the lite runtime lacks. The contracts are a second copy of
game rules that had changed in Go since, and reported errors by exceptions.

The sources pass a syntax check with MinGW, and with Clang 16 and libc++, which showed one comparison that only libstdc++ has. Clang 14 lacks the ranges that they use. MSVC was not available.

## C#

These choices were reasoned, not measured against each other.

| Question | Choice | Not chosen |
|---|---|---|
| Transport | The framed protocol, with a generator of 190 lines and a codec of 220 | HTTP and JSON: one request for each action, no pings, `is_stopping`, advice or deferred requests, and so not the same rules. Google.Protobuf: a package whose version a Unity project must keep in step |
| Selecting that protocol | The server name `framed.CLUSTER_ID.meridian`, since Mono has no ALPN | Reading the first byte, which the HTTP server would need back |
| Generated code | Made in each build | Committed: every change of the API would have to regenerate it |
| API level | The .NET Standard 2.0 reference assembly of the .NET SDK, a subset of 2.1 | 2.1 itself, whose reference assemblies are a package |
| Threads | Its own, with blocking sockets | The thread pool, which a game can exhaust while a renewal is due |
| Verifying a node on Mono | The authority as a trust anchor of Mono's TLS library, set by reflection | An ECDSA verification of our own |

`--allow-tls12` is off by default, since only Mono needs it. It allows ECDHE with AES-GCM or ChaCha20, and never applies between nodes.

C# does not route, which costs a forwarded call one round trip between nodes.

## CPU

Microseconds for an action in three runs, with a load average of 18 to 32 on 32 cores. Each is 100 ticks of 20 ms against three local nodes. Mono's clock has steps of 10 ms, or 100 us in the first row.

| Actions a tick | Go | C++ | .NET | Mono |
|---|---|---|---|---|
| 1 | 219; 184; 183 | 231; 145; 171 | 878; 720; 788 | 800; 600; 800 |
| 20 | 16.6; 13.9; 16.8 | 18.3; 12.2; 15.4 | 35.9; 31.7; 34.2 | 75; 65; 65 |
| 200 | 4.4; 3.8; 4.4 | 4.6; 3.4; 3.7 | 5.9; 5.5; 5.3 | 11.0; 9.5; 10.0 |

The fixed cost of a tick dominates: at most 4.4% of a core in C#, where a batch passes three threads. It was not profiled or tuned.

## What the suite found

- **Go: a call stalled after a reconnection.** Calls that moved to the backlog armed no timer. The first version had fixed that, and the fix was lost with it.
  `TestOldCallIsDeferredOnANewConnection` timed out.
- **Go: a subscription ignored code 301.** The rule that this code leaves an `open_session` unknown applied to every session call, so a resumed subscription repeated its
  request until a renewal ended it, and for ever without a session. `TestSubscriptionResumesAndDropsRepeats` timed out.
- **C++ and C#: a late renewal restarted a large transfer** on another node. `TestRenewalsBehindALargeResponseUseASecondConnection` failed for both. Unlike Go, they then send renewals only on the second connection.
- **C#: `Dispose` returned while a handshake ran,** and Mono aborted or exited with status 1 if the process then ended. It now waits for its threads.
- **Mono 6.8 hangs on some returns from `Main`.** It failed one run of the suite in six, and the first guess was the bug above. But 4 of 576 drivers still hung after that fix, and so did 2 of 900 runs of a
  program that only starts tasks. With `Environment.Exit`, none of 566 drivers and none of 6,000 such runs did.

Twenty faults were planted together in the new rules: nine in each SDK, and one in each runtime's check of the signature. Eighteen failed the test of their rule. The other two moved without the advised node's consent, and back
before the test looked. It now counts connections, and catches them.

One test was wrong at first. Its second node advised the first, so on two cores a client correctly moved back before the test had finished.

## Contracts

A contract's terms are stored in the ledger as the Go SDK's JSON, so a new format would have split the games that mix SDKs. Both SDKs write those bytes, and read what Go writes: any UTC offset, nanoseconds
and years up to 9999. Both at first [changed some of those times](../bugs/contract-times-were-rounded.md).
Without exceptions, C++'s JSON library aborts on a field of the wrong type, so the decoder checks each type first. The suite stores malformed terms to check that.

The suite does not run each contract through each SDK. It requires every step to equal the Go SDK's, whose steps are tested on a cluster, and requires the same builders to fail.

## Why the Go SDK was not a module of its own

A [later attempt](go-modules.md) built the modules, and was removed before its release.

One module with both `api` and `client` under their import paths must be rooted at the repository, so the server would become the nested one. The alternative is three nested modules: `api`, `client` and `internal/base`.
In a trial of that, `./...` matched 76 of 104 packages, so the usual test, vet and lint commands would silently skip the SDK. Without a workspace file the server needs `replace` directives, which `go install` of a version refuses,
or tags that precede each change. The SDK's tests also import the gateway, which would put the server back into its module graph.

So only the imports changed: `api/slots` and `api/access` hold what the SDK took from `ledger`, and `auth` from the SDK. An external program lists 98 modules in its graph, and links 9 besides Meridian.
