# Faults at the edges of operation

Each has a test that fails on 6646bba, except where stated.

| Fault | Choice | Rejected |
|---|---|---|
| No page when all nodes stop | A node that is down has no series, so `== 0` matches nothing. One rule uses `absent`, and one compares the groups that report with `meridian_groups`, for a shard whose replicas are all down | A range over past series stops paging when the range ends |
| A client that offers `h2` and `http/1.1` got HTTP/1.1, and so no gRPC | It gets HTTP/2 from `net/http`, which passes gRPC requests to the gRPC server through a reverse proxy in memory. Clients that offer only `h2` keep the direct path | `grpc.Server.ServeHTTP` reads a stream's input without flow control. `net.Pipe` under the proxy deadlocked, because both ends write first |
| A request that was reused after `Submit` kept its ID | The ID's spare capacity marks it as assigned and holds a hash of the actor and the body. Other content gets a new ID | Not writing the ID breaks callers that resolve it. A new ID for equal content would pay twice where a caller retries as documented. Applying the rule to `Call` too broke a test that expects the documented conflict |
| The service's user could not read a backup | A backup below a setgid directory is readable by that group | `CAP_DAC_READ_SEARCH` would let a node read every file. Group access by default would open backups to groups such as `users` |
| The default memory limit exceeded a small cgroup | At most half of the memory | |
| No checksum on uploads | `Content-MD5`, at the cost of a second read of the segment. It is tested against a mock and SeaweedFS, but not against a bucket with Object Lock | |

The systemd unit was checked only with `systemd-analyze verify`. conda-forge's `prometheus` has no `promtool`, so the checks use Debian's.

## A replica that had not opened its files counted as healthy

The status took a follower's health from its leader, which counts a member as caught up for a second after its last response. After a quick restart that response was the
previous process's, so a replica whose open was about to find damage was healthy under its old ID. The replica's own report now says that it is opening.
`TestReplicaIsNotHealthyBeforeItHasOpenedItsFiles` stalls the open, and fails without the change.
