# A large import line that the catalog rejected could not be corrected

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** The first transaction of a line with 7,001 items committed, and the second got code 432. The corrected line was refused as other content, and the restored line got code 432 again.

**Cause.** The first part carries a digest of the later ones, which nothing had checked against the catalog.

**Fix.** The importer checks the later parts before it sends the first. That costs one read of the catalog in a run that has such a line, and one lookup for each item.
An earlier release or a publication during the run can still leave a line in part. The error then names the remedy, a catalog that accepts the line. Allowing other content after a rejection would have let concurrent runs mix two lines.

**Test.** `TestLargeLineThatTheCatalogRejectsCanBeCorrected`, `TestLineThatWasRejectedAfterItsFirstPartNamesTheRemedy`.
