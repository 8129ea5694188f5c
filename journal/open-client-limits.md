# Two open bugs of the SDK

**Found by** an independent tester (a model) of the clients. No fix was tried yet.

| How it shows | Cause | Test |
|---|---|---|
| An action of 1 MB ends unknown on a link of 100 kB/s | The ping waits behind it, and each failover starts the upload again | `TestKnownIssueSlowUploadCausesAFailover` |
