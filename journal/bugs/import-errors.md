# Three wrong answers of import

**Found by** independent testers (models) of the support tools and of bad input.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A line that was corrected to nothing succeeded, and the account kept everything | An empty line was skipped | It is looked up like any other | `TestLineThatIsCorrectedToNothingIsRefused` |
| The error named a later line than the first refused one | The first failure in time was kept | The earliest line's is kept | `TestErrorNamesTheFirstRefusedLine` |
| Malformed unknown fields reached the history | The caller's message was encoded whole | Only its known fields are | `TestImportStoresNoUnknownField` |

**Cost.** Two queries for each empty line. Records that already have such bytes keep them.
