# After the upgrade, a retry of `set_book_fees` got code 105

**Found by** an independent tester (a model) of the ledger's fixes. No release had it.

**How it showed.** a3c38c8 committed a fee schedule with a recipient. After the upgrade the same request got code 105 instead of its result.

**Cause.** [The fix for a recipient's payable](fee-recipients-payable.md) copied the recipient into `Command.Number`, which the fingerprint covers.

**Fix.** The fingerprint of that action has 0 there, as before. The payload holds the recipient, so another recipient is still another body.

**Other fingerprints.** 35 actions that together set every field were compiled by 6646bba, by a3c38c8 and by this code, by each as far as it has their fields. No other fingerprint differed.
`open_session` had none in either release, and a stored 0 matches every retry. Three builders of `client/contract` now make other bodies than those of a3c38c8: a courier offer, a courier acceptance, and an
exchange acceptance that gives a whole stack. One that is built again under its old ID gets code 105, and `Resolve` returns the result.

**Cost.** None.

**Test.** `TestFingerprintsEqualThoseOfEarlierReleases` has the releases' values, and fails for a new field that none of its actions sets.
