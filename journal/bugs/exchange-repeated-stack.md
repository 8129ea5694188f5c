# One stack served two requests of an exchange

**Found by** an independent tester (a model) of the clients.

**How it showed.** A contract requested 999 and 1,000 units. The acceptor passed one stack of 1,000 twice, and the exchange committed with those 1,000.

**Cause.** The builder compared each request with the quantity that was read, and the second moved whatever the first had left.

**Fix.** It refuses a repeated stack.

**Cost.** None.

**Test.** `TestOneStackCannotServeTwoRequests`.
