# Three commands failed on a slow link or a restart

**Found by** an independent tester (a model) of the clients, at 8e4acb06. The last row is from one at 57a4dd7e.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `export --state` never completed on 48 shards at 4 Mbit/s | The shards take turns with pages of 1 MiB, and a scan that waits a minute for its turn counts as abandoned | While pages are sent, the export renews all its scans every 15 s. A reader that stops still loses them. An earlier release's leader refuses the renewal, which is ignored | `TestSlowReaderKeepsTheScansThatWaitForTheirTurn` |
| `catalog publish` uploaded a published catalog again for ever, if an upload took over 3 s | Each attempt had the same timeout | It doubles, up to 60 s. Asking for the version instead would download the catalog, and fail while its shard is down | `TestPublicationOutlastsAnUploadThatIsSlowerThanItsFirstTimeout` |
| With one address, a restart of that node ended `export --state` | Its own retry loop took "no node answers" as final | It uses the loop of the other commands, which waits 30 s | `TestStateExportWaitsForItsOnlyNodeToRestart` |
| The state of a new cluster advised `--since 1`, which is refused | Its cut is 0, and the flag takes a small number for a mistake | The advice is at least the flag's minimum | `TestEmptyStateAdvisesAValidStartOfTheHistory` |

**Cost.** One small call to each shard every 15 s of an export. A publication that waits for a shard reports that less often.
