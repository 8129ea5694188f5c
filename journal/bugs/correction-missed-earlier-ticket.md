# A correction missed a ticket from before its start

**Found by** an independent tester (a model), in the first version of [the redesign](../design/correction-rules.md).

**How it showed.** A second ticket whose `--since` followed the first one's `apply` was accepted although they shared a craft. It restored the first one's faulty ore as clean, and later minted its own faulty ship again.

**Cause.** A trace learned of other tickets only from the feed after `--since`.

**Fix.** It also lists the registrations in the reserved account's history. Such a ticket counts with its mints up to its last registration, since one without `--until` would otherwise claim all later mints for good.
If it is applied again and then shares units, [the ticket that has corrected them keeps them](correction-undone-by-item-list-ticket.md). So does a later ticket that release 57a4dd7e has accepted, which the first version of this fix undid (`checkAcceptedLaterTicketKeepsItsCraft`).

**Cost.** A plan whose units were divided or converted reads the feed from the start of the oldest ticket, however old. All other tickets now share one pass, where each had its own. A record of a ticket's completion would bound that, and is not built.

**Test.** `checkEarlierTicketRefusesSecond` in `TestCorrections`, and the profile `later-incident` of `TestCorrectionOfRandomHistories`, fail without the fix.
