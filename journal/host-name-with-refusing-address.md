# A host name is unusable while its first node is cut off (open)

**Found by** an independent tester (a model) of the export.

**How it shows.** A name has the IP addresses of all three nodes in a fixed order, and the first is cut off from its peers. `export`, `inspect` and `audit` fail after 30 s.
They succeed with the three addresses as a list.

**Cause.** Each dial takes the first TCP connection in the resolver's order. The dialer does not learn of the refusal that follows.

**Failed attempt.** With a random order for each dial, all 6 commands of that case succeeded, one after 21 s. But any faulty node then affects the clients:
with the third node paused, 2 of 2 audits failed and 2 of 3 exports took 21 s, whereas with the fixed order all 3 of each succeeded in 0.1 s.
A fix must keep an address that serves and leave one that does not, so the callers must report the result of the handshake, or treat each IP address as a node.

**Test.** `TestKnownIssueHostNameWithRefusingFirstAddressConnectsToSecond`.
