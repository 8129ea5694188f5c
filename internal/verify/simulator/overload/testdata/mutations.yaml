# Each mutation disables one rule. It replaces the one occurrence of `original` in `file`, and `test` must then fail.
- name: limit
  test: TestThreeTimesTheCapacity
  file: internal/server/admission/connection.go
  original: "\tswitch {\n\tcase headroomBytes <= 0:"
  mutated: "\tswitch {\n\tcase true:\n\t\treturn noLane\n\tcase headroomBytes <= 0:"
- name: minimum-limit
  test: TestLoadThatStartsAtOnceIsNotDelayed
  file: internal/server/admission/limit.go
  original: "minBytes := minLimitBytesPerProcessor * int64(processorCount)"
  mutated: "minBytes := int64(64 << 10)"
- name: base-latency
  test: TestLimitDoesNotBindBelowCapacity
  file: internal/server/admission/limit.go
  original: "l.baseLatency.Store(int64(sorted[len(sorted)/4]))"
  mutated: "_ = sorted"
- name: queue-delay-follows-base
  test: TestFaultyShardsDoNotDelayCallsToOthers
  file: internal/server/admission/limit.go
  original: "max(baseLatency, minQueueDelay)"
  mutated: "minQueueDelay"
- name: base-ignores-limited-windows
  test: TestThreeTimesTheCapacity
  file: internal/server/admission/limit.go
  original: "case l.isBinding[priorityOrdinary].Load():"
  mutated: "case false:"
- name: base-ignores-deferred-windows
  test: TestBacklogDrainsAtTheSpareCapacity
  file: internal/server/admission/queue.go
  original: "c.limiter.markBinding(priorityDeferred)"
  mutated: "_ = c"
- name: initial-windows
  test: TestFaultyShardsDoNotDelayCallsToOthers
  file: internal/server/admission/limit.go
  original: "case len(l.baseSamples) < initialWindowCount:"
  mutated: "case false:"
- name: base-rises-at-minimum
  test: TestLimitFollowsALongerBaseLatency
  file: internal/server/admission/limit.go
  original: "if !isAtMinimum(priorityOrdinary) ||"
  mutated: "if true ||"
- name: base-rises-beyond-cap
  test: TestLimitFollowsALongerBaseLatency
  file: internal/server/admission/limit.go
  original: "(latency + excess) * 5 / 4"
  mutated: "latency * 5 / 4"
- name: latency-cap
  test: TestSlowShardsDoNotDelayALoadThatHasRisen
  file: internal/server/admission/limit.go
  original: "min(latency, l.getLatencyCap())"
  mutated: "latency"
- name: limit-follows-usage
  test: TestThreeTimesTheCapacity
  file: internal/server/admission/limit.go
  original: "min(inFlightBytes, l.getLimit(priority))"
  mutated: "l.getLimit(priority)"
- name: low-gain-near-target
  test: TestThreeTimesTheCapacity
  file: internal/server/admission/limit.go
  original: "minGain = 0.25"
  mutated: "minGain = 1"
- name: full-gain-far-below-target
  test: TestFaultyShardsDoNotDelayCallsToOthers
  file: internal/server/admission/limit.go
  original: "min(max(errorSeconds/queueDelay.Seconds(), minGain), 1)"
  mutated: "minGain + 0*queueDelay.Seconds()"
- name: additive-increase
  test: TestGatewaysWithUnequalLatenciesShareTheCluster
  file: internal/server/admission/limit.go
  original: " + l.minLimitBytes[priority]/increaseDivisor"
  mutated: ""
- name: probe
  test: TestCallsStartAfterAStalledShardHasFilledTheLimit
  file: internal/server/admission/limit.go
  original: "changeBytes := l.minLimitBytes[priority] / probeDivisor"
  mutated: "changeBytes := int64(0)"
- name: deferred-queue-delay
  test: TestBacklogDrainsAtTheSpareCapacity
  file: internal/server/admission/limit.go
  original: "queueDelay /= deferredDivisor"
  mutated: "queueDelay /= 1"
- name: deferred-minimum
  test: TestBacklogDrainsAtTheSpareCapacity
  file: internal/server/admission/limit.go
  original: "priorityDeferred: minBytes / deferredDivisor"
  mutated: "priorityDeferred: minBytes"
- name: actions-outweigh-reads
  test: TestFastReadsDoNotHideASaturatedLog
  file: internal/server/admission/connection.go
  original: "c.readCount%readsPerSample == 1"
  mutated: "true"
- name: reads-are-samples
  test: TestReadsAloneMoveTheLimit
  file: internal/server/admission/connection.go
  original: "c.readCount%readsPerSample == 1"
  mutated: "false"
- name: limit-share-of-credential
  test: TestFloodDelaysOnlyItsSource
  file: internal/server/admission/connection.go
  original: " - owner.usage[PoolInteractive].Load()"
  mutated: " - c.usage[PoolInteractive].Load()"
- name: limit-share-of-connection
  test: TestFloodDelaysOnlyItsSource
  file: internal/server/admission/connection.go
  original: "*slackBytes - c.usage[PoolInteractive].Load()"
  mutated: "*slackBytes"
- name: limit-share-of-key
  test: TestFloodDelaysOnlyItsSource
  file: internal/server/admission/usage.go
  original: "return int64(min(first.Load(), second.Load()))"
  mutated: "return 0 * int64(min(first.Load(), second.Load()))"
- name: second-key-counter
  test: TestSaturatedKeyDelaysNoOtherKey
  file: internal/server/admission/usage.go
  original: "min(first.Load(), second.Load())"
  mutated: "first.Load() + 0*second.Load()"
- name: memory-share-of-credential
  test: TestBudgetLeavesRoomForWhoeverHoldsLess
  file: internal/server/admission/usage.go
  original: "c.credential.usage[pool].Load()+connectionBytes"
  mutated: "2*c.usage[pool].Load()"
- name: memory-share-of-connection
  test: TestBudgetLeavesRoomForWhoeverHoldsLess
  file: internal/server/admission/usage.go
  original: "c.credential.usage[pool].Load()+connectionBytes"
  mutated: "c.credential.usage[pool].Load()"
- name: memory-margin
  test: TestLargeResponseDoesNotTakeTheLastMemory
  file: internal/server/admission/usage.go
  original: "min(2*sizeBytes, budgetBytes/2)"
  mutated: "sizeBytes"
- name: interactive-budget
  test: TestInteractiveBudgetQueuesRequestsBelowTheLimit
  file: internal/server/admission/connection.go
  original: "c.hasMemory(PoolInteractive, unpublished[PoolInteractive], int64(ticket.costBytes)) &&"
  mutated: "true &&"
- name: response-reservation
  test: TestUnreadResponsesStayWithinTheBudget
  file: internal/server/admission/connection.go
  original: "(ticket.maxResponseBytes == 0 ||"
  mutated: "(true ||"
- name: response-estimate
  test: TestUnreadResponsesStayWithinTheBudget
  file: internal/server/admission/usage.go
  original: "\tr.Store(ratio)"
  mutated: "\t_ = ratio"
- name: response-kinds
  test: TestResponseKindsHaveSeparateEstimates
  file: internal/server/admission/connection.go
  original: "responseRatios[request.ResponseKind]"
  mutated: "responseRatios[ResponseOrders]"
- name: response-copies
  test: TestLargeResponsesLimitTheReadsInFlight
  file: internal/server/admission/connection.go
  original: "responseCopyCount = 4"
  mutated: "responseCopyCount = 1"
- name: largest-reservation
  test: TestLargeResponsesLimitTheReadsInFlight
  file: internal/server/admission/connection.go
  original: "c.controller.options.Budgets[PoolResponses]/4"
  mutated: "1<<30"
- name: response-replacement
  test: TestUnreadResponsesAreBoundedAndFreedWithTheirConnections
  file: internal/server/gateway/exchange.go
  original: "response = unreadOutputResponse"
  mutated: "_ = unreadOutputResponse"
- name: response-size-of-reads
  test: TestUnreadResponsesAreBoundedAndFreedWithTheirConnections
  file: internal/server/gateway/request_description.go
  original: "if sizeBytes >= max("
  mutated: "if false && sizeBytes >= max("
- name: small-responses
  test: TestSmallResponseNeedsNoMemory
  file: internal/server/admission/connection.go
  original: "c.outputBytes == 0 && responseBytes < SmallOutputBytes"
  mutated: "false"
- name: output-charge
  test: TestUnreadResponsesStayWithinTheBudget
  file: internal/server/admission/connection.go
  original: "if sizeBytes < SmallOutputBytes {"
  mutated: "if true {"
- name: output-of-closed-connection
  test: TestUnreadResponsesAreBoundedAndFreedWithTheirConnections
  file: internal/server/gateway/exchange.go
  original: "context.AfterFunc(e.ctx, e.discardOutput)"
  mutated: "_ = e"
- name: output-of-idle-connection
  test: TestUnreadResponsesAreBoundedAndFreedWithTheirConnections
  file: internal/server/gateway/exchange.go
  original: "e.writer.ScheduleWrite(0) // The next call"
  mutated: "// The next call"
- name: pause-over-budget
  test: TestStreamOverTheResponseBudgetIsNotRead
  file: internal/server/gateway/exchange.go
  original: "e.admission.IsOutputOverBudget()"
  mutated: "false"
- name: sessions-bypass-limit
  test: TestThreeTimesTheCapacity
  file: internal/server/admission/controller.go
  original: "\treturn Pool(r.Class)"
  mutated: "\treturn max(Pool(r.Class), PoolInteractive)"
- name: sessions-ignore-deferral
  test: TestOnlySessionCallsIgnoreDeferral
  file: internal/server/admission/controller.go
  original: " && r.Class != routing.ClassSession"
  mutated: ""
- name: queue-budget
  test: TestDeferredRequestsDoNotFillTheQueueOfOthers
  file: internal/server/admission/queue.go
  original: "if !c.hasMemory(pool, 0, int64(len(encoded))) {"
  mutated: "if !c.hasMemory(pool, 0, int64(len(encoded))) && false {"
- name: expiry-at-half-timeout
  test: TestQueuedRequestsExpire
  file: internal/server/admission/queue.go
  original: "min(r.Timeout/2, maxWait)"
  mutated: "maxWait"
- name: longest-wait
  test: TestQueuedRequestsExpire
  file: internal/server/admission/queue.go
  original: "min(r.Timeout/2, maxWait)"
  mutated: "r.Timeout/2"
- name: round-robin
  test: TestConnectionsTakeTurnsOfOneQuantum
  file: internal/server/admission/queue.go
  original: "case len(due) > earlierCount &&"
  mutated: "case false && len(due) > earlierCount &&"
- name: whole-quantum
  test: TestConnectionsTakeTurnsOfOneQuantum
  file: internal/server/admission/queue.go
  original: "c.startQueuedRequest(first, served.number, startedBytes)"
  mutated: "c.startQueuedRequest(first, served.number, 0)"
- name: arrival-order
  test: TestNewRequestDoesNotOvertakeQueuedOnes
  file: internal/server/admission/queue.go
  original: "laneNumber = q.findEarlierLane(c, ticket.keyHash)"
  mutated: "_ = q"
- name: change-of-lane
  test: TestRequestForSaturatedKeyLeavesTheLaneOfItsConnection
  file: internal/server/admission/queue.go
  original: "if obstacle == served.number || obstacle == connectionLane || obstacle == deferredLane {"
  mutated: "if obstacle != noLane {"
- name: keys-of-books
  test: TestQueuedOrderOfIdleBookDoesNotWaitForSaturatedBook
  file: internal/server/gateway/request_description.go
  original: "firstOrderKey + uint64(body.PlaceOrder.GetCommodity())"
  mutated: "firstOrderKey"
- name: feed-share
  test: TestUnreadFeedsYieldToAnotherCredential
  file: internal/base/reservation/eviction.go
  original: "case c.options.IsPreemptible &&"
  mutated: "case false &&"
- name: stalled-feed
  test: TestPreemptibleClassIsSharedEqually
  file: internal/base/reservation/eviction.go
  original: "waitTime != 0 &&"
  mutated: "false &&"
- name: large-reservation
  test: TestSmallReservationsDoNotStarveALargeOne
  file: internal/base/reservation/class.go
  original: "GetCredentialAmount(first.Owner) == 0"
  mutated: "GetCredentialAmount(first.Owner) < 0"
- name: feed-memory
  test: TestFeedsHoldFewCopiesOfALargeRecord
  file: internal/cluster/query/feed_limiter.go
  original: "return f.memory == nil ||"
  mutated: "return true ||"
- name: retry-budget
  test: TestThreeTimesTheCapacity
  file: internal/base/retry/budget.go
  original: "if b.tokens < 1 {"
  mutated: "if false {"
- name: retry-backlog
  test: TestBacklogDrainsAtTheSpareCapacity
  file: internal/base/retry/backlog.go
  original: "retried.IsDeferred = true\n\tb.inFlightCount++"
  mutated: ""
- name: oldest-first
  test: TestSkewedConnectionsShareALargeDeficit
  file: internal/server/admission/age.go
  original: "return owner.waits.isOldest(arrivalTime) &&"
  mutated: "return false &&"
- name: age-share
  test: TestFloodOfSeveralConnectionsDelaysNoLightOne
  file: internal/server/admission/age.go
  original: "< owner.usage[PoolInteractive].Load()/ageShareDivisor"
  mutated: "< math.MaxInt64"
- name: early-refusal
  test: TestLastingOverloadIsRefusedAtOnce
  file: internal/server/admission/age.go
  original: "return laneWait > allowedWait/8 &&"
  mutated: "return false &&"
- name: early-refusal-spares-light-connections
  test: TestFloodOfSeveralConnectionsDelaysNoLightOne
  file: internal/server/admission/age.go
  original: "return laneWait > allowedWait/8 &&"
  mutated: "return"
- name: recovery-time
  test: TestOldestCallsDoNotWaitForTheWholeBacklog
  file: internal/server/admission/deferred_share.go
  original: "now < s.recoveryEndTime || "
  mutated: ""
- name: deferred-share
  test: TestBacklogGetsItsShareNearFullLoad
  file: internal/server/admission/deferred_share.go
  original: " || s.deficitBytes > graceBytes"
  mutated: ""
- name: backlog-by-age
  test: TestLargeClientsServeTheirBacklogByAge
  file: internal/base/retry/backlog.go
  original: "first.time = state.submitTime"
  mutated: "_ = state"
- name: refused-calls-join-the-backlog
  test: TestRefusedCallsDoNotWaitForTheWholeBacklog
  file: internal/base/retry/backlog.go
  original: "delayed.retryAfter >= queueRetryDelay || "
  mutated: ""
- name: late-start
  test: TestQueuedRequestThatWouldTimeOutDoesNotStart
  file: internal/server/admission/queue.go
  original: " || first.isTooLate(now, c.limiter.getRecentLatency())"
  mutated: ""
- name: deferred-requests-are-shared
  test: TestFloodOfSeveralConnectionsDelaysNoLightOne
  file: internal/server/admission/queue.go
  original: "c.findObstacle(ticket, 0) == noLane"
  mutated: "true"
- name: deferred-requests-count-as-old
  test: TestFloodOfSeveralConnectionsDelaysNoLightOne
  file: internal/server/admission/queue.go
  original: "request.Ticket.isInAgeShare = true"
  mutated: ""
- name: sustained-rate
  test: TestLatencyThatTheLoadDoesNotCauseHoldsNothingBack
  file: internal/server/admission/limit.go
  original: "l.sustainedRate = l.meanRate\n"
  mutated: "l.sustainedRate = 0\n"
- name: sustained-rate-only-without-a-queue
  test: TestStartOfAnOverloadIsNoSustainedRate
  file: internal/server/admission/limit.go
  original: "latency <= l.getTargetLatency(priorityDeferred)"
  mutated: "true"
- name: late-retry
  test: TestRetryThatWouldTimeOutIsRefused
  file: internal/server/admission/late_start.go
  original: "return timeout < refusedTimeout &&"
  mutated: "return false &&"
- name: deferred-requests-start-by-age
  test: TestBacklogIsOlderThanTheQueueOfNewCalls
  file: internal/server/admission/queue.go
  original: "case !controller.hasAgeShare(c.credential, slackBytes) ||"
  mutated: "case true ||"
- name: deferred-key-lanes
  test: TestBacklogOfASaturatedKeyDelaysNoOtherKey
  file: internal/server/admission/queue.go
  original: "case controller.isKeyFlooding(keyHash):"
  mutated: "case false:"
- name: half-of-the-backlog-window
  test: TestBacklogOfASaturatedKeyDelaysNoOtherKey
  file: internal/base/retry/backlog.go
  original: "{b.getWindow() / 2, noGroupLimit}"
  mutated: "{noGroupLimit}"
- name: deferred-memory-lane
  test: TestDeferredRequestDoesNotWaitBehindOneThatLacksResponseMemory
  file: internal/server/admission/queue.go
  original: "\t\treturn memoryLane\n\tcase laneNumber"
  mutated: "\t\treturn deferredLane\n\tcase laneNumber"
- name: sustained-rate-falls-in-saturation
  test: TestLimitFollowsALowerCapacity
  file: internal/server/admission/limit.go
  original: "l.sustainedRate *= 1 - rateWeight"
  mutated: "_ = l"
