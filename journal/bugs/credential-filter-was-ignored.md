# A node of the previous release ignored `--credential-id`

An independent tester (a model) of upgrades, restarts and rotation ran `export` and `inspect history` with that flag during an upgrade. An old node returned every transaction, and a new one none, both with success.

**Cause.** A node of 1093685 drops unknown fields of a read, and nothing refused the filter before cluster version 6.

**Fix.** A gateway refuses the filter before that version, in `list_history` and in the feed. The old binary cannot change, so the CLI reads the cluster version before any read with a field of version 6. That also covers `--market` and `inspect prices`,
whose responses would not show that the field was dropped. At version 6 no old node can run. The Go SDK's feed also checks each record's credential.

**Cost.** Those commands make one status call first, which takes 0.5 s while a node hangs. A program that calls a node of 1093685 directly gets no error from that node.

**Tests.** `TestFeedFailsIfTheNodeIgnoresItsCredentialFilter`, `TestFilterThatAnEarlierReleaseIgnoresIsRefusedBeforeTheSwitch`, `TestFeedWithACredentialFilterIsRefusedBeforeClusterVersion6`, `TestEveryRequestWithAMarketIsRefusedBeforeClusterVersion6`.

All three SDKs also turn such a page of `list_history` into a rejection with code 100. The conformance test `TestHistoryPageThatIgnoresTheCredentialFilterIsRejected` failed for each of them before.
