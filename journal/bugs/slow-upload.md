# The SDK left a healthy node during a slow upload

**Found by** an independent tester (a model) of the clients.

**How it showed.** An action of 1 MB ended unknown on a link of 100 kB/s.

**Cause.** The ping waited behind the action, and each failover started the upload again.

**Fix.** While a batch of 16 KiB or more is arriving, the node sends pongs by itself, but only to a caller that has [asked for them](unsolicited-empty-batches.md), as the SDK does: a simpler client may take any batch for its response.
Progress of the client's own writes was not used, because a proxy or the kernel of a paused node accepts them too.

**Cost.** At most 20 empty batches a second during an upload. A link that takes longer than the timeout for 16 KiB still fails over, until the timeout has doubled enough.

**Test.** `TestSlowUploadCausesNoFailover`.

That test failed once in CI with the race detector, by a second connection. The failure did not repeat in 40 runs. But beside the package's other tests, its proxy and its node, which share their process,
stalled: 12 runs had 47 gaps of 450 to 715 ms in the proxy's traffic, instead of 200 ms. A gap of 1 s makes a failover correct. With the other tests in separate processes, 12 runs had one gap, of 461 ms.
The test now [runs in simulated time](sdk-tests-depended-on-speed.md). Its timeout, its link and its checks are unchanged.
