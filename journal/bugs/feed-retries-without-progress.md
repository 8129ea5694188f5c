# The SDK's feed repeated a failure for ever, and knew only leaders

**Found by** a review (a model) of the SDK. Both were reproduced in tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A feed never passed a record that took 4 s to fetch | The empty batch before it reset the timeout to 3 s. It also restarted the two minutes of a `StopAtPresent` feed | Only an advance resets them, or for an endless feed a whole timeout of idle batches | `TestFeedTimeoutGrowsDespiteEmptyBatches` |
| A feed whose configured nodes were gone stalled when the only leader failed | It [learned addresses](feed-after-node-replacement.md) from the routes, which name only leaders | With fewer than 8 leaders it takes them from the cluster's status | `TestFeedOutlastsTheOnlyLeader` |

**Cost.** In such a cluster, each feed asks for the status once a second.
