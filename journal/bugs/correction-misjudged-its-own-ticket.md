# A correction accepted narrower flags, and refused wider ones

**Found by** an independent tester (a model).

## A later start

**How it showed.** A ticket was used again with a `--since` after its last `apply`. That registered, refunded a new buyer, and then failed for the seller whom the first `apply` had corrected. Neither a repeat nor a new ticket could finish it.

**Cause.** The ticket's selection was compared only with the registrations in the feed from `--since` on. The listing of the earlier ones skipped the ticket itself, and ran only if units were divided or crafted.

**Fix.** Each `plan` and `apply` lists the earlier registrations, and compares the ticket's last one. A new ticket corrects the relapse.

**Cost.** That listing, also for the simplest incident. It reads the reserved account's history, in the archive too.

**Test.** `checkLaterStartIsRefused` in `TestCorrections`.

## A long list of items

**How it showed.** After an `apply` with 65 values of `--item`, the same list with one more was refused as narrower, and a second ticket as overlapping.

**Cause.** Such a list is stored as a hash, which was compared only with that of the whole new list.

**Fix.** The hash may be that of any prefix of the list as it is given, and the refusal says to append. The stored form is unchanged, and a ticket that 57a4dd7e applied was widened on processes. Searching all subsets is not possible.

**Cost.** One hash of the list for each further item. A refusal tries all prefixes, which takes quadratic time.

**Test.** `checkHashedItemListCanBeExtended` in `TestCorrections`.
