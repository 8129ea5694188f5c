# C++ and C# listings hid a checkout between two pages

**Found by** an independent tester (a model).

**Symptom.** Two pages had the same `version` and `lease_version`, but one had no item checked out and the other all.

**Cause.** Only the Go SDK asked for `lease_version`, so it was 0 in the others. Their comments named only `version`.

**Fix.** Both ask for it, and their comments name both fields.

**Cost.** One more field in each page.

**Test.** The conformance test `TestPagesOfAListingHaveTheLeaseVersion` failed for C++ and C#.
