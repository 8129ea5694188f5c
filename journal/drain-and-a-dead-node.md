# `node drain` ended when the node that it polled died

**Found by** two independent testers (models), of the core and of the operator's tools.

**How it showed.** `node drain` and `node remove` exited with "connection refused", although `--address` named live nodes. The drain itself went on.

**Cause.** The command polled the status on the connection of its request.

**Fix.** It chooses a node for each poll, as `split` does. A stale node might not know of the drained one, which would look like its removal, so the command ignores a status
that is older than the `topology_version` of the response. The request itself is not repeated, because a repeat could undo a later `node activate`.

**Cost.** New connections for each poll.

**Tests.** `TestDrainContinuesOnAnotherNode` and `TestStatusFromBeforeADrainDoesNotEndIt`.
