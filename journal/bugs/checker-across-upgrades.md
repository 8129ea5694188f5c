# The test of traffic across an upgrade always failed

An independent tester (a model) of the clients' record ran the documented test, which CI skipped, and got 61 to 153 violations in each run.

**Cause.** The traffic sets any integer field to an extreme value, also fields that the first release lacks and silently drops. The cluster so executed other requests than the recorded ones.
Once that was fixed, the test showed a fault in the checker: it judged `close_session` before it had found the upgrade, and so by today's rule. It also applied three new rules to the second release.

**Fix.** The test builds both releases from the Git history, and sends each only the fields that it has. It runs with the tag `slow`. The checker finds the upgrades first,
and takes a `lease_version` as the proof of the upgrade from the second release.

**Cost.** Without `--never-upgraded`, those three rules need a recorded read with a `lease_version`. The test needs the repository's history. It excuses two rare wrong answers of the second release,
in calls that were answered before the upgrade; the checker still reports them.

**Tests.** `TestRandomTrafficAcrossUpgradeKeepsEveryPromise` and `TestRandomTrafficAcrossUpgradeFromSecondReleaseKeepsEveryPromise`.

The tester's script passes the old binary with a flag that no longer exists, and builds without the tag, so it still fails. These two tests replace it. An independent reviewer (a model) [checked them](changed-tests.md).

## The test required a speed of the released binary

One run of CI failed, beside other work that kept the load average of 32 cores near 100. The cluster of 6646bba had answered 26,841 of its 30,000 calls when the timeout of two minutes ended, before the upgrade.
In two later runs at that load, it answered 170 to 730 calls/s in every 3 s, without a stall, and took about 80 s. The timeout so demanded 250 calls/s of a binary that can no longer change.

d2cbf51 gave that half the timeout for every 3,000 answers. That loosened a limit, and was undone, so the test can still fail on a machine that is overloaded like this.
