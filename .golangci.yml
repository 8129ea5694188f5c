version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - exhaustive
    - gocritic
    - importas
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    importas:
      alias:
        - {pkg: github.com/dovetailforge/meridian/api/meridian/v1, alias: meridianv1}
    exhaustive:
      # A switch on a stored enum names every value, or says in a default what the others mean.
      default-signifies-exhaustive: true
      # These enums are of messages between nodes, and are not stored.
      ignore-types: 'raftpb\.MessageType$|replica\.messageKind$'
    depguard:
      # The layers, from the bottom: base, ledger, storage, cluster, server, admin, verify, bench.
      rules:
        base-imports-downward:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/ledger/, desc: is above base}
            - {pkg: github.com/dovetailforge/meridian/internal/storage/, desc: is above base}
            - {pkg: github.com/dovetailforge/meridian/internal/cluster/, desc: is above base}
            - {pkg: github.com/dovetailforge/meridian/internal/server/, desc: is above base}
            - {pkg: github.com/dovetailforge/meridian/internal/admin/, desc: is above base}
            - {pkg: github.com/dovetailforge/meridian/internal/verify/, desc: is above base}
            - {pkg: github.com/dovetailforge/meridian/internal/bench/, desc: is above base}
        ledger-imports-downward:
          files: ["**/internal/ledger/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/storage/, desc: is above ledger}
            - {pkg: github.com/dovetailforge/meridian/internal/cluster/, desc: is above ledger}
            - {pkg: github.com/dovetailforge/meridian/internal/server/, desc: is above ledger}
            - {pkg: github.com/dovetailforge/meridian/internal/admin/, desc: is above ledger}
            - {pkg: github.com/dovetailforge/meridian/internal/verify/, desc: is above ledger}
            - {pkg: github.com/dovetailforge/meridian/internal/bench/, desc: is above ledger}
        storage-imports-downward:
          files: ["**/internal/storage/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/cluster/, desc: is above storage}
            - {pkg: github.com/dovetailforge/meridian/internal/server/, desc: is above storage}
            - {pkg: github.com/dovetailforge/meridian/internal/admin/, desc: is above storage}
            - {pkg: github.com/dovetailforge/meridian/internal/verify/, desc: is above storage}
            - {pkg: github.com/dovetailforge/meridian/internal/bench/, desc: is above storage}
        cluster-imports-downward:
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/server/, desc: is above cluster}
            - {pkg: github.com/dovetailforge/meridian/internal/admin/, desc: is above cluster}
            - {pkg: github.com/dovetailforge/meridian/internal/verify/, desc: is above cluster}
            - {pkg: github.com/dovetailforge/meridian/internal/bench/, desc: is above cluster}
        server-imports-downward:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/admin/, desc: is above server}
            - {pkg: github.com/dovetailforge/meridian/internal/verify/, desc: is above server}
            - {pkg: github.com/dovetailforge/meridian/internal/bench/, desc: is above server}
        admin-imports-downward:
          files: ["**/internal/admin/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/verify/, desc: is above admin}
            - {pkg: github.com/dovetailforge/meridian/internal/bench/, desc: is above admin}
        verify-imports-downward:
          files: ["**/internal/verify/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/bench/, desc: is above verify}
        ledger-does-no-io:
          list-mode: strict
          files: ["**/internal/ledger/**", "!$test"]
          allow:
            - bytes$
            - cmp$
            - container/heap$
            - encoding/binary$
            - encoding/json$
            - errors$
            - fmt$
            - iter$
            - maps$
            - math$
            - math/big$
            - math/bits$
            - slices$
            - sort$
            - strings$
            - sync$
            - sync/atomic$
            - time$
            - unsafe$
            - github.com/tidwall/btree$
            - github.com/zeebo/xxh3$
            - github.com/dovetailforge/meridian/api/
            - github.com/dovetailforge/meridian/internal/base/codec$
            - github.com/dovetailforge/meridian/internal/base/digest$
            - github.com/dovetailforge/meridian/internal/base/memory/
            - github.com/dovetailforge/meridian/internal/base/platform$
            - github.com/dovetailforge/meridian/internal/ledger/
        sdk-imports-only-api-and-base:
          files: ["**/api/**", "**/client/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/dovetailforge/meridian/internal/base/
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/, desc: would be built into every game}
        auth-imports-no-sdk:
          files: ["**/internal/server/auth/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/client, desc: is the SDK; api/access has what both need}
        checker-imports-nothing-that-it-checks:
          files: ["**/internal/verify/checker/**", "!$test"]
          deny:
            - {pkg: github.com/dovetailforge/meridian/internal/, desc: would share its faults with the checker}
  exclusions:
    generated: lax
    presets:
      - std-error-handling
    rules:
      # The packages that interpret stored enums.
      - linters: [exhaustive]
        path-except: ^internal/(ledger|storage|cluster/(replica|shardserver|topology|query/tally))/
      - linters: [exhaustive]
        path: _test\.go$
formatters:
  enable:
    - gofmt
