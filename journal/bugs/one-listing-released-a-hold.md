# One listing without a hold released its parts

**Found by** reading, as [a limit of the deletions](../design/backup-deletions.md#limits).

**How it showed.** A test's S3 store omitted a hold from the first listing after each deletion of a manifest. A real `backup --follow --retain` then deleted 1 of the 3 held parts.

**Cause.** A deletion lists the bases before and after it deletes the manifests, and took the holds only from the second listing. A name in the first is evidence too.

**Fix.** The holds of both listings count. The same run keeps all three parts. Remembering each hold until a read fails was not built: a new command knows none, so a store that always omits it would still win.

**Cost.** No further request, unless the listings differ. A hold that the operator deletes between them postpones that deletion to the next one.

**Test.** `TestOneListingWithoutAHoldReleasesNoPart`.
