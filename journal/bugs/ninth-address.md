# Commands never tried the ninth IP address of a host name

**Found by** an independent tester (a model) of the export.

**How it showed.** A name had both addresses of 9 dual-stack nodes, and the first 4 nodes dropped packets. `status` and `audit` failed after 2 s.

**Cause.** Eight delays of 250 ms used up that timeout, which gRPC does not pass to the dialer.

**Fix.** All attempts start within 1 s. Both commands then succeeded.

**Cost.** With more than 4 addresses the delay is shorter, so a distant client may start more connections that it then closes.

**Test.** `TestNinthAddressIsTriedWithinCommandTimeout`.
