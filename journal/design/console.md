# The console: outages, complete lists and supply over time

## Problem

The first console had been tried on one hand-made account. On the benchmark's data it showed 12 effects of a kill of 68, and 50 records of a
history, with no way to the rest. When its node hung it kept a green "Available", and when that died it showed only "Failed to fetch".

## Moving to another node

| Option | Result |
|---|---|
| Navigate to another node, with the token in the fragment | Not built. A page cannot check a server before it navigates there, and a click through a certificate warning would give the token to whatever has that address. |
| A proxy on the page's node | Not built: that node is the one that failed. |
| Keep the page, and call another node across origins | Chosen. The browser verifies the certificate first, and the data on the screen stays. |

The choice needs `Access-Control-Allow-Origin: *`, which is safe because no credential is ambient, and `connect-src https:`. A list of the nodes in that
header would disclose them without a token and go out of date. Trusted Types now forbid parsing any string as HTML in exchange.

An address in the topology can belong to something else by now, as on a developer's machine. So a page asks `/console/node`, without a token, for
the cluster and node ID before it uses an address, and again after any failed request. That guards against mistakes. Only the certificate
guards against a server that lies, or one that takes over an address between two probes.

By default a browser has accepted only the first node's certificate, so every probe of another fails. The banner then has links without the token.
Accepting a certificate in a second tab lets the first page continue, which a test does through Chromium's own warning page.

## Supply by kind and over time

| Option | Cost |
|---|---|
| Counters by kind and minute in the state machine | Not built. Work on every mint, a new stored format, and nothing about the past. |
| Every node follows the feed | Not built. The whole history crosses the network all the time, also when nobody looks. |
| The leaders tally an interval of their histories on request | Chosen. It shares the audit's code for rolling a cut forward, splits included. |

Seven minutes at 2,000 actions/s on 12 shards took 0.37 s, and 12 ms from the cache, in one run at a load average of 58. By extrapolation, a first visit
to 15 minutes at 60,000 actions/s takes about 24 s on three cores, and 24 hours about 40 minutes. That is why the page reads the newest interval first,
shows each as it arrives, stops when the viewer leaves, and aligns its intervals so that all viewers share the cache. A sum stored with each sealed
segment would make long ranges cheap, at the price of a new file format. The effect on players at that rate is not measured.

The end of an interval is limited to the shards' present clock, because the query's barrier would otherwise advance their clocks to it.

## Metrics

Payables have sequence numbers but no times. The leader's timer notes the last sequence number every 250 ms, and the lag is the age of the first
note that covers the oldest payable. That adds no replicated state and nothing to an action. The time since a queue was last empty would
have been simpler, but a busy book's queue is rarely empty.

The last backup's time is in the topology, since a value in a node's memory would vanish at a restart and raise a false alert. The command sends an
age, so its own clock does not matter.

`export --since` first looked like a feed position. A restored cluster refuses positions between its cut and its restore, so the feed has time bounds of its own.

## Confirmation

With `MERIDIAN_TEST_BINARY` set to the binary of 6646bba, and the token added to each link, the browser tests failed on its pages: "Available" with
the node paused, "Failed to fetch", no way past the first records, "Active" for an unused account, a price axis from 0, and tables wider than a phone.
The tests of supply and sign-in failed earlier there, on views that it lacks. The tests of `export --since` and of the metrics failed against its nodes.
Without the check of the cluster ID, the test with another server at a node's address fails.
