# The frame of calls changed without a new protocol version

**Found by** two independent testers (models), of the clients and of the topology. No release had the bug.

**Symptom.** Nodes from before and after [the reserve for credentials](credential-took-all-leader-slots.md) formed a healthy cluster, but calls between them timed out.

**Cause.** That fix added a field to the frame within version 4 of the protocol.

**Fix.** The version is 5, so such nodes refuse each other. **Cost.** None for an upgrade from a release, which already stops all nodes.

**Test.** `TestPreambleOfVersion4IsRefused`.
