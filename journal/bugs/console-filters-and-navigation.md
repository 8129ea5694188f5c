# Six faults of the console

**Found by** an independent tester (a model), at 57a4dd7e.

| Symptom | Cause | Fix |
|---|---|---|
| The filter by item type omitted sales. | The effects of a book have the type in `commodity`. | It compares both fields. |
| An item in an open order "no longer exists". | An order deletes a stack that it takes whole. | The page names the order. |
| A kind of 33 bytes removed the account and the form. | The refusal failed the whole view. | It appears below the form. |
| A market above 2,000,000,000 loaded for ever, and the stated range was wrong. | The page allowed 32 bits. A failed part kept "Loading…" once another part had data. | The limit of the ledger, and a flag for each part. |
| Two kinds had one color. | There were eight colors. | Further ones are generated. |
| Back lost the scroll position. | The browser restored it before the content arrived. | `scroll.js` restores it as the content arrives. Lists that were expanded are not expanded again. |

**Test.** `TestConsoleFiltersErrorsAndNavigation`.
