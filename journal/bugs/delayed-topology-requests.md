# A delayed copy of a request undid a later one

**Found by** an independent tester (a model) of network faults.

**How it showed.** `node remove` and then `node activate` succeeded over a detour. When the link returned, the first copy of the removal arrived, and the node was removed for good.

**Cause.** Requests are repeated, and the controller applied whatever arrived.

**Fix.** A request carries the version that its sender had, and a node's record the version of its latest request. Each call was checked:

| Request | A late copy |
|---|---|
| `SetNodeState` | Is refused. The call first catches up with the leader. A request that finds its state already set still raises the version. |
| `Join` | Has its join key, and does not replace a node that has joined at its address since. |
| `ConfirmDisk` | Names the process that it is for. |
| `SplitShard`, `RecordBackup`, credentials | Could not undo anything before either: they name the shard's last slot, only raise a time, or leave a revoked credential revoked. |

The leader also refuses the request of a credential that has been revoked. It confirms its leadership before it answers a request that changes
nothing, which a deposed leader used to acknowledge from its old state.

A list of recent request IDs would not stop a request of which no copy arrived in time.

**Cost.** One more round trip for `SetNodeState` and `ConfirmDisk`. Of two simultaneous, different requests for one node, one may be refused.

**Tests.** `TestDelayedCopyDoesNotUndoALaterNodeState`, `TestDelayedJoinDoesNotReplaceALaterNode`, `TestDelayedConfirmationDoesNotReachALaterProcess`, `TestDeposedLeaderAcknowledgesNothing`.
