# Derived request IDs: closures, tickets and imports

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

`import` and `compensate` keep no state: they derive request IDs, and the ledger applies an ID once. In 6646bba that failed in four ways.

| input | result |
|---|---|
| An instance resolves the ID that a ticket will have. | The ticket can never be paid. |
| One ticket for two accounts. | Both are paid: an ID is unique only for its actor. |
| 200 items are inserted in a line of 13,000 that was imported. | The first two parts conflict and the third commits, so 94 items exist twice. |
| A line is rejected with code 407 and corrected. | The stored rejection holds the ID, and the line is reported as imported. |

## Closures

The ledger cannot know who will send an unused ID. These options were reasoned about, and only the last was built.

| option | drawback |
|---|---|
| Require the lease to resolve. | An instance resolves exactly when it has lost the lease. |
| A separate space of IDs for each role. | A service could no longer resolve or retry an instance's action, or every action needs a second lookup. |
| Reserve UUIDv5 for operators. | Programs may use such IDs already, and a service's IDs stay unprotected. |
| **An instance's closure applies only to actions with a session.** | One ID can have two records. |

The history already returned an ID's latest record, and stores `Error` as a protobuf, so `Error.closure` needs no new format and
an action makes no more lookups. The rule depends on fields of the logged command that version 2 never sets, so its entries replay unchanged.

The operator's tools avoid closures and stored rejections with a sequence of IDs (`internal/admin/idempotency`). The first is that of 6646bba.

## An instance that sends a service's ID first

The rule for closures left a checkout or an `open_session` under a service's predictable ID, after which the service got code 105. The manual advised
an actor outside every instance's scope, which does not exist while one instance has no scope, and which an order cannot have.

A session's record now applies to an action without a session only if the bodies are equal, which keeps a service's retry of an instance's action.
Its record is always the first of an ID, so the ID has at most two, and the lookup that found the latest returns both. A new ID costs nothing more.
Entries of version 2 still conflict.

- `resolve_request` has no body. Choosing by role would answer "closed" to a service that resolves an instance's committed action, as programs
  of 6646bba may. So the default stays, and `without_session` asks for the other meaning.
- The sequence of IDs relied on a session's record blocking an ID. A run that looked the ID up earlier could now commit under it while a later
  run took the next. `FindState` therefore closes such an ID before it moves on.
- An instance that sends the same body first decides when that body is evaluated. It could cause the same rejection by changing the account.

## Tickets

Making the reserved account the actor of the mint would be atomic, but would change the ID and the body of earlier tickets, and remove
the ticket and the operator from the account's history page. A claim for each ticket would grow one account without bound. So a
separate transaction without effects binds the ticket to its first account, and the mint is unchanged. After a crash between the two,
the ticket is bound and unpaid, and the same command pays it.

The request index hashes the actor with the ID, so a ticket of 6646bba cannot be found without its account. Finding them takes a scan
of the whole history, which is too slow for each command. `register-tickets` does it once. That was first an upgrade step, without which a ticket of
6646bba was paid to a second account. Now the scan leaves a record, and `compensate` scans if that is missing. A cluster that this version created empty says so in its
status, and is never scanned.

## Imports

Each part carries a digest of the content, and they commit in order. A run first looks up every part, because 6646bba stored no digest and sent its
parts concurrently. The first design had the digest only in the first part, looked up one part beyond the line, and sent an account of one part without a lookup:

| 6646bba committed | the line now | result then | result now |
|---|---|---|---|
| part 3, but not parts 0 to 2 | cut to one or two parts, with items of part 3 | imported: those items existed twice | an error |
| a full last part | appends to it | completed, and each further addition too | completed once, which stores the digest |

The records of the second row equal those of an interrupted import of the longer line, so no program can tell them apart. Refusing both would end the resumption that
6646bba documents. Completing them applies nothing twice, and leaves the account with exactly the line.

For the first row, 6646bba had at most 125 consecutive parts in flight, so one `get_transaction` with 128 IDs finds a later part. A scan of the account's
history would take time in proportion to that history. An account that has never had an item needs neither, which a read shows.
Seconds for 200,000 accounts of 30 items, three alternating runs, on 32 shared cores with a load average of 100 to 140:

| import | without the check | with it |
|---|---|---|
| into empty accounts | 7.2, 7.5, 8.7 | 6.8, 7.8, 9.5 |
| the same again | 7.1, 7.3, 7.4 | 9.9, 12.2, 12.7 |
| under a second name | 6.0, 8.7, 7.4 | 26.3, 35.5, 33.2 |

Parts are sent in order, so that item IDs follow the line. That replaces the advice to store an old ID in `attributes`.

With the first design, seconds for `meridian import` into `meridian dev`, three alternating runs, on 32 shared cores with a load average of 30 to 40:

| input | 6646bba | now |
|---|---|---|
| 200,000 accounts of 30 items | 2.9, 1.8, 2.8 | 2.4, 2.8, 3.3 |
| one account of 1,000,000 items (153 parts) | 0.9, 1.4, 1.6 | 1.5, 2.1, 2.6 |

The second row first took 2.8 and 5.1 s. The UTF-16 decoder returns 4 KiB at a time, and `bufio.ScanLines` searched the line from its start
after each read: 55% of the profile. `encoding/json` cannot report a repeated key, so lines are parsed by the module that `encoding/json/v2` comes from.

## Quotas

An action beyond a quota becomes a lookup of its request ID. Logging it with a flag would also work, but would let a faulty instance fill the log.

## Confirmation

Copied to 6646bba, every test of `importer/correction_test.go` and of `cmd/meridian/{access,ticket}_test.go` fails, except
`TestInstanceResolvesAfterLosingItsLease` and the case "one part", which cover behaviour that had to stay. With the binary of 6646bba, an account
of 13,000 items was imported and a ticket paid. After the upgrade, neither applied again, the changed line was refused, and the audit passed.

Without the later changes, `TestLaterPartOfFirstReleaseRefusesShortenedLine`, `TestContinuedImportOfFirstReleaseRefusesLongerLine` and both tests of
`cmd/meridian/shared_request_id_test.go` fail.
