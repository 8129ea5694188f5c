# The console called an unused link used

**Found by** an independent tester (a model) of the clients, by reading.

**How it showed.** When a node or a proxy answered the exchange of a sign-in code with 503, the page said that the link had been used or had expired.

**Cause.** The page took every status but 200 for 404.

**Fix.** Only 404 gives that message. Any other status is shown, and the link can be tried again. Only one node knows a code, so the message also says what to do behind a load balancer.

**Cost.** None.

**Test.** `TestConsoleDoesNotCallALinkUsedWhenItsNodeIsUnavailable`, in a browser.
