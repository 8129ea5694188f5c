# A credential's only large move starved

**Found by** an independent tester (a model) of [the budget for large moves](large-move-budget.md), as a regression of 48f79c4.

**How it showed.** 40 credentials each kept two moves of 2.2 MB in flight through one node of a healthy cluster, with a round trip of 20 ms between nodes.
Another credential's single move got code 201 at all 11 attempts in 33 s, while 411 other moves committed.

**Cause.** The gateway deleted a credential from the rotation when its last move timed out, after 2.5 s by default, and the retry joined at the end. In a longer rotation it never reached the head.

**Fix.** A credential without waiting moves keeps its position, and is skipped, until it is served or the queue is idle. In the same scenario, three successive moves committed in 5.3 to 6.6 s, at their second or third attempt.

**Cost.** A busy queue keeps one entry for each credential whose moves timed out.

**Test.** `TestCredentialKeepsItsPositionAfterItsLargeMoveTimesOut`.
