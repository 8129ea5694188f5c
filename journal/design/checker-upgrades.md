# Checking rules that the first release did not have

## Problem

The checker passed 6646bba although it filled expired orders and those of frozen accounts, misdated its history, ignored the contents
of containers, let an instance close an operator's request and paid one ticket to two accounts. Checking the new rules is not enough:
every upgraded cluster keeps a history that breaks them, and a record does not say which release wrote it.

## Which rules apply

Only the last option was built. The others were rejected by reasoning.

| option | drawback |
|---|---|
| Accept both behaviors everywhere | It finds none of the faults. |
| A flag with the time of the upgrade | `meridian verify` without it would report violations on every upgraded cluster. |
| A version in each history record | It changes a stored format, and the ledger would choose the rules by which it is judged. |
| **Infer the upgrade from the first read with a contents version, and add `--never-upgraded`** | A step before that read is judged leniently: 7,856 of 397,513 transactions of a `peak` run. Tests, the simulator and local benchmarks pass the flag. |

A contents version from before the boundary is a range, which the next read narrows to one value. The count takes the padding of the
model's item, so items do not grow.

## What the public interface could not show

- `--multiple-accounts` left no trace, so a declared second payment looked like a mistaken one. The CLI now records a `ticket_extension`.
- Records hold no credentials. The contended traffic writes one file for each role, and tells the checker through `Options.FindCredential`.
- The simulator's clients bypass the gateway, so their closures had no credential and the instance's rule never ran. They now send one.

## Checks that the ledger's changes had weakened

| edit | what passed | now |
|---|---|---|
| A precondition on a contents version may fail | Any rejection with code 406, and any commit | The model decides. |
| A `.freeze_cancellation` may close an order | The cancellation of any account's order | The account must be frozen. |
| An epoch or incarnation may jump above 2^38 | Any such jump in any cluster, and any gap after a restore | Only in a restored cluster, and by at least 2^18. |

Two stricter replacements of the last rule took the manual's "seconds since 2025 times 2^18" literally: a multiple of 2^18, and then a time that has passed.
A real restore failed both, since the seconds have a fraction and the factor is 262,192. The manual now says "about", and that restore is a test.

Two other edits, for checked-out contents and for orders that arrive expired, were right for new histories and gave false violations on old ones.

## Results

Violations after about 12 s of the contended traffic with `--never-upgraded`, about 23,700 steps each. The third cluster ran 6646bba with a patch that set one
node's clock a year ahead for 3 s. Most of the `serial-order` and `single-ownership` violations are reads without a contents version.

| name | this version | 6646bba | 6646bba, wrong clock |
|---|---|---|---|
| `freeze` | 0 | 2,795 | 2,827 |
| `matching` | 0 | 54 | 514 |
| `serial-order` | 0 | 6,133 | 6,141 |
| `single-ownership` | 0 | 409 | 438 |
| `fencing` | 0 | 22 | 25 |
| `closure` | 0 | 639 | 666 |
| `tickets` | 0 | 109 | 111 |
| `timestamps` | 0 | 0 | 9,783 |

The same traffic across an upgrade had no violation in 59,498 steps, and 18,194 with the flag.

The model gave the items of a rejected request the IDs 2^64 - 1 downward, so a request that named one seemed to own it. The placeholders are now random.
The scenario fails with the old ones. The traffic sets random integer fields of 5% of its requests to the limits of their types, which found no other false violation.

`meridian verify` on `peak --scale 0.02 --rate 12000 --duration 30s` (0.8 million steps), with `GOMAXPROCS=8`, alternating, on 32 cores at a load average of up to 87:

| | seconds | CPU seconds | resident MB |
|---|---|---|---|
| before | 6.4, 4.5, 6.7 | 21.6, 26.0, 25.5 | 1,074, 970, 989 |
| after | 4.5, 4.7, 5.8 | 25.4, 26.4, 27.0 | 1,013, 980, 1,031 |
