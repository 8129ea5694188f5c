# The C++ and C# SDKs lacked five more rules of the Go SDK

**Found by** a developer (a model) who [compared the SDKs](../design/sdk-conformance.md). An independent tester (a model) had named the first as a lead.

| Symptom | Fix | Conformance test that failed |
|---|---|---|
| Progress showed only in whole TLS records, so below about 80 kB/s a healthy node looked silent | Reads of the socket count | `TestProgressWithinATLSRecordCausesNoFailover` |
| If the renewal link's node answered no renewal, the client dialed that node again, and never a third | The dial starts after that node | `TestRenewalLinkLeavesANodeThatStopsAnswering` |
| A client changed nodes although a renewal had succeeded during the dial | That abandons the dial | `TestSuccessfulRenewalAbandonsTheDialOfAnotherNode` |
| After a failover it waited 10 to 15 s to return to a much better node, instead of 4 to 5 times `move_within_ms` | Go's rule | The duration "Return delay for an advised node" |
| C++ subscribed again after 10 ms instead of 100 ms | Go's delay | The duration "Resubscription delay" |

The first is mild on real processes, because the timeout doubles. At 25 kB/s, one of four reads of 0.5 MB took 21.7 to 23.8 s in each of these SDKs, against 21.2 s. Now none takes over 21.4 s.

**Cost.** The CPU of an action did not change beyond the noise, in two alternating runs on a busy machine. With 200 actions a tick, before and after: C++ 4.8 and 4.1 us against 4.4 and 4.2, .NET 7.0 and 7.6 against 6.7 and 7.3, Mono 15.5 and 14 against 12 and 14.
