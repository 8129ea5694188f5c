# `node drain` ended when the node that it polled died

**Found by** two independent testers (models), of the core and of the operator's tools.

**How it showed.** `node drain` and `node remove` exited with "connection refused", although `--address` named live nodes. The drain itself went on.

**Cause.** The command polled the status on the connection of its request.

**Fix.** It chooses a node for each poll, as `split` does. A stale node might not know of the drained one, which would look like its removal, so the command ignores a status
that is older than the `topology_version` of the response. The request itself is not repeated, because a repeat could undo a later `node activate`.

**The first version caused two bugs**, which an independent tester (a model) of the backup tools found. Each poll read the credentials again, which fails for a pipe, and a pause of 3 s of the only address
ended the command. A command now keeps its credentials, and once it has reached a node, it waits 30 s for one to answer again. That applies to `split` too.

**Cost.** New connections for each poll. Only the given addresses are tried.

**Tests.** `TestDrainContinuesOnAnotherNode`, `TestDrainOutlastsItsCredentialsFileAndAPauseOfItsOnlyAddress` and `TestStatusFromBeforeADrainDoesNotEndIt`.
