# A correction accepted narrower flags, and refused wider ones

**Found by** an independent tester (a model).

## A later start

**How it showed.** A ticket was used again with a `--since` after its last `apply`. That registered, refunded a new buyer, and then failed for the seller whom the first `apply` had corrected. Neither a repeat nor a new ticket could finish it.

**Cause.** The ticket's selection was compared only with the registrations in the feed from `--since` on. The listing of the earlier ones skipped the ticket itself, and ran only if units were divided or crafted.

**Fix.** Each `plan` and `apply` lists the earlier registrations, and compares the ticket's last one. A new ticket corrects the relapse.

**Two regressions.** Another independent tester (a model) showed that an unreachable archive then stopped every plan, and that a ticket which 57a4dd7e had applied for two intervals could not be continued.
A failed listing is now only a warning unless other tickets may share units, and a ticket that the feed already has is not compared: `checkUnreadableEarlierTicketsAreSkipped`, `checkRegisteredLaterStartContinues`.

**Cost.** That listing, until the ticket has registered. It reads the reserved account's history, in the archive too. During an outage of that, each such command waits 30 s, and a later start is again noticed only at the first account that was corrected before.

**Test.** `checkLaterStartIsRefused` in `TestCorrections`.

## A long list of items

**How it showed.** After an `apply` with 65 values of `--item`, the same list with one more was refused as narrower, and a second ticket as overlapping.

**Cause.** Such a list is stored as a hash, which was compared only with that of the whole new list.

**Fix.** The hash may be that of any prefix of the list as it is given, and the refusal says to append. The stored form is unchanged, and a ticket that 57a4dd7e applied was widened on processes. Searching all subsets is not possible.

**Cost.** One hash of the list for each further item. A refusal tries all prefixes, which takes quadratic time.

**Test.** `checkHashedItemListCanBeExtended` in `TestCorrections`.
