# Two more ways to pay a ticket twice

**Found by** an independent tester (a model) of the support tools, who tried to break the [case folding of tickets](ticket-letter-case.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An earlier release paid under `Verstoß-1`. After another account had got `VERSTOSS-1`, the first command paid again | That fix chose the first spelling that was registered for any account | The spelling that this account has used comes first, in code that `confiscate` shares | `TestRepeatOfAnOldSpellingPaysNothingAfterAnotherAccountUsedANewOne` |
| `İADE-1` and its own case folding both paid | The first became a plain i, and the second kept its combining dot | Both lose the dot | `TestEveryCaseAndFormOfALetterHasOneTicketID`, over every cased letter |

**Cost.** One more lookup for each spelling of a ticket that has several.
