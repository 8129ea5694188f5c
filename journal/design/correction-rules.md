# Corrections fail closed

**Problem.** In nine cases that independent testers (models) reproduced, `meridian correction` destroyed clean items, took money twice or minted it, and exited with 0. The [trace](corrections.md) looked for a pattern,
such as one stack and one payment, and ignored every other effect. What matched no pattern was a gift.

## Rules

| Option | Result |
|---|---|
| A special case for each find | Not built. The default would still be to act. |
| Defer everything but fills and plain mints | Not built. Most of an incident would be left to be settled by hand. |
| **Summarize what each party gives and gets, and act only if a rule covers all of it** | Chosen. A gift is a rule too, and the default is a deferral. Exchanges need no rule of their own: their escrow acts for the issuer. |

The first version summarized only the costs of a rule's own accounts, and [missed the rest](../bugs/correction-ignored-other-accounts.md). Each effect of each account is now a term, and each rule lists the terms that it allows.

Money is reversed by each wallet's net change, so a counterpayment, a tax and a fee's recipient need no case. A craft's payment to an account was documented as not refunded. It is now reversed, since deferring it
would have stopped every craft at a facility that charges a fee. A trade's payment to a third account counts as a fee only below the seller's proceeds, because a larger one is more likely another deal.

Whether a craft's share is partial is known only at the end of the trace, and its deferral can lower the share of another. The reversal therefore repeats until it defers no further craft.

[Two tickets](../bugs/correction-tickets-shared-units.md) are still traced apart. Their claims are compared, and the second is refused.

## The check

| Option | Result |
|---|---|
| Bounds on the totals of each account | Not built. A burn without its refund is within them. |
| A second trace | Not built. It would repeat the rules, and their errors. |
| **The plan lists its reversals, and a pass over the feed checks each against its record, and the steps against their sum** | Chosen. The trace must also record gifts, and the feed is read twice. |

The check does not judge which units of a stack are the faulty ones, and it sees only its own ticket. `apply` checks the plan of its own trace once, before it registers. A later round does at most the reviewed step.

## Tests

`TestCorrectionOfRandomHistories` gives each item type a true value, and makes every transaction fair but for faulty mints, gifts and fees. Its oracle reads only the accounts: it bounds the change of each one's wealth and of the money supply,
and requires all clean units, and no faulty ones that the documentation promises to burn. Each seed has a profile of actions. On the code before this change, of 10 seeds each:

| Profile, beside loot, sales and merges | Failed |
|---|---|
| Nothing else | 0 |
| Two incidents | 3 |
| Two incidents and a vendor's faulty payments | 10 |
| Jobs and consumption | 3 |
| Bundles sold to a vendor | 9 |
| A vendor's faulty payments | 10 |
| Couriers | 7 |
| Counterpayments | 9 |
| Loaded ships | 8 |
| Books with a fee's recipient | 8 |

The first version failed one of about 3,400 seeds, for [wider flags](../bugs/correction-wider-flags-reversed-barter.md). After that fix, the 5,000 seeds from 2,000,000 on passed:

```sh
go test ./internal/admin/correction -run RandomHistories -first-seed 2000000 -seed-count 5000 -timeout 2h
```

`TestCorrectionOfArbitraryTransactionsEnds` sends random operations, and requires only that the check accepts the plan and that nothing stays due. In 12 of 2,000 seeds the check refused the first version, which took any burn in a
step of a contract's kind for that of the contract item. The 1,000 seeds after that fix passed.

## Figures

On a guest that other jobs kept at a load average of 60 to 110.

| | Before | After |
|---|---|---|
| The incident of `incident_test.go`, four runs each: faulty units accounted for | All | All |
| Deferred, of about 18,500 units in stacks and books | 0 | 0 |
| Its `plan`, the best of five in each run | 66 to 117 ms | 153 to 245 ms |
| Its plan's file | 0.10 MB | 0.72 MB |
| `--kind loot` after 20 s of `peak` at scale 0.005, one run: deferred, of 791,660 units | 0 | 50,906 (6.4%) |

In `peak`, 222 of the 230 deferred holdings come from trades of several item types, whose buyers earlier lost the units without a refund.
