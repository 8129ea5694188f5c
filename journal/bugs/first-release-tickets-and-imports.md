# Tickets and imports of the first release

**Found by** a review (a model) of the upgrade, and confirmed by an independent tester (a model) of the support tools.

**How it showed.** After an upgrade from 6646bba, an old ticket paid a second account until someone ran `register-tickets`. An imported line with appended items was accepted. A line that was cut to
items of a later part, after an interrupted import that had committed only that part, created them twice.

**Cause.** 6646bba registered no ticket, stored no digest of a line, and sent a line's parts in any order.

**Fix.** `compensate` registers the old tickets itself, once, and records that it has. It reads only up to the first registration, since 6646bba made none. `8eb307d` skipped the scan for new clusters
through a field of the topology, which a cluster of a3c38c8 lacks too.

The records of a whole line that ends at a part's end equal those of an interrupted longer one. The import now says so and refuses, and `--resume-first-release` lets the operator decide. An
account that has had items, and has no digest, is also checked for later parts in its history.

**Cost.** A cluster's first compensation reads its history. An import reads each account first, and lists the imports of one that has had items.

**Tests.** `TestTicketOfFirstReleaseIsRefusedForAnotherAccountWithoutAManualStep`, `TestLineThatExtendsAnImportOfFirstReleaseIsRefused` and `TestLaterPartOfFirstReleaseRefusesShortenedLine`.
