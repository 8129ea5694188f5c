# A benchmark read the stages of only some nodes

**Found** in a run on twelve machines at 57a4dd7e, whose credentials file named three.

**Symptom.** The report had almost all of an action's time in the stage `result`, and no warning.

**Cause.** The meter read the events of the addresses that the credentials or `--address` list. A stage without an event counts toward the next one that has.

**Fix.** It reads every node in the status. If a read fails, the report names the node in `stages_error`, also when it has stages. Nodes that join during a run on a remote cluster are still not read.

**Test.** `TestStagesAreReadFromNodesWhoseAddressIsNotGiven`.
