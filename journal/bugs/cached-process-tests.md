# A cached test result hid a broken server

**How it showed.** With a panic at the start of `meridian node`, `go test ./internal/verify/acceptance` printed `ok (cached)`.

**Cause.** The tests build the binary in a subprocess. Go's cache keys a result by the test's own imports and by the files that the test process opens.

**Fix.** The README and CI pass `-count=1`. That leaves a contributor's plain `go test` wrong, so `clustertest` also opens the directory of every package of the binary.

**Check.** A second run was cached, and a run after a change of `server/node/run.go` was not.
