# A client that had pinged once got empty batches that it had not asked for

**Found by** an independent tester (a model) of the gateway, in [an earlier fix](slow-upload.md).

**How it showed.** After one ping, an action of 20 kB was first answered by an empty batch. A client that sent one request at a time took that for the response.

**Cause.** The node took any ping as consent to reports of an upload, but released programs ping too.

**Fix.** A caller asks for the reports with an ALPN name or with gRPC metadata, both of which released nodes ignore. A field of `RequestBatch` was not used, because they end the stream on an unknown one.

**Cost.** One more ALPN name and one metadata key.

**Test.** `TestCallerThatHasOnlyPingedGetsNoUploadReports`. `TestSlowUploadCausesNoFailover` now sends a valid action and expects its commit.
