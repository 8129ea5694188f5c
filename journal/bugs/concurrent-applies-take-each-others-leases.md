# Two concurrent applies can fail for most online accounts (open)

**Found by** `TestCorrectionOfAnIncidentWhilePlayersAreOnline`, once, on two cores of a busy machine. Two runs of one plan corrected 17 of 40 accounts, with 325 takeovers. The test requires 20.

**Cause,** by reading. Each run takes an account's lease after a conflict, and leaves the account to the next plan after five rejections. Two runs can take the lease from each other, while the players go on.
The accounts that are left are listed as failures. Nothing is lost or applied twice.

In 56 further runs of each build, 6e3d0781 corrected all 40 every time, and 6d202f9d 36 to 39 in three. The loop is the same in both, and both reported failed steps in some runs. A regression is not excluded.

**Fix.** Not attempted. A run could wait for a lease that another operator holds. The test is unchanged, so it can fail again. No test shows the fault reliably.
