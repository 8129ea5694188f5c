# Queries ran on after their deadline

**Found by** two independent testers (models), of the market and of stress. Expired queries blocked other credentials' queries for over a minute. Eight retries of one filtered
`list_history` made a healthy archive unavailable to the whole node.

**Cause.** The leader checked the deadline only of large queries. A listing stopped only after 20,000 records. The ninth concurrent read of the archive failed at once.

**Fix.** An expired query is not started, and a running one fails at its next read of a file. A history or provenance listing returns a short page after a quarter of its time, so that
paging always advances; lookups that take an empty result for "not found" never do. Reads of the archive wait their turn, unless none has ended for 1 s.

**Cost.** Pages can be shorter. When the archive stops answering, the first reads beyond 8 fail after 1 s.

**Tests.** `TestQueryThatExpiresWhileItWaitsIsNotRun`, `TestExpiredViewReadsNothingFromTheArchive`, `TestListingsThatEndEarlyHaveEveryRecord`,
`TestReadsWaitForABusyArchiveButNotForAnUnresponsiveOne`.
