# A feed stalled silently after its nodes were replaced

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After all nodes of the credentials file had been replaced, `export --follow` wrote nothing more and printed nothing.

**Cause.** `Client.Feed` retried only the configured addresses, and told nobody.

**Fix.** A feed asks its node for the leaders' addresses each second, and tries those too. It reports each failure to `Options.OnFeedRetry`, which `export` prints.

**Cost.** One small request each second for each feed.

**Test.** `TestFeedOutlastsTheNodesOfItsCredentials`.
