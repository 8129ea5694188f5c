# Three SDKs with one behaviour

## Problem

The C++ and C# SDKs were ported without several fixes of the Go SDK, and with other constants. The conformance suite did not notice: those fixes had tests only in the Go package, and no test fixed a duration.

## Durations

| Option | Why not, or why |
|---|---|
| One core for all languages | A rewrite, and a native library in each Unity project |
| Generate the constants of each SDK from one file | It would not show how a constant is used. One SDK had the right timeout with the wrong factor |
| State them in the manual, and measure each SDK against that table (chosen) | `TestDurationsAreThoseOfTheManual` parses the table, and fails if a row has no check |

A measurement must lie within 5% of its row, plus 40 ms above. Short delays are measured after several doublings, and the earlier tests of lower bounds stay.

The durations and seven other new cases are about timing, so a process that gets no CPU rightly changes their result. The others order their events: a node refuses connections or withholds an answer until the test has seen the previous step.
The first version repeated a failed trial up to 40 times. An independent reviewer (a model) refused that, since it would also pass an SDK that is wrong only now and then.
A failed trial is now discarded only if a stall was measured during it: of 100 ms, or as long as the measurement's distance from its bounds. Any other failed trial fails the test.
A stall is a late ticker in the test, or the wait of one of the driver's threads for a CPU within 200 ms, after its start. A ticker alone does not see a runtime that compiles on a fraction of a core.
On a machine that is never free of such stalls, a fault that shows only now and then could still be discarded with its trial.

## Earlier bugs

Each cell names the SDKs that failed the case, in one run of the present suite against the drivers that were built from that commit. C# failed alike on .NET and Mono. A dash is no failure: the fix is older than that commit.
Durations are in quotation marks, and `Test` is left out of the names.

| Bug | Conformance case | 57a4dd7e | b5ec0d01 |
|---|---|---|---|
| [Rejected after code 100](../bugs/sdk-false-rejection.md), [on a retry](../bugs/sdk-retry-rejected-by-another-node.md) | `OutcomeIsRejectedOnlyIfNoCopyCanCommit`, `RefusalByAnotherNodeLeavesTheOutcomeUnknown` | All | - |
| [Rejected after an instance's closure](../bugs/sdk-false-rejection.md), [a shared ID](../bugs/resolve-of-a-shared-id.md) | `ResolveNamesTheSessionAndAnInstancesClosureRejectsOnlyThen` | - | - |
| [A future epoch](../bugs/sdk-future-epoch.md) | `LeaseThatMayStillBeGrantedIsNeitherRejectedNorLost` | - | - |
| [Rejected for an open session](../bugs/sdk-open-session-rejected.md) | `OpenWhoseSessionHasEndedIsUnknown` | - | - |
| [The same with notifications](../bugs/subscribed-open-rejected.md) | `FailureBeforeTheSubscriptionLeavesTheOpenUnknown`, `RefusedRenewalBefore…` | All | - |
| [A delayed open](../bugs/sdk-delayed-open-session.md) | `OpenThatTimesOutIsRepeatedUnderItsID`, `UnknownOpenIsRepeated…`, `PartialFenceResolves…` | - | - |
| [A replaced request ID](../bugs/sdk-replaced-request-id.md) | `RequestIDOfTheCallerIsKeptWithAnotherBody` (new) | - | - |
| [Pages hid a checkout](../bugs/listing-hid-checkout.md) | `PagesOfAListingHaveTheLeaseVersion` | C++, C# | - |
| [An ignored filter](../bugs/credential-filter-was-ignored.md) | `HistoryPageThatIgnoresTheCredentialFilterIsRejected` | All | - |
| [A dead connection](../bugs/sdk-dead-connection.md) | `SilentConnectionIsReplacedWhileTheOtherNodeIsDown` | C++, C# | - |
| The same with a repeated address | `SilentConnectionIsReplacedIfItsAddressIsListedTwice` (new) | - | - |
| [Short calls on a silent node](../bugs/short-calls-stayed-on-silent-node.md) | `CallsWithShortTimeoutsLeaveASilentNode` | All | - |
| [A slow response looked silent](../bugs/sdk-silent-node.md) | `SlowLargeResponseCausesNoFailover`, `RefusalsOfANodeThatIgnoresPings…` (new) | - | - |
| [The same within a TLS record](../bugs/engine-sdks-lacked-later-fixes.md) | `ProgressWithinATLSRecordCausesNoFailover` (new) | C++, C# | C++, C# |
| [A slow upload](../bugs/slow-upload.md) | `ReportsOfASlowUploadCauseNoFailover` (new) | - | - |
| [The silent node's other name](../bugs/failover-redialed-silent-node.md) | `FailoverSkipsTheAdvertisedAddressOfTheSilentNode` | All | - |
| [A stale address](../bugs/stale-address-ends-session.md) | `CallOutlastsAStaleAddress` | - | - |
| [A refusal after a rotation](../bugs/sdk-missed-refusal-after-rotation.md) | `RefusalThatEndsAStreamIsReportedIfNoDialSucceeds` (new) | All | All |
| [Advice without another address](../bugs/sdk-advice-without-another-address.md) | `OutageIsSurvivedIfTheAdviceHasNoOtherAddress` (new) | Go | Go, C++ |
| [An unreachable IP address](../bugs/host-name-with-unreachable-address.md), [the ninth](../bugs/ninth-address.md) | `UnreachableAddressesOfAHostNameDelayNoDialBeyondItsTimeout` (new) | C++, C# | C++, C# |
| [A refusing or silent one](../bugs/host-name-with-refusing-address.md) | `HostNameLeadsToItsNextAddressAfterARefusalOrASilence` (new) | All | All |
| [No TCP timeout](../bugs/engine-sdks-host-names.md) | "TCP timeout" (new) | C# | C# |
| [Renewals aborted a response](../bugs/session-aborted-large-response.md) | `RenewalsBehindALargeResponseUseASecondConnection`, `NodeThatStallsWithinAResponseIsLeft` (new) | - | - |
| [They aborted a request](../bugs/sdk-restarted-large-request.md) | `RenewalsDoNotRestartALargeRequest` (new) | Go | All |
| [A response during the dial](../bugs/response-began-during-dial.md) | `RenewalsDoNotRestartAResponseThatBeginsDuringTheDial`, `ResponseThatBeginsDuringTheDialEndsTheFailover` (both new) | Go | - |
| [A hidden revocation](../bugs/renewal-link-hid-revocation.md) | `RenewalLinkReportsTheRevocation` (new) | - | - |
| [A slow link was never left](../bugs/client-stayed-on-slow-node.md) | `SmallPartialFrameDoesNotPreventNodeChange`, `SecondLargeResponse…` | C++, C# | - |
| [Consecutive transfers](../bugs/consecutive-large-transfers.md) | `ConsecutiveLargeResponsesAreNotRestarted` and two more (new) | All | All |
| [A move during a transfer](../bugs/engine-sdks-moved-during-large-transfer.md) | `LargeTransferPostponesAMoveUnlessTheNodeStops` | C++, C# | - |
| [A transfer during a move](../bugs/sdk-restarted-large-request.md) | `FormerConnectionLastsWhileItsResponseArrives` (new) | Go | Go |
| [Needless or useless dials after failed renewals](../bugs/engine-sdks-lacked-later-fixes.md) | `SuccessfulRenewalAbandons…`, `RenewalLinkLeavesANode…` (both new) | C++, C# | C++, C# |
| [A late return to a better node](../bugs/engine-sdks-lacked-later-fixes.md) | "Return delay for an advised node" (new) | C++, C# | C++, C# |
| [An early resubscription](../bugs/engine-sdks-lacked-later-fixes.md) | "Resubscription delay" (new) | C++ | C++ |
| [Halved timeouts](../bugs/engine-sdks-halved-timeouts.md) | "Unreachable shards", "Silence after an outage", "Probe timeout", "Life of a former connection" (all new) | C++, C# | - |
| [Timeouts stayed doubled](gray-failures.md) | "Silence after a stable period" (new) | - | - |
| [Storms of handshakes](sessions.md) | `SlowOrOverloadedShardCausesNoFailover`, "Dial stagger in an outage" (new) | - | - |
| [Two timeouts let no call finish](../bugs/sdk-timeouts.md), [the largest token](../bugs/large-scope-token-unusable.md) | "Attempt timeout", `LargestTimeoutsAndTokenAreUsable` (both new) | - | - |
| [Starved retries](../bugs/sdk-retry-starvation.md) | `RetriesForAnUnavailableShardDoNotStarveTheOthers` | - | - |
| [The order of a backlog](lasting-overload.md) | `OldCallIsDeferredAfterAnOverloadOnlyWithALongRetryAfter` (new) | All | - |
| [Two stalls](engine-sdks.md#what-the-suite-found), [a closed subscription's batches](notifications.md) | `OldCallIsDeferredOnANewConnection`, `SubscriptionResumesAndDropsRepeats` | - | - |
| Contracts: [step limits](../bugs/contract-step-limits.md), [offer size](../bugs/courier-offer-size.md), [scope](../bugs/courier-offer-scope.md), [item limit](../bugs/exchange-item-limit.md) | `ContractOffersAgreeWithThoseOfTheGoSDK` | - | - |
| Contracts: [a repeated stack](../bugs/exchange-repeated-stack.md), [cargo](../bugs/exchange-takes-cargo.md), [no deadline](../bugs/courier-without-deadline.md), [rounded times](../bugs/contract-times-were-rounded.md), [998 goods](../bugs/courier-contract-of-earlier-release.md) (new, and added after this run) | `Cluster/healthy/contracts` | All | C++, C# |
| [A job's read needed the catalog](../bugs/job-read-needed-the-catalog.md) | `ReadOfAJobNeedsOnlyItsEscrow` | - | - |

The C# driver of 57a4dd7e does not pass the default deadline, so that run says nothing about its offer. Six durations failed for the Go driver of 57a4dd7e only because it closes its client when `connect` times out. With a longer timeout they passed.

Each of the eleven new tests that no old SDK failed, and three of the durations, failed with a fault that was planted in the Go SDK. A first check of the limit of 64 leaders missed its fault, and was replaced.

## Bugs that cannot be a conformance case

| Bug | Why | Its test is in |
|---|---|---|
| The feed's: [timeouts](../bugs/feed-timeouts.md), [retries](../bugs/feed-retries-without-progress.md), [replaced nodes](../bugs/feed-after-node-replacement.md) and the others. Rule 13 | Only the Go SDK has a feed | Go |
| gRPC's: [another cluster](../bugs/sdk-grpc-other-cluster.md), [a named codec](../bugs/named-codec-stream.md) | Only the Go SDK has that protocol | Go |
| [`Flush` waited for the recorder](../bugs/contradictions-in-the-docs.md), [a loop with a backlog](many-instances.md) | Only it has a recorder and a shared event loop | Go |
| [`Checkout` hid its ID](../bugs/sdk-delayed-open-session.md) | Only it has that blocking call. The others submit a request, whose result has the ID | Go |
| [Handlers after `Close`](../bugs/sdk-handlers-after-close.md) | The others run handlers only where the game calls for them | Go |
| [The trigger of the replaced ID](../bugs/sdk-replaced-request-id.md), [edited terms](../bugs/edited-contract-terms.md) | They need an object in the game's memory, and a driver gets only bytes | Go |
| [A loop on code 105](../bugs/request-id-conflict-loop.md) | The fault was in the manual | Go, against real nodes |

## What could be a case, and is not

- [A lookup that hangs](../bugs/cpp-lookup-blocked-dials.md) and [unreachable IPv6 addresses](../bugs/host-name-with-unreachable-ipv6.md) need a DNS server or IPv6 addresses in a network namespace. The first has a test in C++, and the second in Go.
- Of the manual's rules: the random phase of renewals, the retries that an answered call earns, the round trip of 0.3 ms beyond one value below it, the later attempts of a postponed move, the limits of 32 failover timeouts and of a minute's suspension, that a slow node keeps the timeouts long, and `MaxPendingBytes`.

## The manual's rules

| Rule | Files of the suite |
|---|---|
| 1 | `authority`, `failover`, `relocation` |
| 2 | `calls`, `failover` |
| 3, host names | `failover`, `failover_timeout`, `failure_detection`, `slow_link`, `host_name`, `duration_checks` |
| Following the cluster, routing | `relocation`, `routing`, `duration_checks` |
| 4, 5 | `calls`, `retries`, `duration_checks` |
| 6, 7 | `calls`, `sessions`, `unknown_open`, `notifications`, `cluster` |
| 8 | `sessions`, `large_transfer`, `renewal_link`, `duration_checks` |
| 9 to 11 | `sessions`, `cluster_sessions` |
| 12 | `calls`, `builders`, `contracts` |
| Notifications | `notifications`, `cluster_sessions` |

## Repeats and ThreadSanitizer

The whole suite, with all SDKs, passed 20 times in a row on 16 shared cores. The machine's load average was 12 to 67, and below 30 in the last seven runs. One trial was discarded, after a stall of 126 ms.
That was before the last change of the retry groups, and before the third fix below. An earlier version, with the refused trials, passed 20 times at a load of 54 to 159.

Other runs found three faults of earlier tests. Each fix keeps the assertions.

| Test | Load | Cause | Fix |
|---|---|---|---|
| `TestClientReturnsToItsPreferredNode` | About 130 | By reading, the dial of the second node took over 250 ms, so the client also dialed the first, which won | The first node refuses connections until the failover has ended |
| The C++ and C# tests of an overflow's gap | 290 | They counted the node's own gaps after changes of leader | They count only the SDK's gap, and start again if a node reports one for their account |
| `TestCallOfAFormerConnectionIsRepeatedIfThatFails`, in CI | About 90 | As in the first row: a scripted node that had announced its stop still accepted the client | It refuses connections, as a real one does |

An independent reviewer (a model) showed that the third fix no longer caught an SDK that dials the stopping node first, so `TestClientOfAStoppingNodeDialsAnotherFirst` does.
The same review noted that no case has a node that answers no renewal at all: `TestRenewalLinkLeavesANodeThatStopsAnswering` lets it answer one, which ends the doubling of the dials' intervals.

With 400 ms added to each handshake of the other nodes, that last test and two others failed before the fix, and pass with it. `TestFailoverResendsPendingCalls` still fails then, since it allows only two slow dials in a row.

With `CXXFLAGS="-fsanitize=thread -g1 -Wno-tsan"`, the C++ driver, tests and example had no report in four runs of the suite. GCC 12 warns that it does not model Asio's fences, hence the last flag. OpenSSL and protobuf were not instrumented.
