# Shared accounts and contracts

## Problem

A corporation that pays for a player's repair needs the player's lease and the corporation's money in one transaction. A service cannot touch the
checked-out ship, and an instance needed the corporation's lease. Passing that lease among 16 instances gave 150 withdrawals a second.

## Who may draw

| option | why not, or why |
|---|---|
| A list of accounts in the credential | Tokens are immutable, and players found corporations at any time. A service cannot issue credentials. |
| Credential IDs in the account | 3,000 entries for each account, rewritten at each rotation. Every command would carry the ID, and the history does not have it for the checker. |
| Ranges of locations in the account | Chosen. A credential already is its ranges, the gateway binds the session to them, and the log and the history have the session. One entry covers a fleet. |

These were compared by reasoning; only the last was built. Credentials that share a location cannot be told apart, which was already so for leases.

A draw has no fence of its own. The actor's lease is required, and a revocation waits for every vote under it. A change of the list holds the account
exclusively, so it is ordered with the draws like a freeze. The request lists its shared accounts, so that a forgotten lease is still refused at the gateway.

A draw on a wallet is the same escrow test as a service's debit, and needed no new concurrency control. `BenchmarkSharedWalletDraws` has a p99 of 11 ms
at 10,000 a second, and 32 ms at 40,000 over three shards ([path-costs.md](../../docs/path-costs.md#draws-on-one-wallet)). Its first run, of all four
cases on a guest with a load average above 100, failed: transactions over three shards passed the 2 s limit, and calls ended unknown after 30 s. The
output of its earlier cases was not kept. The published runs had load averages from 30 to 70.

## Contracts

A contract is an item in a shared account, not a type of the ledger. The item and its versions already give exactly-once completion, a history and a provenance.

A courier's package must arrive unopened. Its contents version is not enough: a courier could take goods out and send the package to an accomplice
and back, which starts that version again at 1. A hash of the contents would need a recursive read. Instead the contract stores the version of one item
in the package, which every change of account raises. `courier_steals` tries both.
