# The SDK left a healthy node during a slow upload

**Found by** an independent tester (a model) of the clients.

**How it showed.** An action of 1 MB ended unknown on a link of 100 kB/s.

**Cause.** The ping waited behind the action, and each failover started the upload again.

**Fix.** While a batch of 16 KiB or more is arriving, the node sends pongs by itself, but only to a caller that has [asked for them](unsolicited-empty-batches.md), as the SDK does: a simpler client may take any batch for its response.
Progress of the client's own writes was not used, because a proxy or the kernel of a paused node accepts them too.

**Cost.** At most 20 empty batches a second during an upload. A link that takes longer than the timeout for 16 KiB still fails over, until the timeout has doubled enough.

**Test.** `TestSlowUploadCausesNoFailover`.
