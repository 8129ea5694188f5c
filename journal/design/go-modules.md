# The Go SDK's modules

**Problem.** A game server that imported `client` had all of the server's requirements in its module graph. Pebble, Raft, MinIO and Parquet were not linked, but they raised the game's
minimum versions of shared libraries, and appeared in its scans for licenses and vulnerabilities.

| `examples/gameserver`, built outside the checkout | One module | Now |
|---|---|---|
| Modules in the graph, without the program | 103 | 49 |
| Of those, Meridian's own | 1 | 3 |
| Other modules that are linked | 9 | 9 |

Most of the rest is what gRPC requires. `.ci/run modules` repeats the build, and fails if a dependency of the server appears.

**Options.** Only the first was built.

| Layout | Cost |
|---|---|
| Nested modules `api`, `client` and `internal/base`, joined by `replace` (chosen) | `./...` omits them. An existing program edits its `go.mod` once. |
| The same with a `go.work` | `go test ./client` would work in the root, but `./...` still would not, and `go tool -modfile`, which runs the linter and `buf`, is refused in a workspace. |
| The SDK in the root module, and the server in nested ones | No program changes, but `./...` omits the server, and eight packages of `internal/base` must move. |
| A root `go.mod` without the server's requirements, which only a workspace supplies | No program changes, but `go mod tidy` undoes it, and a build without the workspace picks unpinned versions of Raft and Pebble. |
| Two modules, with the eight packages moved into `api` | They would become public. |

**What it took.** No import path of the SDK changed. `go mod tidy` in a game also loads the tests of the packages that it imports, so the SDK's and the event loop's tests that use the gateway moved,
unchanged, to `internal/verify/integration`, and `knownissue` to `internal/base`. `api` and `internal/base` require each other, which Go allows, since their packages have no cycle.

**What it costs.** A `go.mod` that replaces only the root module no longer builds, since a dependency's `replace` directives are ignored. The modules require each other at the placeholder `v0.0.0`.
For `go get` to work without a checkout, a release must put its version there and tag `api/vX`, `client/vX` and `internal/base/vX`. `go install` of a version of `cmd/meridian` refuses the directives: it is installed from a checkout, as the README says.

**Removed before its release.** The modules are in 7e4cd7d5. They fixed no bug, and every program that followed the released docs stopped building until it had three `replace` lines.
So the repository is one module again, and the SDK's tests are back beside its code.
