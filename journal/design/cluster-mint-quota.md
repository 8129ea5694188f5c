# A mint quota for the whole cluster

## Problem

Each node counted a credential's mints in its memory. The SDK routes an action to the leader of its shard, so a faulty instance had the quota once for each node, and again
after each restart. At 48 nodes the bound on its damage was 48 times what the operator had set.

## Options

Only the last was built. The others were ruled out by arithmetic, for 100,000 credentials that mint twice a second each.

| Option | Why not |
|---|---|
| Charge each mint at one shard | Exact, but loot takes two consensus rounds instead of one, and the log gets 200,000 more commands a second. |
| Give each shard its slots' fraction of the quota | No coordination and no new dependency. But one mint above 1/48 of the quota could never commit, and a service that pays one account would have only that fraction. |
| Lease amounts, to be spent within a time | An amount must count for its lifetime and the minute after it. A lifetime long enough for a node that sees one mint in 6 s halves the usable quota, unless unused amounts are returned. |
| Keep the leases in the topology group | It is one group for all credentials, and actions must commit without it. |
| Lease rates | Chosen. The node's existing window enforces "at most my share in any minute", and the shard only keeps the sum of the shares within the quota. A steady caller needs nothing but renewals. |

A node lowers its share when it sends the request, and raises it when the reply comes, so a lost reply can only leave quota unused. Sequence numbers keep a delayed request from lowering a later share.
The shard measures expiry in logged ticks, which stop during elections and so err on the long side.

The first version made a refused node retry with smaller shares. That needs a round trip for each waiting mint, so the shard now answers with what is available.
It also turned every failure of the request into code 200, which hid a revoked credential behind 30 s of retries. A test of the revocation found that.

## Measured

In simulated time, with 12 nodes and 60,000 mints of one unit over 10 minutes, at 86% of the quota: none was refused, 12 waited (each node's first), and the nodes sent 740 requests.
Forty runs of 20 minutes with restarts, and with lost and delayed requests, had no minute above the quota. The cost at the game's full rate was not measured: the benchmark's credential has no quota.

## What an independent tester (a model) found

- The SDK's retries of one mint of a tenth of the quota used it up during a shard's outage of 10 s. A node now remembers the actions whose mint exceeds its reserve, at most 256 for each unit, and
  only renews their charge. Remembering every mint would take about 100 MB on each of 12 nodes at 600,000 actions/s, by estimate.
- Two mints of 995 under a quota of 1,000 committed 40 s apart, after a link had held the first for 20 s. The quota counted admissions.
  [It now counts commits](../bugs/quota-counted-admissions.md).

## Cost

- A mint under a quota now depends on one more shard, after 30 to 60 s without it or when the share is used up.
- Each node renews each active credential twice a minute. With 100,000 credentials that each use 12 nodes, that is 40,000 logged commands a second. Renewing many credentials in one command would remove most of it.
- The share of a stopped node is unavailable for up to 123 s.
