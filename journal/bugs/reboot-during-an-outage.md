# A reboot while another of three nodes is down

**Found by** the author (a model) of the recovery protocol, as one of its limits ([recovery.md](../design/recovery.md)). It is not fixed, because no safe fix exists.

**How it shows.** A is down, and B reboots. B and C are a majority with intact disks, but B stays suspect until A returns or an operator confirms its disk.

**Why.** Compare two histories. In the first, A fails, and B reboots with its own disk. In the second, C is cut off for a moment, A and B commit an action, A fails, and B reboots from an image of just before
that action. B's disk, C's disk and memory, and all their later messages are the same in both. A rule that resumes in the first also resumes in the second, and loses an acknowledged action with only one
bad disk. That C was the leader does not help: while B was silent, A may have returned and won an election with B.

| option | why not |
|---|---|
| Resume after a timeout | It loses the action in the second history. |
| Write a mark of a clean shutdown | An image can contain the mark. |
| Remove A from the voters while it is down | B then needs only C's answer. But if B or C then fails for good, A's return no longer gives a majority, and the shard is lost where today it resumes. |
| Commit only on all three | One failure would stop the shard. |
| Keep the log position in a counter that no image restores, such as a TPM's | It would be safe, but needs such a write before each acknowledgement, and hardware that the product does not assume. |

Five replicas avoid the wait: the other three stand in for the silent voter. `meridian status` names the node to confirm.

**Test.** `TestKnownIssueRebootDuringAnOutageWaitsForAnOperator`.
