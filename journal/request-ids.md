# Derived request IDs: closures, tickets and imports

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

An instance can still use an ID first, in a checkout. A service then gets code 105, and the record names the session. The operator's
tools avoid that, and stored rejections, with a sequence of IDs (`internal/admin/idempotency`). The first is that of 6646bba.

## Tickets

Making the reserved account the actor of the mint would be atomic, but would change the ID and the body of earlier tickets, and remove
the ticket and the operator from the account's history page. A claim for each ticket would grow one account without bound. So a
separate transaction without effects binds the ticket to its first account, and the mint is unchanged. After a crash between the two,
the ticket is bound and unpaid, and the same command pays it.

The request index hashes the actor with the ID, so a ticket of 6646bba cannot be found without its account. Finding them takes a scan
of the whole history, which is too slow for each command. `register-tickets` does it once.

## Imports

The first part carries a digest of the others and commits before them. A run of several parts first looks up every part and one more,
because 6646bba stored no digest and sent its parts concurrently. An account of one part is sent without a lookup. Two cases of 6646bba's
imports remain undetectable that way. A line that only appends to a full last part looks like an interrupted import, and is completed,
with no duplicate. A line that was cut to one part is not compared with later parts if the first part of its interrupted import never arrived.

Parts are sent in order, so that item IDs follow the line. That replaces the advice to store an old ID in `attributes`.

Seconds for `meridian import` into `meridian dev`, three alternating runs, on 32 shared cores with a load average of 30 to 40:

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
