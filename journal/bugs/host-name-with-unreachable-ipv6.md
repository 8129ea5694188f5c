# Unreachable IPv6 addresses delayed IPv4 beyond the timeout

**Found by** an independent tester (a model) of the export. It was a regression of [the dialer](host-name-with-unreachable-address.md).

**How it showed.** A name had 8 IPv6 addresses that dropped packets, and a serving IPv4 address. `status` and `audit` failed after 2 s.

**Cause.** The dialer started an address every 250 ms in the resolver's order, which has all of one family first.

**Fix.** The families alternate. Both commands then succeeded in 0.6 s.

**Limit.** A serving address after 8 unreachable ones in that order missed the 2 s of those commands until [a later fix](ninth-address.md).

**Cost.** The resolver's order now holds only within each family.

**Test.** `TestAddressFamiliesAlternate`.
