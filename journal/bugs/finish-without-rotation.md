# `authority rotate --finish` claimed a rotation that had not begun

An independent tester (a model) of upgrades, restarts and rotation ran the three documented commands while a node was down. The first was refused, and the finish printed that earlier tokens were refused. They worked.

**Cause.** One generation of keys is the state both before and after a rotation, and the command took it for its goal.

**Fix.** Before the first rotation the finish fails. After one, it must stay repeatable, because a finish can be taken and yet unconfirmed. So it then confirms the last finish on every node, and says that it has replaced no key.

**Cost.** A field in the response. A repeated finish exits with 0, so a script must check the exit status of `authority rotate` itself.

**Test.** `TestFinishClaimsOnlyWhatItHasDone`.
